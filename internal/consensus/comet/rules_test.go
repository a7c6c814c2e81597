package comet

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// Two builds share one chain during a rolling upgrade, and CometBFT refuses a block that was made under other parameters.
// So if this test fails, do not edit it: put the change behind a new version of the rules, as CONTRIBUTING.md says.
// A new release of CometBFT, with other defaults, can make it fail too.
func TestConsensusUnderVersion1OfTheRulesNeverChanges(t *testing.T) {
	chain := Chain{ID: [32]byte{1}, Epoch: 2, First: 3, Start: time.Unix(4, 0), Nodes: []peer.ID{{1}, {2}, {3}, {4}}}
	genesis := fixture.Must(chain.genesis())
	require.Equal(t, "3e083d0c7698f7e4490b1dce851110d807433b23d0db3ea84969da75f3c40a8e", fmt.Sprintf("%x", sha256.Sum256(genesis.Bytes())), "%+v", genesis.ConsensusParams)
	require.Equal(t, "{1 256 262144} {512 4096 8388608} 131072 256 64 512 1048576 16777216",
		fmt.Sprint(bundle.Max, bundle.MaxBlock, maxEnvelopeBytes, maxEnvelopes, maxReportBlocks, maxVoteBytes, peer.MaxRequest, peer.MaxMessage),
		"what one node may send, and another accepts")
}
