package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

const inTime, tooLate = "is in time for the recovery", "came too late"

// rebuild leaves stopped nodes with their keys and an order, and nothing else.
func (c *committee) rebuild(order *protocol.Order, nodes ...int) {
	for _, i := range nodes {
		n := c.Nodes[i]
		for _, path := range []string{n.DataDir(), n.UsedOrdersDir(), n.LogFile()} {
			require.NoError(c.t, os.RemoveAll(path))
		}
		require.NoError(c.t, recovery.Begin(n.Home, c.Roster, order, false))
	}
}

// No block can be decided without the empty node, which is given the order only once the new epoch is going. It sees
// what node 2 does in the next test, so it must wait. It says why, and a new order brings it back with nothing lost.
func TestLong_AnEmptyNodeThatGetsTheOrderLateIsBroughtBackByANewOne(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m, action := c.enrol(), c.recoveryAction()
	c.Nodes[0].Stop()
	require.NoError(t, c.Nodes[0].Wipe())
	order := c.orderRecovery(action, 1, 2, 3)
	c.awaitEpoch(1, 1, 2, 3)
	require.NoError(t, m.sync(c.ctx))
	c.Nodes[3].Kill()

	require.NoError(t, recovery.Begin(c.Nodes[0].Home, c.Roster, order, true))
	c.start(0)
	c.sitsOut(0)
	require.True(t, c.logged(0, tooLate))

	c.orderRecovery(fixture.Must(c.archives().AcceptLoss(c.Roster.Committee().Nodes[3].Name)), 0, 1, 2)
	c.awaitEpoch(2, 0, 1, 2)
	require.NoError(t, m.sync(c.ctx))
	c.judge()
}

// The same faults, with the demand that held before an empty node had to be in time.
func TestLong_AnEmptyNodeThatIsLateStandsInForOneThatIsDown(t *testing.T) {
	if knownbug.Shown(t, 988, `is late, so nothing is confirmed|^node \d:$`) {
		return
	}
	c := startCommittee(t, 4, nil)
	m, action := c.enrol(), c.recoveryAction()
	c.Nodes[0].Stop()
	require.NoError(t, c.Nodes[0].Wipe())
	order := c.orderRecovery(action, 1, 2, 3)
	c.awaitEpoch(1, 1, 2, 3)
	require.NoError(t, m.sync(c.ctx))
	c.Nodes[3].Kill()

	require.NoError(t, recovery.Begin(c.Nodes[0].Home, c.Roster, order, true))
	c.start(0)
	c.await("the node to sit out, or to vote", func() bool { return c.logged(0, "will not vote on blocks in flight") || c.health(0).Voting })
	if !c.health(0).Voting {
		t.Fatal("node 0 is late, so nothing is confirmed")
	}
	require.NoError(t, m.sync(c.ctx))
}

// Node 3 is down, node 0 lags, and node 1 is a liar that denies the confirmation. Both of those are ready to vote.
func TestLong_AUsedOrderLetsNoRebuiltNodeVoteThoughItsPeersSayTheyAreIntact(t *testing.T) {
	c := startCommittee(t, 4, nil)
	order := c.recoverAndConfirm()
	c.forget(1, c.handoverHeight(0))
	for _, n := range c.Nodes[:2] {
		require.NoError(t, consensus.Begin(n.EngineDir(), peer.ID(n.PublicKey()), 1))
	}
	c.rebuild(order, 2)
	c.start(0, 1, 2)
	c.await("the peers to say that they are intact", func() bool { return c.health(0).Intact && c.health(1).Intact })
	c.sitsOut(2)
}

func TestLong_AnEmptyNodeThatGetsTheOrderLateVotesOnceTheOthersHaveGoneOn(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.trade()
	action := c.recoveryAction()
	require.NoError(t, c.Nodes[0].Wipe())
	order := c.orderRecovery(action, 1, 2, 3)
	c.awaitEpoch(1, 1, 2, 3)
	c.rebuild(order, 0)
	c.start(0)
	c.await("the node to count again", func() bool { h := c.health(0); return h.Voting && h.Intact })
	c.dependOn(3)
	c.judge()
}

// The rebuilt nodes first reach only each other, so that nobody knows of the handover. Node 0 then shows it, and no more.
func TestLong_AUsedOrderThatAcceptsALossLetsNoRebuiltNodeVote(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	order := c.orderRecovery(fixture.Must(c.archives().AcceptLoss()), 0, 1, 2, 3)
	c.awaitEpoch(1, 0, 1, 2, 3)
	require.NoError(t, m.sync(c.ctx))
	c.Stop()
	c.forget(0, c.handoverHeight(0))
	c.rebuild(order, 1, 2, 3)
	c.start(1, 2, 3)
	c.awaitHeard(3, 1, 2, 3)
	require.False(t, comesTrueWithin(time.Second, func() bool { return c.logged(1, "voting for a history") }), "the recovery could end before it is in time")
	c.start(0)
	c.sitsOut(1, 2, 3)
}

// Nodes 0 and 3 cannot call each other, and the order needs the word of both.
func TestLong_AnAcceptedLossEndsThoughTwoOfItsNodesCannotReachEachOther(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	c.Stop()
	for from, to := range map[int]int{0: 3, 3: 0} {
		c.Nodes[from].Config.Dial = map[string]string{c.Nodes[to].Config.Listen.Peer: "127.0.0.1:1"}
		require.NoError(t, c.Nodes[from].SaveConfig())
	}
	require.NoError(t, c.Nodes[0].Wipe())
	require.NoError(t, c.Nodes[1].Wipe())
	action := c.recoveryAction()
	action.Archives = []int{0, 1, 2, 3}
	c.orderRecovery(action, 0, 1, 2, 3)
	c.start(0, 1, 2, 3)
	c.await("the recovery to end", func() bool { return c.health(1).Epoch == 1 && c.health(2).Epoch == 1 })
	require.True(t, c.logged(0, inTime))
	require.NoError(t, m.sync(c.ctx))
}

// pauseRecovery empties node 0, and lets it hear that a recovery is under way. That cannot end, since nodes 1 to 3 are
// never up together. All four are left stopped.
func (c *committee) pauseRecovery(restored bool) *protocol.Order {
	action := c.recoveryAction()
	c.Stop()
	require.NoError(c.t, c.Nodes[0].Wipe())
	order := c.orderRecovery(action, 1, 2, 3)
	require.NoError(c.t, recovery.Begin(c.Nodes[0].Home, c.Roster, order, restored))
	c.start(0)
	for i := 1; i <= 3; i++ {
		c.start(i)
		c.awaitHeard(i, 0)
		c.Nodes[i].Stop()
	}
	c.await("the node to be in time", func() bool { return c.logged(0, inTime) })
	if restored { // Its operator repeats the step.
		require.NoError(c.t, recovery.Begin(c.Nodes[0].Home, c.Roster, order, true))
	}
	c.Nodes[0].Kill()
	return order
}

func TestLong_ARestoredNodeThatWasInTimeVotesThoughItCrashedAndItsStepWasRepeated(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	c.pauseRecovery(true)
	c.start(1, 2, 3)
	c.awaitEpoch(1, 1, 2, 3)
	require.NoError(t, m.sync(c.ctx))
	c.Nodes[3].Kill()
	c.start(0)
	require.NoError(t, m.sync(c.ctx))
}

func TestLong_ASnapshotFromDuringTheRecoveryIsNotInTimeOnceItIsPutBack(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m, order, n := c.enrol(), c.pauseRecovery(true), c.Nodes[0]
	snapshot := filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.CopyFS(snapshot, os.DirFS(n.DataDir())))
	c.start(0, 1, 2, 3)
	c.awaitEpoch(1, 0, 1, 2, 3)
	require.NoError(t, m.sync(c.ctx))
	c.Stop()

	for _, path := range []string{n.DataDir(), n.UsedOrdersDir(), n.LogFile()} {
		require.NoError(t, os.RemoveAll(path))
	}
	require.NoError(t, os.CopyFS(n.DataDir(), os.DirFS(snapshot)))
	require.NoError(t, recovery.Begin(n.Home, c.Roster, order, true))
	c.start(0, 1, 2)
	c.sitsOut(0)
	require.True(t, c.logged(0, tooLate))
}

// The machine starts its node by itself, out of reach of its peers. Only then does its operator say that the disk is old.
func TestLong_ASnapshotFromDuringTheRecoveryIsNotInTimeThoughItStartsBeforeItIsCalledRestored(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m, order, n := c.enrol(), c.pauseRecovery(true), c.Nodes[0]
	snapshot := filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.CopyFS(snapshot, os.DirFS(n.DataDir())))
	c.start(0, 1, 2, 3)
	c.awaitEpoch(1, 0, 1, 2, 3)
	require.NoError(t, m.sync(c.ctx))
	c.Stop()

	for _, path := range []string{n.DataDir(), n.UsedOrdersDir(), n.LogFile()} {
		require.NoError(t, os.RemoveAll(path))
	}
	require.NoError(t, os.CopyFS(n.DataDir(), os.DirFS(snapshot)))
	c.forget(1, c.handoverHeight(1)) // Nodes 1 and 2 can show it no vote of its own.
	c.forget(2, c.handoverHeight(2))
	c.start(0)
	c.await("the node to take up its old order", func() bool { return c.logged(0, "recovering, on the stewards' order") })
	require.NoError(t, recovery.Begin(n.Home, c.Roster, order, true))
	c.start(1, 2)
	c.sitsOut(0)
	require.True(t, c.logged(0, tooLate))
}

func TestLong_ARestartedNodeThatIsDoubtedDuringTheRecoveryHearsAgain(t *testing.T) {
	c := startCommittee(t, 4, nil)
	order, n := c.pauseRecovery(true), c.Nodes[0]
	require.NoError(t, os.Remove(n.LogFile()))
	c.start(0)
	c.await("the node to take up its order", func() bool { return c.logged(0, "recovering, on the stewards' order") })
	require.NoError(t, recovery.Begin(n.Home, c.Roster, order, true))
	file, _ := recovery.Doubted(n.Home, order)
	require.FileExists(t, file)
	for i := 1; i <= 3; i++ {
		c.start(i)
		c.awaitHeard(i, 0)
		c.Nodes[i].Stop()
	}
	c.await("the node to be in time", func() bool { return c.logged(0, inTime) })
	require.NoError(t, recovery.Begin(n.Home, c.Roster, order, true))
	file, _ = recovery.Doubted(n.Home, order)
	require.Empty(t, file)
}

// repeatAfterCrash ends a recovery while node 0, which was in time, is down. Node 3 then dies, so that no block
// can be decided without node 0, whose operator repeats the step.
func (c *committee) repeatAfterCrash() *protocol.Order {
	order := c.pauseRecovery(true)
	c.start(1, 2, 3)
	c.awaitEpoch(1, 1, 2, 3)
	c.Nodes[3].Kill()
	require.NoError(c.t, recovery.Begin(c.Nodes[0].Home, c.Roster, order, true))
	return order
}

func TestLong_RepeatingTheStepOnACrashedNodeCanBeUndone(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m, order := c.enrol(), c.repeatAfterCrash()
	require.NoError(t, os.Rename(recovery.Doubted(c.Nodes[0].Home, order)))
	c.start(0)
	require.NoError(t, m.sync(c.ctx))
	c.judge()
}

func TestLong_ANewOrderLosesNothingAfterTheStepWasRepeatedOnACrashedNode(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	c.repeatAfterCrash()
	c.start(0)
	c.sitsOut(0)
	require.True(t, c.logged(0, tooLate))
	c.orderRecovery(fixture.Must(c.archives().AcceptLoss(c.Roster.Committee().Nodes[3].Name)), 0, 1, 2)
	c.awaitEpoch(2, 0, 1, 2)
	require.NoError(t, m.sync(c.ctx))
	c.judge()
}

func TestLong_RepeatingTheStepOnACrashedNodeChangesNothing(t *testing.T) {
	if knownbug.Shown(t, 913, `sits out, though it only crashed|^node \d:$`) {
		return
	}
	c := startCommittee(t, 4, nil)
	c.repeatAfterCrash()
	c.start(0)
	c.await("the node to sit out, or to vote", func() bool { return c.logged(0, tooLate) || c.health(0).Voting })
	if c.logged(0, tooLate) {
		t.Error("node 0 sits out, though it only crashed and its step was repeated")
	}
}

// Node 3 has the confirmation, but is down, and the order leaves it out. The others see what they would at the first disaster.
func TestLong_AUsedOrderAcceptsNoSecondLoss(t *testing.T) {
	if knownbug.Shown(t, 943, `make the recovery again|^node \d:$`) {
		return
	}
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	order := c.orderRecovery(fixture.Must(c.archives().AcceptLoss(c.Roster.Committee().Nodes[3].Name)), 0, 1, 2)
	c.awaitEpoch(1, 0, 1, 2, 3)
	require.NoError(t, m.sync(c.ctx))
	c.Stop()
	c.rebuild(order, 0, 1, 2)
	c.start(0, 1, 2)
	c.awaitHeard(3, 0)
	if comesTrueWithin(time.Minute, func() bool { return c.health(0).Voting }) {
		t.Error("the rebuilt nodes make the recovery again, and vote without the confirmation that node 3 has")
	}
}

// awaitHeard waits until some nodes have each heard that so many are recovering.
func (c *committee) awaitHeard(count int, nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		c.await("a node to hear from its peers", func() bool { return strings.Count(c.log(i), "is recovering too") >= count })
	}
}

// handoverHeight is where the first epoch ended, by a node's own record.
func (c *committee) handoverHeight(i int) uint64 {
	return fixture.Must(membership.LoadRoster(c.Nodes[i].Home)).HandoversSince(0)[0].Outcome.Height
}
