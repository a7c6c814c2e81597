package node_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/api"
)

func TestLong_OnlyTheCommitteesOwnNodesRaiseItsAlarms(t *testing.T) {
	const outside, newcomer = "tallyline_outside_committee", 4
	c := startCommittee(t, 4, nil)
	nodes := slices.Clone(c.Roster.Charter.Nodes)
	c.Kill()
	nodes[0] = c.newcomer()
	c.await("the newcomer to miss the others", func() bool { return len(c.health(newcomer).Unreachable) == 4 })
	require.Equal(t, api.CatchingUp, c.health(newcomer).State)
	require.NotContains(t, string(c.admin(newcomer, "/metrics")), "tallyline_peer_up")
	require.Equal(t, 1, c.metric(newcomer, outside))

	c.start(0, 1, 2, 3)
	for i := range nodes {
		c.awaitReady(i)
	}
	c.trade()
	c.handOver(nodes)
	c.awaitReady(newcomer)
	c.await("the old node to retire", func() bool { return c.health(0).State == api.Retired })
	require.Equal(t, 1, c.metric(0, outside))
	require.Zero(t, c.metric(newcomer, outside))

	// An emptied node has forgotten the handover that seated it, but it still counts against f.
	c.Kill()
	require.NoError(t, c.Nodes[newcomer].Wipe())
	c.start(newcomer)
	c.await("the emptied node to raise the alarm", func() bool { return c.metric(newcomer, "tallyline_quorum_lost") == 1 })
	require.Zero(t, c.metric(newcomer, outside))
	require.Contains(t, string(c.admin(newcomer, "/metrics")), "tallyline_peer_up")
}

func TestLong_AQuietCommitteeNoticesASilentNodeWithinAFewBlocks(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.freeze(3)
	c.awaitLevel(3)
	frozenAt, name := c.health(0).Applied, c.Roster.Charter.Nodes[3].Name
	for c.health(0).Applied <= frozenAt+5 {
		c.enrol()
	}
	c.await("a peer to call it silent", func() bool { return c.metric(0, fmt.Sprintf("tallyline_peer_silent{peer=%q}", name)) == 1 })
	require.Less(t, c.health(0).Applied, frozenAt+28)
	require.Equal(t, []string{name}, c.health(0).Silent)
}
