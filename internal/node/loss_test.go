package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// tellNews starts node 3 again, to give its peers a certificate and handovers as all of its news.
func (c *committee) tellNews(news ...[]byte) {
	c.Nodes[3].Kill()
	c.Nodes[3].Env = []string{quirkVariable + "=tells its cue as news"}
	c.cue(3, string(catchup.Pack(news)))
	c.start(3)
	c.await("the liar", func() bool { return c.health(3).Applied > 0 })
}

// signed has three nodes vote for an outcome of epoch 0.
func (c *committee) signed(o protocol.Outcome) *protocol.Certificate {
	certificate := &protocol.Certificate{Outcome: o}
	for i := range 3 {
		certificate.Votes = append(certificate.Votes, protocol.Vote{Node: i, Signature: o.Sign(c.Roster.Ledger, c.Nodes[i].Key)})
	}
	return certificate
}

// The stewards have not heard of the lost handovers, and accept the loss.
func TestLong_NothingFromALostEpochCountsOnceTheLossIsAccepted(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m, other := c.enrol(), c.enrol()
	rollBack := c.snapshot()
	for range 2 {
		_, err := c.client.SubmitOrder(c.ctx, c.change(c.Roster.Charter.Nodes), c.Steward)
		require.NoError(t, err)
		for range 30 {
			require.NoError(t, m.sync(c.ctx))
		}
	}
	handovers := c.archives().Roster.HandoversSince(0)
	lost, lostChain := handovers[1], membership.ChainOf(fixture.Must(c.Roster.Follow(handovers[0])))
	rollBack()
	fixture.WantCode(t, m.sync(c.ctx), protocol.RolledBack)
	c.awaitRolledBack()
	c.recover(acceptingLoss)
	c.awaitEpoch(1, 0, 1, 2, 3)

	require.NotEqual(t, lostChain.ID, membership.ChainOf(c.archives().Roster).ID, "the engine's lost votes would count")
	_, err := c.submit(0, lost.Evidence(c.Roster.Ledger))
	fixture.WantCode(t, err, protocol.BadSignature)
	c.tellNews(nil, lost.Encode())
	c.await("a verdict on the liar", func() bool { return c.logged(0, "catch_up") || c.health(0).Epoch > 1 })
	require.EqualValues(t, 1, c.health(0).Epoch)
	_, err = c.fresh().Order(c.ctx, protocol.Action{Kind: protocol.SetLimit, Account: other.Account, Amount: 5}, c.Steward)
	require.NoError(t, err)

	fixture.WantCode(t, m.sync(c.ctx), protocol.RolledBack) // It had followed the lost handovers.
	require.Zero(t, c.barred())
}

func TestLong_NodesThatHearOfALostHandoverConfirmNothingMoreAndSayWhy(t *testing.T) {
	for name, moreBlocks := range map[string]int{"above the archives": 0, "that the archives have passed": 60} {
		t.Run(name, func(t *testing.T) {
			c := startCommittee(t, 4, nil)
			m, other := c.enrol(), c.enrol()
			rollBack := c.snapshot()
			for range 20 {
				require.NoError(t, m.sync(c.ctx))
			}
			_, err := c.client.SubmitOrder(c.ctx, c.change(c.Roster.Charter.Nodes), c.Steward)
			require.NoError(t, err)
			lost := c.archives()
			rollBack()
			for range moreBlocks {
				_, err = c.fresh().Sync(c.ctx, other.device, 0)
				require.NoError(t, err)
			}
			c.freeze(0, 1, 2)
			c.tellNews(nil, lost.Roster.HandoversSince(0)[0].Encode())
			for i := range 3 {
				c.await("a node to say why it has stopped", func() bool { return c.logged(i, "the ledger cannot go on") })
				require.False(t, c.health(i).Voting)
			}
		})
	}
}

// The device can verify nothing that the committee now signs, though its epoch has the same number and keys.
func TestLong_ADeviceStopsACommitteeThatHasHandedOverAgainSinceARollback(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m, change := c.enrol(), c.change(c.Roster.Charter.Nodes)
	rollBack := c.snapshot()
	_, err := c.client.SubmitOrder(c.ctx, c.change(c.Roster.Charter.Nodes), c.Steward)
	require.NoError(t, err)
	require.NoError(t, m.sync(c.ctx))
	rollBack()
	_, err = c.fresh().SubmitOrder(c.ctx, change, c.Steward)
	require.NoError(t, err)
	c.awaitEpoch(1, 0, 1, 2, 3)
	fixture.WantCode(t, m.sync(c.ctx), protocol.RolledBack)
	c.awaitRolledBack()
}

// The test signs the lost history's last certificate itself, in place of waiting for its blocks.
func TestALiarCannotHoldUpAnAcceptedLossWithALostCertificate(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	require.NoError(t, m.sync(c.ctx))
	last := m.device.Certificate().Outcome
	last.Height += recovery.MaxBlocks
	c.Kill()
	c.tellNews(c.signed(last).Encode())
	c.freeze(0, 1, 2)
	c.start(0, 1, 2)
	c.recover(acceptingLoss, 3)
	c.awaitEpoch(1, 0, 1, 2)
}

// Node 3 has kept the lost history, and serves it to nodes that have since confirmed another.
func TestLong_ANodeThatIsLeftOutCannotHoldUpAnAcceptedLossWithTheLostBlocks(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m, other, kept := c.enrol(), c.enrol(), t.TempDir()
	rollBack := c.snapshot()
	for range 60 {
		require.NoError(t, m.sync(c.ctx))
	}
	c.Stop()
	require.NoError(t, os.CopyFS(kept, os.DirFS(c.Nodes[3].DataDir())))
	rollBack()
	require.NoError(t, other.sync(c.ctx))
	c.Stop()
	require.NoError(t, c.Nodes[3].Wipe())
	require.NoError(t, os.CopyFS(c.Nodes[3].DataDir(), os.DirFS(kept)))

	c.freeze(0, 1, 2)
	c.start(0, 1, 3)
	c.await("the lost blocks to be served", func() bool { return c.logged(0, "another history") || c.Nodes[0].PID() == 0 })
	require.NotZero(t, c.Nodes[0].PID())
	c.start(2)
	c.recover(acceptingLoss, 3)
	c.awaitEpoch(1, 0, 1, 2)
}

func TestLong_ARecoveryCatchesUpWithALateNodeThatIsTooFarAheadToCheck(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.Stop()
	for i := range 4 {
		c.forget(i, 0)
	}
	l, archive := ledger.New(c.Roster.Charter), fixture.Must(store.Open(c.Nodes[3].StoreDir(), store.Options{}))
	var last protocol.Outcome
	for l.Height() <= recovery.MaxBlocks {
		applied := l.Apply(l.Height()+1, c.Roster.Charter.Founded, nil)
		require.NoError(t, archive.Append(&applied.Block, nil))
		last = applied.Outcome
	}
	fixture.Must(archive.Sync())
	require.NoError(t, archive.Certify(c.signed(last), true))
	require.NoError(t, archive.Close())

	c.freeze(0, 1, 2, 3)
	c.start(0, 1, 2)
	c.awaitLevel(0, 1, 2)
	c.start(3)
	c.recover(acceptingLoss)
	require.Greater(t, c.handoverHeight(), last.Height)
	c.awaitEpoch(1, 0, 1, 2, 3)
}

// Only node 0 has the blocks from when the clocks were fast, and node 3 is silent.
func TestLong_ARecoveryKeepsTheBlocksOfFastClocksOnceTheirTimeHasCome(t *testing.T) {
	const fast = "an hour fast"
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	c.Stop()
	for _, n := range c.Nodes {
		n.Env = []string{quirkVariable + "=" + fast}
	}
	require.NoError(t, c.Start(c.ctx))
	for range 5 {
		require.NoError(t, m.sync(c.ctx))
	}
	last := m.device.Certificate().Outcome.Height
	c.await("the blocks to spread", func() bool { return c.health(0).Applied >= last })
	c.Stop()
	for i, height := range []uint64{last, 1, 1, 1} {
		c.forget(i, height)
		c.Nodes[i].Env = nil
	}
	c.freeze(0, 1, 2)
	c.start(0, 1, 2)
	c.awaitLog("ahead of this node's clock")
	c.cannotDraft("cannot all reach one block", keepingAll, 3)

	c.Stop()
	for _, n := range c.Nodes { // An hour passes.
		n.Env = []string{quirkVariable + "=" + fast}
	}
	c.start(0, 1, 2)
	c.recover(keepingAll, 3)
	c.awaitEpoch(1, 0, 1, 2)
	require.Greater(t, c.health(1).Applied, last)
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
	c.recover(acceptingLoss)
	c.awaitEpoch(1, 0, 1, 2, 3)

	c.Nodes[0].Stop()
	path := filepath.Join(c.Nodes[0].RecoveryDir(), "rollback")
	require.NoError(t, os.WriteFile(path, flipABit(fixture.Must(os.ReadFile(path))), 0o600))
	c.revive(0)
}
