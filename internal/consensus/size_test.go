// Under the race detector, committees this large starve themselves and the tests beside them. CI runs them alone.

//go:build !race

package consensus_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/testkit/committee"
)

// The protocol allows 64 nodes. CometBFT sets aside 3.3 KB of a block for each node's vote, since a signature might be
// post-quantum, and panics when it proposes if what is left does not hold the block's digests.

// Of 64 KiB, nothing would be left at 22 nodes.
func TestLong_ACommitteeOfTwentyTwoOrdersACommand(t *testing.T) {
	c := committee.New(t, 22)
	committee.Start(c.Nodes...)
	require.NoError(t, c.Nodes[0].Engine.Submit([]byte("first")))
	awaitUnlessAnEngineStops(t, c, func() bool { return c.BlockOf("first").Height > 0 })
}

// At 19 nodes there would be room for 30 digests, and at 16 for 326. The commands that arrive during a short outage are more.
func TestLong_ACommitteeOfNineteenOrdersABlockOfManyBundles(t *testing.T) {
	c := committee.New(t, 19)
	const each = 3
	for _, n := range c.Nodes {
		n.HoldAfter(1 << 40)
	}
	committee.Sequence(c.Nodes...)
	var last []string
	for i, n := range c.Nodes {
		for j := range each {
			command := fmt.Appendf(nil, "%d %d %*s", i, j, bundle.Max.Bytes/2, "") // Two do not fit in one bundle.
			require.NoError(t, n.Engine.Submit(command))
			last = append(last, string(command))
		}
	}
	awaitUnlessAnEngineStops(t, c, func() bool {
		for len(last) > 0 && c.BlockOf(last[0]).Height > 0 {
			last = last[1:]
		}
		return len(last) == 0
	})
}

func awaitUnlessAnEngineStops(t *testing.T, c *committee.Committee, done func() bool) {
	t.Helper()
	c.Await("the commands are sequenced", func() bool {
		for i, n := range c.Nodes {
			if len(n.Done) > 0 {
				t.Fatalf("node %d stopped: %v", i, <-n.Done)
			}
		}
		return done()
	})
}
