package node_test

import (
	"context"
	"os"
	"strings"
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

// emptyAmongOld starts five of seven nodes, none of which has a confirmed payment of 100 to the shop: 3 and 4 missed it,
// 5 and 6 are put back to before it, and 0 is emptied. Node 0 can join, since four peers remember their votes.
func (c *committee) emptyAmongOld() (shop *member) {
	payer, shop := c.enrol(), c.enrol()
	require.NoError(c.t, payer.sync(c.ctx))
	c.Stop()
	old := map[int]string{5: c.t.TempDir(), 6: c.t.TempDir()}
	for i, dir := range old {
		require.NoError(c.t, os.CopyFS(dir, os.DirFS(c.Nodes[i].DataDir())))
	}
	c.start(0, 1, 2, 5, 6)
	require.NoError(c.t, payer.pay(shop, 100))
	require.NoError(c.t, payer.sync(c.ctx))
	c.Kill()
	require.NoError(c.t, c.Nodes[0].Wipe())
	for i, dir := range old {
		require.NoError(c.t, c.Nodes[i].Wipe())
		require.NoError(c.t, os.CopyFS(c.Nodes[i].DataDir(), os.DirFS(dir)))
	}
	c.start(0, 3, 4, 5, 6)
	c.await("a node to join", func() bool { return c.logged(0, "through_height") })
	return shop
}

// The member may get no answer, but not an old one.
func TestLong_AnEmptyNodeThatHasJoinedOldPeersAnswersNobody(t *testing.T) {
	c := startCommittee(t, 7, nil)
	shop := c.emptyAmongOld()
	c.await("two nodes that missed the payment to join", func() bool { return c.health(3).Peers > 0 && c.health(4).Peers > 0 })
	c.Nodes[5].Kill() // An answer takes three nodes, so it now needs the empty one.
	c.Nodes[6].Kill()
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	if view, err := c.fresh().Reader(c.Steward).Account(ctx, shop.Account); err == nil {
		require.EqualValues(t, 100, view.Balance)
	}
}

func TestLong_AnEmptyNodeDoesNotVouchForOldDisks(t *testing.T) {
	c := startCommittee(t, 7, nil)
	shop := c.emptyAmongOld()
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	if view, err := c.fresh().Reader(c.Steward).Account(ctx, shop.Account); err == nil && view.Balance != 100 {
		t.Errorf("an old balance was signed: %s", view.Balance)
	}
}

func TestLong_ANodeThatHasNotVotedSinceItWasEmptiedSitsOutAgainAfterAHandover(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	c.Stop()
	require.NoError(t, c.Nodes[3].Wipe())
	c.start(1, 2, 3) // too few to decide the blocks that it sits out
	c.await("a node to join", func() bool { return c.logged(3, "through_height") })
	c.Nodes[3].Stop()
	c.start(0)
	for range 6 {
		require.NoError(t, m.sync(c.ctx))
	}
	_, err := c.client.SubmitOrder(c.ctx, c.change(c.Roster.Charter.Nodes), c.Steward)
	require.NoError(t, err)
	c.awaitEpoch(1, 0, 1, 2)
	c.Nodes[0].Stop()
	before := strings.Count(c.log(3), "through_height")
	c.start(3)
	c.await("a node to sit out, or to vote", func() bool {
		return strings.Count(c.log(3), "through_height") > before || c.health(3).Voting
	})
	require.Greater(t, strings.Count(c.log(3), "through_height"), before, "it votes on what it sat out in another chain")
}
