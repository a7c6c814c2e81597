package ledger_test

import (
	"crypto/ed25519"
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
	for range 2 { // it takes the 100 that the device carries, and 200 more
		sibling.surrender()
		sibling.sync(1000)
		equal(t, sibling.grant.Allowance, 700)
		equal(t, w.apply(d.HandIn(0, 1)).Code, p.OK)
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
		equal(t, w.apply(d.HandIn(0, 2)).Code, map[bool]p.Code{true: p.NoCredit, false: p.Ahead}[want == 0])
		w.order(p.Action{Kind: p.SetLimit, Account: ada.id, Amount: 1000})
	}
}

func (w *world) orderOn(ada *household, kind p.ActionKind, amount p.Amount, keys ...ed25519.PrivateKey) {
	w.Helper()
	action := p.Action{Kind: kind, Account: ada.id, Amount: amount}
	if kind == p.CapDevice || kind == p.ReportLost {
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
	equal(t, futile(d.Sync(1, 1, p.Request{})), false)
}

func TestEachReleasedGrantHasItsOwnTime(t *testing.T) {
	w, ada, d, shop := market(t)
	w.orderOn(ada, p.Pause, 0)
	w.wait(2 * fixture.Lifetime)
	start, window := w.now, coop.Charter.ClaimWindow
	at := func(elapsed p.Period) { w.now = start.Add(elapsed); w.apply() }
	covers := func(amount p.Amount) bool {
		twin := d.backup()
		twin.pay(shop, amount)
		return w.Clone().Apply(w.Height()+1, w.now, verify(t, [][]byte{twin.HandIn(0, 1)})).Results[0].Code == p.OK
	}
	for i, keep := range []p.Amount{500, 200, 0} { // 1000 at once, 500 after half a window, and 200 after a whole one
		at(window * p.Period(i) / 2)
		w.apply(d.releasing(1, keep))
	}
	w.restart()
	for i, most := range []p.Amount{500, 200} {
		at(window*p.Period(3+i)/2 - 1)
		equal(t, [2]bool{covers(most), covers(most + 1)}, [2]bool{true, false})
		at(window * p.Period(3+i) / 2)
		equal(t, covers(most), false)
	}
}

func TestASpendThatCameInTimeIsOwedForAsLongAsItIsShownWhateverIsOrdered(t *testing.T) {
	w, ada, d, shop := released(t)
	sibling := ada.phones[1]
	sibling.sync(1000)
	d.pay(shop, 800)
	for range 9 {
		equal(t, w.apply(d.HandIn(0, 1)).Code, p.NoCredit)
		w.wait(coop.Charter.ClaimWindow * 2 / 5)
	}
	for _, kind := range []p.ActionKind{p.CapDevice, p.Pause, p.ReportLost} {
		w.orderOn(ada, kind, 0)
	}
	w.restart()
	w.apply(sibling.releasing(1, 0))
	equal(t, w.apply(d.HandIn(0, 1)).Code, p.OK)
	d.pay(shop, 1) // the rest of the grant has lapsed
	equal(t, w.apply(d.HandIn(0, 2)).Code, p.Ahead)
}

func TestAReleaseEndsWithItsClaimWindowAndTheStewardsSeeWhoOwes(t *testing.T) {
	w, ada, d, shop := released(t)
	equal(t, w.view(ada.id).Devices[0].GivenBack, 1000)
	w.wait(2 * fixture.Lifetime)
	d.pay(shop, 800)
	equal(t, w.apply(d.HandIn(0, 1)).Code, p.Ahead)
	v := w.view(ada.id).Devices[0]
	equal(t, [3]any{v.Owed, v.GivenBack, v.Barred}, [3]any{p.Amount(800), p.Amount(0), p.OK})
	page := fixture.Must(w.Accounts(&p.Query{Height: w.Height(), Only: p.OnlyBarred}))
	equal(t, len(page.Accounts), 1)
	equal(t, ada.phones[1].carries(1000), 1000) // no credit is kept for it
}

func TestRetiringCopiesGivesTillsNoMoreToTakeThanFiveDevicesWould(t *testing.T) {
	w := newWorld(t)
	ada := w.open(1000, 1)
	round := func() p.Amount {
		d, _ := w.add(ada)
		won := d.carries(1000)
		w.order(p.Action{Kind: p.ReportLost, Account: ada.id, Device: d.Device})
		w.apply(d.releasing(1, 0))
		return won
	}
	for n := range 20 {
		equal(t, round(), map[bool]p.Amount{true: 1000}[n < p.MaxDevices])
	}
	w.wait(fixture.Lifetime) // no till takes those grants any more
	equal(t, round(), 1000)
}
