package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/app/steward"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

// Two empty nodes get one draft, and two another. So whichever wins, two nodes that were in time have not had it.
func TestLong_AnEmptyNodeThatWasInTimeVotesOnceItIsGivenTheOrderThatWon(t *testing.T) {
	if knownbug.Shown(t, 916, `sits out, though it was in time|^node \d:$`) {
		return
	}
	c := startCommittee(t, 4, nil)
	action := fixture.Must(c.archives().AcceptLoss())
	c.Stop()
	for _, n := range c.Nodes {
		require.NoError(t, n.Wipe())
		require.NoError(t, os.Remove(n.LogFile()))
	}
	winner, other, losers := c.orderRecovery(action, 0, 1), c.orderRecovery(action, 2, 3), []int{2, 3}
	c.start(0, 1, 2, 3)
	c.await("a handover", func() bool { return c.archives().Roster.Epoch() > 0 })
	if c.archives().Roster.BegunBy(other) {
		winner, losers = other, []int{0, 1}
	}
	c.sitsOut(losers...)
	for _, i := range losers {
		require.True(t, c.logged(i, inTime))
		require.NoError(t, recovery.Begin(c.Nodes[i].Home, c.Roster, winner, false))
	}

	i := losers[0]
	c.await("the node to be late, or to vote", func() bool { return c.logged(i, tooLate) || c.health(i).Voting })
	if c.logged(i, tooLate) {
		t.Errorf("node %d sits out, though it was in time and has the order that won", i)
		c.orderRecovery(fixture.Must(c.archives().AcceptLoss()), 0, 1, 2, 3) // The way on must work meanwhile.
		c.awaitEpoch(2, 0, 1, 2, 3)
	}
	require.NoError(t, c.enrol().sync(c.ctx))
}

// The first order was submitted and decided, and one archive has its block. The nodes cannot tell that from a lie.
func TestLong_AnAcceptedLossEndsThoughOneArchiveEndsInASubmittedOrder(t *testing.T) {
	if knownbug.Shown(t, 985, `waits, though every node is honest|^node \d:$`) {
		return
	}
	c := startCommittee(t, 4, nil)
	m, first, anyway := c.enrol(), c.orderRecovery(c.recoveryAction()), fixture.Must(c.archives().AcceptLoss())
	others := c.lieWith(first)
	holder := slices.IndexFunc([]int{0, 1, 2, 3}, func(i int) bool { return !slices.Contains(others, i) })
	n := c.Nodes[others[0]]
	require.NoError(t, n.Wipe())
	second := c.orderRecovery(anyway, 0, 1, 2, 3)
	c.start(0, 1, 2, 3)
	ended := func() bool { return c.health(holder).Epoch > 0 }
	c.await("a verdict on the offer", func() bool { return ended() || c.logged(others[1], otherOrder) })

	if !comesTrueWithin(3*time.Second, ended) {
		t.Error("the recovery waits, though every node is honest and has the order")
		n.Stop() // The way on must work meanwhile.
		require.NoError(t, n.Wipe())
		fixture.Must(store.Copy(c.ctx, disk.OS, c.Nodes[holder].StoreDir(), n.StoreDir(), func(uint32) error { return nil }))
		for _, order := range []*protocol.Order{first, second} {
			require.NoError(t, recovery.Begin(n.Home, c.Roster, order, false))
		}
		c.start(others[0])
		c.awaitEpoch(1, 0, 1, 2, 3)
		c.orderRecovery(fixture.Must(c.archives().AcceptLoss()), 0, 1, 2, 3)
		c.awaitEpoch(2, 0, 1, 2, 3)
	}
	require.True(t, c.archives().Roster.LossAcceptedSince(0))
	require.NoError(t, m.sync(c.ctx))
}

// holdNomination empties node 0, and leaves only node 3 running, with a complete nomination under a plain order.
// That cannot be decided meanwhile, since node 0 lacks the order, and nodes 1 and 2 are never up together.
func (c *committee) holdNomination() *protocol.Order {
	action := c.recoveryAction()
	c.Stop()
	require.NoError(c.t, c.Nodes[0].Wipe())
	for i := 1; i <= 3; i++ {
		c.forget(i, 0) // so that all offer one history
	}
	order, voter := c.orderRecovery(action, 1, 2, 3), 1
	c.start(0, 3)
	complete := func() bool {
		_, err := os.Stat(filepath.Join(c.Nodes[3].RecoveryDir(), "engine"))
		return err == nil
	}
	c.await("node 3 to have three votes", func() bool {
		require.NoError(c.t, os.Remove(c.Nodes[voter].LogFile()))
		c.start(voter)
		c.await("a vote", func() bool { return c.logged(voter, "voting for a history") })
		done := comesTrueWithin(2*time.Second, complete)
		c.Nodes[voter].Stop()
		voter = 3 - voter
		return done
	})
	c.Nodes[0].Stop()
	require.NoError(c.t, os.Remove(c.Nodes[0].LogFile()))
	return order
}

// The second order leaves node 3 out, and all the others have it. Node 3 then shows its nomination, and falls silent.
func TestLong_ANodeThatIsLeftOutCannotStopTheCommitteeWithTheFirstOrder(t *testing.T) {
	if knownbug.Shown(t, 986, `sits out, since a node that was left out|^node \d:$`) {
		return
	}
	c := startCommittee(t, 4, nil)
	liar := c.Roster.Committee().Nodes[3].Name
	anyway := fixture.Must(c.archives().AcceptLoss(liar))
	first, second := c.holdNomination(), c.orderRecovery(anyway, 1, 2)
	for _, order := range []*protocol.Order{first, second} {
		require.NoError(t, recovery.Begin(c.Nodes[0].Home, c.Roster, order, true))
	}
	c.start(0, 1)
	comesTrueWithin(time.Minute, func() bool { return c.health(0).Epoch > 0 && c.health(1).Epoch > 0 })
	c.Nodes[3].Kill()
	c.start(2)

	c.awaitEpoch(1, 1, 2)
	c.await("the node to sit out, or to vote", func() bool { return c.logged(0, "is stale") || c.health(0).Voting })
	if c.logged(0, "is stale") {
		require.True(t, c.archives().Roster.BegunBy(first))
		c.sitsOut(0)
		t.Error("node 0 sits out, since a node that was left out ended the recovery with the first order")
		c.orderRecovery(fixture.Must(c.archives().AcceptLoss(liar)), 0, 1, 2) // The way on must work meanwhile.
		c.awaitEpoch(2, 0, 1, 2)
	}
	require.NoError(t, c.enrol().sync(c.ctx))
}

// forgetSubmittedOrder has a submitted order begin epoch 1, and confirms syncs there. Nodes 0 and 1 then keep only their keys.
// The others have that order's block and no certificate, as a node that lags and a liar may. All four are left stopped.
func (c *committee) forgetSubmittedOrder(m *member) *protocol.Order {
	orders := steward.Draft(c.recoveryAction(), time.Now().Add(time.Hour))
	orders.Sign(c.Roster.Ledger, c.Steward)
	fixture.Must(c.client.SubmitOrder(c.ctx, orders[0], c.Steward))
	c.awaitEpoch(1, 0, 1, 2, 3)
	for range 10 {
		require.NoError(c.t, m.sync(c.ctx))
	}
	c.Stop()
	for i, n := range c.Nodes {
		gone := []string{n.LogFile(), n.DataDir(), n.UsedOrdersDir()}
		if i >= 2 {
			c.forget(i, c.handoverHeight(i))
			gone = []string{n.LogFile(), n.HandoversFile()}
		}
		for _, path := range gone {
			require.NoError(c.t, os.RemoveAll(path))
		}
	}
	return orders[0]
}

// The empty nodes are in time, and run without a break, as in the test of bug 916. But they have voted in that epoch.
func TestLong_BeingInTimeForOneOrderLetsNoEmptyNodeVoteUnderAnother(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m, stale := c.enrol(), fixture.Must(c.archives().AcceptLoss())
	submitted := c.forgetSubmittedOrder(m)
	c.orderRecovery(stale, 0, 1, 2, 3)
	c.start(0, 1, 2, 3)
	c.sitsOut(0, 1)
	require.True(t, c.logged(0, inTime))
	require.NoError(t, recovery.Begin(c.Nodes[0].Home, c.Roster, submitted, false))
	c.await("the node to be late, or to vote", func() bool { return c.logged(0, tooLate) || c.health(0).Voting })
	require.True(t, c.logged(0, tooLate))
}

// The same, but the empty nodes are given the submitted order first.
func TestLong_ASubmittedOrderDoesNotBeginItsEpochTwice(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m, stale := c.enrol(), fixture.Must(c.archives().AcceptLoss())
	submitted := c.forgetSubmittedOrder(m)
	for _, n := range c.Nodes[:2] {
		require.NoError(t, recovery.Begin(n.Home, c.Roster, submitted, false))
	}
	c.orderRecovery(stale, 0, 1, 2, 3)
	c.start(0, 1, 2, 3)
	c.await("the node to sit out, or to vote", func() bool { return c.logged(0, "the stewards must draft another") || c.health(0).Voting })
	if c.health(0).Voting && !c.archives().Roster.LossAcceptedSince(0) {
		c.enrol()
		t.Error("the committee confirms without the syncs that it had confirmed, with no loss accepted")
	}
	c.sitsOut(0, 1)
	c.awaitEpoch(1, 2, 3)
	c.orderRecovery(fixture.Must(c.archives().AcceptLoss()), 0, 1, 2, 3) // The runbook's last step must mend that.
	c.awaitEpoch(2, 0, 1, 2, 3)
	require.NoError(t, m.sync(c.ctx))
}

// The same, but node 0 is left out. It is in time under the stale order, and is then given the submitted one in its place.
func TestLong_ASubmittedOrderThatComesLastDoesNotBeginItsEpochTwice(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m, stale := c.enrol(), fixture.Must(c.archives().AcceptLoss(c.Roster.Committee().Nodes[0].Name))
	submitted := c.forgetSubmittedOrder(m)
	c.orderRecovery(stale, 0, 1, 2, 3)
	c.hearInTurn(0, 1, 2, 3)
	c.await("the node to be in time", func() bool { return c.logged(0, inTime) })
	c.Nodes[0].Stop()
	require.NoError(t, recovery.Begin(c.Nodes[0].Home, c.Roster, submitted, false))
	c.start(1, 2, 3)
	c.await("a handover", func() bool { return c.health(2).Epoch > 0 })
	require.True(t, c.archives().Roster.BegunBy(submitted))
	c.start(0)
	c.sitsOut(0)
}

// hearInTurn starts a node, and lets it hear from others that are never up together.
func (c *committee) hearInTurn(node int, others ...int) {
	c.start(node)
	for _, i := range others {
		c.start(i)
		c.await("a node to hear from its peer", func() bool {
			return c.logged(node, "is recovering too name="+c.Roster.Committee().Nodes[i].Name)
		})
		c.Nodes[i].Stop()
	}
}

// The empty node hears from three intact ones, under one order or the other. The plain one then wins, and no block can be
// decided without that node.
func TestLong_AnEmptyNodeThatHeardFromIntactOnesVotesThoughThePlainOrderWins(t *testing.T) {
	for _, under := range []string{"the plain order", "the other"} {
		t.Run(under, func(t *testing.T) {
			c := startCommittee(t, 4, nil)
			m, action, anyway := c.enrol(), c.recoveryAction(), fixture.Must(c.archives().AcceptLoss())
			c.Stop()
			first := c.orderRecovery(action, 1, 2, 3)
			c.rebuild(first, 0)
			if under == "the other" {
				c.orderRecovery(anyway, 0)
			}
			c.hearInTurn(0, 1, 2, 3)
			c.await("the node to be in time", func() bool { return c.logged(0, inTime) })
			c.Nodes[0].Stop()
			if under == "the plain order" { // It is then in time again, by the word of only two that are intact.
				require.NoError(t, os.Remove(c.Nodes[0].LogFile()))
				c.orderRecovery(fixture.Must(steward.Archives{Roster: c.Roster}.AcceptLoss(c.Roster.Committee().Nodes[3].Name)), 0)
				c.hearInTurn(0, 1, 2)
				c.await("the node to be in time again", func() bool { return c.logged(0, inTime) })
				c.Nodes[0].Stop()
			}
			c.start(1, 2, 3)
			c.awaitEpoch(1, 1, 2, 3)
			c.Nodes[3].Kill()

			c.start(0)
			require.NoError(t, m.sync(c.ctx))
			require.True(t, c.archives().Roster.BegunBy(first))
		})
	}
}

// The runbook's way on from bug 985, where every disk is old. No node votes under the submitted order, which accepts no loss.
func TestLong_OldDisksWaitForTheLossToBeAcceptedAgainOnceASubmittedOrderHasWon(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m, first, anyway := c.enrol(), c.orderRecovery(c.recoveryAction()), fixture.Must(c.archives().AcceptLoss())
	others := c.lieWith(first)
	holder := slices.IndexFunc([]int{0, 1, 2, 3}, func(i int) bool { return !slices.Contains(others, i) })
	second, copied := c.orderRecovery(anyway), c.Nodes[others[0]]
	require.NoError(t, copied.Wipe())
	fixture.Must(store.Copy(c.ctx, disk.OS, c.Nodes[holder].StoreDir(), copied.StoreDir(), func(uint32) error { return nil }))
	for _, n := range c.Nodes {
		require.NoError(t, recovery.Begin(n.Home, c.Roster, second, true))
		require.NoError(t, os.Remove(n.LogFile()))
	}
	c.start(0, 1, 2, 3)
	c.sitsOut(0, 1, 2, 3)
	require.True(t, c.archives().Roster.BegunBy(first))

	c.orderRecovery(fixture.Must(c.archives().AcceptLoss()), 0, 1, 2, 3)
	c.awaitEpoch(2, 0, 1, 2, 3)
	require.NoError(t, m.sync(c.ctx))
	c.judge()
}

// A plain order began epoch 1, and node 3 has a confirmation from there. The other order was never used, and leaves that node out.
func TestLong_ASpareOrderThatAcceptsALossEndsNoLaterEpoch(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m, spare := c.enrol(), c.orderRecovery(fixture.Must(c.archives().AcceptLoss(c.Roster.Committee().Nodes[3].Name)))
	c.orderRecovery(c.recoveryAction(), 0, 1, 2, 3)
	c.awaitEpoch(1, 0, 1, 2, 3)
	require.NoError(t, m.sync(c.ctx))
	c.Stop()
	c.forget(0, c.handoverHeight(0)) // It lags, or lies.
	require.NoError(t, recovery.Begin(c.Nodes[0].Home, c.Roster, spare, false))
	c.rebuild(spare, 1, 2)
	c.start(0, 1, 2)
	c.sitsOut(1, 2)
}

func TestLong_ANodeThatAloneHasTheSecondOrderJoinsTheOthers(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m, action, anyway := c.enrol(), c.recoveryAction(), fixture.Must(c.archives().AcceptLoss())
	c.Nodes[0].Stop()
	c.orderRecovery(anyway, 0)
	c.orderRecovery(action, 1, 2, 3)
	c.awaitEpoch(1, 1, 2, 3)
	require.NoError(t, m.sync(c.ctx))
	c.start(0)
	c.awaitEpoch(1, 0)
}
