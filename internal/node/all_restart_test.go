package node_test

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/protocol"
)

// All seven are killed, so the certificates on their disks are older than the last confirmation. One comes back with an
// empty disk. Nobody lies. Whatever it answers must be no older than what was confirmed before the kill.
func TestAWipedNodeAnswersNothingOlderThanTheLastConfirmationAfterAllWereKilled(t *testing.T) {
	c := startCommittee(t, 7, nil)
	payer, shop := c.enrol(), c.enrol()
	require.NoError(t, payer.sync(c.ctx))
	c.Stop() // which saves a certificate
	require.NoError(t, c.Start(c.ctx))
	for range 30 {
		require.NoError(t, payer.pay(shop, 1))
		require.NoError(t, payer.sync(c.ctx))
	}
	confirmed := payer.device.Certificate().Outcome
	c.Kill()
	require.NoError(t, c.Nodes[0].Wipe())
	c.start(0, 1, 2, 3, 4, 5, 6)

	wiped := c.Roster.Charter.Nodes[0]
	q := protocol.Query{Kind: protocol.QueryUpdate, Account: shop.Account, Key: protocol.PublicKeyOf(shop.Key), Node: wiped.Key, Time: confirmed.Time, Alone: true}
	for ready := false; !ready; {
		require.NoError(t, c.ctx.Err())
		ready = c.health(0).State == api.Ready
		if status, err := c.transport.Status(c.ctx, wiped, 0); err == nil && len(status.Certificate) > 0 {
			certificate, err := protocol.DecodeCertificate(status.Certificate)
			require.NoError(t, err)
			if certificate.Outcome.Height < confirmed.Height {
				t.Errorf("it shows block %d as the newest, though %d was confirmed", certificate.Outcome.Height, confirmed.Height)
			}
		}
		if raw, err := c.transport.Read(c.ctx, wiped, protocol.SignQuery(c.Roster.Ledger, shop.Key, q)); err == nil {
			update, err := c.Roster.VerifyUpdate(&q, raw)
			require.NoError(t, err)
			require.EqualValues(t, 30, update.Account.Balance, "the balance that it signed")
		}
	}
}

// The same, with two empty disks and one node that was off. Those are f+1, so a member believes what they sign.
func TestLong_AMemberIsShownNoOlderBalanceThanWasConfirmedWhileAllRestart(t *testing.T) {
	c := startCommittee(t, 7, nil)
	payer, shop := c.enrol(), c.enrol()
	require.NoError(t, payer.sync(c.ctx))
	c.Stop()
	c.start(0, 1, 3, 4, 5, 6)
	for range 100 {
		require.NoError(t, payer.pay(shop, 1))
		require.NoError(t, payer.sync(c.ctx))
	}
	c.Kill()
	require.NoError(t, c.Nodes[0].Wipe())
	require.NoError(t, c.Nodes[1].Wipe())
	c.start(0, 1, 2, 3, 4)

	var readers sync.WaitGroup
	for range 100 {
		readers.Go(func() {
			if view, err := c.fresh().Reader(c.Steward).Account(c.ctx, shop.Account); err == nil && view.Balance != 100 {
				t.Errorf("a balance of %s as of block %d, though 1.00 was confirmed", view.Balance, view.Height)
			}
		})
		time.Sleep(10 * time.Millisecond)
	}
	readers.Wait()
}

// After all seven restart, the newest certificate on any disk can be far below the last confirmation. A node whose disk
// is old must catch up all the same before it answers, and not only as far as that certificate.
func TestLong_AnOldDiskAnswersNothingStaleAfterAllRestart(t *testing.T) {
	c := startCommittee(t, 7, nil)
	m, victim := c.enrol(), c.Nodes[0]
	require.NoError(t, m.sync(c.ctx))
	c.await("the victim to have the account", func() bool { return c.health(0).Certified >= c.health(1).Certified })
	victim.Kill()
	old := filepath.Join(t.TempDir(), "old")
	require.NoError(t, os.CopyFS(old, os.DirFS(victim.DataDir())))
	c.revive(0)

	var confirmed uint64
	for request := range uint64(40) {
		confirmation, err := c.submit(1, c.signSync(m.Key, m.Device, 100+request))
		require.NoError(t, err)
		confirmed = confirmation.Outcome.Height
	}
	c.Kill()
	require.NoError(t, victim.Wipe())
	require.NoError(t, os.CopyFS(victim.DataDir(), os.DirFS(old)))
	for _, n := range c.Nodes {
		require.NoError(t, n.Start())
	}

	var shown uint64
	c.await("the victim to answer", func() bool {
		status, err := c.transport.Status(c.ctx, c.Roster.Charter.Nodes[0], 0)
		if err != nil {
			return false
		}
		if certificate, err := protocol.DecodeCertificate(status.Certificate); err == nil {
			shown = certificate.Outcome.Height
		}
		return true
	})
	require.GreaterOrEqual(t, shown, confirmed, "it answered as of a height below one that a client had had confirmed")
}

// Three nodes lose their disks, which is more than the committee can bear, and the two that have the payment stay off.
// So no peer can show what is missing. The member may get no answer, but not an old one.
func TestLong_NodesThatHaveLostTheirDisksDoNotVouchForEachOther(t *testing.T) {
	c := startCommittee(t, 7, nil)
	payer, shop := c.enrol(), c.enrol()
	require.NoError(t, payer.sync(c.ctx))
	c.Stop()
	c.start(0, 1, 2, 5, 6)
	require.NoError(t, payer.pay(shop, 100))
	require.NoError(t, payer.sync(c.ctx))
	c.Kill()
	for _, n := range c.Nodes[:3] {
		require.NoError(t, n.Wipe())
	}
	c.start(0, 1, 2, 3, 4)
	for i := range 3 {
		c.await("a node to join, or to wait", func() bool { return c.logged(i, "will not vote on blocks in flight") })
	}
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	if view, err := c.fresh().Reader(c.Steward).Account(ctx, shop.Account); err == nil {
		require.EqualValues(t, 100, view.Balance)
	}
}
