package device

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// expectPayments checks how far each payment has got, as saved and again once the storage is rewritten.
func (p *phone) expectPayments(want map[uint64]Progress) {
	p.t.Helper()
	for range 2 {
		p.restart()
		got := map[uint64]Progress{}
		for _, payment := range fixture.Must(p.Payments()) {
			got[payment.Seq] = payment.Progress
			require.Equal(p.t, payment.Progress == Refused, payment.Why == Bounced)
		}
		require.Equal(p.t, want, got)
		require.NoError(p.t, p.compact())
	}
}

func TestASpendThatMayHaveBouncedIsNotCalledConfirmed(t *testing.T) {
	c, payer, shop := newPair(t)
	payer.recent = 7
	payer.restart()
	late := payer.ask()
	fixture.Must(payer.Adopt(late))
	opened, never := shop.Account+1, shop.Account+2
	spend := func(payees ...protocol.AccountID) {
		for _, to := range payees {
			fixture.Must(payer.Spend(Bill{To: to, Amount: 1}))
		}
	}
	spend(shop.Account, opened, opened, opened, never)
	newAccount(t, c, 0, 1)
	answer := payer.ask()
	spend(opened, never)
	fixture.Must(payer.Adopt(answer))
	payer.expectPayments(map[uint64]Progress{1: Confirmed, 2: Saved, 3: Saved, 4: Saved, 5: Refused, 6: Saved, 7: Saved})

	require.NoError(t, payer.Resolve(payer.Roster().Epoch(), []protocol.SpendView{
		{SpendID: protocol.SpendID{Seq: 2}, Confirmed: true, Bounced: true}, {SpendID: protocol.SpendID{Seq: 3}, Confirmed: true, Line: new(protocol.Line)},
		{SpendID: protocol.SpendID{Seq: 4}},
	}))
	payer.restart()
	require.Equal(t, []Payment{{Seq: 4, Entry: fixture.Must(payer.Payments())[3].Entry}}, fixture.Must(payer.Unsure()))
	payer.giveBack(900)
	newAccount(t, c, 0, 1)
	payer.sync()
	payer.expectPayments(map[uint64]Progress{1: Confirmed, 2: Refused, 3: Confirmed, 4: Saved, 5: Refused, 6: Confirmed, 7: Saved})

	for range payer.recent {
		spend(shop.Account)
	}
	payer.sync()
	payer.syncLater()
	require.NoError(t, payer.compact())
	require.Empty(t, payer.strays, "it forgets them with their entries")
}

func TestARestoredCopyAsksWhichOfItsPaymentsItsOriginalHandedOver(t *testing.T) {
	_, payer, shop := newPair(t)
	payer.recent = 10
	payer.restart()
	payer.pay(shop, 1)
	payer.sync()
	payer.pay(shop, 2)
	payer.giveBack(500)
	restored := payer.backup()
	restored.pay(shop, 3)
	restored.pay(shop, 4)
	payer.pay(shop, 5)
	fixture.WantCode(t, errOf(restored.Adopt(payer.ask())), RestoredCopy)
	require.Len(t, fixture.Must(restored.Unsure()), 3)
	require.NoError(t, restored.Resolve(restored.Roster().Epoch(), []protocol.SpendView{
		{SpendID: protocol.SpendID{Seq: 2}, Confirmed: true, Line: new(protocol.Line)}, {SpendID: protocol.SpendID{Seq: 3}, Confirmed: true},
	}))
	require.NoError(t, restored.compact())
	restored.restart()
	var got []any
	for _, p := range fixture.Must(restored.Payments()) {
		got = append(got, p.Progress, p.Why)
	}
	require.Equal(t, []any{Confirmed, protocol.OK, Confirmed, protocol.OK, Refused, RestoredCopy, Refused, RestoredCopy}, got)
}

func TestARequestWhosePaymentBouncedMayBePaidAgain(t *testing.T) {
	_, payer, shop := newPair(t)
	payer.recent = 10
	payer.restart()
	bill := Bill{To: shop.Account + 1, Amount: 1, Ref: "fare", Single: true}
	fixture.Must(payer.Pay(bill))
	payer.sync()
	fixture.Must(payer.Pay(bill))
	require.Len(t, fixture.Must(payer.Payments()), 2)
	bill.To = shop.Account // and another payee may use the same reference
	fixture.Must(payer.Pay(bill))
}

func TestANamedPaymentThatBouncedIsNeverAnsweredAsPaid(t *testing.T) {
	_, payer, shop := newPair(t)
	payer.recent = 3
	payer.restart()
	good, bad := Bill{To: shop.Account, Amount: 1}, Bill{To: shop.Account + 9, Amount: 1}
	named, batch := bad, []Bill{bad, good, good, good, good, good}
	named.Name.Text = "hay"
	fixture.Must(payer.Pay(named))
	fixture.Must(payer.PayBatch("wages", batch))
	payer.sync()
	payer.syncLater()
	for range 2 {
		require.NoError(t, payer.compact())
		payer.restart()
		fixture.WantCode(t, errOf(payer.Pay(named)), Bounced)
		rows := fixture.Must(payer.PayBatch("wages", batch)).Payments
		require.Equal(t, []any{Refused, Bounced, Confirmed}, []any{rows[0].Progress, rows[0].Why, rows[1].Progress})
		require.GreaterOrEqual(t, payer.log.base.Seq, rows[1].Seq, "they have left the log")
	}
}

func TestAnOrdersPaymentThatVersionTwoMadeIsFollowedIfItBounces(t *testing.T) {
	_, payer, shop := newPair(t)
	payer.recent = 2
	payer.restart()
	order := sales.Schedule{ID: "rent", To: shop.Account + 99, Amount: 1, Every: "day", First: "2020-01-01"}
	days := 3 * newestNames // so that some names are in the table
	for n := range days {
		fixture.Must(payer.PayBatch(sales.PaymentName(order.ID, order.To, order.Day(n)), []Bill{{To: order.To, Amount: 1}}))
	}
	payer.sync()
	row := codec.Append(nil, func(c *codec.Codec) { // as version 2 wrote it
		for _, text := range []string{order.ID, "", order.Every, order.First, order.Day(days - 1), "", ""} {
			codec.Blob(c, &text)
		}
		codec.Number(c, &order.To)
		codec.Signed(c, new(1), &days, new(0), new(0))
		codec.Number(c, new(0))
		codec.Number(c, new(0))
	})
	require.NoError(t, payer.memory.Store().Update(func(w ordered.Writer) error { w.Put([]byte("Crent"), row); return nil }))
	require.NoError(t, payer.do(func() error {
		payer.old = &upgrade{second: new(version2)}
		defer func() { payer.old = nil }()
		return payer.adoptOrders()
	}))
	adopted := fixture.Must(payer.StandingOrders())[0]
	require.Equal(t, []any{Bounced, days, order.First}, []any{adopted.Why, adopted.Due, adopted.Next})
}
