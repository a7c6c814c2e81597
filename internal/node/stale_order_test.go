package node_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/app/steward"
	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

// A wiped node's operator is given an order by a steward who has been removed. The node cannot tell at first. Once its
// peers have shown it the handover that removed that steward, it must drop the order and vote again.
func TestLong_ANodeDropsAnOrderToRecoverOnceItKnowsThatItsStewardWasRemoved(t *testing.T) {
	c := startCommittee(t, 4, nil)
	removal := steward.Amendment{Add: []protocol.Steward{fixture.Steward("dara")}, Remove: []string{"steward"}}
	_, err := c.client.Order(c.ctx, c.amendment(removal), c.Steward, fixture.Key("dara"))
	require.NoError(t, err)
	c.awaitEpoch(1, 0, 1, 2, 3)

	next := c.Roster.Committee().Next()
	next.Epoch = 2
	order := protocol.NewOrder(protocol.Action{Kind: protocol.Recover, Committee: next}, 0)
	order.Sign(c.Roster.Ledger, c.Steward)
	require.NoError(t, c.Nodes[0].Wipe())
	if recovery.Begin(c.Nodes[0].Home, c.Roster, order, false) != nil {
		return
	}
	c.start(0)
	c.await("the node to hear of the handover", func() bool { return c.health(0).Epoch == 1 })
	require.True(t, comesTrueWithin(20*time.Second, func() bool { return c.health(0).State == api.Ready }), "it stays %s", c.health(0).State)
}

// sitsOut checks that nodes which have an order do not vote once they are through with it, nor call themselves intact.
func (c *committee) sitsOut(nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		c.await("a node to sit out, or to vote", func() bool { return c.logged(i, "will not vote on blocks in flight") || c.health(i).Voting })
		health := c.health(i)
		require.False(c.t, health.Voting, "node %d votes where it may have voted before", i)
		require.False(c.t, health.Intact, "node %d calls itself intact", i)
	}
}

// Node 0 misses a change of committee. Two others then lose their data, and are given an order that was drafted for
// epoch 0. So nobody whom they reach knows that epoch 1 has begun, and that they have voted in it.
func TestLong_AStaleOrderToRecoverLetsNoEmptyNodeVoteAfterAChange(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m, stale := c.enrol(), c.recoveryAction()
	c.await("a certificate", func() bool { return c.health(0).Certified > 0 })
	c.Nodes[0].Stop()
	_, err := c.client.SubmitOrder(c.ctx, c.change(c.Roster.Charter.Nodes), c.Steward)
	require.NoError(t, err)
	require.NoError(t, m.sync(c.ctx))
	c.Stop()
	require.NoError(t, errors.Join(c.Nodes[1].Wipe(), c.Nodes[2].Wipe()))

	c.orderRecovery(stale, 1, 2)
	c.start(0, 1, 2)
	c.await("a node to fetch what node 0 has", func() bool { return c.health(1).Certified > 0 })
	require.False(t, consensus.HasVoteRecord(c.Nodes[1].EngineDir()), "it is ready to vote where it has voted before")
	c.start(3)
	c.sitsOut(1, 2)
}

// The same, but another recovery began epoch 1, and node 0 knows of it. A new order then brings the committee back.
func TestLong_AStaleOrderToRecoverLetsNoEmptyNodeVoteAfterAnotherRecovery(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m, stale := c.enrol(), c.recoveryAction()
	c.orderRecovery(stale, 0, 1, 2, 3)
	c.awaitEpoch(1, 0, 1, 2, 3)
	c.Nodes[0].Stop()
	require.NoError(t, m.sync(c.ctx))
	c.Stop()
	require.NoError(t, errors.Join(c.Nodes[1].Wipe(), c.Nodes[2].Wipe()))

	c.orderRecovery(stale, 1, 2)
	c.start(0, 1, 2)
	c.await("the order to be called stale", func() bool { return c.logged(1, "the order to recover is stale") })
	c.sitsOut(1, 2)

	c.start(3)
	c.orderRecovery(fixture.Must(c.archives().AcceptLoss()), 0, 1, 2, 3)
	c.awaitEpoch(2, 0, 1, 2, 3)
	require.NoError(t, m.sync(c.ctx))
}

// All the disks go back to snapshots of epoch 1, and the operators say so, with an order that is for epoch 0.
func TestLong_ARestoredDiskCountsAsOldWhateverItsOrderDoes(t *testing.T) {
	for _, used := range []bool{false, true} {
		t.Run(fmt.Sprint("the order began that epoch: ", used), func(t *testing.T) {
			c := startCommittee(t, 4, nil)
			m, action := c.enrol(), c.recoveryAction()
			order := c.orderRecovery(action, 0, 1, 2, 3)
			if !used {
				order = c.orderRecovery(action)
			}
			c.awaitEpoch(1, 0, 1, 2, 3)
			require.NoError(t, m.sync(c.ctx))
			for i := range c.Nodes {
				c.await("a vote in the new epoch", func() bool { return consensus.HasVotedSince(c.Nodes[i].EngineDir(), 1) })
			}
			c.Stop() // No node can tell these disks from snapshots.
			for _, n := range c.Nodes {
				require.NoError(t, recovery.Begin(n.Home, c.Roster, order, true))
			}
			c.start(0, 1, 2, 3)
			c.sitsOut(0, 1, 2, 3)

			c.Kill() // The orders have gone by now.
			for _, n := range c.Nodes {
				require.NoError(t, os.Remove(n.LogFile()))
			}
			c.start(0, 1, 2, 3)
			for i := range c.Nodes {
				c.await("a node to take part", func() bool { return c.logged(i, "taking part") })
			}
			require.False(t, comesTrueWithin(3*time.Second, func() bool { h := c.health(0); return h.Voting || h.Intact }))

			c.orderRecovery(fixture.Must(c.archives().AcceptLoss()), 0, 1, 2, 3)
			c.awaitEpoch(2, 0, 1, 2, 3)
			require.NoError(t, m.sync(c.ctx))
		})
	}
}

// The proof of a rollback stays on the disk for good. A bit that flips in it, long after the loss was accepted, must not keep the node from starting.
func TestLong_ANodeStartsThoughAnOldProofOfARollbackIsDamaged(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	rollBack := c.snapshot()
	require.NoError(t, m.sync(c.ctx))
	require.NoError(t, m.sync(c.ctx))
	rollBack()
	fixture.WantCode(t, m.sync(c.ctx), protocol.RolledBack)
	c.awaitRolledBack()
	c.orderRecovery(fixture.Must(c.archives().AcceptLoss()), 0, 1, 2, 3)
	c.awaitEpoch(1, 0, 1, 2, 3)

	c.Nodes[0].Stop()
	path := filepath.Join(c.Nodes[0].RecoveryDir(), "rollback")
	if proof, err := os.ReadFile(path); err == nil {
		require.NoError(t, os.WriteFile(path, flipABit(proof), 0o600))
	}
	c.revive(0)
}

// Two nodes lose their data just as a change of committee is decided. The other two have its block, so no other history
// can win the recovery. All four are honest and running, and have the order before the next epoch begins.
func TestLong_ACommitteeComesBackThoughAChangeWinsItsRecovery(t *testing.T) {
	if knownbug.Shown(t, 956, `sit out of an epoch in which they never voted|^node \d:$`) {
		return
	}
	c := startCommittee(t, 4, nil)
	action := fixture.Must(c.archives().AcceptLoss())
	c.Stop()
	require.NoError(t, errors.Join(c.Nodes[0].Wipe(), c.Nodes[1].Wipe()))
	c.forget(2, 0)
	c.forget(3, 0)
	c.withChange(2, c.Roster.Charter.Nodes)
	require.NoError(t, os.RemoveAll(c.Nodes[3].StoreDir()))
	require.NoError(t, os.CopyFS(c.Nodes[3].StoreDir(), os.DirFS(c.Nodes[2].StoreDir())))
	c.orderRecovery(action, 0, 1, 2, 3)
	c.start(0, 1, 2, 3)
	c.awaitEpoch(1, 2, 3)
	require.Zero(t, c.archives().Roster.BeginningOrder(), "the order won")
	for i := range 2 {
		c.await("a node to sit out, or to vote", func() bool { return c.logged(i, "will not vote on blocks in flight") || c.health(i).Voting })
	}

	if !comesTrueWithin(5*time.Second, func() bool { return c.health(0).Voting || c.health(1).Voting }) {
		t.Error("nodes 0 and 1 sit out of an epoch in which they never voted, so there is no quorum")
		c.orderRecovery(fixture.Must(c.archives().AcceptLoss()), 0, 1, 2, 3) // The way on must work meanwhile.
		c.awaitEpoch(2, 0, 1, 2, 3)
	}
	require.NoError(t, c.enrol().sync(c.ctx))
}

// The nodes see what they do in the test above, but the change was confirmed, and so was a sync after it.
func TestLong_AStaleOrderLetsNoEmptyNodeVoteThoughAChangeWinsAgain(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m, stale := c.enrol(), fixture.Must(c.archives().AcceptLoss())
	_, err := c.client.SubmitOrder(c.ctx, c.change(c.Roster.Charter.Nodes), c.Steward)
	require.NoError(t, err)
	c.awaitEpoch(1, 0, 1, 2, 3)
	for range 10 {
		require.NoError(t, m.sync(c.ctx))
	}
	handover := c.archives().Roster.HandoversSince(0)[0].Outcome
	c.Stop()
	for i, n := range c.Nodes {
		if i < 2 {
			require.NoError(t, n.Wipe())
		} else { // One lags, and the other lies.
			c.forget(i, handover.Height)
			require.NoError(t, os.Remove(n.HandoversFile()))
		}
		require.NoError(t, os.Remove(n.LogFile()))
	}
	c.orderRecovery(stale, 0, 1, 2, 3)
	c.start(0, 1, 2, 3)
	c.sitsOut(0, 1)
}
