package consensus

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
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
)

var smallWindow = windowLimits{files: 3, bytes: 1 << 20, blocks: 4, records: 1000}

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
	if topic != reportTopic || len(message) == 0 {
		return message, 0
	}
	honest, ok := decodeReport(message[1:])
	if !ok {
		return message, 0
	}
	lie := report{Epoch: honest.Epoch, Oldest: 1 << 40}
	if commit, err := decodeCommit(honest.Latest); err == nil {
		commit.Height = 1 << 40
		lie.Latest = encodeCommit(commit)
	}
	for _, data := range honest.Blocks {
		d, _ := decodeDecision(data)
		d.block.Time = d.block.Time.Add(time.Hour)
		d.parts, _ = d.block.MakePartSet(1 << 16)
		d.commit.BlockID.Hash, d.commit.BlockID.PartSetHeader = d.block.Hash(), d.parts.Header()
		lie.Blocks = append(lie.Blocks, d.encode())
	}
	return append(message[:1:1], lie.encode()...), 0
}

// answerReportsLate lets the liars' reports come first.
func answerReportsLate(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
	if topic == reportTopic {
		return message, 50 * time.Millisecond
	}
	return message, 0
}

func TestANodeComesBackFromAnyDiskWhileTwoPeersLie(t *testing.T) {
	for name, harm := range map[string]func(n *node, old string){
		"archive ahead":     func(*node, string) {},
		"intact":            func(*node, string) {},
		"empty":             func(n *node, _ string) { n.config.Dir = n.t.TempDir() },
		"old":               func(n *node, old string) { n.config.Dir = old },
		"damaged window":    func(n *node, _ string) { flipBits(n.t, n.config.Dir, "*.chain/*.log") },
		"damaged last vote": func(n *node, _ string) { flipBits(n.t, n.config.Dir, lastVoteName) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCommittee(t, 7)
			back, others := c.nodes[0], c.nodes[1:]
			for i, n := range others {
				if n.setIntercept(answerReportsLate); i < 2 {
					n.setIntercept(lieInReports)
				}
			}
			start(c.nodes...)
			orderMany(2, c.nodes...)
			stop(back)
			old := copyOf(t, back.config.Dir)
			start(back)
			orderMany(4, c.nodes...)
			stop(back)
			harm(back, old)
			orderMany(6, others...)
			if name == "archive ahead" {
				back.setArchive(others[0].height())
			}

			start(back)
			c.await("it votes", func() bool { return back.engine.Status().Voting })
			order(c.nodes...)
			stop(c.nodes[5:]...) // Nothing is decided without it now.
			orderMany(3, c.nodes[:5]...)
		})
	}
}

func TestANodeThatLostItsVotesSitsOutTheHeightInFlight(t *testing.T) {
	for _, kind := range []string{"empty", "old"} {
		t.Run(kind+" disk", func(t *testing.T) {
			c := newCommittee(t, 4)
			back := c.nodes[0]
			lost := copyOf(t, back.config.Dir)
			if kind == "empty" {
				lost = t.TempDir()
			}
			start(c.nodes...)
			inFlight := order(c.nodes...).Height + 1
			stop(c.nodes[2:]...)
			back.engine.Submit([]byte("two votes cannot decide this"))
			c.await("it has voted", func() bool { return back.votedAt(inFlight) })
			c.await("its vote is seen", func() bool {
				vote := c.nodes[1].engine.voter.Load().witness.latestVote(back.id())
				return vote != nil && vote.Height == int64(inFlight)
			})

			stop(back)
			back.config.Dir = lost
			start(back, c.nodes[2])
			c.await("it has joined", func() bool { return back.engine.Status().Peers == 2 })
			back.engine.Submit([]byte("it would vote differently now"))
			time.Sleep(4 * proposalPatience)
			if status := back.engine.Status(); status.Voting || status.Height >= inFlight {
				t.Errorf("it took part in block %d: %+v", inFlight, status)
			}

			start(c.nodes[3])
			c.await("it votes again", func() bool { return back.engine.Status().Voting })
			order(c.nodes...)
		})
	}
}

func TestANodeBeyondItsPeersWindowsIsToldToUseTheArchive(t *testing.T) {
	c := newCommittee(t, 4)
	for _, n := range c.nodes {
		n.limits = smallWindow
	}
	late, others := c.nodes[0], c.nodes[1:]
	start(c.nodes...)
	order(c.nodes...)
	late.setIntercept(func(peer.ID, peer.Topic, []byte) ([]byte, time.Duration) { return nil, 0 })
	stop(late)
	start(late) // It can ask nothing, so it learns nothing.
	orderMany(10*smallWindow.blocks, others...)
	if files, _ := filepath.Glob(filepath.Join(others[0].config.Dir, "*.chain/*.log")); len(files) > smallWindow.files+1 {
		t.Errorf("the window has grown to %d files", len(files))
	}

	late.setIntercept(nil)
	if err := late.stopped(); !errors.Is(err, ErrBehind) {
		t.Fatalf("got %v, want %v", err, ErrBehind)
	}
	late.setArchive(others[0].height() - 2)
	start(late)
	order(c.nodes...)
	stop(others[0])
	orderMany(3, late, others[1], others[2])
}

func TestANodeIsNotLeftWaitingForABlockThatItsPeersHaveJustPruned(t *testing.T) {
	c := newCommittee(t, 4)
	late, others := c.nodes[0], c.nodes[1:]
	for _, n := range others {
		n.limits = smallWindow
	}
	start(others...)
	orderMany(5*smallWindow.blocks, others...)
	time.Sleep(time.Second) // for the last pruning
	oldest, _ := others[0].engine.voter.Load().window.span()
	late.setArchive(uint64(oldest) - 1)
	start(late)
	if err := late.stopped(); !errors.Is(err, ErrBehind) {
		t.Errorf("got %v, want %v", err, ErrBehind)
	}
}

func TestAnArchiveOlderThanTheWindowIsToldToCatchUp(t *testing.T) {
	c := newCommittee(t, 1)
	n := c.nodes[0]
	n.limits = smallWindow
	start(n)
	orderMany(5*smallWindow.blocks, n)
	stop(n)
	n.setArchive(1)
	start(n)
	if err := n.stopped(); !errors.Is(err, ErrBehind) {
		t.Errorf("got %v, want %v", err, ErrBehind)
	}
}

func TestAFullDiskStopsTheEngineAndLosesNothing(t *testing.T) {
	for name, fails := range map[string]func(errorfs.Op) bool{
		"writing the window": func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileWriteAt && filepath.Ext(op.Path) == ".log" },
		"syncing the window": func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileSyncData && filepath.Ext(op.Path) == ".log" },
		"recording a vote":   func(op errorfs.Op) bool { return filepath.Base(op.Path) == lastVoteName },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCommittee(t, 4)
			var full atomic.Bool
			c.nodes[0].fs = errorfs.Wrap(disk.OS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if full.Load() && fails(op) {
					return syscall.ENOSPC
				}
				return nil
			}))
			start(c.nodes...)
			order(c.nodes...)
			full.Store(true)
			orderMany(2, c.nodes[1:]...)
			if err := c.nodes[0].stopped(); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("got %v, want %v", err, syscall.ENOSPC)
			}
			full.Store(false)
			start(c.nodes[0])
			order(c.nodes...)
		})
	}
}

func TestAllNodesStoppedInMidBlockAlwaysGoOn(t *testing.T) {
	c := newCommittee(t, 4)
	alive := c.nodes[:3] // With none to spare, one forgotten vote would stall them for good.
	for i := range 15 {
		start(alive...)
		order(alive...)
		for _, n := range alive {
			n.engine.Submit([]byte("in flight"))
		}
		time.Sleep(time.Duration(i) * 3 * time.Millisecond)
		stop(slices.Concat(alive[i%3:], alive[:i%3])...)
	}
}

// skipAhead starts a node whose archive has overtaken its window, as after catching up.
func (n *node) skipAhead(to *node) {
	n.setArchive(to.height())
	start(n)
}

// One honest node has started its window at a block whose certificate it has since lost. With a liar, it would make f+1.
func TestANodeIsNotSentToArchivesThatHaveNoCertificate(t *testing.T) {
	c := newCommittee(t, 4)
	late, skipped, holder, liar := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
	start(skipped, holder, liar)
	orderMany(5, skipped, holder, liar)
	stop(skipped)
	must(t, os.RemoveAll(filepath.Join(skipped.config.Dir, "000000000000.chain")))
	skipped.uncertified = true
	skipped.skipAhead(holder)
	c.await("it has joined", func() bool { return skipped.engine.Status().Height > 0 })
	liar.setIntercept(lieInReports)
	holder.setIntercept(answerReportsLate)
	start(late)
	c.await("the late node has the blocks, or stops", func() bool { return late.height() >= 5 || len(late.done) > 0 })
	require.Empty(t, late.done)
}

func TestNoBlockLeavesTheWindowUntilItsCertificateIsSafe(t *testing.T) {
	c := newCommittee(t, 4)
	n, others, failure := c.nodes[0], c.nodes[1:], errors.New("the certificate cannot be saved")
	n.limits, n.config.BeforePruning = smallWindow, func() error { return failure }
	stopsWithEveryBlock := func() {
		require.ErrorIs(t, n.stopped(), failure)
		w, err := openWindow(disk.OS, filepath.Join(n.config.Dir, "000000000000.chain"), smallWindow)
		require.NoError(t, err)
		require.NotNil(t, w.at(1))
		must(t, w.close())
	}
	start(c.nodes...)
	orderMany((smallWindow.files+4)*smallWindow.blocks, others...)
	stopsWithEveryBlock()
	n.skipAhead(others[0])
	stopsWithEveryBlock()
}
