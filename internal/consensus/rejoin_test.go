package consensus_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/consensus/comet"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/testkit/committee"
	"ferrowmere.coop/tallyline/internal/testkit/memlog"
)

func copyOf(t *testing.T, dir string) string {
	t.Helper()
	copied := t.TempDir()
	if err := os.CopyFS(copied, os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	return copied
}

// flipBits damages the middle of each file that matches.
func flipBits(t testing.TB, dir, pattern string) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(dir, pattern))
	if len(paths) == 0 {
		t.Fatalf("no file matches %s", pattern)
	}
	for _, path := range paths {
		data, _ := os.ReadFile(path)
		data[len(data)/2+1] ^= 1
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

// lieInReports says that the node has moved on, has seen no vote, and holds blocks that it does not.
func lieInReports(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
	if topic != consensus.ReportTopic || len(message) == 0 {
		return message, 0
	}
	honest, ok := comet.DecodeReport(message[1:])
	if !ok {
		return message, 0
	}
	lie := comet.Report{Epoch: honest.Epoch, Oldest: 1 << 40}
	var commit cmtproto.Commit
	if len(honest.Latest) > 0 && commit.Unmarshal(honest.Latest) == nil {
		commit.Height = 1 << 40
		lie.Latest, _ = commit.Marshal()
	}
	for _, data := range honest.Blocks {
		lie.Blocks = append(lie.Blocks, anHourLater(data))
	}
	return append(message[:1:1], lie.Encode()...), 0
}

// anHourLater changes a decided block's time, and makes its votes name the changed block.
func anHourLater(decided []byte) []byte {
	var encoded cmtproto.Block
	var commit cmtproto.Commit
	fields, _ := codec.Unpack(decided, 2)
	encoded.Unmarshal(fields[0])
	commit.Unmarshal(fields[1])
	block, _ := types.BlockFromProto(&encoded)
	block.Time = block.Time.Add(time.Hour)
	parts, _ := block.MakePartSet(1 << 16)
	commit.BlockID = (&types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}).ToProto()
	votes, _ := commit.Marshal()
	return codec.Pack([][]byte{parts.GetPart(0).Bytes, votes})
}

// answerReportsLate lets the liars' reports come first.
func answerReportsLate(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
	if topic == consensus.ReportTopic {
		return message, 50 * time.Millisecond
	}
	return message, 0
}

func TestLong_ANodeComesBackFromAnyDiskWhileTwoPeersLie(t *testing.T) {
	for name, harm := range map[string]func(n *committee.Node, old string){
		"archive ahead":     func(*committee.Node, string) {},
		"intact":            func(*committee.Node, string) {},
		"empty":             func(n *committee.Node, _ string) { n.Config.Dir = n.T.TempDir() },
		"old":               func(n *committee.Node, old string) { n.Config.Dir = old },
		"damaged block log": func(n *committee.Node, _ string) { flipBits(n.T, n.Config.Dir, "*.chain/*.log") },
		"damaged last vote": func(n *committee.Node, _ string) { flipBits(n.T, n.Config.Dir, "last-vote") },
	} {
		t.Run(name, func(t *testing.T) {
			c := committee.New(t, 7)
			back, others := c.Nodes[0], c.Nodes[1:]
			for i, n := range others {
				if n.SetIntercept(answerReportsLate); i < 2 {
					n.SetIntercept(lieInReports)
				}
			}
			committee.Start(c.Nodes...)
			committee.SequenceMany(2, c.Nodes...)
			committee.Stop(back)
			old := copyOf(t, back.Config.Dir)
			committee.Start(back)
			committee.SequenceMany(4, c.Nodes...)
			committee.Stop(back)
			harm(back, old)
			committee.SequenceMany(6, others...)
			if name == "archive ahead" {
				back.SetArchive(others[0].Height())
			}

			committee.Start(back)
			c.Await("it votes", func() bool { return back.Engine.Status().Voting })
			committee.Sequence(c.Nodes...)
			committee.Stop(c.Nodes[5:]...) // Nothing is decided without it now.
			committee.SequenceMany(3, c.Nodes[:5]...)
		})
	}
}

func TestLong_ANodeThatLostItsVotesSitsOutTheHeightInFlight(t *testing.T) {
	for _, kind := range []string{"empty", "old", "distrusted"} {
		t.Run(kind+" disk", func(t *testing.T) {
			c := committee.New(t, 4)
			back := c.Nodes[0]
			lost := copyOf(t, back.Config.Dir)
			if kind == "empty" {
				lost = t.TempDir()
			} else if kind == "distrusted" {
				require.NoError(t, consensus.Distrust(lost, back.ID()))
			}
			committee.Start(c.Nodes...)
			inFlight := committee.Sequence(c.Nodes...).Height + 1
			committee.Stop(c.Nodes[2:]...)
			back.Engine.Submit([]byte("two votes cannot decide this"))
			c.Await("it has voted", func() bool { return back.VotedAt(inFlight) })
			c.Await("its vote is seen", func() bool {
				vote := c.Nodes[1].Engine.Voter().Witness.LatestVote(back.ID())
				return vote != nil && vote.Height == int64(inFlight)
			})

			committee.Stop(back)
			back.Config.Dir = lost
			committee.Start(back, c.Nodes[2])
			c.Await("it has joined", func() bool { return back.Engine.Status().Peers == 2 })
			back.Engine.Submit([]byte("it would vote differently now"))
			time.Sleep(1200 * time.Millisecond)
			if status := back.Engine.Status(); status.Voting || status.Height >= inFlight {
				t.Errorf("it took part in block %d: %+v", inFlight, status)
			}

			committee.Start(c.Nodes[3])
			c.Await("it votes again", func() bool { return back.Engine.Status().Voting })
			committee.Sequence(c.Nodes...)
		})
	}
}

func TestLong_ANodeBeyondItsPeersBlockLogsIsToldToUseTheArchive(t *testing.T) {
	c := committee.New(t, 4)
	for _, n := range c.Nodes {
		n.Config.Parts.LogLimits = memlog.Small
	}
	late, others := c.Nodes[0], c.Nodes[1:]
	committee.Start(c.Nodes...)
	committee.Sequence(c.Nodes...)
	late.SetIntercept(func(peer.ID, peer.Topic, []byte) ([]byte, time.Duration) { return nil, 0 })
	committee.Stop(late)
	committee.Start(late) // It can ask nothing, so it learns nothing.
	committee.SequenceMany(10*memlog.Small.Blocks, others...)
	if files, _ := filepath.Glob(filepath.Join(others[0].Config.Dir, "*.chain/*.log")); len(files) > memlog.Small.Files+1 {
		t.Errorf("the block log has grown to %d files", len(files))
	}

	late.SetIntercept(nil)
	if err := late.Stopped(); !errors.Is(err, consensus.ErrBehind) {
		t.Fatalf("got %v, want %v", err, consensus.ErrBehind)
	}
	late.SetArchive(others[0].Height() - 2)
	committee.Start(late)
	committee.Sequence(c.Nodes...)
	committee.Stop(others[0])
	committee.SequenceMany(3, late, others[1], others[2])
}

func TestANodeIsNotLeftWaitingForABlockThatItsPeersHaveJustPruned(t *testing.T) {
	c := committee.New(t, 4)
	late, others := c.Nodes[0], c.Nodes[1:]
	for _, n := range others {
		n.Config.Parts.LogLimits = memlog.Small
	}
	committee.Start(others...)
	committee.SequenceMany(5*memlog.Small.Blocks, others...)
	time.Sleep(time.Second) // for the last pruning
	oldest, _ := others[0].Engine.Voter().Blocks.Span()
	late.SetArchive(uint64(oldest) - 1)
	committee.Start(late)
	if err := late.Stopped(); !errors.Is(err, consensus.ErrBehind) {
		t.Errorf("got %v, want %v", err, consensus.ErrBehind)
	}
}

func TestAnArchiveOlderThanTheBlockLogIsToldToCatchUp(t *testing.T) {
	c := committee.New(t, 1)
	n := c.Nodes[0]
	n.Config.Parts.LogLimits = memlog.Small
	committee.Start(n)
	committee.SequenceMany(5*memlog.Small.Blocks, n)
	committee.Stop(n)
	n.SetArchive(1)
	committee.Start(n)
	if err := n.Stopped(); !errors.Is(err, consensus.ErrBehind) {
		t.Errorf("got %v, want %v", err, consensus.ErrBehind)
	}
}

func TestAFullDiskStopsTheEngineAndLosesNothing(t *testing.T) {
	for name, fails := range map[string]func(errorfs.Op) bool{
		"writing the block log": func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileWriteAt && filepath.Ext(op.Path) == ".log" },
		"syncing the block log": func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileSyncData && filepath.Ext(op.Path) == ".log" },
		"recording a vote":      func(op errorfs.Op) bool { return filepath.Base(op.Path) == "last-vote" },
	} {
		t.Run(name, func(t *testing.T) {
			c := committee.New(t, 4)
			var full atomic.Bool
			c.Nodes[0].Config.Parts.Disk = errorfs.Wrap(disk.OS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if full.Load() && fails(op) {
					return syscall.ENOSPC
				}
				return nil
			}))
			committee.Start(c.Nodes...)
			committee.Sequence(c.Nodes...)
			full.Store(true)
			committee.SequenceMany(2, c.Nodes[1:]...)
			if err := c.Nodes[0].Stopped(); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("got %v, want %v", err, syscall.ENOSPC)
			}
			full.Store(false)
			committee.Start(c.Nodes[0])
			committee.Sequence(c.Nodes...)
		})
	}
}

func TestAllNodesStoppedInMidBlockAlwaysGoOn(t *testing.T) {
	c := committee.New(t, 4)
	alive := c.Nodes[:3] // With none to spare, one forgotten vote would stall them for good.
	for i := range 15 {
		committee.Start(alive...)
		committee.Sequence(alive...)
		for _, n := range alive {
			n.Engine.Submit([]byte("in flight"))
		}
		time.Sleep(time.Duration(i) * 3 * time.Millisecond)
		committee.Stop(slices.Concat(alive[i%3:], alive[:i%3])...)
	}
}

// One honest node has started its block log at a block whose certificate it has since lost. With a liar, it would make f+1.
func TestANodeIsNotSentToArchivesThatHaveNoCertificate(t *testing.T) {
	c := committee.New(t, 4)
	late, skipped, holder, liar := c.Nodes[0], c.Nodes[1], c.Nodes[2], c.Nodes[3]
	committee.Start(skipped, holder, liar)
	committee.SequenceMany(5, skipped, holder, liar)
	committee.Stop(skipped)
	require.NoError(t, os.RemoveAll(filepath.Join(skipped.Config.Dir, "000000000000.chain")))
	skipped.Uncertified = true
	skipped.SkipAhead(holder)
	c.Await("it has joined", func() bool { return skipped.Engine.Status().Height > 0 })
	liar.SetIntercept(lieInReports)
	holder.SetIntercept(answerReportsLate)
	committee.Start(late)
	c.Await("the late node has the blocks, or stops", func() bool { return late.Height() >= 5 || len(late.Done) > 0 })
	require.Empty(t, late.Done)
}

func TestNoBlockLeavesTheBlockLogUntilItsCertificateIsSafe(t *testing.T) {
	c := committee.New(t, 4)
	n, others, failure := c.Nodes[0], c.Nodes[1:], errors.New("the certificate cannot be saved")
	n.Config.Parts.LogLimits, n.Config.BeforePruning = memlog.Small, func() error { return failure }
	stopsWithEveryBlock := func() {
		require.ErrorIs(t, n.Stopped(), failure)
		w, err := comet.OpenLog(disk.OS, filepath.Join(n.Config.Dir, "000000000000.chain"), memlog.Small)
		require.NoError(t, err)
		require.NotNil(t, w.At(1))
		require.NoError(t, w.Close())
	}
	committee.Start(c.Nodes...)
	committee.SequenceMany((memlog.Small.Files+4)*memlog.Small.Blocks, others...)
	stopsWithEveryBlock()
	n.SkipAhead(others[0])
	stopsWithEveryBlock()
}

func TestANodeRefusesAnothersLastVote(t *testing.T) {
	c := committee.New(t, 4)
	config := c.Nodes[0].Config
	config.Chain, config.Dir = c.Chain, c.Nodes[1].Config.Dir
	require.ErrorContains(t, consensus.New(config).Run(t.Context(), 0, nil), "holds the votes of node "+c.Nodes[1].Config.Mesh.Self().String())
	require.Error(t, consensus.Begin(config.Dir, config.Mesh.Self(), 1))
}

// The chain that a handover ends runs on until the handover is certified. A wiped node that joins it then must not sit out
// the same heights in the next chain.
func TestLong_ANodeThatSitsOutAcrossAHandoverVotesAfterTheNextChainsSecondBlock(t *testing.T) {
	c := committee.New(t, 4)
	wiped, others := c.Nodes[0], c.Nodes[1:]
	committee.Start(others...)
	handover := committee.Sequence(others...)
	committee.SequenceMany(60, others...)
	wiped.Config.Dir = t.TempDir()
	committee.Start(wiped)
	c.Await("it has joined", func() bool { return wiped.Engine.Status().Height > 0 })
	committee.Stop(c.Nodes...)

	c.Chain.ID[0]++
	c.Chain.Epoch, c.Chain.First, c.Chain.Start = 1, handover.Height+1, handover.Time
	clear(c.Blocks)
	for _, n := range c.Nodes {
		n.SetArchive(handover.Height)
	}
	committee.Start(c.Nodes...)
	for next := c.Chain.First; next < c.Chain.First+4; next++ {
		c.Await("the next chain goes on", func() bool {
			for _, n := range c.Nodes {
				if n.Engine.Hurry(); len(n.Done) > 0 { // It has missed the first block, and its node starts it again.
					committee.Start(n)
				}
			}
			return !slices.ContainsFunc(c.Nodes, func(n *committee.Node) bool { return n.Height() < next })
		})
	}
	committee.Stop(others[0])
	committee.Sequence(wiped, others[1], others[2])
}
