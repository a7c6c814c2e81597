package node_test

import (
	"context"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/lab/usage"
)

// A syncCost is the work that went by while one sync waited. A busy machine stretches the wait, but not the work.
type syncCost struct {
	blocks uint64        // since the sync before, which shows one that waits while other commands go ahead
	cpu    time.Duration // of the busiest node, which shows one that waits while no block can be applied
}

// costliestSync has a member sync again and again for a while. Every sync must succeed.
// It asks the nodes nothing else, since such a question could sit out a stall in the sync's place.
func (c *committee) costliestSync(ctx context.Context, m *member, period time.Duration) (worst syncCost) {
	var syncs int
	var slowest time.Duration
	for end := time.Now().Add(period); time.Now().Before(end); syncs++ {
		var before []time.Duration
		for _, n := range c.Nodes {
			before = append(before, usage.Of(n.PID()).CPU)
		}
		start, height := time.Now(), m.client.Newest().Height
		require.NoError(c.t, m.sync(ctx))
		slowest, worst.blocks = max(slowest, time.Since(start)), max(worst.blocks, m.client.Newest().Height-height)
		for i, n := range c.Nodes {
			worst.cpu = max(worst.cpu, usage.Of(n.PID()).CPU-before[i])
		}
		time.Sleep(100 * time.Millisecond)
	}
	c.t.Logf("%d syncs in %v: the slowest took %v, and the costliest %d blocks and %v of a node's CPU", syncs, period, slowest, worst.blocks, worst.cpu)
	return worst
}

// requireNoStall allows less work than five seconds hold on a machine with nothing else to do.
func (c *committee) requireNoStall(worst syncCost) {
	require.Less(c.t, worst.blocks, uint64(40), "blocks")
	require.Less(c.t, worst.cpu, 4*time.Second, "of CPU")
}
