package node_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/node"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// In these tests an epoch could end in more than one way: by either of two orders to recover, or by a change of committee.

const choosy = "tells its stance only to the nodes in its cue"

// tellStanceOnCue lets a test choose who hears of a frozen node's endorsements. With no cue, all do.
func tellStanceOnCue(config *node.Config) {
	committee := fixture.Must(config.Home.Roster()).Committee()
	config.Parts.Intercept = func(to peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
		if topic != recovery.TopicStance {
			return message, 0
		} else if heard := cue(config.Home.Dir); heard != "" && !strings.Contains(heard, fmt.Sprint(committee.Index(protocol.PublicKey(to)))) {
			return nil, 0
		}
		return message, 0
	}
}

const secretive = "tells its peers nothing on cue"

func fallSilentOnCue(config *node.Config) {
	config.Parts.Intercept = func(_ peer.ID, _ peer.Topic, message []byte) ([]byte, time.Duration) {
		if cue(config.Home.Dir) != "" {
			return nil, 0
		}
		return message, 0
	}
}

func startChoosy(t *testing.T) *committee {
	return startCommittee(t, 4, map[int]string{0: choosy, 1: choosy, 2: choosy, 3: choosy})
}

// heardBy says who hears each node's stance.
func (c *committee) heardBy(listeners ...string) {
	for i, heard := range listeners {
		c.cue(i, heard)
	}
}

const signing = "signing the handover of a recovery"

func outrank(a *protocol.Action) { a.Plan.Rank++ }

// Two empty nodes get one draft, and two another (bug 916).
func TestLong_EmptyNodesVoteWhicheverOfTwoOrdersWins(t *testing.T) {
	c := startChoosy(t)
	c.rebuild(0, 1, 2, 3)
	c.heardBy("none", "none", "none", "none")
	c.freeze(0, 1, 2, 3)
	c.start(0, 1, 2, 3)
	first, second := c.draft(acceptingLoss), c.draft(acceptingLoss)
	for i, order := range []*protocol.Order{first, first, second, second} {
		c.tells(i, order, endorsed)
	}
	c.heardBy("", "", "", "")
	c.awaitEpoch(1, 0, 1, 2, 3)
	require.NoError(t, c.enrol().sync(c.ctx))
}

// Node 3 gathers the endorsements of a plain order, and shows nobody. The stewards accept a loss without it. It then
// shows them, and falls silent, so that no block can be decided without the empty node (bug 986).
func TestLong_ANodeThatIsLeftOutCannotStopTheCommitteeWithTheFirstOrder(t *testing.T) {
	for name, given := range map[string][]int{"before any endorses the second": nil, "after one has": {1}, "after two have": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			c := startChoosy(t)
			m := c.enrol()
			c.rebuild(0)
			c.heardBy("3", "3", "3", "none")
			c.freeze(0, 1, 2, 3)
			c.start(0)
			first := c.draft(keepingAll)
			for i := 1; i <= 3; i++ {
				c.tells(i, first, endorsed)
			}
			c.await("node 3 to hold the carried motion", func() bool { return c.logged(3, signing) })
			second := c.draft(acceptingLoss, 3)
			for _, i := range given {
				c.tells(i, second, endorsed)
			}
			c.heardBy("none", "none", "none", "")
			c.await("node 2 to sign the first", func() bool { return c.logged(2, signing) })
			c.Nodes[3].Kill()
			c.heardBy("", "", "")

			c.signUntil(1, acceptingLoss, 3)
			c.awaitEpoch(1, 0, 1, 2)
			require.True(t, c.newestRoster().BegunBy(first), "node 3 may have had its certificate")
			require.NoError(t, m.sync(c.ctx))
			c.judge()
		})
	}
}

// Node 3 alone puts the first order's handover together, and could show it to any device. The others must end the
// epoch in no other way, whatever the stewards sign.
func TestLong_AHandoverThatOnlyALiarHoldsIsNeverRivalled(t *testing.T) {
	c := startChoosy(t)
	c.enrol()
	c.heardBy("none", "none", "none", "none")
	c.freeze(0, 1, 2, 3)
	first := c.draft(keepingAll)
	for i := 1; i <= 3; i++ {
		c.tells(i, first, endorsed)
	}
	second := c.rival(first, outrank)
	c.tells(0, second, endorsed)
	c.heardBy("none", "none", "1", "1")
	c.await("node 1 to sign", func() bool { return c.logged(1, signing) })
	c.heardBy("none", "2", "none", "none")
	c.await("node 2 to sign", func() bool { return c.logged(2, signing) })
	c.Nodes[3].Kill() // With its own vote, a liar now has three.

	c.heardBy("", "", "")
	for i := 1; i <= 2; i++ {
		c.tells(i, second, "it cannot go on from the block that the order names")
	}
	third := c.draft(keepingAll, 3)
	require.True(t, third.Action.Plan.Base.Ends)
	c.carryOut(third)
	c.awaitEpoch(1, 0, 1, 2)
	require.True(t, c.newestRoster().BegunBy(first))
	c.judge()
}

// Nodes 1 and 2 sign the first order's handover, and node 0 is bound by a rival. Node 3 completes the handover, and shows it
// only to the steward, whose submission must not end there (bug 2074).
func TestLong_AHandoverThatALiarShowsOnlyToTheStewardReachesTheOtherNodes(t *testing.T) {
	c := startCommittee(t, 4, map[int]string{0: choosy, 1: choosy, 2: choosy, 3: secretive})
	m := c.enrol()
	c.heardBy("none", "none", "none")
	c.freeze(0, 1, 2, 3)
	first := c.draft(keepingAll)
	c.cue(3, "silent")
	for i := range 3 {
		c.tells(i, first, endorsed)
	}
	c.heardBy("12", "2", "1")
	c.await("nodes 1 and 2 to sign", func() bool { return c.logged(1, signing) && c.logged(2, signing) })
	c.tells(0, c.rival(first, outrank), endorsed)
	c.heardBy("12", "", "")
	c.await("node 3 to complete the handover", func() bool { return c.health(3).Epoch == 1 })
	for i := range 3 {
		require.Zero(t, c.health(i).Epoch)
	}

	c.carryOut(first)
	require.True(t, slices.ContainsFunc([]int{0, 1, 2}, func(i int) bool { return c.health(i).Epoch == 1 }), "only the liar has begun the epoch")
	c.Nodes[3].Kill()
	c.awaitEpoch(1, 0, 1, 2)
	require.NoError(t, m.sync(c.ctx))
	c.judge()
}

// Both orders are carried, but only node 3 has signed the first one's handover.
func TestLong_TheHigherOfTwoCarriedOrdersWins(t *testing.T) {
	c := startChoosy(t)
	c.enrol()
	c.heardBy("3", "3", "3", "none")
	c.freeze(0, 1, 2, 3)
	first := c.draft(keepingAll)
	for i := range 4 {
		c.tells(i, first, endorsed)
	}
	c.await("node 3 to sign", func() bool { return c.logged(3, signing) })
	c.heardBy("none", "none", "none")
	second := c.draft(keepingAll, 3)
	for i := range 3 {
		c.tells(i, second, endorsed)
		c.tells(i, first, "a higher rank")
	}
	c.cue(3, "")
	c.await("the others to hear of the first", func() bool {
		return slices.ContainsFunc(c.health(0).Frozen.Bases, func(b protocol.Base) bool { return b.Ends })
	})
	require.False(t, comesTrueWithin(time.Second, func() bool { return c.logged(0, signing) }), "node 0 has broken its promise")
	c.heardBy("", "", "")
	c.awaitEpoch(1, 0, 1, 2, 3)
	require.True(t, c.newestRoster().BegunBy(second))
	c.judge()
}

// Two nodes lose their data just as a change of committee is decided (bugs 956 and 985). Or it was confirmed, and so
// were syncs after it, which the two that have its block deny. The empty nodes cannot tell, and vote in neither story.
func TestLong_AChangeThatWasUnderWayIsFinishedAndItsCommitteeIsThenRecovered(t *testing.T) {
	for _, holders := range [][]int{{3}, {2, 3}} {
		t.Run(fmt.Sprint("held by ", holders), func(t *testing.T) {
			c := startCommittee(t, 4, nil)
			m := c.enrol()
			fixture.Must(c.client.SubmitOrder(c.ctx, c.change(c.Roster.Charter.Nodes), c.Steward))
			c.awaitEpoch(1, 0, 1, 2, 3)
			require.NoError(t, m.sync(c.ctx))
			c.Stop()
			height := c.handoverHeight()
			for i, n := range c.Nodes {
				if !slices.Contains(holders, i) {
					c.rebuild(i)
					continue
				}
				c.forget(i, height)
				require.NoError(t, os.Remove(n.HandoversFile()))
			}
			c.freeze(0, 1, 2, 3)
			c.start(0, 1, 2, 3)
			require.True(t, c.recover(acceptingLoss).Action.Plan.Base.Ends)
			require.Equal(t, m.client.Roster().EpochID(1), c.newestRoster().EpochID(1))

			c.carryOut(c.draft(acceptingLoss)) // They are still frozen.
			c.awaitEpoch(2, 0, 1, 2, 3)
			require.False(t, c.logged(0, "taking part epoch=1"))
			require.NoError(t, m.sync(c.ctx))
		})
	}
}

// leaveOutTheLiar has the stewards accept a loss, on disks that were put back, though a liar's archive ends in another
// order. They try with every node first, and must then leave it out.
func (c *committee) leaveOutTheLiar(lie func() *protocol.Order, draftable bool) {
	m := c.enrol()
	rollBack := c.snapshot()
	require.NoError(c.t, m.sync(c.ctx))
	rollBack()
	honest := c.lieWith(lie())
	c.rebuild(honest[0])
	c.freeze(0, 1, 2, 3)
	for i := range c.Nodes {
		c.start(i)
	}
	if draftable {
		order := c.draft(acceptingLoss)
		for _, i := range honest {
			c.tells(i, order, "leave those nodes out")
		}
	} else {
		c.awaitLog("no honest node would have kept")
		c.cannotDraft("cannot all reach one block", acceptingLoss)
	}
	c.recover(acceptingLoss, slices.IndexFunc([]int{0, 1, 2, 3}, func(i int) bool { return !slices.Contains(honest, i) }))
	c.awaitEpoch(1, honest...)
	require.True(c.t, c.newestRoster().LossAcceptedSince(0))
	require.NoError(c.t, m.sync(c.ctx))
}

func TestLong_ALiarCannotUndoAnAcceptedLossWithAnEarlierOrder(t *testing.T) {
	for _, story := range []struct {
		rules int
		plan  *protocol.Plan
	}{{1, nil}, {1, new(protocol.Plan)}, {2, nil}} {
		t.Run(fmt.Sprint("rules ", story.rules, ", with a plan: ", story.plan != nil), func(t *testing.T) {
			c := startCommitteeOf(t, local.Spec{Nodes: 4, Amend: func(h *protocol.Charter) { h.Rules = story.rules }}, nil)
			c.leaveOutTheLiar(func() *protocol.Order {
				return c.signedOrder(protocol.Action{Kind: protocol.Recover, Committee: c.Roster.Committee().Next(), Plan: story.plan})
			}, story.rules == 1 && story.plan == nil)
		})
	}
}

// The change was cleared, and then had no verdict. Its new nodes would vote at once, whatever the old ones have lost.
func TestLong_ALiarCannotUndoAnAcceptedLossWithAChange(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.leaveOutTheLiar(func() *protocol.Order {
		change := c.change([]protocol.Node{c.Roster.Charter.Nodes[0], c.newcomer(), c.newcomer(), c.newcomer()})
		for _, n := range c.Nodes[:4] {
			change.Clearances = append(change.Clearances, *change.Clear(c.Roster.Ledger, n.Key, protocol.TimeOf(time.Now().Add(time.Minute))))
		}
		return change
	}, true)
}
