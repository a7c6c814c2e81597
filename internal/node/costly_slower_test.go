// This test's deadline holds only if its nodes have the cores that it gives them. So CI runs it alone,
// and without the race detector, which slows the checking of signatures.

//go:build !race

package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Every certificate needs node 0, which has a quarter of the others' cores.
func TestLong_ASlowerNodeIsNotLeftBehindByCostlyBlocks(t *testing.T) {
	c := startCostly(t, "2 cores")
	m := c.enrol()
	require.NoError(t, m.sync(c.ctx))
	c.cueLiars("mute")
	for start := time.Now(); time.Since(start) < time.Minute; {
		require.NoError(t, c.syncWithin(t.Context(), 30*time.Second, m))
		require.Less(t, c.health(1).Applied, c.health(0).Applied+4*7, "the others are four laps of proposers ahead")
	}
}
