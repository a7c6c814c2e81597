package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

// recoverAndConfirm takes four nodes through a recovery, of which node 3 is not told, and a confirmation, and stops them.
// It leaves node 0 as if it had died when the recovery ended: with the handover, and nothing later.
func (c *committee) recoverAndConfirm() *protocol.Order {
	m := c.enrol()
	order := c.orderRecovery(c.recoveryAction(), 0, 1, 2)
	c.awaitEpoch(1, 0, 1, 2, 3)
	require.NoError(c.t, m.sync(c.ctx))
	c.await("node 3 to note its vote", func() bool { return fixture.Must(recovery.HasUsed(c.Nodes[3].Home, c.Roster.Ledger, order)) })
	handover := c.archives().Roster.HandoversSince(0)[0].Outcome.Height
	c.Stop()
	c.forget(0, handover)
	for _, n := range c.Nodes {
		require.NoError(c.t, os.Remove(n.LogFile()))
	}
	return order
}

func TestLong_AnOrderThatWasUsedLetsNoEmptyOrRestoredNodeVote(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.await("node 1 to vote", func() bool { return c.health(1).Voting })
	c.Nodes[1].Stop()
	snapshot := filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.CopyFS(snapshot, os.DirFS(c.Nodes[1].DataDir())))
	c.start(1)
	c.awaitEpoch(0, 1)
	order := c.recoverAndConfirm()

	for _, n := range c.Nodes[1:] {
		require.NoError(t, os.RemoveAll(n.DataDir()))
	}
	require.NoError(t, os.CopyFS(c.Nodes[1].DataDir(), os.DirFS(snapshot)))
	for i, n := range c.Nodes[1:] {
		require.NoError(t, recovery.Begin(n.Home, c.Roster, order, i == 0))
	}
	c.start(0, 1, 2, 3)
	c.sitsOut(1, 2, 3)
}

func TestLong_AnOrderThatWasUsedLetsNoNodeVoteThatKeptOnlyItsKey(t *testing.T) {
	c := startCommittee(t, 4, nil)
	order := c.recoverAndConfirm()
	for _, n := range c.Nodes[1:] {
		require.NoError(t, os.RemoveAll(n.DataDir()))
		require.NoError(t, os.RemoveAll(n.UsedOrdersDir()))
		require.NoError(t, recovery.Begin(n.Home, c.Roster, order, false))
	}
	c.start(0, 1, 2, 3)
	c.await("a node to sit out, or to vote", func() bool { return c.logged(1, "will not vote on blocks in flight") || c.health(1).Voting })
	if c.health(1).Voting {
		t.Error("node 1 votes again in an epoch whose confirmations it has forgotten")
	}
	c.sitsOut(1, 2, 3)
}

// No block can be decided without the empty node, whose first order wins after it has been given a second.
func TestAnyOrderOfTheRecoveryBringsBackAnEmptyNode(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m, first := c.enrol(), c.pauseRecovery(false)
	c.orderRecovery(first.Action, 0)
	c.start(1, 2, 3)
	c.awaitEpoch(1, 1, 2, 3)
	c.Nodes[3].Kill()

	c.start(0)
	c.awaitEpoch(1, 0)
	require.NoError(t, m.sync(c.ctx))
	require.False(t, c.logged(0, "is stale"))
}

func TestLong_ANodeThatIsLeftOutCannotWinWithAnEarlierOrder(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m, archives := c.enrol(), c.archives()
	c.Stop()
	c.orderRecovery(fixture.Must(archives.Recover()), 3)
	second := c.orderRecovery(fixture.Must(archives.AcceptLoss(c.Roster.Committee().Nodes[3].Name)), 0)
	c.start(0, 1, 3)
	c.await("two offers", func() bool { return c.logged(0, "voting for a history") && c.logged(3, "voting for a history") })
	require.False(t, comesTrueWithin(3*time.Second, func() bool {
		return len(fixture.Must(filepath.Glob(filepath.Join(c.Nodes[0].RecoveryDir(), "*.blocks")))) > 1
	}), "node 0 votes for the history of a node that its order leaves out")

	for _, n := range c.Nodes[1:3] {
		require.NoError(t, recovery.Begin(n.Home, c.Roster, second, false))
	}
	c.start(2)
	c.awaitEpoch(1, 0, 1, 2)
	require.NoError(t, m.sync(c.ctx))
	require.True(t, c.archives().Roster.BegunBy(second))
}

// The command found the order unused, and wrote it only once the node had finished with it.
func TestLong_AnOrderThatIsRepeatedJustAsItsRecoveryEndsChangesNothing(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	order := c.orderRecovery(c.recoveryAction(), 0, 1, 2, 3)
	c.awaitEpoch(1, 0, 1, 2, 3)
	require.NoError(t, recovery.Begin(c.Nodes[0].Home, c.Roster, order, true))
	c.await("the order to go", func() bool {
		_, err := os.Stat(recovery.OrderFile(c.Nodes[0].Home, order))
		return err != nil
	})
	require.False(t, c.logged(0, "has been used before"), "it has taken its disk for an old one")
	c.Nodes[3].Kill()
	require.NoError(t, m.sync(c.ctx))
}

func TestLong_AnOrderThatIsRepeatedJustAsItsRecoveryEndsChangesNothingThoughTheNodeIsKilled(t *testing.T) {
	c := startCommittee(t, 4, nil)
	order := c.orderRecovery(c.recoveryAction(), 0, 1, 2, 3)
	c.awaitEpoch(1, 0, 1, 2, 3)
	c.Nodes[0].Pause()
	require.NoError(t, recovery.Begin(c.Nodes[0].Home, c.Roster, order, true))
	c.Nodes[0].Kill()
	c.revive(0)
	if c.logged(0, "has been used before") {
		t.Error("node 0 takes its disk for an old one")
	}
}

// The test holds the lock, first as a command that is writing the order, and then as a node that is putting it away.
func TestLong_ACommandAndANodeTakeTurnsWithTheOrder(t *testing.T) {
	c := startCommittee(t, 4, nil)
	h := c.Nodes[0].Home
	order := c.orderRecovery(c.recoveryAction(), 0)
	lock := fixture.Must(disk.OS.Lock(h.RecoveryDir() + ".lock"))
	for _, n := range c.Nodes[1:] {
		require.NoError(t, recovery.Begin(n.Home, c.Roster, order, false))
	}
	c.await("the recovery to end", func() bool { return c.logged(0, "the recovery is over") })
	gone := func() bool { _, err := os.Stat(recovery.OrderFile(h, order)); return err != nil }
	require.False(t, comesTrueWithin(2*time.Second, gone), "the node did not wait for the command")
	require.NoError(t, lock.Close())
	c.awaitEpoch(1, 0)

	lock = fixture.Must(disk.OS.Lock(h.RecoveryDir() + ".lock"))
	repeated := make(chan error, 1)
	go func() { repeated <- recovery.Begin(h, c.Roster, order, true) }()
	require.False(t, comesTrueWithin(time.Second, func() bool { return len(repeated) > 0 }), "the command did not wait for the node")
	require.NoError(t, errors.Join(lock.Close(), <-repeated))
	require.True(t, gone())

	// A node that notes an order at its first vote takes no lock, so it may still find it written.
	elsewhere := &home.Home{Dir: t.TempDir(), Key: h.Key}
	require.NoError(t, recovery.Begin(elsewhere, c.Roster, order, true))
	require.NoError(t, os.Rename(recovery.OrderFile(elsewhere, order), recovery.OrderFile(h, order)))
	c.await("the order to go", gone)
	require.False(t, c.logged(0, "has been used before"), "it has taken its disk for an old one")
}

// TestLong_ARestoredDiskCountsAsOldWhateverItsOrderDoes gives the same input to disks that stand for snapshots.
func TestLong_RepeatingAnOrderOnStoppedNodesChangesNothing(t *testing.T) {
	if knownbug.Shown(t, 947, `sits out, though its operator only repeated|^node \d:$`) {
		return
	}
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	order := c.orderRecovery(c.recoveryAction(), 0, 1, 2, 3)
	c.awaitEpoch(1, 0, 1, 2, 3)
	require.NoError(t, m.sync(c.ctx))
	c.Stop()
	for _, n := range c.Nodes {
		require.NoError(t, recovery.Begin(n.Home, c.Roster, order, true))
		require.NoError(t, os.Remove(n.LogFile()))
	}
	c.start(0, 1, 2, 3)
	c.await("a node to sit out, or to vote", func() bool { return c.logged(0, "will not vote on blocks in flight") || c.health(0).Voting })
	if !c.health(0).Voting {
		t.Error("node 0 sits out, though its operator only repeated a step")
	}
}
