package comet

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus/mempool"
	"ferrowmere.coop/tallyline/internal/consensus/signer"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/memlog"
)

func TestNoCommandIsProposedInABlockDatedBeforeAnOutage(t *testing.T) {
	config := Config{Heartbeat: time.Minute}
	config.Mempool = mempool.New(mempool.Config{Nodes: []peer.ID{{}}, Log: memlog.Open(t, vfs.NewMem())})
	once, cancel := context.WithCancel(t.Context())
	config.Mempool.Flood(once, func() [][]byte { cancel(); return [][]byte{{0}} })
	a := app{config: &config, pacer: &pacer{}, clock: newClock(config, time.Time{}), consensus: &cmtconsensus.State{}}
	for age, want := range map[time.Duration]int{time.Minute: 1, 3 * time.Minute: 0} {
		proposal, _ := a.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Time: time.Now().Add(-age)})
		if len(proposal.Txs) != want {
			t.Errorf("a block %v old has %d bundles, want %d", age, len(proposal.Txs), want)
		}
	}
}

func TestAVoteIsRepeatedWithItsFirstSignatureAfterAPowerCut(t *testing.T) {
	fsys, key := vfs.NewCrashableMem(), ed25519.GenPrivKey()
	open := func(record signer.Record) *validator {
		sign, err := signer.Open(signer.Config{
			FS: fsys, Dir: "/engine", Sign: key.Sign, Prepare: func(signer.Position) error { return nil }, Reckless: func() bool { return false },
		}, record)
		require.NoError(t, err)
		return &validator{sign, key.PubKey(), 0, &cmtconsensus.State{}, &clock{wall: time.Now}, nil, func(signer.Ballot, *cmtproto.Vote) {}}
	}
	b := signer.Ballot{At: signer.Position{Height: 5, Round: 1, Step: signer.Prevote}, Block: signer.Choice{Hash: [32]byte{1}, PartsHash: [32]byte{1}, Parts: 1}}
	first, again := voteOf(b), voteOf(b)
	require.NoError(t, open(signer.Record{}).SignVote("chain", first))
	fsys = fsys.CrashClone(vfs.CrashCloneCfg{})
	record, err := signer.Read(fsys, "/engine")
	require.NoError(t, err)
	v := open(*record)
	require.NoError(t, v.SignVote("chain", again))
	require.Equal(t, first, again)
	nodes := types.NewValidatorSet([]*types.Validator{types.NewValidator(key.PubKey(), votingPower)})
	require.Equal(t, first.Signature, v.repeatLast("chain", nodes, 5).Signature)

	proposal := &cmtproto.Proposal{Height: 5, Round: 2}
	require.NoError(t, v.SignProposal("chain", proposal))
	require.Error(t, v.SignProposal("chain", proposal))
}
