package node_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The charter names one node, so that node has heard from enough of its committee before any peer has answered.
func TestAnEmptiedFounderFindsTheCommitteeThatGrewFromItAlone(t *testing.T) {
	c := startCommittee(t, 1, nil)
	order := c.change(append(slices.Clone(c.Roster.Charter.Nodes), c.newcomer(), c.newcomer(), c.newcomer()))
	_, err := c.client.SubmitOrder(c.ctx, order, c.Steward)
	require.NoError(t, err)
	c.awaitEpoch(1, 0, 1, 2, 3)
	require.FileExists(t, c.Nodes[0].PeersFile())

	c.Stop()
	require.NoError(t, c.Nodes[0].Wipe())
	c.start(0)
	c.await("the founder to take itself for the committee", func() bool { return c.logged(0, "will not vote on blocks in flight") })
	c.start(1, 2, 3)
	c.awaitEpoch(1, 0, 1, 2, 3)
}
