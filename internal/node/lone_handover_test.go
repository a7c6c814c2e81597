package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/protocol"
)

// A loneHandover is a stopped committee in which one archive alone has a confirmed sync, and after that a change to
// three new nodes, with no certificate of either. Two other nodes are empty, and the fourth was down.
type loneHandover struct {
	*committee
	member    *member
	holder    int
	others    []int
	confirmed uint64 // the sync's height
}

func crashInAChange(t *testing.T) loneHandover {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	early := c.health(0).Applied
	for range 3 {
		require.NoError(t, m.sync(c.ctx))
	}
	confirmed := m.device.Certificate().Outcome.Height
	change := c.change([]protocol.Node{c.Roster.Charter.Nodes[0], c.newcomer(), c.newcomer(), c.newcomer()})
	for _, n := range c.Nodes[:4] {
		change.Clearances = append(change.Clearances, *change.Clear(c.Roster.Ledger, n.Key, protocol.TimeOf(time.Now().Add(time.Minute))))
	}
	others := c.lieWith(change)
	holder := slices.IndexFunc([]int{0, 1, 2, 3}, func(i int) bool { return !slices.Contains(others, i) })
	c.forget(holder, confirmed+1000)
	c.forget(others[0], early)
	c.rebuild(others[1:]...)
	c.freeze(0, 1, 2, 3)
	c.start(0, 1, 2, 3)
	return loneHandover{c, m, holder, others, confirmed}
}

// refused has the stewards try with every node, and returns their order.
func (c loneHandover) refused() *protocol.Order {
	c.start(4, 5, 6)
	order := c.draft(acceptingLoss)
	require.True(c.t, order.Action.Plan.Base.Ends)
	for _, i := range c.others {
		c.tells(i, order, "hold it ("+c.Roster.Charter.Nodes[c.holder].Name+"); freeze its new nodes too")
	}
	return order
}

func TestLong_AnAcceptedLossFinishesAHandoverThatOneArchiveHoldsOnceItsNewNodesAreFrozen(t *testing.T) {
	c := crashInAChange(t)
	order := c.refused()
	c.freeze(4) // With the one that stays, these are two, and one of them may lie.
	c.Nodes[4].Stop()
	c.start(4)
	require.NoError(t, c.Nodes[4].WaitStarted(c.ctx))
	require.ErrorContains(t, c.give(c.others[0], order), "could hide a loss")

	c.freeze(5, 6)
	c.carryOut(order)
	require.Equal(t, order.Action.Plan.Base.Outcome, c.newestRoster().EpochID(1))
	c.awaitLevel(0, 4, 5, 6)
	_, err := c.plan(c.ctx, false, nil)
	require.Equal(t, steward.TooFewArchives, protocol.CodeOf(err), "the loss cannot be forgotten")
	c.carryOut(c.draft(acceptingLoss))
	c.awaitEpoch(2, 0, 4, 5, 6)
	require.True(t, c.newestRoster().LossAcceptedSince(0))
	require.NoError(t, c.member.sync(c.ctx))
}

func TestLong_LeavingOutTheHolderOfAHandoverKeepsTheBlocksBeforeIt(t *testing.T) {
	for name, meet := range map[string]func(loneHandover){
		"it could hide a loss": func(c loneHandover) { c.refused() },
		"its nodes are gone": func(c loneHandover) {
			for _, i := range c.others {
				c.await("a verdict", func() bool { return c.logged(i, "hands over to nodes that are not running") })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := crashInAChange(t)
			meet(c)
			base := c.recover(acceptingLoss, c.holder).Action.Plan.Base
			require.False(t, base.Ends)
			require.GreaterOrEqual(t, base.Height, c.confirmed)
			c.awaitEpoch(1, 0, 1, 2, 3)
			require.True(t, c.newestRoster().LossAcceptedSince(0))
			require.NoError(t, c.member.sync(c.ctx))
		})
	}
}
