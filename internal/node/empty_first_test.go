package node_test

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Three nodes of four lose their disks, and are started before the fourth, which is put back to before a confirmed
// payment. They must not take each other's word for how little they can have signed.
func TestLong_EmptyNodesThatStartFirstDoNotVoteOnEachOthersWord(t *testing.T) {
	for name, handover := range map[string]bool{"in the same epoch": false, "after a handover": true} {
		t.Run(name, func(t *testing.T) {
			c := startCommittee(t, 4, nil)
			payer, shop, other := c.enrol(), c.enrol(), c.enrol()
			require.NoError(t, payer.sync(c.ctx))
			if handover {
				_, err := c.client.SubmitOrder(c.ctx, c.change(c.Roster.Charter.Nodes), c.Steward)
				require.NoError(t, err)
				c.awaitEpoch(1, 0, 1, 2, 3)
			}
			c.Stop()
			old := t.TempDir()
			require.NoError(t, os.CopyFS(old, os.DirFS(c.Nodes[0].DataDir())))
			require.NoError(t, c.Start(c.ctx))
			require.NoError(t, payer.pay(shop, 7))
			require.NoError(t, payer.sync(c.ctx))

			c.Kill()
			for _, n := range c.Nodes {
				require.NoError(t, n.Wipe())
			}
			require.NoError(t, os.CopyFS(c.Nodes[0].DataDir(), os.DirFS(old)))
			c.start(1, 2, 3)
			for i := 1; i <= 3; i++ {
				c.await("a node to join, or to wait", func() bool { return c.logged(i, "will not vote on blocks in flight") })
			}
			c.start(0)
			ctx, cancel := context.WithTimeout(c.ctx, 15*time.Second)
			defer cancel()
			require.Error(t, other.sync(ctx), "the committee goes on without a confirmed payment")
			c.sitsOut(1, 2, 3)
		})
	}
}
