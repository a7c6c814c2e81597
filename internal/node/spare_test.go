package node_test

import (
	"context"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/protocol"
)

// The operators once gave their nodes the present ones as seeds, as the runbook says. Later one node moves, by a
// handover that is cleared. It must then confirm its callers' commands, and the committee must still bear two nodes down.
func TestLong_ANodeThatMovedIsCalledAtItsNewAddressDespiteOldSeeds(t *testing.T) {
	c := startCommittee(t, 7, nil)
	m, nodes := c.enrol(), slices.Clone(c.Roster.Charter.Nodes)
	c.Stop()
	for _, n := range c.Nodes {
		n.Config.Seeds = map[protocol.PublicKey]string{}
		for _, present := range nodes {
			n.Config.Seeds[present.Key] = present.Peer
		}
		require.NoError(t, n.SaveConfig())
	}
	require.NoError(t, c.Start(c.ctx))
	port, release, err := local.ReservePorts()
	require.NoError(t, err)
	defer release()

	moved, listen := c.Nodes[0], local.ListenAddresses(port, 0)
	nodes[0].API, nodes[0].Peer = listen.API, listen.Peer
	moved.Stop()
	moved.Config.Listen = listen
	require.NoError(t, moved.SaveConfig())
	require.NoError(t, moved.Start())
	require.NoError(t, moved.WaitStarted(c.ctx))
	_, err = c.client.SubmitOrder(c.ctx, c.change(nodes), c.Steward)
	require.NoError(t, err)
	require.NoError(t, c.Start(c.ctx)) // which waits until all seven say that they are ready

	if _, err := c.transport.Submit(c.ctx, nodes[0], c.signSync(m.Key, m.Device, 0), 1); err != nil {
		t.Errorf("the node that moved says: %v", err)
	}
	c.bearTwoDown(m)
}

// A firewall lets one node call its peers, and keeps their calls out. If every node then says that it is ready and
// reaches all the others, `status` prints "2 to spare" with no warning. That must be true.
func TestLong_SevenThatSayAllIsWellBearTwoNodesDownThoughOneCannotBeCalled(t *testing.T) {
	c := startCommittee(t, 7, nil)
	m := c.enrol()
	c.Nodes[0].Stop()
	c.Nodes[0].Config.Listen.Peer = "127.0.0.1:0"
	require.NoError(t, c.Nodes[0].SaveConfig())
	c.start(0)
	unwell := func(i int) bool {
		h := c.health(i)
		return h.State != api.Ready || len(h.Unreachable)+len(h.Silent) > 0
	}
	allIsWell := false
	for began := time.Now(); !allIsWell && time.Since(began) < 40*time.Second; time.Sleep(10 * time.Millisecond) {
		require.NoError(t, m.sync(c.ctx))
		allIsWell = !slices.ContainsFunc([]int{0, 1, 2, 3, 4, 5, 6}, unwell)
	}
	if !allIsWell {
		require.Contains(t, c.health(1).Unreachable, c.Roster.Charter.Nodes[0].Name)
		return
	}
	c.bearTwoDown(m)
}

// Such a node votes, over links that it has opened. But it gets nobody's signatures, so it can answer no device.
func TestLong_ANodeThatCannotBeCalledIsNotReady(t *testing.T) {
	c := startCommittee(t, 7, nil)
	m := c.enrol()
	c.Nodes[0].Stop()
	c.Nodes[0].Config.Listen.Peer = "127.0.0.1:0"
	require.NoError(t, c.Nodes[0].SaveConfig())
	c.start(0)
	for voting := 0; voting < 100 || c.health(0).State != api.NoQuorum; { // it gets a certificate every 32 blocks
		require.NoError(t, m.sync(c.ctx))
		h := c.health(0)
		require.NotEqual(t, api.Ready, h.State)
		if h.Voting {
			voting++
		}
	}
}

// bearTwoDown makes more blocks than may go uncertified, within 30 s. Under the race detector each sync has that long,
// so CI also runs this without it.
func (c *committee) bearTwoDown(m *member) {
	c.Nodes[5].Kill()
	c.Nodes[6].Kill()
	all, cancel := context.WithTimeout(c.t.Context(), 30*time.Second)
	defer cancel()
	if underRaceDetector() {
		all = c.t.Context()
	}
	began := time.Now()
	defer func() { c.t.Logf("the syncs took %v", time.Since(began)) }()
	for i := range 80 {
		soon, cancel := context.WithTimeout(all, 30*time.Second)
		err := m.sync(soon)
		cancel()
		require.NoError(c.t, err, "sync %d with two nodes down", i)
	}
}

func underRaceDetector() bool {
	build, _ := debug.ReadBuildInfo()
	return slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// The handover then needs the moved node's clearance and its vote, before any roster has its new address.
func TestLong_ANodeIsMovedWhileTwoOthersAreDown(t *testing.T) {
	c := startCommittee(t, 7, nil)
	m, nodes := c.enrol(), slices.Clone(c.Roster.Charter.Nodes)
	c.Nodes[5].Kill()
	c.Nodes[6].Kill()
	port, release, err := local.ReservePorts()
	require.NoError(t, err)
	defer release()

	moved, listen := c.Nodes[0], local.ListenAddresses(port, 0)
	nodes[0].API, nodes[0].Peer = listen.API, listen.Peer
	moved.Stop()
	moved.Config.Listen = listen
	require.NoError(t, moved.SaveConfig())
	require.NoError(t, moved.Start())
	require.NoError(t, moved.WaitStarted(c.ctx))
	c.await("its peers to miss it", func() bool { return slices.Contains(c.health(1).Unreachable, nodes[0].Name) })
	_, err = c.client.SubmitOrder(c.ctx, c.change(nodes), c.Steward)
	require.NoError(t, err)
	require.NoError(t, m.sync(c.ctx))
}
