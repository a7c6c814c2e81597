package node_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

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
	c.Stop()
	for i, height := range []uint64{confirmed.Height + 1, last, confirmed.Height + 1, denied, denied, denied, denied} {
		c.forget(i, height)
	}

	c.start(0, 3, 4, 5, 6)
	c.recover(keepingAll, 1, 2)
	c.start(1, 2)
	c.awaitEpoch(1, 0, 1, 2, 3, 4, 5, 6)
	require.Contains(t, c.log(1), "without its uncertified blocks")
	c.Nodes[5].Kill()
	c.Nodes[6].Kill()
	c.judge()
}

// All the nodes are killed as the first reaches each step. Until they have taken an order up, that voids it.
func TestLong_ARecoverySurvivesAKillAtAnyStepUnderLoad(t *testing.T) {
	const crashes = "crashes on cue"
	c := startCommittee(t, 4, map[int]string{0: crashes, 1: crashes, 2: crashes, 3: crashes})
	c.trade()
	for _, step := range []string{"endorsed an order to recover", string(recovery.TopicStance), "signing the handover of a recovery", "a new committee", "the recovery is over", "taking part"} {
		epoch := c.newestRoster().Epoch()
		c.Kill()
		for i, n := range c.Nodes {
			require.NoError(t, os.RemoveAll(n.EngineDir()))
			c.cue(i, step)
		}
		c.freeze(0, 1, 2, 3)
		c.start(0, 1, 2, 3)
		order := c.draft(keepingAll)
		c.await("a crash at: "+step, func() bool {
			_ = c.give(0, order) // It may die before it answers.
			return slices.ContainsFunc(c.Nodes, func(n *local.Node) bool { return n.PID() == 0 })
		})
		c.Kill()
		for i := range c.Nodes {
			c.cue(i, "")
		}
		c.start(0, 1, 2, 3)
		c.signUntil(epoch+1, keepingAll)
		c.awaitEpoch(epoch+1, 0, 1, 2, 3)
		c.awaitSyncs(20)
	}
	c.dependOn(1)
	c.judge()
}

// signUntil has the steward sign again for as long as an epoch has not begun.
func (c *committee) signUntil(epoch uint32, loss bool, without ...int) {
	c.t.Helper()
	c.await("signing again to help", func() bool {
		ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
		defer cancel()
		if action, err := c.plan(ctx, loss, without); err == nil && action.Committee.Epoch == epoch {
			_, _ = steward.SubmitRecovery(ctx, c.transport, c.Roster, c.signedOrder(action)) // An earlier order may win.
		}
		return c.newestRoster().Epoch() >= epoch
	})
}

func TestLong_ACommitteeUnderTheFirstRulesRecoversInTheSameWay(t *testing.T) {
	c := startCommitteeOf(t, local.Spec{Nodes: 4, Amend: func(h *protocol.Charter) { h.Rules = 1 }}, nil)
	c.trade()
	c.rebuild(0, 1)
	c.start(0, 1)
	c.recover(acceptingLoss)
	c.awaitEpoch(1, 0, 1, 2, 3)
	require.Equal(t, 1, c.newestRoster().Committee().Rules)
	c.dependOn(3)
	c.judge()
}

func TestLong_ARecoveryThatIsNotNeededCostsOnlyAnEpoch(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.trade()
	c.recover(keepingAll, 3) // Node 3 is never told, and runs on.
	c.awaitEpoch(1, 0, 1, 2, 3)
	c.awaitSyncs(50)

	// With too few operators the committee carries on, and the freeze can be undone.
	c.freeze(0)
	c.await("a node to stop", func() bool { return c.health(0).State == api.Recovering })
	c.awaitSyncs(50)
	require.False(t, fixture.Must(recovery.Thaw(c.Nodes[0].Home, c.newestRoster())))
	c.awaitEpoch(1, 0)
	c.dependOn(1)
	c.judge()
}

// The others, with two liars, have the new epoch going before two nodes hear of the order. One of those is empty, and
// the other has lost its votes. Then the liars fall silent, and no block can be decided without both (bug 988).
func TestLong_NodesThatAreLateForARecoveryStandInForThoseThatGoDown(t *testing.T) {
	c := startCommittee(t, 7, nil)
	m := c.enrol()
	c.Stop()
	for _, n := range c.Nodes[:3] {
		require.NoError(t, os.RemoveAll(n.EngineDir()))
	}
	c.rebuild(0)
	c.freeze(0, 1, 2, 3, 4, 5, 6)
	c.start(0, 1, 2, 3, 4, 5, 6)
	order := c.draft(keepingAll)
	c.Nodes[0].Pause()
	c.Nodes[1].Pause()
	c.carryOut(order)
	c.awaitEpoch(1, 2, 3, 4, 5, 6)
	require.NoError(t, m.sync(c.ctx))
	c.Nodes[5].Kill()
	c.Nodes[6].Kill()

	c.Nodes[0].Resume()
	c.Nodes[1].Resume()
	require.NoError(t, m.sync(c.ctx))
	c.judge()
}

// No block can be decided without the empty node, which the order left out. It must wait, and a new order brings it back with nothing lost.
func TestLong_AnEmptyNodeThatWasLeftOutIsBroughtBackByANewOrder(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	c.rebuild(0)
	c.recover(keepingAll, 0)
	c.awaitEpoch(1, 1, 2, 3)
	require.NoError(t, m.sync(c.ctx))
	c.Nodes[3].Kill()
	c.start(0)
	c.sitsOut(0)

	c.recover(acceptingLoss, 3)
	c.awaitEpoch(2, 0, 1, 2)
	c.judge()
}

func TestLong_AnEmptyNodeThatWasLeftOutVotesOnceTheOthersHaveGoneOn(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.trade()
	c.rebuild(0)
	c.freeze(0)
	c.recover(keepingAll, 0)
	c.start(0)
	c.await("the node to count again", func() bool { h := c.health(0); return h.Voting && h.Intact })
	c.dependOn(3)
	c.judge()
}

// Nodes 0 and 3 cannot call each other, and the order needs the word of both.
func TestLong_AnAcceptedLossEndsThoughTwoOfItsNodesCannotReachEachOther(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	c.Stop()
	deaf := fixture.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer deaf.Close()
	for from, to := range map[int]int{0: 3, 3: 0} {
		c.Nodes[from].Config.Dial = map[string]string{c.Nodes[to].Config.Listen.Peer: deaf.Addr().String()}
		require.NoError(t, c.Nodes[from].SaveConfig())
	}
	c.rebuild(0, 1)
	c.start(0, 1, 2, 3)
	c.recover(acceptingLoss)
	require.NoError(t, m.sync(c.ctx))
}

func TestLong_WipedNodesVouchForNothingUnlessTheLossIsAccepted(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.trade()
	c.Nodes[1].Kill()
	c.rebuild(0, 1)
	c.freeze(0, 1, 2, 3)
	c.start(0, 1)
	order := c.draft(acceptingLoss)
	c.cannotDraft("have been wiped or put back", keepingAll)
	plain := c.rival(order, func(a *protocol.Action) { a.Archives = nil })
	for i, answer := range []string{"not intact", "not intact", endorsed, endorsed} {
		c.tells(i, plain, answer)
	}

	c.recover(acceptingLoss)
	c.awaitEpoch(1, 0, 1, 2, 3)
	c.await("every archive to count again", func() bool { return len(c.archives().Intact) == 4 })
	c.dependOn(3)
	c.judge()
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
	shown := c.archives().Roster
	c.Kill()
	c.freeze(0, 1, 2)
	c.start(0, 1, 2)
	action, _, err := steward.PlanRecovery(c.ctx, c.transport, shown, steward.Terms{Without: []string{c.Roster.Charter.Nodes[3].Name}})
	require.NoError(t, err)
	c.carryOut(c.signedOrder(action))
	c.awaitEpoch(2, 0, 1, 2)
	c.judge()
}

// The same, but all the nodes are replaced, so only those that leave have the handover's block.
func TestLong_ARecoveryBringsThatHandoverToTheNodesThatLeft(t *testing.T) {
	c := startCommittee(t, 4, map[int]string{3: "hoards certificates"})
	m := c.enrol()
	order := c.change([]protocol.Node{c.newcomer(), c.newcomer(), c.newcomer(), c.newcomer()})
	c.Nodes[0].Kill()
	ordering, giveUp := context.WithCancel(c.ctx)
	go c.client.SubmitOrder(ordering, order, c.Steward)
	c.await("the liar to hold the certificate", func() bool { return c.health(3).Epoch == 1 })
	giveUp()
	shown := c.archives().Roster
	c.Kill()
	for _, n := range c.Nodes[:3] {
		require.NoError(t, recovery.Freeze(n.Home, 0))
	}
	c.freeze(4, 5, 6, 7)
	c.start(0, 1, 2, 4, 5, 6, 7)
	action, _, err := steward.PlanRecovery(c.ctx, c.transport, shown, steward.Terms{})
	require.NoError(t, err)
	c.carryOut(c.signedOrder(action))
	c.awaitEpoch(2, 4, 5, 6, 7)
	require.NoError(t, m.sync(c.ctx))
}

// Every node dies as it learns of the first recovery's handover, so the last block of that epoch is in no archive.
func TestLong_ARecoveryFinishesTheOneBeforeIt(t *testing.T) {
	const crashes = "crashes on cue"
	c := startCommittee(t, 4, map[int]string{0: crashes, 1: crashes, 2: crashes})
	m := c.enrol()
	c.Nodes[3].Stop()
	for i := range 3 {
		c.cue(i, "a new committee")
	}
	c.freeze(0, 1, 2)
	c.tells(0, c.draft(keepingAll, 3), endorsed)
	dead := func(n *local.Node) bool { return n.PID() == 0 }
	c.await("a crash", func() bool { return slices.ContainsFunc(c.Nodes[:3], dead) })
	c.Kill()

	require.EqualValues(t, 1, c.newestRoster().Epoch())
	for i := range 3 {
		c.cue(i, "")
	}
	c.freeze(0, 1, 2)
	c.start(0, 1, 2)
	c.recover(keepingAll, 3)
	c.awaitEpoch(2, 0, 1, 2)
	require.NoError(t, m.sync(c.ctx))
}

// Only node 3 has the change. It may be a liar that has kept the clearances, or the one honest node with a confirmed block.
func TestLong_ARecoveryHandsOverOnlyToNodesThatAreRunning(t *testing.T) {
	for _, switchedOn := range []bool{false, true} {
		t.Run(fmt.Sprint("switched on again: ", switchedOn), func(t *testing.T) {
			c := startCommittee(t, 4, nil)
			nodes := append(slices.Clone(c.Roster.Charter.Nodes[2:]), c.newcomer(), c.newcomer())
			c.Stop()
			for i := range 4 {
				c.forget(i, 0)
			}
			c.withChange(3, nodes)
			c.freeze(0, 1, 2, 3)
			c.start(0, 2, 3)
			const refusal = "hands over to nodes that are not running"
			c.await("a verdict", func() bool { return c.logged(0, refusal) && c.logged(2, refusal) })
			c.cannotDraft("cannot all reach one block", keepingAll, 1)

			if switchedOn {
				c.start(4, 5)
				c.carryOut(c.draft(keepingAll, 1))
				c.recover(keepingAll)
				c.awaitEpoch(2, 2, 3, 4, 5)
			} else {
				c.start(1)
				c.recover(keepingAll, 3)
				c.awaitEpoch(1, 0, 1, 2, 3)
			}
			require.NoError(t, c.enrol().sync(c.ctx))
		})
	}
}
