package ledger_test

import (
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// snapshot returns what puts the world back to how it is now.
func (w *world) snapshot() (rollBack func()) {
	was, replica := w.Clone(), w.replica.Clone()
	return func() { w.Ledger, w.replica = was.Clone(), replica.Clone() }
}

// candid is a request that says what it builds on, as a real device's does.
func (d *phone) candid(basis p.Basis) []byte {
	d.requests++
	return d.Sync(d.grant.Tip+1, d.Last(), p.Request{Number: d.requests, Basis: basis})
}

// lostRefill has a device win 1,000 in a history that is then lost, and spend it.
func lostRefill(t *testing.T, spendsBefore int) (w *world, ada *household, d *phone, shop *household) {
	w = newWorld(t)
	ada, shop = w.open(0, 1), w.open(0, 0)
	d = ada.phones[0]
	equal(t, d.sync(0), p.NoCredit)
	w.order(p.Action{Kind: p.SetLimit, Account: ada.id, Amount: 5000})
	rollBack := w.snapshot()
	d.sync(2000)
	for range spendsBefore {
		d.pay(shop, 1)
	}
	d.sync(2000)
	d.pay(shop, 1000)
	rollBack()
	return w, ada, d, shop
}

func TestALedgerThatHasLostAGrantBarsNobodyForUsingIt(t *testing.T) {
	for name, test := range map[string]struct {
		spendsBefore int
		command      func(*phone) []byte
		want         p.Code
	}{
		"a sync": {0, func(d *phone) []byte {
			return d.candid(p.Basis{Request: d.grant.Request, Allowance: d.grant.Allowance})
		}, p.Ahead},
		"a hand-in":                      {0, func(d *phone) []byte { return d.HandIn(0, 1) }, p.Ahead},
		"a hand-in that follows a spend": {1, func(d *phone) []byte { return d.HandIn(1, 2) }, p.Gap},
	} {
		t.Run(name, func(t *testing.T) {
			w, ada, d, shop := lostRefill(t, test.spendsBefore)
			equal(t, w.apply(test.command(d)).Code, test.want)
			equal(t, w.view(ada.id).Devices[0].Barred, p.OK)
			equal(t, w.view(ada.id).Escrow+w.view(shop.id).Balance, 0)
		})
	}
}

// The ledger then knows the request's number, as it also would if a liar had replayed it for less.
func TestADeviceThatRejoinsWinsWhatItHasAlreadyPaid(t *testing.T) {
	w, ada, d, shop := lostRefill(t, 0)
	basis := p.Basis{Request: 1, Allowance: 1000}
	equal(t, d.send(d.candid(basis)), p.Ahead)
	equal(t, d.send(d.candid(basis)), p.OK)
	equal(t, w.view(shop.id).Balance, 1000)
	equal(t, w.view(ada.id).Devices[0].Barred, p.OK)
}

func TestADeviceThatContradictsItselfIsStillBarred(t *testing.T) {
	for name, cheat := range map[string]func(*phone) []byte{
		"beyond its own basis": func(d *phone) []byte { return d.candid(p.Basis{Allowance: 999}) },
		"with a false total": func(d *phone) []byte {
			d.Add(fixture.Spend(1, 1))
			payment := d.Payment(0, 2)
			payment.Total = 1
			payment.Sign(coop.Ledger, d.Key)
			return p.Command{HandIn: payment}.Encode(coop.Ledger)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, ada, d, _ := lostRefill(t, 0)
			equal(t, w.apply(cheat(d)).Code, p.OverGrant)
			equal(t, w.view(ada.id).Devices[0].Barred, p.OverGrant)
		})
	}
}

func TestAReceiptBeyondTheEscrowIsBarredOnlyIfItContradictsItself(t *testing.T) {
	// Entry 1, for 600 of 1000, is confirmed. The receipt's tail follows the entry tailAfter.
	for name, c := range map[string]struct {
		tailAfter, since uint64
		spends           int
		each, total      p.Amount
		want             p.Code
	}{
		"a tail from before its grant":   {0, 1, 1, 600, 600, p.Ahead},
		"a full tail":                    {1, 0, p.MaxTailEntries + 1, 1, 1101, p.Ahead},
		"a short tail":                   {1, 0, 1, 600, 1200, p.OverGrant},
		"a short tail within the escrow": {1, 0, 1, 400, 1000, p.OK},
		"a grant from after the spend":   {0, 5, 1, 600, 600, p.OverGrant},
	} {
		t.Run(name, func(t *testing.T) {
			w, _, d, shop := market(t)
			d.pay(shop, 600)
			d.sync(1000)
			for range c.spends {
				d.pay(shop, c.each)
			}
			payment := d.Payment(c.tailAfter, d.Last())
			payment.Since, payment.Total = c.since, c.total
			payment.Sign(coop.Ledger, d.Key)
			equal(t, w.apply(p.Command{HandIn: payment}.Encode(coop.Ledger)).Code, c.want)
		})
	}
}

func TestADeviceThatRejoinsStillGetsWhatItAskedFor(t *testing.T) {
	_, _, d, _ := lostRefill(t, 0)
	equal(t, d.send(d.Sync(1, 1, p.Request{Number: 9, Demand: p.Demand{Want: 1234}, Basis: p.Basis{Request: 1, Allowance: 1000}})), p.Ahead)
	equal(t, d.grant.Allowance, 1234)
}

func TestTheTotalOfAReceiptWithACutTailMustCountWhatIsConfirmedToo(t *testing.T) {
	for total, want := range map[p.Amount]p.Code{1302: p.Ahead, 1301: p.OverGrant} {
		w, _, d, shop := market(t)
		other := w.open(1000, 1).phones[0]
		other.sync(1000)
		for _, each := range []*phone{d, other} {
			each.pay(shop, 100)
			each.sync(1000)
		}
		equal(t, d.grant.Meter == other.grant.Meter, false) // a payee cannot tell what either has spent
		d.pay(shop, 300)
		w.apply(d.HandIn(1, 2))
		for range p.MaxTailEntries + 1 {
			d.pay(shop, 2)
		}
		payment := d.Payment(2, d.Last())
		payment.Since, payment.Total, payment.Meter = 1, total, d.grant.Meter
		payment.Sign(coop.Ledger, d.Key)
		equal(t, w.apply(p.Command{HandIn: payment}.Encode(coop.Ledger)).Code, want)
	}
}

func TestAHoldThatWaitingSpendsNeedIsRenewedThoughTheAccountHasAnAdvance(t *testing.T) {
	w := newWorld(t)
	w.fund(1000)
	ada, shop := w.open(1000, 2), w.open(0, 0)
	drowned, d := ada.phones[0], ada.phones[1]
	drowned.sync(950)
	w.wait(2 * fixture.Lifetime)
	d.sync(100)
	equal(t, w.view(ada.id).Advanced > 0, true)
	w.order(p.Action{Kind: p.SetLimit, Account: ada.id, Amount: 1100})
	w.wait(fixture.Lifetime)
	d.pay(shop, 400) // from a grant that was lost,
	d.pay(shop, 400) // with one more that the account cannot afford yet
	basis := p.Basis{Request: 1, Allowance: 800}
	for range 2 {
		equal(t, d.send(d.candid(basis)), p.Ahead)
	}
	equal(t, w.view(shop.id).Balance, 400)
}

func TestALostDevicesSpendsWaitThoughFiveOthersHaveItsPlace(t *testing.T) {
	w := newWorld(t)
	ada, shop := w.open(1000, p.MaxDevices), w.open(0, 0)
	d := ada.phones[0]
	w.add(ada, d.Device)
	d.pay(shop, 1)
	equal(t, d.send(d.candid(p.Basis{Allowance: 1})), p.Ahead)
}
