package main

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

func TestSyncWaitOutlastsItsTimeoutAndReportsWhatEveryVisitLearnt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := ledgertest.New(t)
		transport := &clienttest.Nodes{Committee: c}
		nodes := client.New(c.Roster(), transport, client.Options{})
		sync := func(d *device.Device) *device.Device {
			fixture.Must(nodes.Sync(t.Context(), d, 10_00))
			return d
		}
		open := func() *device.Device {
			id := device.Identity{Key: ledgertest.NewKey()}
			id.Account, id.Device = c.Open(100_00, id.Key)
			return sync(fixture.Must(device.Create(new(device.Memory), device.Config{Roster: c.Roster(), Now: c.Now, Light: true}, id)))
		}
		till, crowd := open(), []*device.Device{open(), open(), open(), open(), open(), open(), open(), open(), open(), open()}
		early, gone := open(), open()
		for _, payer := range []*device.Device{early, gone} {
			fixture.Must(payer.Pay(fixture.Must(device.ParseInvoice(c.Roster().Ledger, fixture.Must(till.Invoice(1_00))))))
			fixture.Must(till.Receive(fixture.Must(payer.Pay(device.Bill{To: till.Identity().Account, Amount: 7})).Receipt))
		}
		c.Pass(2 * time.Second)
		for _, payer := range append(crowd, early) {
			for range 500 {
				fixture.Must(payer.Spend(device.Bill{To: payer.Identity().Account, Amount: 1}))
			}
			sync(payer)
		}
		roomAt := time.Now().Add(15 * time.Second)
		transport.Room, transport.Faulty = &client.Room{ComeBack: 4 * time.Second}, func(protocol.Node) bool { return time.Now().Before(roomAt) }

		ctx, timeOut := context.WithCancel(t.Context())
		s := &session{Client: nodes, ctx: ctx, device: till, flags: &accessFlags{timeout: cli.Duration(time.Second)}, watchdog: time.AfterFunc(time.Second, timeOut)}
		first := fixture.Must(s.refresh(client.ForNews, nil))
		require.Equal(t, []int{1, 1, 1}, []int{len(first.Paid), len(first.Bills), first.Waiting})
		r := fixture.Must(s.waitForRoom(first))
		require.Equal(t, []int{2, 2, 1, 0}, []int{len(r.Paid), len(r.Bills), r.HandedIn, r.Waiting})
	})
}

func TestASyncThatLeavesOutTheNewsSaysThatItIsBehind(t *testing.T) {
	c := ledgertest.New(t)
	nodes := client.New(c.Roster(), clienttest.Nodes{Committee: c}, client.Options{})
	id := device.Identity{Key: ledgertest.NewKey()}
	id.Account, id.Device = c.Open(100_00, id.Key)
	d := fixture.Must(device.Create(new(device.Memory), device.Config{Roster: c.Roster(), Now: c.Now}, id))
	cmd := syncCommand()
	require.NoError(t, cmd.Flags().Set("device", t.TempDir()))
	for _, lines := range []int{client.NewestLines, 0, client.NewestLines} { // a crowd leaves it none
		r := fixture.Must(nodes.Exchange(t.Context(), d, client.Plan{Lines: lines}))
		require.Equal(t, lines == 0, syncResultOf(cmd, member.Account{Device: d}, r, nil, false).Behind)
	}
}

func TestALostDevicesSyncGivesItsReasonOnce(t *testing.T) {
	c := ledgertest.New(t)
	nodes := client.New(c.Roster(), clienttest.Nodes{Committee: c}, client.Options{})
	id := device.Identity{Key: ledgertest.NewKey()}
	id.Account, id.Device = c.Open(100_00, id.Key)
	d := fixture.Must(device.Create(new(device.Memory), device.Config{Roster: c.Roster(), Now: c.Now}, id))
	c.Order(protocol.Action{Kind: protocol.ReportLost, Account: id.Account, Device: id.Device})
	cmd := syncCommand()
	require.NoError(t, cmd.Flags().Set("device", t.TempDir()))
	for range 2 { // before and after its notice has been seen
		var said strings.Builder
		synced := fixture.Must(nodes.Sync(t.Context(), d, 0))
		syncResultOf(cmd, member.Account{Device: d}, client.Exchanged{Synced: synced}, nil, false).Text(&said)
		cmd.SetErr(&said)
		tell(cmd, d)
		require.Equal(t, 1, strings.Count(said.String(), "reported lost"), said.String())
		require.NoError(t, d.Seen(noticesOf(d).Notices))
	}
}
