package ledger_test

import (
	"crypto/ed25519"
	"testing"

	"ferrowmere.coop/tallyline/internal/ledger"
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

func TestAReleaseCountsOnceAndOnlyForTheGrantsThatItNames(t *testing.T) {
	w := newWorld(t)
	ada, shop := w.open(1000, 1), w.open(0, 0)
	d := ada.phones[0]
	d.sync(1000)
	escrowAfter := func(raw []byte, fresh bool) p.Amount {
		t.Helper()
		equal(t, w.EffectOf(verify(t, [][]byte{raw})[0]) == ledger.Changes, fresh)
		w.apply(raw)
		equal(t, len(w.last.Block.Commands) > 0, fresh)
		return w.view(ada.id).Escrow
	}
	d.giveBack(300)
	first := d.Sync(1, 0, p.Request{})
	equal(t, escrowAfter(first, true), 700)
	equal(t, escrowAfter(first, false), 700)
	equal(t, escrowAfter(d.request(1000), true), 1000)
	equal(t, escrowAfter(first, false), 1000)

	onItsWay := d.request(1000)
	d.surrender()
	belowTheTip := d.Sync(1, 0, p.Request{})
	d.pay(shop, 1)
	w.apply(d.HandIn(0, 1))
	equal(t, escrowAfter(belowTheTip, false), 999)
	equal(t, escrowAfter(d.Sync(1, 1, p.Request{}), true), 0)
	equal(t, escrowAfter(onItsWay, false), 0)
}

func TestWhatWasReleasedCoversSpendsWithinTheGrantAndNoMore(t *testing.T) {
	w, ada, d, shop := released(t)
	shop.phones[0].sync(500)
	shop.phones[0].pay(ada, 500)
	shop.phones[0].sync(0)
	d.pay(shop, 600)
	equal(t, w.apply(d.HandIn(0, 1)).Code, p.OK)
	w.restart()
	d.sync(300) // which is part of the same 400
	d.pay(shop, 400)
	d.pay(shop, 1)
	equal(t, d.sync(0), p.OverGrant)
	equal(t, w.view(ada.id).Balance, -500)
}

func TestASpendWhoseCreditHasGoneToASiblingWaitsAndComesBeforeAnyGrant(t *testing.T) {
	w, ada, d, shop := released(t)
	sibling := ada.phones[1]
	sibling.sync(700)
	d.pay(shop, 200)
	d.pay(shop, 500)
	for _, fresh := range []int{1, 0} {
		equal(t, w.apply(d.HandIn(0, 2)).Code, p.NoCredit)
		equal(t, len(w.last.Block.Commands), fresh)
	}
	equal(t, w.view(ada.id).Balance, -200)
	w.restart()
	sibling.surrender()
	sibling.sync(1000)
	equal(t, sibling.grant.Allowance, 300)
	equal(t, w.apply(d.HandIn(0, 2)).Code, p.OK)
	equal(t, w.view(ada.id).Free, 0)
}

// releasing returns a sync of no entries that only releases.
func (d *phone) releasing(through uint64, keep p.Amount) []byte {
	return d.Log.Sync(d.Last()+1, d.Last(), p.Request{Release: p.Release{Through: through, Keep: keep}})
}

func TestAReleaseNeverAddsToAGrantNorReopensARequest(t *testing.T) {
	w, ada, d, shop := market(t)
	onItsWay := d.request(1000)
	d.send(d.releasing(2, 5000))
	equal(t, [2]uint64{uint64(d.grant.Allowance), d.grant.Request}, [2]uint64{1000, 2})
	d.send(d.releasing(1, 400))
	equal(t, d.send(onItsWay), p.StaleRequest)
	equal(t, w.view(ada.id).Escrow, 400)

	d.pay(shop, 400)
	w.apply(d.HandIn(0, 1))
	for _, fresh := range []int{1, 0} { // with nothing left, it still steps aside, once
		w.apply(d.releasing(2, 0))
		equal(t, len(w.last.Block.Commands), fresh)
	}
	w.refuses(ada.phones[1].Sync(1, 0, p.Request{}), p.OK)
}

func TestWhatWasReleasedIsCoveredOnlyByCreditThatIsFreeWhateverTheCap(t *testing.T) {
	w, ada, d, shop := released(t)
	w.order(p.Action{Kind: p.CapDevice, Account: ada.id, Device: d.Device, Amount: 5000})
	ada.phones[1].sync(700)
	d.pay(shop, 1000)
	equal(t, w.apply(d.HandIn(0, 1)).Code, p.NoCredit) // all of its grant, and not beyond it
}

func TestACapNeverReachesWhatADeviceStillCarries(t *testing.T) {
	w, ada, d, shop := market(t)
	d.send(d.releasing(1, 600))
	w.order(p.Action{Kind: p.CapDevice, Account: ada.id, Device: d.Device, Amount: 10})
	w.wait(2 * fixture.Lifetime)
	d.pay(shop, 600)
	equal(t, w.apply(d.HandIn(0, 1)).Code, p.OK)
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

func TestAForkReleasesNothing(t *testing.T) {
	w, ada, d, shop := market(t)
	twin := d.backup()
	d.pay(shop, 1)
	d.sync(1000)
	twin.pay(shop, 2)
	equal(t, twin.send(twin.releasing(2, 0)), p.Forked)
	equal(t, w.view(ada.id).Escrow, 999)
}

func (w *world) orderOn(ada *household, kind p.ActionKind, amount p.Amount, keys ...ed25519.PrivateKey) {
	w.Helper()
	action := p.Action{Kind: kind, Account: ada.id, Amount: amount}
	if kind == p.CapDevice || kind == p.ReportLost {
		action.Device = ada.phones[0].Device
	}
	equal(w, w.order(action, keys...).Code, p.OK)
}

func TestNoForkDisplacesAWaitingSpend(t *testing.T) {
	w, ada, d, shop := released(t)
	twin, sibling := d.backup(), ada.phones[1]
	sibling.sync(900)
	d.pay(shop, 800)
	equal(t, w.apply(d.HandIn(0, 1)).Code, p.NoCredit)
	twin.pay(shop, 1)
	equal(t, w.apply(twin.HandIn(0, 1)).Code, p.Forked)
	sibling.surrender()
	sibling.sync(1000)
	equal(t, sibling.grant.Allowance, 200)
	equal(t, w.apply(d.HandIn(0, 1)).Code, p.OK)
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

func TestShowingAWaitingSpendAgainNeverLowersWhatIsOwedAndSeldomChangesAnything(t *testing.T) {
	w, ada, d, shop := released(t)
	sibling := ada.phones[1]
	sibling.sync(1000)
	d.pay(shop, 100)
	d.pay(shop, 700)
	w.apply(d.HandIn(0, 2))
	for _, c := range []struct {
		after   p.Period
		through uint64
		changes int
	}{{hour, 2, 0}, {hour, 1, 0}, {coop.Charter.ClaimWindow / 2, 1, 1}} {
		w.wait(c.after)
		equal(t, w.apply(d.HandIn(0, c.through)).Code, p.NoCredit)
		equal(t, len(w.last.Block.Commands), c.changes)
		equal(t, w.view(ada.id).Devices[0].Owed, 800)
	}
	sibling.surrender()
	sibling.sync(1000)
	equal(t, sibling.grant.Allowance, 200)
	w.apply(sibling.releasing(2, 0))
	d.pay(shop, 1)
	equal(t, w.apply(d.HandIn(0, 3)).Code, p.OK)
	equal(t, w.view(ada.id).Devices[0].Owed, 0)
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
