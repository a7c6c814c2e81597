package consensus_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus/mempool"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/committee"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
)

// A committee makes 40 blocks a second, and so 12 in a round trip of 300 ms. A node that gets fewer for each never draws
// level. This counts the heights at which it had to fetch, and not the time, which depends on the machine.
func TestLong_AFarNodeGetsBlocksFasterThanABusyCommitteeMakesThem(t *testing.T) {
	const missed, madeInARoundTrip = 120, 12
	c := committee.New(t, 4)
	far, others := c.Nodes[0], c.Nodes[1:]
	committee.Start(others...)
	committee.SequenceMany(missed, others...)

	var mu sync.Mutex
	fetchedAt := map[uint64]bool{}
	far.SetIntercept(func(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
		if height := far.Height(); topic == mempool.FetchTopic {
			mu.Lock()
			defer mu.Unlock()
			fetchedAt[height] = true
		}
		return message, 300 * time.Millisecond
	})
	top := others[0].Height()
	committee.Start(far)
	c.Await("it has the blocks", func() bool { return far.Height() >= top })
	mu.Lock()
	defer mu.Unlock()
	require.LessOrEqual(t, len(fetchedAt), missed/madeInARoundTrip, "round trips for the bundles of %d blocks", missed)
}

// Each peer is asked for the same blocks, and for one report at a time. So one report is all that a round trip brings.
func TestLong_ANodeThatIsASecondAwayGetsBlocksFasterThanABusyCommitteeMakesThem(t *testing.T) {
	if knownbug.Shown(t, 2075, "a round trip brings") {
		return
	}
	const madeInARoundTrip = 80
	n := committee.New(t, 1).Nodes[0]
	committee.Start(n)
	committee.SequenceMany(madeInARoundTrip+1, n)
	if got := len(n.Engine.Voter().Witness.Report(peer.ID{}, 1, 0).Blocks); got <= madeInARoundTrip {
		t.Errorf("a round trip brings %d blocks, while the committee makes %d", got, madeInARoundTrip)
	}
}
