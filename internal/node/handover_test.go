package node_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/local"
	"ferrowmere.coop/tallyline/protocol"
)

// handOver has the steward name the next committee.
func (c *committee) handOver(nodes []protocol.Node) {
	c.t.Helper()
	next := &protocol.Committee{Epoch: c.client.Roster().Epoch() + 1, Nodes: nodes}
	_, err := c.client.Order(c.ctx, protocol.Action{Kind: protocol.ChangeCommittee, Committee: next}, c.Steward)
	require.NoError(c.t, err)
	c.awaitSyncs(50)
}

// newcomer starts a node that no committee names yet.
func (c *committee) newcomer() protocol.Node {
	c.t.Helper()
	card, err := c.AddNode()
	require.NoError(c.t, err)
	require.NoError(c.t, c.Nodes[len(c.Nodes)-1].Start())
	return card
}

func TestTheCommitteeGrowsFromSevenToTenUnderLoad(t *testing.T) {
	c := startCommittee(t, 7, nil)
	c.trade()
	c.handOver(append(slices.Clone(c.Roster.Charter.Nodes), c.newcomer(), c.newcomer(), c.newcomer()))
	c.dependOn(0, 1, 2)
	c.judge()
}

func TestEveryNodeIsReplacedWhileADeviceIsOffline(t *testing.T) {
	c := startCommittee(t, 4, nil)
	offline := c.enrol()
	require.NoError(t, offline.sync(c.ctx))
	c.trade()

	nodes := slices.Clone(c.Roster.Charter.Nodes)
	nodes[0] = c.newcomer()
	c.handOver(nodes)
	c.handOver([]protocol.Node{nodes[0], c.newcomer(), c.newcomer(), c.newcomer()})
	for i := range 4 {
		c.await("an old node to retire", func() bool { return c.health(i).State == api.Retired })
	}
	require.NoError(t, offline.pay(c.members[1], 5))

	// A restart of everything leaves the handovers to be found on disk.
	c.Kill()
	for _, n := range c.Nodes {
		require.NoError(t, n.Start())
	}
	c.dependOn(4)
	c.judge()
}

func TestANodeMovesToANewAddressAndOneThatMissedItFollows(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.trade()
	port, release, err := local.ReservePorts()
	require.NoError(t, err)
	defer release()
	moved, listen := c.Nodes[1], local.ListenAddresses(port, 0)
	nodes := slices.Clone(c.Roster.Charter.Nodes)
	nodes[1].API, nodes[1].Peer = listen.API, listen.Peer

	c.Nodes[0].Kill()
	next := &protocol.Committee{Epoch: 1, Nodes: nodes}
	_, err = c.client.Order(c.ctx, protocol.Action{Kind: protocol.ChangeCommittee, Committee: next}, c.Steward)
	require.NoError(t, err)
	moved.Stop()
	moved.Config.Listen = listen
	require.NoError(t, moved.SaveConfig())
	require.NoError(t, c.Start(c.ctx))
	c.dependOn(2)
	c.judge()
}
