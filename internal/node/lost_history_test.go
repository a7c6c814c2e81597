package node_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// comesTrueWithin reports whether something comes true in a while.
func comesTrueWithin(while time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(while); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if done() {
			return true
		}
	}
	return false
}

// serveAs has a liar take a stopped node's place. It only serves the archive in a data folder, and tells of a roster.
func (c *committee) serveAs(i int, data string, roster *protocol.Roster) (stop func()) {
	archive := fixture.Must(store.Open(filepath.Join(data, "store"), store.Options{Log: slog.New(slog.DiscardHandler)}))
	mesh := fixture.Must(peer.Listen(peer.Config{Key: c.Nodes[i].Key, Listen: c.Nodes[i].Config.Listen.Peer}))
	stop = sync.OnceFunc(func() { mesh.Close(); archive.Close() })
	c.t.Cleanup(stop)
	catchup.Serve(mesh, archive, func() *protocol.Roster { return roster }, nil)
	addresses := map[peer.ID]string{}
	for _, n := range roster.Charter.Nodes {
		addresses[peer.ID(n.Key)] = n.Peer
	}
	mesh.SetPeers(addresses)
	return stop
}

// All the disks were once put back, and the stewards accepted the loss. That is long over. One liar has kept the lost
// blocks and a certificate for them, and is quicker than the others to serve a node that has lost its disk.
func TestLong_ALiarCannotGiveAWipedNodeTheHistoryThatWasGivenUp(t *testing.T) {
	c := startCommittee(t, 7, nil)
	m, other, kept := c.enrol(), c.enrol(), t.TempDir()
	c.padArchive(20) // so that a reply with all the blocks is not short
	rollBack := c.snapshot()
	require.NoError(t, m.sync(c.ctx))
	c.Stop()
	require.NoError(t, os.CopyFS(kept, os.DirFS(c.Nodes[6].DataDir())))
	rollBack()
	for range 30 {
		_, err := c.fresh().Sync(c.ctx, other.device, 0)
		require.NoError(t, err)
	}
	c.recover(acceptingLoss)
	c.awaitEpoch(1, 0, 1, 2, 3, 4, 5, 6)
	roster := c.archives().Roster

	c.Stop()
	for _, n := range c.Nodes[1:6] {
		n.Env = []string{quirkVariable + "=serves blocks from far away"}
	}
	c.serveAs(6, kept, roster)
	require.NoError(t, c.Nodes[0].Wipe())
	c.start(1, 2, 3, 4, 5)
	c.awaitEpoch(1, 1, 2, 3, 4, 5)
	for range 3 { // as systemd would
		c.start(0)
		c.await("the node to vote or to stop", func() bool { return c.health(0).State == api.Ready || c.Nodes[0].PID() == 0 })
	}
	require.Equal(t, api.Ready, c.health(0).State, "the node stops at each start")
}

// All the disks were once put back to before a handover, and the stewards accepted the loss. That is long over.
// One liar has kept that handover, and is the first to answer a node that has lost its disk.
func TestLong_ALiarCannotLeadAWipedNodeAwayWithTheFirstLostHandover(t *testing.T) {
	c := startCommittee(t, 7, nil)
	c.enrol()
	rollBack := c.snapshot()
	_, err := c.client.SubmitOrder(c.ctx, c.change(c.Roster.Charter.Nodes), c.Steward)
	require.NoError(t, err)
	lost := c.archives().Roster
	rollBack()
	c.recover(acceptingLoss)
	c.awaitEpoch(1, 0, 1, 2, 3, 4, 5, 6)

	c.Stop()
	c.serveAs(6, t.TempDir(), lost)
	require.NoError(t, c.Nodes[0].Wipe())
	c.start(0)
	comesTrueWithin(2*time.Second, func() bool { return c.health(0).Epoch == 1 })
	c.start(1, 2, 3, 4, 5)
	c.awaitEpoch(1, 1, 2, 3, 4, 5)
	votes := comesTrueWithin(20*time.Second, func() bool { return c.Nodes[0].Start() == nil && c.health(0).State == api.Ready })
	require.True(t, votes, "the node never votes, however often it is started")
}

// The same, for a node that is restored from a backup whose blocks go past the lost handover's height.
func TestLong_ALiarCannotStopARestoredNodeWithALostHandover(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	rollBack := c.snapshot()
	_, err := c.client.SubmitOrder(c.ctx, c.change(c.Roster.Charter.Nodes), c.Steward)
	require.NoError(t, err)
	lost := c.archives().Roster
	rollBack()
	for c.health(0).Certified <= lost.HandoversSince(0)[0].Outcome.Height {
		_, err := c.fresh().Sync(c.ctx, m.device, 0)
		require.NoError(t, err)
	}
	c.Nodes[0].Stop()
	restore := c.backUp(0)
	c.revive(0)
	c.recover(acceptingLoss)
	c.awaitEpoch(1, 0, 1, 2, 3)

	c.Stop()
	restore()
	stop := c.serveAs(3, t.TempDir(), lost)
	c.start(0)
	c.await("the node to be misled", func() bool { return c.logged(0, "contradicts this node's archive") })
	c.start(1, 2)
	c.await("the node to follow the true handover", func() bool {
		c.start(0) // as systemd would
		return c.logged(0, "a handover that was lost")
	})
	stop()
	c.start(3)
	c.awaitEpoch(1, 0, 1, 2, 3)
}

// The same, just after the recovery. No peer has a certificate of the new epoch, so their news fits the lost handover too.
func TestLong_ALiarCannotGiveAWipedNodeTheBlockOfALostHandover(t *testing.T) {
	c := startCommittee(t, 7, nil)
	m, kept := c.enrol(), t.TempDir()
	rollBack := c.snapshot()
	for range 20 {
		require.NoError(t, m.sync(c.ctx))
	}
	_, err := c.client.SubmitOrder(c.ctx, c.change(c.Roster.Charter.Nodes), c.Steward)
	require.NoError(t, err)
	c.awaitEpoch(1, 6)
	lost := c.archives().Roster
	c.Stop()
	require.NoError(t, os.CopyFS(kept, os.DirFS(c.Nodes[6].DataDir())))
	rollBack()
	c.recover(acceptingLoss)
	c.awaitEpoch(1, 0, 1, 2, 3, 4, 5, 6)
	roster := c.archives().Roster
	c.Stop()

	c.serveAs(6, kept, lost)
	require.NoError(t, c.Nodes[0].Wipe())
	c.start(0)
	c.await("the node to be misled", func() bool { return c.health(0).Epoch == 1 })
	for i := 1; i <= 3; i++ {
		require.NoError(t, store.CutAfter(nil, c.Nodes[i].StoreDir(), roster.HandoversSince(0)[0].Outcome.Height))
		c.serveAs(i, c.Nodes[i].DataDir(), roster)
	}
	c.await("the node to choose", func() bool {
		return c.logged(0, "a handover that was lost") || c.health(0).Certified >= lost.HandoversSince(0)[0].Outcome.Height
	})
	require.True(t, c.logged(0, "a handover that was lost"))
}
