package ledger_test

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// released returns a phone with a grant of 1000, all the account's credit, which its backup has surrendered.
func released(t *testing.T) (w *world, ada *household, d *phone, shop *household) {
	w = newWorld(t)
	ada, shop = w.open(1000, 2), w.open(1000, 1)
	d = ada.phones[0]
	d.sync(1000)
	twin := d.backup()
	twin.surrender()
	twin.send(twin.Sync(1, 0, p.Request{}))
	equal(t, w.view(ada.id).Escrow, 0)
	return w, ada, d, shop
}

// releasing returns a sync of no entries that only releases.
func (d *phone) releasing(through uint64, keep p.Amount) []byte {
	return d.Log.Sync(d.Last()+1, d.Last(), p.Request{Release: p.Release{Through: through, Keep: keep}})
}

func TestCreditIsKeptForAWaitingSpendOnlyUntilItIsConfirmed(t *testing.T) {
	w, ada, d, shop := released(t)
	sibling := ada.phones[1]
	d.sync(100)
	sibling.sync(900)
	d.pay(shop, 300)
	equal(t, w.apply(d.HandIn(0, 1)).Code, p.NoCredit)
	for _, want := range []p.Code{p.OK, p.AlreadyConfirmed} { // it takes the 100 that the device carries, and 200 more
		sibling.surrender()
		sibling.sync(1000)
		equal(t, sibling.grant.Allowance, 700)
		equal(t, w.apply(d.HandIn(0, 1)).Code, want)
	}
	d.pay(shop, 700) // the rest of its grant
	equal(t, w.apply(d.HandIn(0, 2)).Code, p.NoCredit)

	for _, want := range []p.Amount{0, 0, 0, 700} { // while the payee goes on showing it, and a claim window more
		if w.wait(coop.Charter.ClaimWindow / 2); want > 0 {
			w.wait(coop.Charter.ClaimWindow / 2)
		}
		sibling.surrender()
		sibling.sync(1000)
		equal(t, sibling.grant.Allowance, want)
		equal(t, w.view(ada.id).Devices[0].Owed, 700-want)
		w.order(p.Action{Kind: p.SetLimit, Account: ada.id, Amount: 999})
		equal(t, w.apply(d.HandIn(0, 2)).Code, p.NoCredit)
		w.order(p.Action{Kind: p.SetLimit, Account: ada.id, Amount: 1000})
	}
}

func (w *world) orderOn(ada *household, kind p.ActionKind, amount p.Amount, keys ...ed25519.PrivateKey) {
	w.Helper()
	action := p.Action{Kind: kind, Account: ada.id, Amount: amount, First: 1}
	if kind == p.CapDevice || kind == p.ReportLost || kind == p.Honour {
		action.Device = ada.phones[0].Device
	}
	equal(w, w.order(action, keys...).Code, p.OK)
}

func TestALostDevicesSyncIsFutileOnlyIfItCanMoveNoMoney(t *testing.T) {
	w, ada, d, shop := market(t)
	w.orderOn(ada, p.ReportLost, 0)
	futile := func(raw []byte) bool { return w.Futile(verify(t, [][]byte{raw})[0]) }
	equal(t, futile(d.releasing(1, 0)), false)
	w.apply(d.releasing(1, 0))
	equal(t, futile(d.releasing(2, 0)), true)
	d.pay(shop, 1000)
	equal(t, futile(d.Sync(1, 1, p.Request{})), true)
	w.apply(d.HandIn(0, 1))
	w.orderOn(ada, p.Honour, 1000)
	equal(t, futile(d.Sync(1, 1, p.Request{})), false)
}

func TestASpendWhoseGrantABackupGaveBackIsPaidHoweverLate(t *testing.T) {
	w, ada, d, shop := released(t)
	d.pay(shop, 800)
	w.wait(400 * day)
	w.restart()
	equal(t, w.view(ada.id).Devices[0].GivenBack, 1000)
	equal(t, w.apply(d.HandIn(0, 1)).Code, p.OK)
	equal(t, w.view(shop.id).Balance, 800)
}

// The member has done all that a member can. Whoever then gets the key takes nothing, and ties nothing up.
func TestAKeyThatAnOrderHasStoppedDrawsNothingOfWhatItGaveBack(t *testing.T) {
	for _, kind := range []p.ActionKind{p.ReportLost, p.Pause, p.CapDevice, p.Suspend} {
		for _, later := range []p.Period{0, 27 * day, 400 * day} {
			t.Run(fmt.Sprint(kind, " ", later), func(t *testing.T) {
				w, ada, d, fence := released(t)
				w.orderOn(ada, kind, 0)
				w.wait(later)
				d.pay(fence, 1000)
				equal(t, w.apply(d.Log.Sync(1, 1, p.Request{Number: 2, Release: p.Release{Through: 2, Copy: true}})).Code, p.NoCredit)
				equal(t, w.apply(d.HandIn(0, 1)).Code, p.NoCredit)
				v := w.view(ada.id)
				equal(t, [3]any{v.Balance, v.Devices[0].Owed, v.Devices[0].Barred}, [3]any{p.Amount(0), p.Amount(1000), p.OK})
				equal(t, len(fixture.Must(w.Accounts(&p.Query{Height: w.Height(), Only: p.OnlyBarred})).Accounts), 1)
				if kind == p.ReportLost {
					equal(t, v.Devices[0].GivenBack, 0)
					equal(t, ada.phones[1].carries(1000), 1000)
				}
			})
		}
	}
}

func TestHonouringPaysTheSpendsThatWaitedAndNoOthers(t *testing.T) {
	w, ada, d, shop := released(t)
	for _, kind := range []p.ActionKind{p.CapDevice, p.Pause, p.ReportLost} {
		w.orderOn(ada, kind, 0)
	}
	honour := p.Action{Kind: p.Honour, Account: ada.id, Device: d.Device, Amount: 800, First: 1}
	thief := d.backup()
	d.pay(shop, 800)
	equal(t, w.order(honour, ada.recovery).Code, p.NotOwed)
	equal(t, w.apply(d.HandIn(0, 1)).Code, p.NoCredit)
	equal(t, w.order(honour, ada.phones[1].Key).Code, p.NotAllowed)
	equal(t, w.order(honour, ada.recovery).Code, p.OK)
	w.restart()
	thief.pay(shop, 799)
	equal(t, w.apply(thief.HandIn(0, 1)).Code, p.Forked)
	d.pay(shop, 1)
	equal(t, w.apply(d.HandIn(0, 2)).Code, p.NoCredit)
	equal(t, w.view(shop.id).Balance, 800)
}

// The member's command got no answer, the payee was paid, and the command is run again.
func TestHonouringAgainDoesNotPayAThiefsSpend(t *testing.T) {
	w, ada, d, shop := released(t)
	w.orderOn(ada, p.ReportLost, 0)
	honour := p.Action{Kind: p.Honour, Account: ada.id, Device: d.Device, Amount: 400, First: 1}
	d.pay(shop, 400)
	equal(t, w.apply(d.HandIn(0, 1)).Code, p.NoCredit)
	equal(t, w.order(honour, ada.recovery).Code, p.OK)
	equal(t, w.apply(d.HandIn(0, 1)).Code, p.OK)
	d.pay(shop, 400) // by the thief
	equal(t, w.apply(d.HandIn(1, 2)).Code, p.NoCredit)
	w.order(honour, ada.recovery)
	if w.apply(d.HandIn(1, 2)); w.view(shop.id).Balance > 400 {
		t.Fatal("the second try paid more")
	}
}

func TestAnOrderToHonourCountsOnceWhateverWasPaidInBetween(t *testing.T) {
	w, ada, d, shop := released(t)
	w.orderOn(ada, p.ReportLost, 0)
	honour := func(first uint64, amount p.Amount, keys ...ed25519.PrivateKey) p.Code {
		return w.order(p.Action{Kind: p.Honour, Account: ada.id, Device: d.Device, Amount: amount, First: first}, keys...).Code
	}
	paid := func() p.Amount {
		w.apply(d.HandIn(0, d.Last()))
		return w.view(shop.id).Balance
	}
	for range 8 {
		d.pay(shop, 100)
	}
	equal(t, paid(), 0)
	equal(t, honour(0, 200), p.NotOwed)
	equal(t, honour(2, 200), p.NotOwed)
	equal(t, honour(1, 200, ada.recovery), p.OK)
	equal(t, honour(1, 200, ada.recovery), p.OK)
	equal(t, w.apply(d.HandIn(0, 1)).Code, p.OK) // only a part of it
	w.restart()
	equal(t, honour(1, 200, ada.recovery), p.Repeated)
	equal(t, honour(1, 200), p.Repeated)
	equal(t, honour(1, 300), p.NotOwed)
	equal(t, paid(), 200)

	// An equal amount for later payments is another order. None of them takes more of the ledger's memory.
	marks := w.Marks()
	for _, first := range []uint64{3, 5} {
		equal(t, honour(first, 200, ada.recovery), p.OK)
		equal(t, paid(), p.Amount(first+1)*100)
	}
	equal(t, w.Marks(), marks)
	equal(t, honour(1, 200, ada.recovery), p.NotOwed)
	equal(t, paid(), 600)
}

// The member honours all that waits, gets no answer, learns that the second payment is a thief's, and corrects the order.
func TestACorrectedOrderToHonourIsNotCalledDoneWhileTheMistakeStands(t *testing.T) {
	w, ada, d, shop := released(t)
	w.orderOn(ada, p.ReportLost, 0)
	d.pay(shop, 400)
	d.pay(shop, 400) // by the thief
	equal(t, w.apply(d.HandIn(0, 2)).Code, p.NoCredit)
	w.orderOn(ada, p.Honour, 800, ada.recovery)
	correction := w.order(p.Action{Kind: p.Honour, Account: ada.id, Device: d.Device, Amount: 400, First: 1}, ada.recovery)
	if w.apply(d.HandIn(0, 2)); correction.Code.Err() == nil && w.view(shop.id).Balance > 400 {
		t.Fatal("the correction was accepted, and the mistake was paid")
	}
}

func TestAKnownCopyCannotSpeakForItsOriginal(t *testing.T) {
	w, ada, d, shop := market(t)
	w.orderOn(ada, p.ReportLost, 0)
	w.apply(d.Log.Sync(1, 0, p.Request{Release: p.Release{Through: 1, Copy: true}}))
	equal(t, w.view(ada.id).Devices[0].GivenBack, 1000)
	w.wait(400 * day)
	d.pay(shop, 1000)
	equal(t, w.apply(d.HandIn(0, 1)).Code, p.OK)
}

func TestALeaverWhoGaveBackFiveGrantsIsPaidOutInFull(t *testing.T) {
	w := newWorld(t)
	ada, buyer := w.open(0, 5), w.open(500_00, 1)
	buyer.phones[0].sync(500_00)
	buyer.phones[0].pay(ada, 500_00)
	buyer.phones[0].sync(0)
	for _, phone := range ada.phones {
		phone.sync(100_00)
	}
	for _, phone := range ada.phones {
		phone.surrender()
		phone.send(phone.Sync(1, 0, p.Request{}))
	}
	equal(t, w.order(p.Action{Kind: p.CloseAccount, Account: ada.id}).Code, p.OK)
	equal(t, w.view(ada.id).Free, 500_00)
	equal(t, w.order(p.Action{Kind: p.PayOut, Account: ada.id, To: buyer.id, Amount: 500_00}).Code, p.OK)
}

// A thief with the recovery key passes the account's credit through one device after another, and leaves each able to draw it.
func TestAThiefsOldDevicesDrawNothingOnceTheRecoveryKeyIsReplaced(t *testing.T) {
	for _, how := range []string{"as a copy", "by honouring"} {
		for _, remedy := range []p.ActionKind{p.ReplaceRecovery, p.Invite} {
			t.Run(fmt.Sprint(how, ", ", remedy), func(t *testing.T) {
				w := newWorld(t)
				ada, fence, customer := w.open(1000, 1), w.open(0, 0), w.open(100_000, 1)
				var old []*phone
				for range 20 {
					d, _ := w.add(ada)
					equal(t, d.carries(1000), 1000)
					equal(t, w.order(p.Action{Kind: p.ReportLost, Account: ada.id, Device: d.Device}, ada.recovery).Code, p.OK)
					w.apply(d.Log.Sync(1, 0, p.Request{Release: p.Release{Through: 1, Copy: how == "as a copy"}}))
					d.pay(fence, 1000)
					old = append(old, d)
				}
				for _, d := range old {
					if how == "by honouring" {
						equal(t, w.apply(d.HandIn(0, 1)).Code, p.NoCredit)
						equal(t, w.order(p.Action{Kind: p.Honour, Account: ada.id, Device: d.Device, Amount: 1000, First: 1}, ada.recovery).Code, p.OK)
					}
				}
				keys := map[p.ActionKind][]ed25519.PrivateKey{p.ReplaceRecovery: {ada.recovery}}[remedy]
				equal(t, w.order(p.Action{Kind: remedy, Account: ada.id, Key: fixture.Public("new")}, keys...).Code, p.OK)
				w.restart()
				w.wait(400 * day)
				buyer := customer.phones[0]
				buyer.sync(20_000)
				buyer.pay(ada, 20_000)
				buyer.sync(0)
				for _, d := range old {
					w.apply(d.HandIn(0, 1))
				}
				equal(t, w.view(fence.id).Balance, 0)

				// A true payee still has a way on, which the member cannot keep closing.
				equal(t, w.order(p.Action{Kind: p.Honour, Account: ada.id, Device: old[0].Device, Amount: 1000, First: 1}).Code, p.OK)
				w.order(p.Action{Kind: p.ReplaceRecovery, Account: ada.id, Key: fixture.Public("newer")}, fixture.Key("new"))
				equal(t, w.apply(old[0].HandIn(0, 1)).Code, p.OK)
			})
		}
	}
}
