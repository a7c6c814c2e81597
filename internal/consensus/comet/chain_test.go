package comet

import (
	"testing"
	"time"

	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

func TestEveryCommitteeHasRoomForAFullBlockInOnePart(t *testing.T) {
	c := Chain{First: 1, Start: time.Now()}
	digests := types.ToTxs(bundle.EncodeDigests(make([]bundle.Digest, bundle.MaxBlock.Bundles)))
	for size := 1; size <= protocol.MaxNodes; size++ {
		c.Nodes = append(c.Nodes, peer.ID{byte(size)})
		genesis, err := c.genesis()
		require.NoError(t, err)
		require.NoError(t, digests.Validate(types.MaxDataBytes(genesis.ConsensusParams.Block.MaxBytes, 0, size)), size)
		require.Less(t, types.MaxHeaderBytes+int64(size*maxVoteBytes)+types.ComputeProtoSizeForTxs(digests), int64(maxBlockBytes))
	}
}

func TestABlockOfSeveralPartsIsKeptFromTheEngine(t *testing.T) {
	var proposal cmtcons.Proposal
	var part cmtcons.BlockPart
	proposal.Proposal.BlockID.PartSetHeader.Total, part.Part.Proof.Total = 2, 2
	require.ErrorIs(t, new(filter).check(&proposal), errParts)
	require.ErrorIs(t, new(filter).check(&part), errParts)
}
