package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/node/mirror"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/store/archive"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A follower is a mirror that runs in the test's own process.
type follower struct {
	*home.Home
	c       *committee
	address string
	stop    func() error
}

// startMirror lets a mirror in at every node, which takes a restart.
func (c *committee) startMirror() *follower {
	m := &follower{Home: fixture.Must(home.OpenMirror(c.t.TempDir(), c.Roster)), c: c, address: fmt.Sprint("127.0.0.1:", c.Port+97)}
	c.Stop()
	for i := range c.Nodes {
		m.letInAt(i)
	}
	require.NoError(c.t, c.Start(c.ctx))
	m.start()
	return m
}

func (m *follower) letInAt(i int) {
	m.c.Nodes[i].Config.Mirrors = map[protocol.PublicKey]string{m.PublicKey(): m.address}
	require.NoError(m.c.t, m.c.Nodes[i].SaveConfig())
}

func (m *follower) start() {
	ctx, cancel := context.WithCancel(m.c.ctx)
	ended := make(chan error, 1)
	go func() {
		ended <- mirror.Run(ctx, m.Home, fixture.Must(membership.LoadRoster(m.Home)), m.address, slog.New(slog.NewTextHandler(m.c.t.Output(), nil)))
	}()
	m.stop = sync.OnceValue(func() error { cancel(); return <-ended })
	m.c.t.Cleanup(func() { m.stop() })
}

func (m *follower) certified() uint64 {
	blocks, err := archive.OpenReader(disk.OS, m.StoreDir()+"/archive")
	if err != nil { // It has yet to make the folder.
		return 0
	}
	return fixture.Must(blocks.LastCertificate()).Height
}

// awaitLevel waits until the mirror's disk proves all that a node has now.
func (m *follower) awaitLevel(i int) uint64 {
	height := m.c.health(i).Certified
	m.c.await("the mirror", func() bool { return m.certified() >= height })
	return height
}

func (m *follower) audit() store.Findings {
	require.NoError(m.c.t, m.stop())
	roster := fixture.Must(membership.LoadRoster(m.Home))
	found, err := store.Audit(m.c.ctx, disk.OS, m.StoreDir(), roster, roster.BlockVerifier, store.Scope{})
	require.NoError(m.c.t, err)
	return found
}

func TestLong_AMirrorFollowsThroughLiarsToACommitteeOfNewNodes(t *testing.T) {
	c := startCommittee(t, 7, map[int]string{0: "false history", 1: "false history"})
	m := c.startMirror()
	c.trade()
	m.awaitLevel(2)
	var nodes []protocol.Node
	for i := 7; i < 11; i++ {
		nodes = append(nodes, fixture.Must(c.AddNode()))
		m.letInAt(i)
		c.start(i)
	}
	c.handOver(slices.Concat(c.Roster.Charter.Nodes[4:], nodes))
	c.handOver(nodes)
	m.awaitLevel(7)
	c.dependOn(0, 1, 2, 3, 4, 5, 6)
	height := m.awaitLevel(7)
	found := m.audit()
	require.GreaterOrEqual(t, found.Certified, height)
	require.Less(t, found.Certificates, 8+int(found.Height/256), "it keeps no more certificates than a node")
	c.judge()
}

func TestLong_AMirrorAuditsAPeriodFromAnOpening(t *testing.T) {
	c := startEagerly(t, 4)
	m := c.startMirror()
	c.await("an opening", func() bool { return len(fixture.Must(filepath.Glob(m.StoreDir()+"/openings/*.signed"))) > 0 })
	c.awaitSyncs(5)
	m.awaitLevel(0)
	whole := m.audit() // which compares the opening with its own replay
	period := fixture.Must(store.Audit(c.ctx, disk.OS, m.StoreDir(), c.Roster, c.Roster.BlockVerifier, store.Scope{Days: protocol.Days{From: whole.Time + 1}}))
	require.Positive(t, period.Opening)
	require.Equal(t, whole.Outcome, period.Outcome)
}

func TestLong_AMirrorExposesARollbackBeforeAnyDeviceSyncs(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.startMirror()
	c.Stop()
	old := t.TempDir()
	for i, n := range c.Nodes {
		require.NoError(t, os.CopyFS(fmt.Sprint(old, "/", i), os.DirFS(n.DataDir())))
	}
	require.NoError(t, c.Start(c.ctx))
	c.trade()
	c.stopTrade()
	height := m.awaitLevel(0)
	c.Kill()
	for i, n := range c.Nodes {
		require.NoError(t, n.Wipe())
		require.NoError(t, os.CopyFS(n.DataDir(), os.DirFS(fmt.Sprint(old, "/", i))))
	}
	c.start(0, 1, 2, 3)
	for i := range c.Nodes {
		c.await("a node to stop", func() bool { return c.health(i).State == api.RolledBack })
	}
	require.GreaterOrEqual(t, m.audit().Certified, height)
}

func TestLong_TheLedgerComesBackFromOneMirrorAfterAllSevenDisksAreLostUnderLoad(t *testing.T) {
	for name, load := range map[string]struct {
		handover bool
		spends   int // in each sync
	}{"in the first epoch": {false, 1}, "after a handover": {true, 1}, "with long logs": {false, 500}} {
		t.Run(name, func(t *testing.T) {
			c, all := startCommittee(t, 7, nil), []int{0, 1, 2, 3, 4, 5, 6}
			m := c.startMirror()
			var payers []*member
			for range 8 {
				payer := c.enrol() // It keeps its last confirmed entries, as the command line's devices do.
				payer.device = fixture.Must(device.Create(new(device.Memory), device.Config{Roster: c.Roster, Light: true, Recent: 100}, payer.Identity))
				payers = append(payers, payer)
			}
			shop, epoch := c.enrol(), uint32(0)
			var saved atomic.Int64
			var trade sync.WaitGroup
			trading, stop := context.WithCancel(c.ctx)
			defer stop()
			for _, payer := range payers {
				trade.Go(func() {
					for ; payer.sync(trading) == nil; c.syncs.Add(1) {
						for range load.spends {
							if payer.pay(shop, 1) == nil {
								saved.Add(1)
							}
						}
					}
				})
			}
			if load.handover {
				c.handOver(c.Roster.Charter.Nodes)
				epoch++
			}
			c.awaitSyncs(100)
			m.awaitLevel(0)
			c.awaitSyncs(100)
			c.Kill()
			stop()
			trade.Wait()

			// The stewards begin while the mirror is out of reach, and must not be given a draft that leaves its blocks out.
			require.NoError(t, m.stop())
			c.rebuild(all...)
			for _, n := range c.Nodes {
				require.NoError(t, recovery.Freeze(n.Home, epoch))
			}
			c.start(all...)
			c.cannotDraft("mirror", acceptingLoss)
			mirrored := m.certified()
			m.start()
			c.carryOut(c.draft(acceptingLoss))
			c.awaitEpoch(epoch+1, all...)
			require.Equal(t, mirrored+1, c.newestRoster().HandoversSince(epoch)[0].Outcome.Height)

			for _, payer := range payers {
				require.NoError(t, payer.sync(c.ctx))
			}
			c.await("every spend", func() bool { return c.health(0).Spends >= uint64(saved.Load()) })
			for _, payer := range payers { // Node 0 counts a block's spends before it has that block's certificate.
				c.await("the mirror to have a payer's last block", func() bool { return m.certified() >= payer.client.Newest().Height })
			}
			m.awaitLevel(0)
			require.EqualValues(t, saved.Load(), fixture.Must(c.fresh().Reader(c.Steward).Account(c.ctx, shop.Account)).Balance)
			require.EqualValues(t, saved.Load(), m.audit().Spends)
		})
	}
}

// Three nodes come back from backups with checkpoints, two are empty and take snapshots of those, and two lie about history.
func TestLong_OldBackupsSnapshotsAndAMirrorTogetherKeepEveryConfirmation(t *testing.T) {
	c := startEagerly(t, 7)
	m, backups := c.startMirror(), t.TempDir()
	copyStore := func(from, to string) {
		fixture.Must(store.Copy(c.ctx, disk.OS, from, to, nil))
		require.NotZero(t, fixture.Must(store.CopyCheckpoint(disk.OS, from, to, nil)))
	}
	for i, n := range c.Nodes[:3] {
		copyStore(n.StoreDir(), fmt.Sprint(backups, "/", i))
		c.awaitSyncs(100)
	}
	c.handOver(c.Roster.Charter.Nodes)
	far := c.health(0).Certified + 2*catchup.NewsEvery
	c.await("more blocks", func() bool { return c.health(0).Certified > far })
	c.stopTrade()
	m.awaitLevel(0)
	c.Kill()

	c.rebuild(0, 1, 2, 3, 4, 5, 6)
	for i, n := range c.Nodes {
		if i < 3 {
			copyStore(fmt.Sprint(backups, "/", i), n.StoreDir())
		} else if i > 4 {
			n.Env = []string{quirkVariable + "=false history"}
		}
		require.NoError(t, recovery.Freeze(n.Home, 1))
	}
	c.start(0, 1, 2, 3, 4, 5, 6)
	c.await("the mirror's blocks", func() bool { return min(c.health(0).Certified, c.health(1).Certified, c.health(2).Certified) > far })
	c.empty(3)
	c.empty(4)
	c.await("their snapshots", func() bool { return min(c.health(3).Lacking, c.health(4).Lacking) > 0 })
	c.recover(acceptingLoss, 5, 6)
	c.Nodes[5].Kill()
	c.Nodes[6].Kill()
	require.True(t, c.votes(3) && c.votes(4))
	c.becomeWhole(3, 4)
	c.judge()
	c.auditStopped(0)
	c.auditStopped(3)
}

func TestLong_ANodeCallsTheCommitteeThatOnlyItsMirrorTellsItOf(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.startMirror()
	c.trade()
	c.Nodes[0].Stop()
	putBack := c.snapshotOf(0)
	c.start(0)
	nodes := []protocol.Node{c.Roster.Charter.Nodes[0]}
	for i := 4; i < 7; i++ {
		nodes = append(nodes, fixture.Must(c.AddNode()))
		m.letInAt(i)
		c.start(i)
	}
	c.handOver(nodes)
	c.awaitEpoch(1, 0, 4, 5, 6)
	m.awaitLevel(4)
	for _, gone := range c.Nodes[:4] {
		gone.Kill()
	}
	putBack()
	c.start(0)
	c.await("it to vote", func() bool { h := c.health(0); return h.Epoch == 1 && h.State == api.Ready })
}

func TestLong_AMirrorStopsIfTheCommitteeHasGivenUpItsHandover(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.startMirror()
	c.enrol()
	rollBack := c.snapshot()
	fixture.Must(c.client.SubmitOrder(c.ctx, c.change(c.Roster.Charter.Nodes), c.Steward))
	c.awaitEpoch(1, 0, 1, 2, 3)
	height := m.awaitLevel(0)
	require.NoError(t, m.stop())
	rollBack()
	c.freeze(0, 1, 2, 3)
	action, _, err := steward.PlanRecovery(c.ctx, c.transport, c.Roster, steward.Terms{AcceptLoss: true, WithoutMirrors: true})
	require.NoError(t, err)
	c.carryOut(c.signedOrder(action))

	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Minute)
	defer cancel()
	require.ErrorIs(t, mirror.Run(ctx, m.Home, fixture.Must(membership.LoadRoster(m.Home)), m.address, slog.New(slog.DiscardHandler)), mirror.ErrOtherHistory)
	require.GreaterOrEqual(t, m.certified(), height)
}
