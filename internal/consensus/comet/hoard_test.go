package comet_test

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/consensus/comet"
	"ferrowmere.coop/tallyline/internal/consensus/mempool"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/testkit/committee"
)

// A block may hold 8 MiB, but a proposal can name 128 MiB.
// While a node is down, liars can make such proposals at each of 69 heights, and the runbook has operators keep 15 GB spare for it.
func TestLong_LyingProposersAddNoMoreAtOneHeightThanTheRunbookAllowsFor(t *testing.T) {
	const allowed = 15_000_000_000 / 69
	c := committee.New(t, 7)
	stayed, victim := c.Nodes[:4], c.Nodes[0]
	for _, n := range c.Nodes {
		n.Config.Heartbeat = 30 * time.Second // as in a real committee, where a block's time is fresh for a minute
	}
	committee.Start(c.Nodes[:5]...)
	committee.SequenceMany(2, c.Nodes[:5]...)
	time.Sleep(time.Second)
	committee.Stop(c.Nodes[4])
	require.NoError(t, victim.Engine.Submit([]byte("waiting")))
	voter, height := victim.Engine.Voter(), roundState(victim).Height

	filler := make([]byte, bundle.Max.Bytes)
	numbered := func(number uint64) []byte {
		return codec.Pack([][]byte{binary.BigEndian.AppendUint64(nil, number), filler})
	}
	var numbers sync.Map // by digest
	var made uint64
	hoard := func() (names types.Txs) {
		for range bundle.MaxBlock.Bundles {
			made++
			name := sha256.Sum256(numbered(made))
			numbers.Store(bundle.Digest(name), made)
			names = append(names, name[:])
		}
		return names
	}
	var liars []*ventriloquist
	for _, n := range c.Nodes[5:] {
		n.TurnLiar()
		liars = append(liars, &ventriloquist{Node: n, listeners: stayed})
		n.Config.Mesh.Serve(mempool.FetchTopic, func(_ context.Context, from peer.ID, request []byte) ([]byte, error) {
			items, _ := codec.Unpack(request[:len(request)-1], bundle.MaxBlock.Bundles)
			var found [][]byte
			for _, name := range items[:min(len(items), 32)] {
				if number, ok := numbers.Load(bundle.Digest(name)); ok && from == victim.ID() { // One victim spares the test's disk.
					found = append(found, numbered(number.(uint64)))
				}
			}
			return codec.Pack(found), nil
		})
	}
	size := func() (total int64) {
		_ = filepath.WalkDir(victim.Config.Dir, func(_ string, entry fs.DirEntry, _ error) error {
			if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
			return nil
		})
		return total
	}
	for round, next := int32(0), hoard(); round < 14; round++ {
		c.Await("the next round", func() bool {
			return !slices.ContainsFunc(stayed, func(n *committee.Node) bool { return roundState(n).Round < round })
		})
		for _, liar := range liars {
			if voter.Proposer(height, round) == liar.ID() {
				last := comet.LatestDecision(voter.Blocks)
				block, err := comet.StateAfter(voter.Genesis(), last).MakeBlock(height, next, last.Commit(), nil, committee.CometAddress(liar.Config.Key))
				require.NoError(t, err)
				parts, _ := block.MakePartSet(types.BlockPartSizeBytes)
				proposal := cmtproto.Proposal{Type: cmtproto.ProposalType, Height: height, Round: round, PolRound: -1, BlockID: cmtproto.BlockID{Hash: block.Hash()}}
				liar.say(proposalOf(liar.Node, proposal, parts.GetPart(0).Bytes)...)
				next = hoard()
			}
			liar.say(liar.vote(cmtproto.PrevoteType, height, round, types.BlockID{}), liar.vote(cmtproto.PrecommitType, height, round, types.BlockID{}))
		}
	}
	c.Await("the last round", func() bool { return roundState(victim).Round >= 14 })
	require.LessOrEqual(t, size(), int64(allowed), "%d MiB at one height make %.0f GB at 69", size()>>20, float64(size())*69/1e9)
}
