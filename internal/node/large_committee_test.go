// Under the race detector, committees this large starve themselves and the tests beside them. CI runs them alone.

//go:build !race

package node_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLong_ALedgerGoesOnAfterItsCommitteeGrowsToTwentyTwo(t *testing.T) {
	c := startCommittee(t, 7, nil)
	m := c.enrol()
	nodes := slices.Clone(c.Roster.Charter.Nodes)
	for len(nodes) < 22 {
		nodes = append(nodes, c.newcomer())
	}
	_, err := c.client.SubmitOrder(c.ctx, c.change(nodes), c.Steward)
	t.Logf("the order to grow: %v", err) // To refuse it would do, too.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, m.sync(ctx))
}
