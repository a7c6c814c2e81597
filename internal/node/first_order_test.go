package node_test

import (
	"cmp"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// lieWith stops the nodes, and ends the longest archive with a block that holds an order, and that no committee decided.
// That node votes for no shorter history, so no other can win under an order that needs its vote. It returns the other nodes.
func (c *committee) lieWith(order *protocol.Order) (honest []int) {
	c.Stop()
	var archives []*store.Store
	for _, n := range c.Nodes {
		archive := fixture.Must(store.Open(n.StoreDir(), store.Options{Log: slog.New(slog.DiscardHandler)}))
		defer func() { require.NoError(c.t, archive.Close()) }()
		archives = append(archives, archive)
	}
	longest := slices.MaxFunc(archives, func(a, b *store.Store) int { return cmp.Compare(a.Height(), b.Height()) })
	l, verifier := ledger.New(c.Roster.Charter), protocol.Verifier{Ledger: c.Roster.Ledger}
	for block, err := range longest.Blocks(1) {
		require.NoError(c.t, err)
		fixture.Must(l.Replay(block, verifier.VerifyAll(block.Commands)))
	}
	command := fixture.Must(verifier.Verify(protocol.Command{Order: order}.Encode(c.Roster.Ledger)))
	require.NoError(c.t, longest.Append(&l.Apply(l.Height()+1, l.Time(), []*protocol.Verified{command}).Block, nil))
	fixture.Must(longest.Sync())
	return slices.DeleteFunc([]int{0, 1, 2, 3}, func(i int) bool { return archives[i] == longest })
}

const otherOrder = "ends in another order"

// leaveOutIfPassedOver does as the runbook says for a liar that holds up a recovery, unless its offer has won.
func (c *committee) leaveOutIfPassedOver(honest []int) {
	won := func() bool { return c.health(honest[0]).Epoch > 0 }
	c.await("a verdict on the liar's offer", func() bool {
		return won() || !slices.ContainsFunc(honest, func(i int) bool { return !c.logged(i, otherOrder) })
	})
	if !comesTrueWithin(3*time.Second, won) {
		liar := slices.IndexFunc([]int{0, 1, 2, 3}, func(i int) bool { return !slices.Contains(honest, i) })
		c.orderRecovery(fixture.Must(c.archives().AcceptLoss(c.Roster.Committee().Nodes[liar].Name)), honest...)
	}
}

func TestLong_ALiarCannotKeepEmptyNodesOutWithTheFirstOrder(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.enrol()
	first, anyway := c.orderRecovery(c.recoveryAction()), fixture.Must(c.archives().AcceptLoss())
	honest := c.lieWith(first)
	empty := honest[:2]
	for _, i := range empty {
		require.NoError(t, c.Nodes[i].Wipe())
		require.NoError(t, os.Remove(c.Nodes[i].LogFile()))
	}
	c.orderRecovery(anyway, 0, 1, 2, 3)
	c.start(0, 1, 2, 3)
	c.leaveOutIfPassedOver(honest)

	for _, i := range empty {
		c.await("a node to sit out, or to vote", func() bool { return c.logged(i, "will not vote on blocks in flight") || c.health(i).Voting })
		if !c.health(i).Voting {
			require.True(t, c.archives().Roster.BegunBy(first))
			t.Errorf("node %d sits out, since the liar's offer of the first order won", i)
		}
	}
}

func TestLong_ALiarCannotUndoAnAcceptedLossWithTheFirstOrder(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m, first, anyway := c.enrol(), c.orderRecovery(c.recoveryAction()), fixture.Must(c.archives().AcceptLoss())
	rollBack := c.snapshot()
	require.NoError(t, m.sync(c.ctx))
	rollBack()
	honest := c.lieWith(first)
	c.orderRecovery(anyway, 0, 1, 2, 3)
	c.start(0, 1, 2, 3)
	c.leaveOutIfPassedOver(honest)
	c.awaitEpoch(1, honest...)

	if err := m.sync(c.ctx); protocol.CodeOf(err) == protocol.RolledBack {
		require.True(t, c.archives().Roster.BegunBy(first))
		t.Error("a device's proof stops the committee, though the stewards accepted the loss")
	} else {
		require.NoError(t, err)
	}
}

// The first order was submitted and decided, so a device may hold its certificate. One archive is all that has its block.
func TestLong_AnOrderThatWasDecidedWinsOnceItsArchiveHasBeenCopied(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m, first, anyway := c.enrol(), c.orderRecovery(c.recoveryAction()), fixture.Must(c.archives().AcceptLoss())
	others := c.lieWith(first)
	holder := slices.IndexFunc([]int{0, 1, 2, 3}, func(i int) bool { return !slices.Contains(others, i) })
	second := c.orderRecovery(anyway, 0, 1, 2, 3)
	c.start(0, 1, 2, 3)
	c.await("the offer to be passed over", func() bool { return c.logged(others[1], otherOrder) })

	n := c.Nodes[others[0]]
	n.Stop()
	require.NoError(t, n.Wipe())
	fixture.Must(store.Copy(c.ctx, disk.OS, c.Nodes[holder].StoreDir(), n.StoreDir(), func(uint32) error { return nil }))
	for _, order := range []*protocol.Order{first, second} {
		require.NoError(t, recovery.Begin(n.Home, c.Roster, order, false))
	}
	c.start(others[0])
	c.awaitEpoch(1, 0, 1, 2, 3)
	require.True(t, c.archives().Roster.BegunBy(first))
	require.NoError(t, m.sync(c.ctx))
}

// The change was cleared, and then had no verdict. Its new nodes vote at once, whatever the old ones have lost.
func TestLong_ALiarCannotUndoAnAcceptedLossWithAChange(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m, anyway := c.enrol(), fixture.Must(c.archives().AcceptLoss())
	rollBack := c.snapshot()
	require.NoError(t, m.sync(c.ctx))
	rollBack()
	change := c.change([]protocol.Node{c.Roster.Charter.Nodes[0], c.newcomer(), c.newcomer(), c.newcomer()})
	for _, n := range c.Nodes[:4] {
		change.Clearances = append(change.Clearances, *change.Clear(c.Roster.Ledger, n.Key, protocol.TimeOf(time.Now().Add(time.Minute))))
	}
	honest, order := c.lieWith(change), c.orderRecovery(anyway)
	for _, n := range c.Nodes[:4] {
		require.NoError(t, recovery.Begin(n.Home, c.Roster, order, true))
	}
	c.start(0, 1, 2, 3, 4, 5, 6)
	c.leaveOutIfPassedOver(honest)
	c.await("a handover", func() bool { return c.archives().Roster.Epoch() > 0 })
	if !c.archives().Roster.LossAcceptedSince(0) {
		c.enrol()
		t.Error("the committee confirms as if nothing had been lost, though the stewards accepted the loss")
	}
}
