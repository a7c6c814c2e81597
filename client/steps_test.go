package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// These tests are about the steps that a workflow takes, and those that it leaves out.

func TestIncomeThatIsHandedInPaysWaitingSpendsInTheSameVisit(t *testing.T) {
	for _, income := range []protocol.Amount{0, 600} {
		n := newNetwork(t)
		customer, phone := n.newMember(1000), n.outrun()
		phone.pay(n.newMember(0), 600)
		if income > 0 {
			fixture.Must(phone.Receive(customer.pay(phone, income)))
		}
		r, err := n.client().Exchange(n.soon(), phone.Device, Plan{Why: Urgent})
		if _, submits := n.count(); income == 0 {
			require.Equal(t, []any{protocol.NoCredit, 1}, []any{protocol.CodeOf(err), submits})
		} else {
			require.Equal(t, []any{nil, uint64(1), 1}, []any{err, r.Synced.Confirmed, len(r.Settled.Paid)})
		}
	}
}

func TestADeviceThatKnowsItIsLostAsksForNoUpdateAndSendsOneSync(t *testing.T) {
	n := newNetwork(t)
	shop, payer := n.newMember(1000), n.newMember(1000)
	shop.rank(protocol.ReportLost, 0)
	shop.sync()
	c := n.watched(func(q *protocol.Query) { require.Equal(t, protocol.QuerySpends, q.Kind) })
	for _, settle := range []func() Settled{
		func() Settled { return fixture.Must(c.Exchange(n.soon(), shop.Device, Plan{})).Settled },
		func() Settled {
			return fixture.Must(c.Exchange(n.soon(), shop.Device, Plan{ReceiptsOnly: true})).Settled
		},
	} {
		fixture.Must(shop.Receive(payer.pay(shop, 5)))
		require.Equal(t, payer.account(), settle().Paid[0].From)
	}
	n.count()
	shop.sync()
	calls, _ := n.count()
	require.Equal(t, 1, calls)
}

func TestABarredDeviceSendsASecondSyncOnlyToSurrenderAnExpiredGrant(t *testing.T) {
	n := newNetwork(t)
	phone := n.newMember(1000)
	twin := phone.backup()
	phone.pay(phone, 1)
	phone.sync()
	twin.pay(twin, 2)
	n.Confirm(fixture.Must(twin.Report()).Command)
	for _, want := range []int{1, 2, 1} {
		n.count()
		phone.sync()
		_, submits := n.count()
		require.Equal(t, want, submits)
		n.Pass(ledgertest.Lifetime + time.Hour)
	}
}

func TestASurrenderIsSentOnceAndTellsACopyWhatItIs(t *testing.T) {
	n := newNetwork(t)
	phone := n.newMember(1000)
	stale := phone.backup()
	phone.sync()
	fixture.WantCode(t, errOf(n.client().Surrender(n.soon(), stale.Device)), device.RestoredCopy)
	n.count()
	fixture.Must(n.client().Surrender(n.soon(), phone.Device))
	_, submits := n.count()
	require.Equal(t, 1, submits)
}

func TestNewsIsBoundedAndEachUpdateIsNoOlderThanTheLast(t *testing.T) {
	n := newNetwork(t)
	shop, payer, other := n.newMember(0), n.newMember(1000), n.newMember(1000)
	for range 3 {
		payer.pay(shop, 1)
	}
	payer.sync()
	fixture.Must(shop.Receive(other.pay(shop, 2)))
	var heights []uint64
	c := n.watched(func(q *protocol.Query) {
		heights = append(heights, q.Height)
		require.LessOrEqual(t, q.Limit, protocol.MaxPage)
	})
	r := fixture.Must(c.Exchange(n.soon(), shop.Device, Plan{Lines: 3, Till: true}))
	require.Equal(t, []any{3, protocol.Amount(2)}, []any{len(r.News), r.News[0].Amount})
	require.Equal(t, protocol.Names{payer.account(): "Member", other.account(): "Member"}, shop.namesIn(r.News))
	require.Equal(t, []uint64{heights[0], heights[0], n.Height()}, heights)
	fixture.Must(c.Exchange(n.soon(), shop.Device, Plan{Lines: 1e6}))
}

func TestNoSignalIsWhatEveryJobSaysWhenThereIsNone(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		shop, payer := n.newMember(1000), n.newMember(1000)
		twin := payer.backup()
		fixture.Must(shop.Receive(payer.pay(shop, 1)))
		shop.settle(true)
		fixture.WantCode(t, errOf(shop.Receive(twin.pay(shop, 2))), protocol.Forked)
		n.set(silent, all...)
		c, key := n.client(), shop.Identity().Key
		for name, job := range map[string]func(context.Context) error{
			"an order": func(ctx context.Context) error { return errOf(c.Order(ctx, protocol.Action{}, key)) },
			"a name":   func(ctx context.Context) error { return c.FetchName(ctx, shop.Device) },
			"a rival": func(ctx context.Context) error {
				return errOf(c.Exchange(ctx, shop.Device, Plan{Why: Urgent, ReceiptsOnly: true}))
			},
			"a balance": func(ctx context.Context) error { return errOf(c.Reader(key).Account(ctx, shop.account())) },
		} {
			require.Equal(t, protocol.Unavailable, protocol.CodeOf(job(n.soon())), name)
		}
		require.Len(t, fixture.Must(shop.Rivals()), 1)
	})
}

func TestEveryForkThatATillWasShownIsReportedOnceItsFirstSideIsIn(t *testing.T) {
	n := newNetwork(t)
	shop, cheats := n.newMember(0), []member{n.newMember(1000), n.newMember(1000)}
	for _, cheat := range cheats {
		twin := cheat.backup()
		fixture.Must(shop.Receive(cheat.pay(shop, 1)))
		fixture.WantCode(t, errOf(shop.Receive(twin.pay(shop, 2))), protocol.Forked)
	}
	n.rush()
	n.set(full, all...)
	require.Equal(t, 2, shop.settle(false).Waiting)
	shop.expectBalance(0)
	shop.settle(true)
	shop.expectBalance(2)
	require.Equal(t, []protocol.Code{protocol.Forked, protocol.Forked}, []protocol.Code{cheats[0].barred(), cheats[1].barred()})
}
