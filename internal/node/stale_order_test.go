package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/app/steward"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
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
