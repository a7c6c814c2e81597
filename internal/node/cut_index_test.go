package node_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// backUp copies a node's archive as `backup` does, and returns what wipes the node and restores it from that.
func (c *committee) backUp(i int) (restore func()) {
	c.t.Helper()
	backup := c.t.TempDir()
	fixture.Must(store.Copy(c.ctx, disk.OS, c.Nodes[i].StoreDir(), backup, nil))
	return func() {
		require.NoError(c.t, c.Nodes[i].Wipe())
		fixture.Must(store.Copy(c.ctx, disk.OS, backup, c.Nodes[i].StoreDir(), nil))
	}
}

// statementFrom is an account's statement on one node's word, as "seq:amount" for each line.
func (c *committee) statementFrom(i int, account protocol.AccountID) (lines []string) {
	c.t.Helper()
	for line, err := range c.fresh().Reader(c.Steward).From(i).Statement(c.ctx, protocol.Query{Account: account}) {
		require.NoError(c.t, err)
		lines = append(lines, fmt.Sprintf("%d:%d", line.Seq, line.Amount))
	}
	return lines
}

// Three nodes are restored from backups, and node 0's archive loses its end. So the stewards accept a loss.
// Node 0's index still has the lost blocks. Its statements must follow the history that went on.
func TestLong_AStatementHasNoLinesOfBlocksThatARecoveryGaveUp(t *testing.T) {
	c := startCommittee(t, 4, nil)
	early, late, shop := c.enrol(), c.enrol(), c.enrol()
	require.NoError(t, early.sync(c.ctx))
	require.NoError(t, late.sync(c.ctx))
	restores := []func(){c.backUp(1), c.backUp(2), c.backUp(3)}
	c.await("node 0 to have those blocks", func() bool { return c.health(0).Certified >= late.device.Certificate().Outcome.Height })
	good := fixture.Must(os.Stat(c.archiveFiles(0)[0])).Size()
	for range 8 {
		require.NoError(t, early.pay(shop, 11))
		require.NoError(t, early.sync(c.ctx))
	}
	c.Stop()
	for _, restore := range restores {
		restore()
	}
	spoil(t, c.Nodes[0], "archive/*.blocks", func(b []byte) []byte { return b[:good+1] })

	c.freeze(0, 1, 2, 3)
	c.start(0, 1, 2, 3)
	c.recover(acceptingLoss)
	c.awaitEpoch(1, 0, 1, 2, 3)
	for range 20 {
		require.NoError(t, late.pay(shop, 22))
		require.NoError(t, late.sync(c.ctx))
	}
	want := c.statementFrom(1, shop.Account)
	require.Len(t, want, 20)
	require.Equal(t, want, c.statementFrom(0, shop.Account))
}
