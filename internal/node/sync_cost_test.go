package node_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/lab/usage"
)

// A syncCost is the work that went by while one sync waited. A busy machine stretches the wait, but not the work.
type syncCost struct {
	blocks uint64        // since the sync before, which shows one that waits while other commands go ahead
	cpu    time.Duration // of the busiest node, which shows one that waits while no block can be applied
	beats  int64         // of a pacemaker, which shows one that waits for a lock or a timer while nothing is done
}

// beat is the least time for each of a pacemaker's syncs. A machine with nothing else to do keeps that pace.
const beat = 100 * time.Millisecond

// startPacemaker starts a second committee, which nobody disturbs, and counts one member's syncs with it.
// Whatever slows the machine slows those too, and a stall in the other committee does not.
func startPacemaker(t *testing.T, nodes int) *atomic.Int64 {
	c := launch(t, local.Spec{Nodes: nodes}, nil)
	m, beats := c.enrol(), new(atomic.Int64)
	ctx := t.Context()
	var running sync.WaitGroup
	running.Go(func() {
		for pace := time.Tick(beat); ctx.Err() == nil; <-pace {
			if err := m.sync(ctx); err != nil && ctx.Err() == nil {
				t.Error("the pacemaker's sync:", err)
			}
			beats.Add(1)
		}
	})
	t.Cleanup(running.Wait)
	return beats
}

// costliestSync has a member sync again and again for a while. Every sync must succeed.
// It asks the nodes nothing else, since such a question could sit out a stall in the sync's place.
func (c *committee) costliestSync(ctx context.Context, m *member, beats *atomic.Int64, period time.Duration) (worst syncCost) {
	syncs, first := 0, beats.Load()
	var slowest time.Duration
	for end := time.Now().Add(period); time.Now().Before(end); syncs++ {
		var before []time.Duration
		for _, n := range c.Nodes {
			before = append(before, usage.Of(n.PID()).CPU)
		}
		start, height, beaten := time.Now(), m.client.Newest().Height, beats.Load()
		require.NoError(c.t, m.sync(ctx))
		worst.beats = max(worst.beats, beats.Load()-beaten)
		slowest, worst.blocks = max(slowest, time.Since(start)), max(worst.blocks, m.client.Newest().Height-height)
		for i, n := range c.Nodes {
			worst.cpu = max(worst.cpu, usage.Of(n.PID()).CPU-before[i])
		}
		time.Sleep(100 * time.Millisecond)
	}
	c.t.Logf("%d syncs and %d beats in %v: the slowest took %v, and the costliest %d blocks, %d beats and %v of a node's CPU",
		syncs, beats.Load()-first, period, slowest, worst.blocks, worst.beats, worst.cpu)
	return worst
}

// requireNoStall allows less work than five seconds hold on a machine with nothing else to do.
func (c *committee) requireNoStall(worst syncCost) {
	require.Less(c.t, worst.blocks, uint64(40), "blocks")
	require.Less(c.t, worst.cpu, 4*time.Second, "of CPU")
	require.Less(c.t, worst.beats, int64(48), "beats")
}
