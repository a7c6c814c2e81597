package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A lostPhone has a grant of 10.00 in the backup, and a limit of 100.00 that is not.
type lostPhone struct {
	*backedUp
	shop, mill, friend, phone keptDevice
}

func newLostPhone(t *testing.T) *lostPhone { return lostPhoneIn(newBackedUp(t)) }

func lostPhoneIn(w *backedUp) *lostPhone {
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

// charge has the stewards make a sale good from the phone's own account.
func (x *lostPhone) charge(till keptDevice, sale device.Received) protocol.Code {
	charge := protocol.Action{Kind: protocol.ChargePayer, Account: x.phone.number(), To: till.number(), Amount: sale.Amount}
	for _, kept := range fixture.Must(till.Receipts()) {
		if kept.SpendID == sale.SpendID {
			require.NoError(x.t, charge.ReadClaim(kept.Claim()))
		}
	}
	return x.live.Try(charge).Code
}

func (x *lostPhone) wantBalances(shop, mill, friend protocol.Amount) {
	x.t.Helper()
	require.Equal(x.t, []protocol.Amount{shop, mill, friend}, []protocol.Amount{x.shop.balance(), x.mill.balance(), x.friend.balance()})
}

func TestWhatALostPhonePaidFromALostGrantIsChargedToItsAccountWithinTheLimit(t *testing.T) {
	x := newLostPhone(t)
	x.sync(x.phone)
	sale := x.shop.sellsTo(x.phone, 70_00)
	x.acceptLoss()
	x.report()
	x.sync(x.shop)
	require.Equal(t, protocol.NoFunds, x.charge(x.shop, sale))
	x.raiseLimit()
	require.Equal(t, protocol.OK, x.charge(x.shop, sale))
	require.Equal(t, protocol.Repeated, x.charge(x.shop, sale))
	x.sync(x.shop)
	x.wantBalances(70_00, 0, 0)
	require.EqualValues(t, -70_00, x.phone.balance())
}

func TestAPayerThatWasChargedIsRepaidIfItsSpendIsConfirmedAfterAll(t *testing.T) {
	x := newLostPhone(t)
	x.sync(x.phone)
	sale := x.shop.sellsTo(x.phone, 30_00)
	x.lose()
	x.sync(x.shop)
	require.Equal(t, protocol.OK, x.charge(x.shop, sale))
	x.sync(x.phone, x.shop)
	require.Equal(t, sale.Seq, x.live.Account(x.phone.number()).Devices[0].Tip)
	x.wantBalances(30_00, 0, 0)
	require.EqualValues(t, -30_00, x.phone.balance())
}

func TestASaleIsChargedToItsPayerThoughNobodySawTheReceiptBeforeIt(t *testing.T) {
	x := newLostPhone(t)
	x.sync(x.phone)
	fixture.Must(x.phone.Pay(device.Bill{To: x.mill.number(), Amount: 15_00})) // more than the grant in the backup
	sale := x.shop.sellsTo(x.phone, 70_00)
	x.lose()
	x.report()
	x.sync(x.shop)
	require.Equal(t, protocol.OK, x.charge(x.shop, sale))
	x.sync(x.shop)
	x.wantBalances(70_00, 0, 0)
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
			reopened := fixture.Must(device.Open(x.phone.memory.Clone(), device.Config{Roster: x.live.Founding, Now: x.live.Now, Recent: 100}))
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

// A receipt from the second grant lies behind a gap, so the ledger never hears of it.
func TestSalesFromTwoLostGrantsAreChargedToTheirPayerInAnyOrder(t *testing.T) {
	x := newLostPhone(t)
	x.sync(x.phone)
	first := x.shop.sellsTo(x.phone, 40_00)
	x.sync(x.phone)
	second := x.mill.sellsTo(x.phone, 30_00)
	x.lose()
	x.report()
	x.sync(x.shop, x.mill)
	require.Equal(t, protocol.OK, x.charge(x.mill, second))
	require.Equal(t, protocol.OK, x.charge(x.shop, first))
	x.sync(x.shop, x.mill)
	x.wantBalances(40_00, 30_00, 0)
}

func TestAfterALossTheShopIsPaidAndNoThiefWhoeverHandsInFirst(t *testing.T) {
	for _, thiefFirst := range []bool{false, true} {
		x := newLostPhone(t)
		x.sync(x.phone)
		thief := x.image()
		sale := x.shop.sellsTo(x.phone, 70_00)
		x.friend.sellsTo(thief, 70_00)
		x.lose()
		if x.report(); !thiefFirst {
			x.sync(x.shop) // The thief's receipt then gets the phone barred.
		}
		x.sync(x.friend)
		require.Equal(t, protocol.NotOwed, x.honour(sale.Seq, sale.Amount))
		require.Equal(t, protocol.OK, x.charge(x.shop, sale))
		x.sync(x.friend, x.shop, x.friend)
		x.wantBalances(70_00, 0, 0)
		require.EqualValues(t, -70_00, x.phone.balance())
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
