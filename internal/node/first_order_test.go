package node_test

import (
	"cmp"
	"log/slog"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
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

func TestLong_ALiarCannotKeepEmptyNodesOutWithTheFirstOrder(t *testing.T) {
	if knownbug.Shown(t, 902, `sits out, since the liar's offer of the first order won|^node \d:$`) {
		return
	}
	c := startCommittee(t, 4, nil)
	c.enrol()
	first, anyway := c.orderRecovery(c.recoveryAction()), fixture.Must(c.archives().AcceptLoss())
	empty := c.lieWith(first)[:2]
	for _, i := range empty {
		require.NoError(t, c.Nodes[i].Wipe())
		require.NoError(t, os.Remove(c.Nodes[i].LogFile()))
	}
	c.orderRecovery(anyway, 0, 1, 2, 3)
	c.start(0, 1, 2, 3)

	for _, i := range empty {
		c.await("a node to sit out, or to vote", func() bool { return c.logged(i, "will not vote on blocks in flight") || c.health(i).Voting })
		if !c.health(i).Voting {
			require.True(t, c.archives().Roster.BegunBy(first))
			t.Errorf("node %d sits out, since the liar's offer of the first order won", i)
		}
	}
}

func TestLong_ALiarCannotUndoAnAcceptedLossWithTheFirstOrder(t *testing.T) {
	if knownbug.Shown(t, 902, `though the stewards accepted the loss|^node \d:$`) {
		return
	}
	c := startCommittee(t, 4, nil)
	m, first, anyway := c.enrol(), c.orderRecovery(c.recoveryAction()), fixture.Must(c.archives().AcceptLoss())
	rollBack := c.snapshot()
	require.NoError(t, m.sync(c.ctx))
	rollBack()
	honest := c.lieWith(first)
	c.orderRecovery(anyway, 0, 1, 2, 3)
	c.start(0, 1, 2, 3)
	c.awaitEpoch(1, honest...)

	if err := m.sync(c.ctx); protocol.CodeOf(err) == protocol.RolledBack {
		require.True(t, c.archives().Roster.BegunBy(first))
		t.Error("a device's proof stops the committee, though the stewards accepted the loss")
	} else {
		require.NoError(t, err)
	}
}
