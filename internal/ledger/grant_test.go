package ledger_test

import (
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

func (w *world) fund(limit p.Amount) {
	equal(w, w.order(p.Action{Kind: p.SetLimit, Account: p.Reserve, Amount: limit}).Code, p.OK)
}

func TestAnExpiredGrantStaysInEscrowAndBacksItsSpendsForEver(t *testing.T) {
	w, ada, d, shop := market(t)
	d.pay(shop, 900)
	w.wait(26 * fixture.Lifetime)
	equal(t, ada.phones[1].sync(1000), p.NoCredit)
	equal(t, w.view(ada.id).Held, 1000)

	w.fund(1000)
	equal(t, d.sync(1000), p.OK)
	equal(t, w.view(shop.id).Balance, 900)
	equal(t, d.grant.Allowance, 100)
	equal(t, w.view(ada.id).Held, 0)
	equal(t, w.view(ada.id).Advanced, 0)
}

func TestAHoldThatSomethingRestsOnMustBeSurrendered(t *testing.T) {
	for name, action := range map[string]p.Action{
		"an advance":      {Kind: p.SetAdvanceCap, Amount: 1},
		"a lowered limit": {Kind: p.SetLimit, Amount: 999},
		"a lowered cap":   {Kind: p.CapDevice, Amount: 999},
	} {
		t.Run(name, func(t *testing.T) {
			w, ada, d, _ := market(t)
			if action.Account = ada.id; action.Kind == p.CapDevice {
				action.Device = d.Device
			}
			equal(t, w.order(action).Code, p.OK)
			w.wait(3 * fixture.Lifetime)
			if action.Kind == p.SetAdvanceCap {
				w.fund(1)
				ada.phones[1].sync(0)
			}
			equal(t, d.sync(0), p.Held)
			d.surrender()
			equal(t, d.sync(1000), p.OK)
			equal(t, d.grant.Allowance, 999)
		})
	}
}

func TestAHoldThatJustFitsItsCapIsRenewed(t *testing.T) {
	w, d, _, _ := capped(t)
	w.wait(fixture.Lifetime)
	equal(t, d.sync(2000), p.OK)
}

func TestACopyOfAnOldRequestNeitherRenewsAHoldNorHasItSurrendered(t *testing.T) {
	w, ada, d, _ := market(t)
	old := d.request(0)
	d.send(old)
	w.wait(2 * fixture.Lifetime)
	equal(t, d.send(old), p.StaleRequest)
	equal(t, w.view(ada.id).Held, 1000)
}

func TestTheReserveLendsNothingAgainAboveALimitThatWasLoweredMeanwhile(t *testing.T) {
	w, ada, d, _ := market(t)
	bob := w.open(1000, 2)
	bob.phones[0].sync(1000)
	w.fund(300)
	w.wait(3 * fixture.Lifetime)
	ada.phones[1].sync(1000)
	w.fund(100)
	d.surrender()
	d.sync(0)
	equal(t, w.view(ada.id).Advanced, 0)
	bob.phones[1].sync(1000)
	equal(t, w.view(bob.id).Advanced, 100)
}

func TestAdvancesStayWithinTheReservesLimitThoughItIsLoweredOrPaidInto(t *testing.T) {
	w, ada, _, _ := market(t)
	donor := w.open(5000, 1).phones[0]
	donor.sync(0)
	donor.Add(fixture.Spend(p.Reserve, 5000))
	donor.sync(0)
	w.wait(3 * fixture.Lifetime)
	for _, step := range [][2]p.Amount{{0, 0}, {100, 100}, {50, 100}, {300, 300}} {
		w.fund(10_000)
		w.fund(step[0])
		w.restart()
		ada.phones[1].sync(1000)
		equal(t, w.view(ada.id).Advanced, step[1])
		equal(t, fixture.Must(w.Overview(w.Height())).ReserveFree, 0)
	}
}

func TestAGrantMadeInAStaleBlockLastsAWholeLifetime(t *testing.T) {
	w, ada, _, _ := market(t)
	w.apply()
	w.now = w.now.Add(3 * fixture.Lifetime) // the outage that the block's time did not show
	w.apply()
	w.wait(fixture.Lifetime - 2)
	equal(t, w.view(ada.id).Held, 0)
	w.wait(1)
	equal(t, w.view(ada.id).Held, 1000)
}

func TestAnAdvanceWaitsForTheClaimWindowTheReserveAndANeed(t *testing.T) {
	w, ada, _, _ := market(t)
	sibling := ada.phones[1]
	w.fund(300)
	w.wait(2*fixture.Lifetime - 1)
	equal(t, sibling.sync(1000), p.NoCredit)

	w.wait(0)
	equal(t, sibling.sync(1000), p.OK)
	equal(t, sibling.grant.Allowance, 300) // all that the reserve has
	w.fund(10_000)
	sibling.sync(0)
	equal(t, w.view(ada.id).Advanced, 300) // it did not ask for more
	sibling.sync(1000)
	equal(t, w.view(ada.id).Advanced, 500) // half of the limit
	w.order(p.Action{Kind: p.SetAdvanceCap, Account: ada.id, Amount: 5000})
	sibling.sync(5000)
	equal(t, w.view(ada.id).Advanced, 1000) // the hold
	equal(t, w.view(ada.id).Held, 1000)
	equal(t, w.view(p.Reserve).Balance, -1000)
}

func TestAnAdvanceIsRepaidBeforeAnyNewGrant(t *testing.T) {
	w, ada, d, shop := market(t)
	sibling := ada.phones[1]
	d.pay(shop, 800)
	w.fund(10_000)
	w.wait(2*fixture.Lifetime + 10)
	sibling.sync(500)
	sibling.pay(shop, 500)
	sibling.sync(0)

	d.surrender()
	equal(t, d.sync(1000), p.NoCredit)
	equal(t, w.view(shop.id).Balance, 1300)
	equal(t, w.view(ada.id).Advanced, 300)

	till := shop.phones[0]
	till.sync(350)
	till.pay(ada, 350)
	till.sync(0)
	equal(t, d.sync(1000), p.OK)
	equal(t, d.grant.Allowance, 50)
	equal(t, w.view(p.Reserve).Balance, 0)
}

func TestALoweredLimitTakesHoldAsEscrowDrains(t *testing.T) {
	w, ada, d, shop := market(t)
	w.order(p.Action{Kind: p.SetLimit, Account: ada.id, Amount: 100})
	equal(t, w.view(ada.id).Limit, 1000)
	d.pay(shop, 400)
	d.surrender()
	equal(t, d.sync(1000), p.NoCredit)
	equal(t, w.view(ada.id).Limit, 400)

	till := shop.phones[0]
	till.sync(350)
	till.pay(ada, 350)
	till.sync(0)
	equal(t, w.view(ada.id).Limit, 100)
	d.sync(1000)
	equal(t, d.grant.Allowance, 50)
}

func TestTheReserveLendsOnlyForWhatADeviceLacksAndMayCarry(t *testing.T) {
	// The hold is 1000, the sibling carries 100, and 100 is free.
	for name, c := range map[string]struct{ want, cap, advanced p.Amount }{
		"it has enough":      {200, 5000, 0},
		"it wants one more":  {201, 5000, 600},
		"its cap is too low": {5000, 200, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w, ada, _, _ := market(t)
			sibling := ada.phones[1]
			w.order(p.Action{Kind: p.SetLimit, Account: ada.id, Amount: 1200})
			w.order(p.Action{Kind: p.CapDevice, Account: ada.id, Device: sibling.Device, Amount: c.cap})
			w.wait(2 * fixture.Lifetime)
			sibling.sync(100)
			w.fund(10_000)
			sibling.sync(c.want)
			equal(t, w.view(ada.id).Advanced, c.advanced)
		})
	}
}

func TestALoweredLimitTakesHoldBeforeAnAdvanceIsRepaid(t *testing.T) {
	w, ada, d, _ := market(t)
	w.fund(300)
	w.wait(2 * fixture.Lifetime)
	ada.phones[1].sync(300)
	w.fund(100)
	limit, free := w.Reserve()
	equal(t, [2]p.Amount{limit, free}, [2]p.Amount{300, 0})
	w.order(p.Action{Kind: p.SetLimit, Account: ada.id, Amount: 100})
	d.surrender()
	d.sync(0)
	v := w.view(ada.id)
	equal(t, [2]p.Amount{v.Limit, v.Advanced}, [2]p.Amount{100, 200})
	equal(t, fixture.Must(w.Accounts(&p.Query{Height: w.Height(), Only: p.OnlyHeld})).Accounts[0].Account, ada.id)
}
