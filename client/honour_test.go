package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

// A lostPhone has a grant of 10.00 in the backup, and a limit of 100.00 that is not.
type lostPhone struct {
	*backedUp
	shop, mill, friend, phone keptDevice
}

func newLostPhone(t *testing.T) *lostPhone {
	w := newBackedUp(t)
	x := &lostPhone{backedUp: w, shop: w.open(0), mill: w.open(0), friend: w.open(0), phone: w.open(10_00)}
	w.taken.Store(true)
	x.raiseLimit()
	return x
}

func (x *lostPhone) raiseLimit() {
	x.live.Order(protocol.Action{Kind: protocol.SetLimit, Account: x.phone.number(), Amount: 100_00})
}

func (x *lostPhone) lose() {
	x.acceptLoss()
	x.raiseLimit()
}

func (x *lostPhone) report() {
	x.live.Order(protocol.Action{Kind: protocol.ReportLost, Account: x.phone.number(), Device: x.phone.Identity().Device})
}

// image is the phone as a thief has it, who has copied its files.
func (x *lostPhone) image() keptDevice {
	return keptDevice{Device: fixture.Must(device.Open(x.phone.memory.Clone(), device.Config{Roster: x.live.Founding, Now: x.live.Now, Light: true}))}
}

func (x *lostPhone) sync(devices ...keptDevice) {
	for _, d := range devices {
		require.NoError(x.t, d.refresh())
	}
}

func (x *lostPhone) honour(first uint64, amount protocol.Amount) protocol.Code {
	return x.live.Try(protocol.Action{Kind: protocol.Honour, Account: x.phone.number(), Device: x.phone.Identity().Device, First: first, Amount: amount}).Code
}

func (x *lostPhone) wantBalances(shop, mill, friend protocol.Amount) {
	x.t.Helper()
	require.Equal(x.t, []protocol.Amount{shop, mill, friend}, []protocol.Amount{x.shop.balance(), x.mill.balance(), x.friend.balance()})
}

func TestAPaymentWhoseReceiptNobodySawIsHonouredWithTheSalesAfterIt(t *testing.T) {
	x := newLostPhone(t)
	x.sync(x.phone)
	fixture.Must(x.phone.Pay(device.Bill{To: x.mill.number(), Amount: 15_00})) // more than the grant in the backup
	x.shop.sellsTo(x.phone, 70_00)
	x.lose()
	x.report()
	x.sync(x.shop)
	first := x.live.Account(x.phone.number()).Devices[0]
	require.Equal(t, protocol.OK, x.honour(first.Tip+1, first.Owed))
	x.sync(x.shop)
	x.wantBalances(70_00, 15_00, 0)
}

// A thief takes the first sale's number, and the stewards try to honour the second sale.
func TestAPhoneAndItsPayeesSayWhoWasPaidAfterAnHonourAcrossAFork(t *testing.T) {
	for name, c := range map[string]struct{ grantIsLost, foundFirst, synced bool }{
		"the grant is from after the loss":     {},
		"the phone turns up before the honour": {grantIsLost: true, foundFirst: true},
		"the phone turns up after the honour":  {grantIsLost: true},
		"the lost blocks had confirmed both":   {grantIsLost: true, synced: true},
	} {
		t.Run(name, func(t *testing.T) {
			x := newLostPhone(t)
			if !c.grantIsLost {
				x.lose()
				x.sync(x.shop, x.mill, x.friend)
			}
			x.sync(x.phone)
			thief := x.image()
			x.shop.sellsTo(x.phone, 40_00)
			second := x.mill.sellsTo(x.phone, 30_00)
			x.friend.sellsTo(thief, 1_00)
			if c.synced {
				x.sync(x.phone)
			}
			if c.grantIsLost {
				x.lose()
			}
			x.report()
			x.sync(x.friend, x.shop, x.mill)
			if c.foundFirst {
				_ = x.phone.refresh() // It is told that it is a copy.
			}
			x.honour(second.Seq, second.Amount)
			x.sync(x.mill)
			for range 2 {
				_ = x.phone.refresh()
			}
			x.sync(x.shop, x.mill)

			payments := fixture.Must(x.phone.Payments())
			require.Len(t, payments, 2)
			reopened := fixture.Must(device.Open(x.phone.memory.Clone(), device.Config{Roster: x.live.Founding, Now: x.live.Now, Recent: 100, History: x.phone.history}))
			require.Equal(t, payments, fixture.Must(reopened.Payments()))
			for _, p := range payments {
				till := map[protocol.AccountID]keptDevice{x.shop.number(): x.shop, x.mill.number(): x.mill}[p.To]
				progress, why := device.Refused, device.RestoredCopy
				if till.balance() == p.Amount {
					progress, why = device.Confirmed, protocol.OK
				}
				require.Equal(t, progress, p.Progress, "the phone, of payment %d", p.Seq)
				require.Equal(t, why, p.Why, "the phone, of payment %d", p.Seq)
				require.Equal(t, progress, fixture.Must(till.Receipts())[0].Progress, "the till, of payment %d", p.Seq)
			}
		})
	}
}

// The runbook has one order for each grant, since a receipt from the second lies behind a gap until the first is paid.
func TestSalesFromTwoLostGrantsAreHonouredOneGrantAtATime(t *testing.T) {
	x := newLostPhone(t)
	x.sync(x.phone)
	x.shop.sellsTo(x.phone, 40_00)
	x.sync(x.phone)
	x.mill.sellsTo(x.phone, 30_00)
	x.lose()
	x.report()
	x.sync(x.shop, x.mill)
	require.Equal(t, protocol.NotOwed, x.honour(1, 70_00))
	require.Equal(t, protocol.OK, x.honour(1, 40_00))
	x.sync(x.shop, x.mill)
	require.Equal(t, protocol.OK, x.honour(2, 30_00))
	x.sync(x.mill)
	x.wantBalances(40_00, 30_00, 0)
}

func TestAnHonourThatIsGivenBeforeItsPayeeHandsInPaysNoThief(t *testing.T) {
	if knownbug.Shown(t, 994, `the thief was paid`) {
		return
	}
	x := newLostPhone(t)
	x.sync(x.phone)
	thief := x.image()
	sale := x.shop.sellsTo(x.phone, 70_00)
	x.friend.sellsTo(thief, 70_00)
	x.lose()
	x.report()
	x.sync(x.friend)
	x.honour(sale.Seq, sale.Amount)
	x.sync(x.friend)
	if x.friend.balance() != 0 {
		t.Error("the thief was paid")
	}
}

func TestAPaymentThatLostItsNumberAfterALossIsNotSaidToHaveBounced(t *testing.T) {
	x := newLostPhone(t)
	x.sync(x.phone)
	thief := x.image()
	for range 3 { // The phone must ask about all but the last.
		x.shop.sellsTo(x.phone, 20_00)
		x.friend.sellsTo(thief, 1_00)
	}
	x.sync(x.phone)
	x.lose()
	x.sync(x.friend)
	for range 2 {
		_ = x.phone.refresh() // It is told that it is a copy.
	}
	x.wantBalances(0, 0, 3_00)
	payments := fixture.Must(x.phone.Payments())
	require.Len(t, payments, 3)
	for _, p := range payments {
		require.Equal(t, device.RestoredCopy, p.Why, "payment %d is %s", p.Seq, p.Progress)
	}
}
