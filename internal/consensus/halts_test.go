package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/committee"
)

func TestLong_CommandsGetThroughANetworkThatIsSlowerThanTheFirstTimeouts(t *testing.T) {
	c := committee.New(t, 4)
	for _, n := range c.Nodes {
		n.Config.Heartbeat = time.Second // after two of which a block's time is stale
	}
	committee.Start(c.Nodes...)
	committee.Sequence(c.Nodes...)
	for _, n := range c.Nodes {
		n.SetIntercept(func(_ peer.ID, _ peer.Topic, message []byte) ([]byte, time.Duration) {
			return message, 700 * time.Millisecond
		})
	}
	committee.SequenceMany(2, c.Nodes...)
}

func TestAnEngineRefusesTheFolderOfAnotherChainWithItsNumber(t *testing.T) {
	c := committee.New(t, 4)
	committee.Start(c.Nodes...)
	committee.SequenceMany(3, c.Nodes...)
	committee.Stop(c.Nodes...)
	c.Chain.ID[0]++
	c.Nodes[0].SetArchive(0)
	committee.Start(c.Nodes[0])
	require.ErrorContains(t, c.Nodes[0].Stopped(), "another history")
}

func TestAnEngineThatWaitsForItsNodeGoesNoFurtherUntilTheNodeDoes(t *testing.T) {
	c := committee.New(t, 4)
	held, others := c.Nodes[0], c.Nodes[1:]
	release := held.HoldAfter(2)
	committee.Start(others...)
	const furthest = 2 + consensus.MaxUndelivered + 1
	committee.SequenceMany(3*furthest, others...)
	c.Await("the engine waits", func() bool { return held.Engine.Status().Height >= furthest })
	time.Sleep(2 * time.Second) // Its followers have then been offered the rest, too.
	require.EqualValues(t, furthest, held.Engine.Status().Height)
	require.False(t, held.VotedAt(furthest+1))
	release()
	committee.Stop(others[0])
	committee.Sequence(held, others[1], others[2])
}

// A block's time is that of the last block's votes, so it is as old as the pause by when the block is proposed.
func TestCommandsGetThroughAPauseThatIsLongerThanTwoHeartbeats(t *testing.T) {
	c := committee.New(t, 4)
	for _, n := range c.Nodes {
		n.Config.Heartbeat = 250 * time.Millisecond
		n.Config.Pause = func() time.Duration { return 750 * time.Millisecond }
	}
	committee.Start(c.Nodes...)
	c.Await("the pause has begun", func() bool { return c.Nodes[0].Height() >= 2 })
	committee.Sequence(c.Nodes...)
}

func TestLong_NodesThatPauseUnequallyGoOnWithTwoDown(t *testing.T) {
	c := committee.New(t, 7)
	for i, n := range c.Nodes {
		n.Config.Pause = func() time.Duration { return time.Duration(i%2) * 750 * time.Millisecond }
	}
	committee.Start(c.Nodes...)
	committee.Sequence(c.Nodes...)
	committee.Stop(c.Nodes[5:]...)
	committee.SequenceMany(8, c.Nodes[:5]...)
}
