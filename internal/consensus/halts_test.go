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
