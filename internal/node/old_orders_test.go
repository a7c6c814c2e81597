package node_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// These tests repeat the steps of a recovery, and bring its orders back at a later disaster.

// repeatSteps has some operators and the steward do again all that they did for an order that ended the first epoch.
func (c *committee) repeatSteps(order *protocol.Order, nodes ...int) {
	for _, i := range nodes {
		require.NoError(c.t, recovery.Freeze(c.Nodes[i].Home, 0))
	}
	c.start(nodes...)
	go func() {
		for ; c.ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			for _, i := range nodes {
				_ = c.give(i, order) // Only what the nodes do matters.
			}
		}
	}()
}

// recoverAndConfirm takes four nodes through a recovery and a confirmation, and stops them.
// It leaves node 0 as if it had died when the recovery ended: with the handover, and nothing later.
func (c *committee) recoverAndConfirm(loss bool) (used, spare *protocol.Order) {
	m := c.enrol()
	c.freeze(0, 1, 2, 3)
	spare = c.draft(acceptingLoss, 3)
	used = c.recover(loss)
	c.awaitEpoch(1, 0, 1, 2, 3)
	require.NoError(c.t, m.sync(c.ctx))
	c.Stop()
	c.forget(0, c.handoverHeight())
	return used, spare
}

func TestLong_AnOldOrderLetsNoEmptyOrRestoredNodeVote(t *testing.T) {
	for _, which := range []string{"used", "used, and accepted a loss", "spare"} {
		t.Run(which, func(t *testing.T) {
			c := startCommittee(t, 4, nil)
			c.Nodes[1].Stop()
			putBack := c.snapshotOf(1)
			c.revive(1)
			order, spare := c.recoverAndConfirm(which == "used, and accepted a loss")
			if which == "spare" {
				order = spare
			}
			c.rebuild(2, 3)
			putBack()
			require.NoError(t, recovery.Restored(c.Nodes[1].Home))

			c.repeatSteps(order, 1, 2, 3) // At first nobody knows of the handover.
			for i := 1; i <= 3; i++ {
				c.tells(i, order, unnamed)
			}
			c.start(0)
			c.sitsOut(1, 2, 3)

			c.recover(acceptingLoss)
			c.awaitEpoch(2, 0, 1, 2, 3)
		})
	}
}

// snapshotOf copies a stopped node's disk, and returns what puts it back.
func (c *committee) snapshotOf(i int) (putBack func()) {
	snapshot := filepath.Join(c.t.TempDir(), "data")
	require.NoError(c.t, os.CopyFS(snapshot, os.DirFS(c.Nodes[i].DataDir())))
	return func() {
		c.rebuild(i)
		require.NoError(c.t, os.CopyFS(c.Nodes[i].DataDir(), os.DirFS(snapshot)))
	}
}

// Node 3 is down, node 0 lags, and node 1 is a liar that denies the confirmation. Both of those are ready to vote.
func TestLong_AUsedOrderLetsNoRebuiltNodeVoteThoughItsPeersSayTheyAreIntact(t *testing.T) {
	c := startCommittee(t, 4, nil)
	order, _ := c.recoverAndConfirm(keepingAll)
	c.forget(1, c.handoverHeight())
	for _, n := range c.Nodes[:2] {
		require.NoError(t, consensus.Begin(n.EngineDir(), peer.ID(n.PublicKey()), 1))
	}
	c.rebuild(2)
	c.repeatSteps(order, 0, 1, 2)
	c.await("the peers to say that they are intact", func() bool { return c.health(0).Intact && c.health(1).Intact })
	c.sitsOut(2)
}

// Node 3 has the confirmation, but is down, and the order leaves it out. The others are as empty as they were when
// the stewards signed it (bug 943).
func TestLong_AUsedOrderAcceptsNoSecondLoss(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.rebuild(0, 1, 2, 3)
	c.start(0, 1, 2, 3)
	order := c.recover(acceptingLoss, 3)
	c.awaitEpoch(1, 0, 1, 2, 3)
	require.NoError(t, c.enrol().sync(c.ctx))
	c.Stop()
	c.rebuild(0, 1, 2)
	c.repeatSteps(order, 0, 1, 2)
	for i := range 3 {
		c.tells(i, order, unnamed)
		require.Equal(t, order.Action.Plan.Base, c.health(i).Frozen.Bases[0], "only the tickets tell the two disasters apart")
	}
	require.False(t, comesTrueWithin(2*time.Second, func() bool { h := c.health(0); return h.Voting || h.Epoch > 0 }))
}

// Node 0 misses a change of committee. Two others then lose their data, and are given an order that was drafted for
// epoch 0. So nobody whom they reach knows that epoch 1 has begun, and that they have voted in it.
func TestLong_AStaleOrderToRecoverLetsNoEmptyNodeVoteAfterAChange(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	c.freeze(0, 1, 2, 3)
	stale := c.draft(acceptingLoss, 3)
	for _, n := range c.Nodes {
		fixture.Must(recovery.Thaw(n.Home, c.Roster))
	}
	c.Nodes[0].Stop()
	c.awaitEpoch(0, 1, 2, 3)
	var answer error
	c.await("node 1 to have a quorum in reach", func() bool {
		answer = c.give(1, stale)
		return !strings.Contains(fmt.Sprint(answer), "in reach of each other")
	})
	fixture.WantCode(t, answer, protocol.NotAllowed) // Nor can it be put through consensus.
	fixture.Must(c.client.SubmitOrder(c.ctx, c.change(c.Roster.Charter.Nodes), c.Steward))
	require.NoError(t, m.sync(c.ctx))
	c.Stop()
	c.rebuild(1, 2)

	c.repeatSteps(stale, 0, 1, 2)
	c.tells(1, stale, unnamed)
	require.False(t, consensus.HasVoteRecord(c.Nodes[1].EngineDir()), "it is ready to vote where it has voted before")
	c.start(3)
	for _, n := range c.Nodes {
		fixture.Must(recovery.Thaw(n.Home, c.Roster))
	}
	c.await("the nodes to hear of the change", func() bool { return c.health(1).Epoch == 1 && c.health(2).Epoch == 1 })
	c.sitsOut(1, 2)
}

// Bug 947.
func TestLong_RepeatingEveryStepAfterARecoveryChangesNothing(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	c.Stop()
	for _, n := range c.Nodes {
		require.NoError(t, recovery.Restored(n.Home))
	}
	c.start(0, 1, 2, 3)
	order := c.recover(acceptingLoss)
	c.repeatSteps(order, 0, 1, 2, 3) // just as it ends
	c.awaitEpoch(1, 0, 1, 2, 3)
	require.NoError(t, m.sync(c.ctx))
	c.Kill()
	for _, n := range c.Nodes {
		require.NoError(t, os.Remove(n.LogFile()))
	}
	c.repeatSteps(order, 0, 1, 2, 3)
	c.carryOut(order)
	c.awaitEpoch(1, 0, 1, 2, 3)
	require.False(t, c.logged(0, "will not vote on blocks in flight"))
	c.judge()
}

// crashAfterTheOrder puts node 0's disk back, and kills it once it has been given the order, which the others have yet to see.
func (c *committee) crashAfterTheOrder() *protocol.Order {
	c.Stop()
	require.NoError(c.t, recovery.Restored(c.Nodes[0].Home))
	c.freeze(0, 1, 2, 3)
	c.start(0, 1, 2, 3)
	order := c.draft(keepingAll)
	c.tells(0, order, "not intact")
	c.Nodes[0].Kill()
	return order
}

// No block can be decided without node 0 (bug 913).
func TestLong_ARestoredNodeVotesThoughItCrashedDuringTheRecoveryAndItsStepWasRepeated(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m, order := c.enrol(), c.crashAfterTheOrder()
	c.carryOut(order)
	require.NoError(t, m.sync(c.ctx))
	c.Nodes[3].Kill()
	c.repeatSteps(order, 0)
	require.NoError(t, m.sync(c.ctx))

	// That right is used up.
	c.Nodes[0].Kill()
	require.NoError(t, errors.Join(os.RemoveAll(c.Nodes[0].EngineDir()), os.Remove(c.Nodes[0].LogFile())))
	require.NoFileExists(t, filepath.Join(c.Nodes[0].RecoveryDir(), "pledge"))
	c.start(0, 3)
	c.await("the node to sit out", func() bool { return c.logged(0, "will not vote on blocks in flight") })
	c.judge()
}

func TestLong_ASnapshotFromDuringTheRecoveryLetsNoNodeVote(t *testing.T) {
	for _, startsByItself := range []bool{false, true} {
		t.Run(fmt.Sprint("it first starts by itself, out of reach: ", startsByItself), func(t *testing.T) {
			c := startCommittee(t, 4, nil)
			m, order := c.enrol(), c.crashAfterTheOrder()
			putBack := c.snapshotOf(0)
			c.start(0)
			c.carryOut(order)
			c.awaitEpoch(1, 0, 1, 2, 3)
			require.NoError(t, m.sync(c.ctx))
			c.Stop()

			putBack()
			c.forget(1, c.handoverHeight()) // Nodes 1 and 2 can show it no vote of its own.
			c.forget(2, c.handoverHeight())
			if startsByItself {
				c.start(0)
				c.await("the node to take up its old pledge", func() bool { return c.health(0).Frozen != nil })
				c.Nodes[0].Stop()
			}
			require.NoError(t, recovery.Restored(c.Nodes[0].Home))
			c.repeatSteps(order, 0, 1, 2)
			c.sitsOut(0)
		})
	}
}

// All the disks go back to snapshots of epoch 1, and the operators say so.
func TestLong_ARestoredDiskCountsAsOldUntilItsNodeHasVoted(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m, order := c.enrol(), c.recover(keepingAll)
	c.awaitEpoch(1, 0, 1, 2, 3)
	require.NoError(t, m.sync(c.ctx))
	c.Stop() // No node can tell these disks from snapshots.
	for _, n := range c.Nodes {
		require.NoError(t, recovery.Restored(n.Home))
	}
	c.repeatSteps(order, 0, 1, 2, 3)
	c.sitsOut(0, 1, 2, 3)

	c.Kill()
	for _, n := range c.Nodes {
		require.NoError(t, os.Remove(n.LogFile()))
	}
	c.start(0, 1, 2, 3)
	for i := range c.Nodes {
		c.await("a node to take part", func() bool { return c.logged(i, "taking part") })
	}
	require.False(t, comesTrueWithin(3*time.Second, func() bool { h := c.health(0); return h.Voting || h.Intact }))

	c.recover(acceptingLoss)
	c.awaitEpoch(2, 0, 1, 2, 3)
	require.NoError(t, m.sync(c.ctx))
}

// The node's record of its votes goes while its process, and so its ticket, lives on.
func TestLong_ATicketVouchesForItsNodeOnlyOnce(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.recover(keepingAll)
	c.awaitEpoch(1, 0, 1, 2, 3)
	c.freeze(0)
	c.awaitLevel(0)
	require.NoError(t, os.RemoveAll(c.Nodes[0].EngineDir()))
	fixture.Must(recovery.Thaw(c.Nodes[0].Home, c.newestRoster()))
	c.awaitEpoch(1, 0)
	require.True(t, c.logged(0, "will not vote on blocks in flight"))
}
