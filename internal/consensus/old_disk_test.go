package consensus_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus/comet"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/committee"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
)

func TestLong_ANodeOnAnOldDiskHearsEveryPeerInReachBeforeItVotes(t *testing.T) {
	t.Parallel()
	comeBackOnAnOldDisk(t, func(_ peer.ID, reply []byte) ([]byte, time.Duration) { return reply, 500 * time.Millisecond })
}

func TestLong_ANodeOnAnOldDiskAsksAWitnessAgainWhoseFirstCallFailed(t *testing.T) {
	t.Parallel()
	var called sync.Map
	comeBackOnAnOldDisk(t, func(witness peer.ID, reply []byte) ([]byte, time.Duration) {
		if _, isReport := comet.DecodeReport(reply[min(len(reply), 1):]); isReport {
			if _, again := called.LoadOrStore(witness, true); !again {
				return []byte{}, 500 * time.Millisecond // The call fails, as after a reset, once the others have answered.
			}
		}
		return reply, 0
	})
}

func TestLong_ANodeOnAnOldDiskDoesNotVoteTwiceThoughOnlyLiarsInReachSawItsVotes(t *testing.T) {
	if knownbug.Shown(t, 140, "signed two different votes|two different blocks were delivered") {
		return
	}
	comeBackOnAnOldDisk(t, func(peer.ID, []byte) ([]byte, time.Duration) { return nil, 0 })
}

// A node comes back from a snapshot. Two honest peers hold the votes that it has forgotten. Two liars and two peers that
// were away answer it at once, and path says what becomes of the witnesses' messages to it.
func comeBackOnAnOldDisk(t *testing.T, path func(witness peer.ID, message []byte) ([]byte, time.Duration)) {
	c := committee.Found(t, 7)
	saw, missed, old, liars := c.Nodes[:2], c.Nodes[2:4], c.Nodes[4], c.Nodes[5:]
	forgetful := c.Nodes[4:]
	committee.Start(c.Nodes...)
	committee.SequenceMany(3, c.Nodes...)
	time.Sleep(time.Second)
	committee.Stop(c.Nodes...)
	height, snapshots := old.Height(), map[*committee.Node]string{}
	for _, n := range forgetful {
		snapshots[n] = copyOf(t, n.Config.Dir)
	}
	committee.Start(slices.Concat(saw, forgetful)...)
	committee.Sequence(slices.Concat(saw, forgetful)...)
	committee.Stop(forgetful...)

	for _, n := range saw {
		n.SetIntercept(func(to peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
			if to == old.ID() && !committee.IsGossip(topic) {
				return path(n.ID(), message)
			}
			return nil, 0
		})
	}
	for _, n := range forgetful {
		n.Config.Dir = snapshots[n]
		n.SetArchive(height)
	}
	for _, n := range liars {
		n.TurnLiar()
		n.Config.Parts.Reckless = func() bool { return true }
	}
	committee.Start(slices.Concat(missed, liars)...)
	committee.Start(old)
	require.NoError(t, missed[0].Engine.Submit([]byte("another block")))
	// The committee's own checks fail the test if a node signs two votes at one step, or two blocks are delivered at one height.
	c.Await("it has the next block", func() bool { return old.Height() > height })
	time.Sleep(time.Second)
}

func TestANodeFindsItsOwnVoteAmongThoseThatDecidedAPeersBlock(t *testing.T) {
	c := committee.New(t, 4)
	alive := c.Nodes[:3] // so that every block needs each one's vote
	committee.Start(alive...)
	height := committee.Sequence(alive...).Height
	report := alive[1].Engine.Voter().Witness.Report(alive[0].ID(), 0, 0)
	report.YourVote = nil
	var shown comet.Findings
	alive[0].Engine.Voter().Witness.Check(&report, 0, &shown)
	require.GreaterOrEqual(t, shown.LastVote.Height, int64(height))
}
