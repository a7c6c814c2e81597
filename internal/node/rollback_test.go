package node_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// snapshot copies every node's disk, and returns what puts them all back and starts them.
func (c *committee) snapshot() (rollBack func()) {
	c.t.Helper()
	dir := c.t.TempDir()
	c.Kill()
	for _, n := range c.Nodes {
		require.NoError(c.t, os.CopyFS(filepath.Join(dir, filepath.Base(n.Dir)), os.DirFS(n.DataDir())))
	}
	require.NoError(c.t, c.Start(c.ctx))
	return func() {
		c.Kill()
		for _, n := range c.Nodes {
			require.NoError(c.t, n.Wipe())
			require.NoError(c.t, os.CopyFS(n.DataDir(), os.DirFS(filepath.Join(dir, filepath.Base(n.Dir)))))
		}
		require.NoError(c.t, c.Start(c.ctx))
	}
}

func (c *committee) awaitRolledBack() {
	c.t.Helper()
	for i := range c.Nodes {
		c.await("a node to stop and say why", func() bool {
			return c.health(i).State == api.RolledBack && c.logged(i, "put back to an earlier state")
		})
	}
}

// fresh returns a client that remembers nothing, as a command has.
func (c *committee) fresh() *client.Client {
	return client.New(c.Roster, c.transport, client.Options{})
}

func (c *committee) barred() int {
	view, err := c.fresh().Reader(c.Steward).Read(c.ctx, protocol.Query{Kind: protocol.QueryOverview})
	require.NoError(c.t, err)
	return int(view.Overview.Barred)
}

func TestLong_TheFirstDeviceToReturnStopsARolledBackCommittee(t *testing.T) {
	for name, moreBlocks := range map[string]int{"that is still below the lost block": 0, "that has passed it": 30} {
		t.Run(name, func(t *testing.T) {
			c := startCommittee(t, 4, nil)
			shop, refilled, forgetful := c.enrol(), c.enrol(), c.enrol()
			require.NoError(t, forgetful.sync(c.ctx))
			rollBack := c.snapshot()
			for range 5 {
				require.NoError(t, forgetful.pay(shop, 1))
				require.NoError(t, forgetful.sync(c.ctx))
			}
			require.NoError(t, refilled.sync(c.ctx))
			for _, payer := range []*member{refilled, forgetful} {
				paid := fixture.Must(payer.device.Pay(device.Bill{To: shop.Account, Amount: 7}))
				fixture.Must(shop.device.Receive(paid.Receipt))
			}
			rollBack()
			for range moreBlocks {
				require.NoError(t, shop.sync(c.ctx))
			}
			require.Equal(t, 2, fixture.Must(c.fresh().Exchange(c.ctx, shop.device, client.Plan{Why: client.Urgent, ReceiptsOnly: true})).Waiting)
			require.Zero(t, c.barred())

			fixture.WantCode(t, refilled.sync(c.ctx), protocol.RolledBack)
			c.awaitRolledBack()
			c.Kill()
			c.start(0, 1, 2, 3)
			c.await("the nodes to answer", func() bool { return len(c.archives().Lost) == 4 })
			fixture.WantCode(t, shop.sync(c.ctx), protocol.RolledBack)

			c.recover(acceptingLoss)
			c.awaitEpoch(1, 0, 1, 2, 3)
			require.NoError(t, refilled.sync(c.ctx))
			fixture.WantCode(t, forgetful.sync(c.ctx), device.Stranded)
			require.Len(t, fixture.Must(c.fresh().Exchange(c.ctx, shop.device, client.Plan{Why: client.Urgent, ReceiptsOnly: true})).Paid, 1)
			require.Zero(t, c.barred())
		})
	}
}

func TestADeviceStopsACommitteeThatHasForgottenAHandover(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	rollBack := c.snapshot()
	_, err := c.client.SubmitOrder(c.ctx, c.change(c.Roster.Charter.Nodes), c.Steward)
	require.NoError(t, err)
	require.NoError(t, m.sync(c.ctx))
	rollBack()
	fixture.WantCode(t, m.sync(c.ctx), protocol.RolledBack)
	c.awaitRolledBack()
}

// What is lost is both higher and later than the ledger, as it would be for a node that only lags.
func TestLong_ADeviceStopsACommitteeWhoseLostBlocksAreDatedAhead(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	rollBack := c.snapshot()
	setQuirk := func(quirk string) {
		for _, n := range c.Nodes {
			n.Env = []string{quirkVariable + "=" + quirk}
		}
	}
	c.Kill()
	setQuirk("an hour fast")
	require.NoError(t, c.Start(c.ctx))
	for range 60 {
		require.NoError(t, m.sync(c.ctx))
	}
	setQuirk("")
	rollBack()
	c.Nodes[3].Kill()
	fixture.WantCode(t, m.sync(c.ctx), protocol.RolledBack)
	c.start(3) // too late to see the proof sequenced
	c.awaitRolledBack()
	require.Less(t, c.health(0).Applied, m.device.Certificate().Outcome.Height)
}

func TestLong_OnlyAnAcceptedLossVoidsTheProofOfARollback(t *testing.T) {
	c := startCommittee(t, 4, nil)
	early, late := c.enrol(), c.enrol()
	rollBack := c.snapshot()
	require.NoError(t, early.sync(c.ctx))
	for range 30 {
		require.NoError(t, late.sync(c.ctx))
	}
	rollBack()
	_, err := c.fresh().SubmitOrder(c.ctx, c.change(c.Roster.Charter.Nodes), c.Steward)
	require.NoError(t, err)
	c.awaitEpoch(1, 0, 1, 2, 3)
	fixture.WantCode(t, late.sync(c.ctx), protocol.RolledBack)
	c.awaitRolledBack()

	c.recover(acceptingLoss)
	c.awaitEpoch(2, 0, 1, 2, 3)
	require.NoError(t, early.sync(c.ctx))
	require.NoError(t, late.sync(c.ctx))
}

func TestLong_NoCertificateStopsAHealthyCommittee(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.trade()
	show := func(i int, certificate protocol.Certificate) error {
		_, err := c.submit(i, certificate.Evidence(c.Roster.Ledger))
		return err
	}
	old := *c.members[0].device.Certificate()
	c.Nodes[0].Kill()
	c.awaitSyncs(100)

	// With no peer to catch up from, it is shown a certificate from its future.
	newest := *c.members[0].device.Certificate()
	c.Kill()
	c.start(0)
	c.await("a node to replay its archive", func() bool { return c.health(0).Applied > 0 })
	brief, cancel := context.WithTimeout(c.ctx, 300*time.Millisecond)
	defer cancel()
	_, err := c.transport.Submit(brief, c.Roster.Charter.Nodes[0], newest.Evidence(c.Roster.Ledger), 0)
	require.NotEqual(t, protocol.RolledBack, protocol.CodeOf(err))
	require.NoError(t, c.Start(c.ctx))
	fixture.WantCode(t, show(0, newest), protocol.NoConflict)
	fixture.WantCode(t, show(1, old), protocol.NoConflict)

	// A liar signs a rival outcome, and borrows the other votes.
	rival := old
	rival.Outcome.Results[0]++
	rival.Votes = append([]protocol.Vote(nil), old.Votes...)
	rival.Votes[0].Signature = rival.Outcome.Sign(c.Roster.Ledger, c.Nodes[rival.Votes[0].Node].Key)
	fixture.WantCode(t, show(1, rival), protocol.BadSignature)

	// Once all but f of an epoch's nodes have left, all of its keys together prove nothing.
	c.handOver([]protocol.Node{c.newcomer(), c.Roster.Charter.Nodes[1], c.newcomer(), c.newcomer()})
	c.awaitEpoch(1, 1)
	rival.Votes = nil
	for i := range 4 {
		rival.Votes = append(rival.Votes, protocol.Vote{Node: i, Signature: rival.Outcome.Sign(c.Roster.Ledger, c.Nodes[i].Key)})
	}
	fixture.WantCode(t, show(1, rival), protocol.NoConflict)
	c.dependOn(4)
	c.judge()
}
