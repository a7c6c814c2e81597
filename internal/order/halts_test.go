package order

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/peer"
)

// Nodes that fetched a bundle in order to vote for it do not claim it, so claims may all be false.
func TestAMissingBundleIsAskedOfPeersThatDoNotClaimIt(t *testing.T) {
	c := newCommittee(t, 4)
	asker, holder, liar := c.nodes[0], c.nodes[1], c.nodes[3]
	wanted := bundleIn(3, 1, 100)
	liar.claim(wanted)
	liar.config.Mesh.Serve(fetchTopic, func(context.Context, peer.ID, []byte) ([]byte, error) { return nil, nil })
	start(c.nodes[:3]...)
	order(c.nodes[:3]...)
	must(t, holder.engine.voter.Load().window.store(wanted))

	x := asker.engine.voter.Load().exchange
	c.await("only the liar seems to hold it", func() bool { return !x.pool.mayHold(1, wanted.digest) })
	require.True(t, x.gather(t.Context(), []digest{wanted.digest}, liar.id(), patience))
}

func TestCommandsGetThroughANetworkThatIsSlowerThanTheFirstTimeouts(t *testing.T) {
	c := newCommittee(t, 4)
	for _, n := range c.nodes {
		n.config.Heartbeat = time.Second // after two of which a block's time is stale
	}
	start(c.nodes...)
	order(c.nodes...)
	for _, n := range c.nodes {
		n.setIntercept(func(_ peer.ID, _ peer.Topic, message []byte) ([]byte, time.Duration) {
			return message, 700 * time.Millisecond
		})
	}
	orderMany(2, c.nodes...)
}

func TestAnEngineRefusesTheFolderOfAnotherChainWithItsNumber(t *testing.T) {
	c := newCommittee(t, 4)
	start(c.nodes...)
	orderMany(3, c.nodes...)
	stop(c.nodes...)
	c.chain.ID[0]++
	c.nodes[0].setArchive(0)
	start(c.nodes[0])
	require.ErrorContains(t, c.nodes[0].stopped(), "another history")
}
