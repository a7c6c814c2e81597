package ledger_test

import (
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

func (w *world) setLimit(h *household, limit p.Amount) {
	equal(w, w.order(p.Action{Kind: p.SetLimit, Account: h.id, Amount: limit}).Code, p.OK)
}

// parcel returns a request that is carried.
func (d *phone) parcel(want p.Amount) []byte {
	d.requests++
	return d.Sync(d.grant.Tip+1, d.Last(), p.Request{Number: d.requests, Demand: p.Demand{Want: want}, Carried: true, Used: uint64(d.spent(d.Last()))})
}

// overtake pays somebody who hands the receipt in at once.
func (d *phone) overtake(to *household, amount p.Amount) {
	d.pay(to, amount)
	equal(d.w, d.w.apply(d.HandIn(0, d.Last())).Code, p.OK)
}

func TestNoRequestRenewsAGrantThatIsAboveALoweredLimit(t *testing.T) {
	w := newWorld(t)
	ada, shop := w.open(1000, 1), w.open(0, 1)
	phone := ada.phones[0]
	phone.sync(850)
	w.wait(0) // which dates the grant
	w.setLimit(ada, 50)
	expires := w.view(ada.id).Devices[0].Expires
	for _, request := range []p.Request{{Demand: p.Demand{Want: 850}}, {Demand: p.Demand{Need: 850}, Peak: 850}, {Fetch: 850}, {Fetch: 851}, {}} {
		w.wait(day)
		phone.requests++
		request.Number = phone.requests
		equal(t, phone.send(phone.Sync(1, 0, request)) != p.OK, true)
		equal(t, phone.grant.Granted, 1)
		equal(t, phone.grant.Expires, expires)
		equal(t, phone.grant.Allowance, 850)
		equal(t, phone.grant.Keep <= 50, true)
	}
	phone.pay(shop, 800) // The grant has not ended, and its spends are confirmed.
	equal(t, phone.sync(850), p.CapReached)
	equal(t, w.view(shop.id).Balance, 800)
	equal(t, phone.grant.Why, p.ForCredit)
}

func TestVersion4RenewsAGrantThatIsAboveALoweredLimit(t *testing.T) {
	underVersion(t, 4)
	w := newWorld(t)
	ada := w.open(1000, 1)
	ada.phones[0].sync(850)
	w.setLimit(ada, 50)
	equal(t, ada.phones[0].sync(850), p.OK)
	equal(t, ada.phones[0].grant.Granted, 2)
}

func TestTheGrantsThatAreRenewedFitTheLoweredLimitTogether(t *testing.T) {
	w := newWorld(t)
	ada := w.open(1000, 3)
	for _, d := range ada.phones {
		d.sync(300)
	}
	w.setLimit(ada, 400)
	for _, d := range ada.phones {
		if d.sync(300) == p.CapReached {
			d.giveBack(d.grant.Allowance - d.grant.Keep)
			equal(t, d.sync(300) != p.CapReached, true)
		}
		equal(t, d.grant.Granted, d.requests)
	}
	equal(t, w.view(ada.id).Escrow, 400)
}

func TestAnOlderRequestGetsNoAdviceOnALaterGrantButWhatTheLimitNeeds(t *testing.T) {
	w := newWorld(t)
	farm, buyer := w.open(0, 1), w.open(5000_00, 1).phones[0]
	buyer.sync(2000_00)
	buyer.pay(farm, 2000_00)
	buyer.sync(0)
	phone := farm.phones[0]
	early := phone.request(0)
	phone.peak = 500_00
	phone.sync(0)
	equal(t, phone.send(early), p.StaleRequest)
	equal(t, phone.grant.Keep, phone.grant.Allowance)

	w.order(p.Action{Kind: p.CapDevice, Account: farm.id, Device: phone.Device, Amount: 20_00})
	for _, raw := range [][]byte{early, phone.Sync(1, 0, p.Request{})} {
		phone.send(raw)
		equal(t, phone.grant.Keep, 20_00)
		equal(t, phone.grant.Why, p.ForCap)
	}
	w.order(p.Action{Kind: p.ReportLost, Account: farm.id, Device: phone.Device})
	phone.sync(0)
	equal(t, phone.grant.Keep, phone.grant.Allowance) // or its thief could tell the balance
}

func TestAnOvertakenParcelWinsItsRefill(t *testing.T) {
	w := newWorld(t)
	phone, shop := w.open(1000, 1).phones[0], w.open(0, 1)
	phone.sync(100)
	plain, first, second := phone.request(500), phone.parcel(500), phone.parcel(500)
	phone.overtake(shop, 30)
	equal(t, phone.send(plain), p.StaleRequest)
	for i, raw := range [][]byte{first, second} {
		w.restart()
		equal(t, phone.send(raw), p.OK)
		equal(t, phone.send(raw), p.OK) // a retry
		equal(t, phone.grant.Granted, uint64(3+i))
		equal(t, phone.grant.Allowance, 500)
		phone.overtake(shop, 1)
	}
}

func TestAnOvertakenParcelGivesBackJustWhatItSays(t *testing.T) {
	w := newWorld(t)
	ada, shop := w.open(1000, 1), w.open(0, 1)
	phone := ada.phones[0]
	phone.sync(850)
	phone.pay(shop, 5)
	w.setLimit(ada, 55)
	equal(t, phone.sync(850), p.CapReached)
	phone.giveBack(phone.grant.Allowance - phone.grant.Keep)
	parcel := phone.parcel(850)
	phone.overtake(shop, 10)
	equal(t, phone.send(parcel), p.OK)
	equal(t, phone.grant.Granted, phone.requests)
	equal(t, phone.grant.Allowance, 40)
}

func TestABackupsParcelWinsNothingOnceItsOriginalHasAskedFromLaterInTheLog(t *testing.T) {
	w := newWorld(t)
	phone, shop := w.open(1000, 1).phones[0], w.open(0, 1)
	phone.sync(100)
	backup := phone.backup()
	phone.pay(shop, 30)
	phone.sync(100)
	phone.overtake(shop, 1)
	backup.surrender()
	for range 3 {
		equal(t, w.apply(backup.parcel(500)).Code, p.StaleRequest)
		equal(t, len(w.last.Block.Commands), 0)
	}
}

func TestACarriedRequestAndANumberedPledgeTakeVersion5(t *testing.T) {
	underVersion(t, 4)
	w := newWorld(t)
	shop := w.open(0, 1)
	phone := shop.phones[0]
	for _, raw := range [][]byte{phone.parcel(1), p.Pledge{Device: phone.Device, Ref: aRequest, NextRequest: 1}.Sign(coop.Ledger, fixture.Key("phone"))} {
		_, err := coop.Verifier.Verify(raw)
		equal(t, p.CodeOf(err), p.NewerVersion)
	}
}
