package node_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/app/local"
	"ferrowmere.coop/tallyline/internal/app/steward"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func (c *committee) archives() steward.Archives {
	return steward.SurveyArchives(c.ctx, c.transport, c.Roster)
}

// orderRecovery has the steward sign a new order, and some operators give it to their nodes.
func (c *committee) orderRecovery(action protocol.Action, nodes ...int) *protocol.Order {
	c.t.Helper()
	orders := steward.Draft(action, time.Unix(0, 0)) // long expired, which must not matter
	orders.Sign(c.Roster.Ledger, c.Steward)
	for _, i := range nodes {
		require.NoError(c.t, recovery.Begin(c.Nodes[i].Home, c.Roster, orders[0], false))
	}
	return orders[0]
}

func (c *committee) recoveryAction() protocol.Action {
	c.t.Helper()
	action, err := c.archives().Recover()
	require.NoError(c.t, err)
	return action
}

func (c *committee) start(nodes ...int) {
	for _, i := range nodes {
		require.NoError(c.t, c.Nodes[i].Start())
	}
}

func (c *committee) awaitEpoch(epoch uint32, nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		c.await("a node to vote in a new epoch", func() bool { h := c.health(i); return h.Epoch == epoch && h.Voting })
	}
}

// forget leaves a stopped node with no engine, no certificate, and no block above a height.
func (c *committee) forget(i int, height uint64) {
	c.t.Helper()
	certificates, _ := filepath.Glob(filepath.Join(c.Nodes[i].StoreDir(), "archive", "*.certificates"))
	for _, path := range append(certificates, c.Nodes[i].EngineDir(), filepath.Join(c.Nodes[i].StoreDir(), "checkpoints")) {
		require.NoError(c.t, os.RemoveAll(path))
	}
	require.NoError(c.t, store.CutAfter(nil, c.Nodes[i].StoreDir(), height))
}

// The devices' last confirmations were signed by nodes 0, 1 and 2 and by two liars, who now deny them.
// No node has kept a certificate, and 1 and 2 are away: the word of one archive in five must do.
func TestARecoveryKeepsAConfirmationThatOneArchiveHolds(t *testing.T) {
	c := startCommittee(t, 7, map[int]string{6: "false history"})
	c.trade()
	denied := c.health(0).Certified
	c.awaitSyncs(50)
	c.stopTrade()
	confirmed, err := c.client.Recent(c.ctx)
	require.NoError(t, err)
	for range 3 { // blocks that will be left only on node 1, and that no device has seen
		_, err := c.submit(1, c.signSync(c.members[0].Key, c.members[0].Device, 0))
		require.NoError(t, err)
	}
	last := c.health(1).Applied
	c.await("the blocks to spread", func() bool { return min(c.health(0).Applied, c.health(2).Applied) >= last })
	action := c.recoveryAction()
	c.Stop()
	for i, height := range []uint64{confirmed.Height + 1, last, confirmed.Height + 1, denied, denied, denied, denied} {
		c.forget(i, height)
	}

	c.orderRecovery(action, 0, 3, 4, 5, 6)
	c.start(0, 3, 4, 5, 6)
	c.awaitLog("the recovery is over")
	c.start(1, 2)
	c.awaitEpoch(1, 0, 1, 2, 3, 4, 5, 6)
	require.Contains(t, c.log(1), "without its uncertified blocks")
	c.Nodes[5].Kill()
	c.Nodes[6].Kill()
	c.judge()
}

func TestLong_ARecoveryOrderedTwiceSurvivesRestartsUnderLoad(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.trade()
	action := c.recoveryAction()
	c.Kill()
	for _, n := range c.Nodes {
		require.NoError(t, os.RemoveAll(n.EngineDir()))
	}
	first := c.orderRecovery(action, 0, 1)
	c.orderRecovery(action, 2, 3)
	for _, step := range []string{"recovering, on the stewards' order", "voting for a history", "signing the handover", "a new committee"} {
		c.start(0, 1, 2, 3)
		c.awaitLog(step)
		c.Kill()
	}
	c.start(0, 1, 2, 3)
	c.awaitEpoch(1, 0, 1, 2, 3)
	c.awaitSyncs(50)

	for _, n := range c.Nodes {
		require.NoError(t, recovery.Begin(n.Home, c.Roster, first, false))
	}
	c.Nodes[0].Kill()
	c.revive(0)
	c.dependOn(1)
	require.EqualValues(t, 1, c.health(0).Epoch)
	c.judge()
}

func TestLong_ARecoveryThatIsNotNeededCostsOnlyAnEpoch(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.trade()
	c.orderRecovery(c.recoveryAction(), 0, 1, 2) // node 3 is never told, and runs on
	c.awaitEpoch(1, 0, 1, 2, 3)
	c.awaitSyncs(50)

	// With too few operators the committee carries on, and the order is then an ordinary handover.
	order := c.orderRecovery(c.recoveryAction(), 0)
	c.await("a node to stop", func() bool { return c.health(0).State == api.Recovering })
	c.awaitSyncs(50)
	_, err := c.client.SubmitOrder(c.ctx, order)
	require.NoError(t, err)
	c.awaitEpoch(2, 0)
	c.dependOn(1)
	c.judge()
}

// The others, with two liars, have the new epoch going before two operators give the order. Then the liars
// fall silent, and no block can be decided without those two, one of whom had started the node without it.
func TestLong_ARecoveryBringsBackNodesThatGetTheOrderLate(t *testing.T) {
	c := startCommittee(t, 7, nil)
	m, action := c.enrol(), c.recoveryAction()
	c.Stop()
	for _, n := range c.Nodes[:3] {
		require.NoError(t, os.RemoveAll(n.EngineDir()))
	}
	order := c.orderRecovery(action, 2, 3, 4, 5, 6)
	c.start(2, 3, 4, 5, 6)
	c.awaitEpoch(1, 2, 3, 4, 5, 6)
	require.NoError(t, m.sync(c.ctx))
	c.Nodes[5].Kill()
	c.Nodes[6].Kill()

	require.NoError(t, recovery.Begin(c.Nodes[0].Home, c.Roster, order, false))
	c.start(0, 1)
	c.await("a node to sit out", func() bool { return c.logged(1, "will not vote on blocks in flight") })
	require.NoError(t, recovery.Begin(c.Nodes[1].Home, c.Roster, order, false))
	require.NoError(t, m.sync(c.ctx))
}

func TestLong_WipedNodesVouchForNothingUnlessTheLossIsAccepted(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.trade()
	action := c.recoveryAction()
	for _, n := range c.Nodes[:2] {
		n.Kill()
	}
	require.NoError(t, c.Nodes[0].Wipe())
	require.NoError(t, c.Nodes[1].Wipe())
	c.orderRecovery(action, 0, 1, 2, 3)
	c.start(0, 1)
	c.await("the wiped nodes to catch up", func() bool { return min(c.health(0).Certified, c.health(1).Certified) > 0 })
	c.await("the others to vote", func() bool { return c.logged(2, "voting for a history") && c.logged(3, "voting for a history") })
	archives := c.archives()
	require.Equal(t, steward.TooFewArchives, protocol.CodeOf(archives.Check()))
	require.False(t, c.logged(0, "voting for a history") || c.logged(1, "voting for a history"))

	action, err := archives.AcceptLoss()
	require.NoError(t, err)
	c.orderRecovery(action, 0, 1, 2, 3)
	c.awaitEpoch(1, 0, 1, 2, 3)
	c.await("every archive to count again", func() bool { return len(c.archives().Intact) == 4 })
	c.dependOn(3)
	c.judge()
}

func (c *committee) logged(i int, text string) bool { return strings.Contains(c.log(i), text) }

// awaitLog waits for any node to say something.
func (c *committee) awaitLog(text string) {
	c.t.Helper()
	c.await(text, func() bool {
		return slices.ContainsFunc([]int{0, 1, 2, 3}, func(i int) bool { return c.logged(i, text) })
	})
}

// Node 0 misses the handover, so only the liar can put its certificate together. It shows that to the stewards alone.
func TestLong_ARecoveryBringsTheHandoverThatOnlyALiarHeld(t *testing.T) {
	c := startCommittee(t, 4, map[int]string{3: "hoards certificates"})
	c.trade()
	c.stopTrade()
	c.Nodes[0].Kill()
	ordering, giveUp := context.WithCancel(c.ctx)
	go c.client.SubmitOrder(ordering, c.change(c.Roster.Charter.Nodes), c.Steward)
	c.await("the liar to hold the certificate", func() bool { return c.health(3).Epoch == 1 })
	giveUp()
	action := c.recoveryAction()
	c.Kill()
	c.orderRecovery(action, 0, 1, 2)
	c.start(0, 1, 2)
	c.awaitEpoch(2, 0, 1, 2)
	c.judge()
}

// Every node dies as it learns of the first recovery's handover, so the last block of that epoch is in no archive.
func TestARecoveryFinishesTheOneBeforeIt(t *testing.T) {
	const crashes = "crashes on cue"
	c := startCommittee(t, 4, map[int]string{0: crashes, 1: crashes, 2: crashes})
	m, action := c.enrol(), c.recoveryAction()
	c.Stop()
	for i := range 3 {
		c.cue(i, "a new committee")
	}
	c.orderRecovery(action, 0, 1, 2)
	c.start(0, 1, 2)
	dead := func(n *local.Node) bool { return n.PID() == 0 }
	c.await("a crash", func() bool { return slices.ContainsFunc(c.Nodes[:3], dead) })
	first := c.Nodes[slices.IndexFunc(c.Nodes[:3], dead)]
	c.Kill()

	roster, err := membership.LoadRoster(first.Home)
	require.NoError(t, err)
	require.EqualValues(t, 1, roster.Epoch())
	action, _ = steward.Archives{Roster: roster}.Recover()
	for i := range 3 {
		c.cue(i, "")
	}
	c.orderRecovery(action, 0, 1, 2)
	c.start(0, 1, 2)
	c.awaitEpoch(2, 0, 1, 2)
	require.NoError(t, m.sync(c.ctx))
}

// withChange gives an empty archive a block that hands over to nodes, whom all the present ones cleared long ago.
func (c *committee) withChange(i int, nodes []protocol.Node) {
	order, founded := c.change(nodes), c.Roster.Charter.Founded
	for _, n := range c.Nodes[:4] {
		order.Clearances = append(order.Clearances, *order.Clear(c.Roster.Ledger, n.Key, founded))
	}
	command := fixture.Must(protocol.Verifier{Ledger: c.Roster.Ledger}.Verify(protocol.Command{Order: order}.Encode(c.Roster.Ledger)))
	applied := ledger.New(c.Roster.Charter).Apply(1, founded, []*protocol.Verified{command})
	require.NotNil(c.t, applied.Committee)
	archive := fixture.Must(store.Open(c.Nodes[i].StoreDir(), store.Options{}))
	require.NoError(c.t, archive.Append(&applied.Block, nil))
	fixture.Must(archive.Sync())
	require.NoError(c.t, archive.Close())
}

// Only node 3 has the change. It may be a liar that has kept the clearances, or the one honest node with a confirmed block.
func TestLong_ARecoveryHandsOverOnlyToNodesThatAreRunning(t *testing.T) {
	for _, switchedOn := range []bool{false, true} {
		t.Run(fmt.Sprint("switched on again: ", switchedOn), func(t *testing.T) {
			c := startCommittee(t, 4, nil)
			nodes, action := append(slices.Clone(c.Roster.Charter.Nodes[2:]), c.newcomer(), c.newcomer()), c.recoveryAction()
			c.Stop()
			for i := range 4 {
				c.forget(i, 0)
			}
			c.withChange(3, nodes)
			c.orderRecovery(action, 0, 1, 2, 3)
			c.start(0, 2, 3)
			const refusal = "hands over to nodes that are not running"
			c.await("a verdict", func() bool { return c.logged(0, refusal) && c.logged(2, refusal) || c.logged(0, "a new committee") })
			require.False(t, c.logged(0, "a new committee"), "the ledger went to nodes that are switched off")

			if switchedOn {
				c.start(4, 5)
				c.awaitEpoch(1, 2, 3, 4, 5)
			} else {
				c.start(1)
				c.awaitEpoch(1, 0, 1, 2, 3)
			}
			require.NoError(t, c.enrol().sync(c.ctx))
		})
	}
}
