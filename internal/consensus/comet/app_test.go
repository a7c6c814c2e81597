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
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/consensus/mempool"
	"ferrowmere.coop/tallyline/internal/consensus/signer"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/memlog"
)

func TestNoCommandIsProposedInABlockDatedBeforeAnOutage(t *testing.T) {
	config := Config{Heartbeat: 30 * time.Second}
	config.Mempool = mempool.New(mempool.Config{Nodes: []peer.ID{{}}, Log: memlog.Open(t, vfs.NewMem())})
	once, cancel := context.WithCancel(t.Context())
	config.Mempool.Flood(once, func() [][]byte { cancel(); return [][]byte{{0}} })
	a := app{config: &config, pacer: &pacer{}, clock: newClock(config, time.Time{}), consensus: &cmtconsensus.State{}}
	for age, want := range map[time.Duration]int{30 * time.Second: 1, 90 * time.Second: 0} {
		proposal, _ := a.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Time: time.Now().Add(-age)})
		if len(proposal.Txs) != want {
			t.Errorf("a block %v old has %d bundles, want %d", age, len(proposal.Txs), want)
		}
	}
}

func TestNeitherFailedRoundsNorAPauseLetACommandIntoABlockOverAMinuteOld(t *testing.T) {
	config := Config{Heartbeat: 30 * time.Second}
	config.Mempool = mempool.New(mempool.Config{Nodes: []peer.ID{{}}, Log: memlog.Open(t, vfs.NewMem())})
	once, cancel := context.WithCancel(t.Context())
	config.Mempool.Flood(once, func() [][]byte { cancel(); return [][]byte{{0}} })
	for _, round := range []int32{0, 10, 1000} {
		for _, paused := range []time.Duration{0, 750 * time.Millisecond} {
			a := app{config: &config, pacer: &pacer{paused: paused}, clock: newClock(config, time.Time{}), consensus: &cmtconsensus.State{}}
			a.consensus.Round = round
			proposal, _ := a.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Time: time.Now().Add(-51 * time.Second)})
			assert.Empty(t, proposal.Txs, "round %d, pause %v: the proposer leaves the voters no slack", round, paused)
			stale := time.Now().Add(-time.Minute - time.Millisecond)
			assert.False(t, a.mayBack([]bundle.Digest{{1}}, peer.ID{}, stale), "round %d, pause %v: a voter backs commands", round, paused)
			assert.True(t, a.mayBack(nil, peer.ID{}, stale), "an empty block must still bring the time up to date")
		}
	}
}

func TestAVoteIsRepeatedWithItsFirstSignatureAfterAPowerCut(t *testing.T) {
	fsys, key := vfs.NewCrashableMem(), ed25519.GenPrivKey()
	open := func(record signer.Record) *validator {
		sign, err := signer.Open(signer.Config{
			FS: fsys, Dir: "/engine", Log: memlog.Open(t, fsys), Sign: key.Sign,
			Prepare: func(signer.Position) error { return nil }, Reckless: func() bool { return false },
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
	record, err = signer.Recall(record, memlog.Open(t, fsys), 0)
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
