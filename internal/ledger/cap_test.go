package ledger_test

import (
	"math/rand/v2"
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

const (
	hour p.Period = 60 * 60 * 1000
	day           = 24 * hour
)

// capped returns a phone that is capped at 2000 on a rich account, and has synced.
func capped(t *testing.T) (w *world, d *phone, setCap func(), shop *household) {
	w = newWorld(t)
	ada, shop := w.open(1e9, 1), w.open(0, 0)
	d = ada.phones[0]
	setCap = func() {
		equal(t, w.order(p.Action{Kind: p.CapDevice, Account: ada.id, Device: d.Device, Amount: 2000}, ada.recovery).Code, p.OK)
	}
	setCap()
	d.sync(1e9)
	equal(t, d.grant.Allowance, 2000)
	return w, d, setCap, shop
}

func TestAThiefTakesNoMoreThanTheCapInAny24Hours(t *testing.T) {
	for seed := range uint64(4) {
		w, d, setCap, shop := capped(t)
		rng, taken, total := rand.New(rand.NewPCG(seed, 0)), map[p.Time]p.Amount{}, p.Amount(0)
		for range 500 {
			switch n, left := rng.IntN(20), d.remaining(); {
			case n < 7 && left > 0:
				amount := min(left, p.Amount(1+rng.IntN(1500)))
				d.pay(shop, amount)
				taken[w.now], total = taken[w.now]+amount, total+amount
				if n == 0 {
					w.apply(d.HandIn(d.grant.Tip, d.Last()))
				}
			case n == 7 && left > 0:
				d.giveBack(left)
			case n == 8:
				d.surrender()
			case n == 9:
				setCap()
				w.restart()
			case n < 14:
				w.wait(p.Period(rng.Int64N(int64(9 * hour))))
			default:
				d.sync(1e9)
			}
			var today p.Amount
			for at, amount := range taken {
				if w.now < at.Add(day) {
					today += amount
				}
			}
			if today > 2000 {
				t.Fatalf("seed %d: %s in 24 hours", seed, today)
			}
		}
		if total < 10*2000 {
			t.Fatalf("seed %d: only %s in some 25 days", seed, total)
		}
	}
}

func TestACapCountsJustWhatItsOwnDeviceHasPaidInTheLastDay(t *testing.T) {
	w, d, _, shop := capped(t)
	bob := w.open(1e9, 1)
	other := bob.phones[0]
	setCap := func(amount p.Amount) {
		w.order(p.Action{Kind: p.CapDevice, Account: bob.id, Device: other.Device, Amount: amount})
	}
	setCap(500)
	for range 14 { // two payments a day count at once, and every slot is used again
		d.pay(shop, 100)
		d.sync(1e9)
		w.wait(14*hour - 1)
	}
	d.pay(shop, 100)
	d.sync(1e9)
	equal(t, d.grant.Allowance, 1800)
	other.sync(1e9)
	equal(t, other.grant.Allowance, 500)

	other.pay(shop, 500)
	setCap(200)
	equal(t, other.sync(1e9), p.CapReached)
	setCap(p.MaxAmount)
	equal(t, other.sync(1000), p.OK)
}

func TestASpendThatBouncesCountsAgainstACap(t *testing.T) {
	_, d, _, _ := capped(t)
	d.Add(fixture.Spend(999, 300)) // there is no such account
	equal(t, d.sync(1e9), p.OK)
	if d.grant.Tip != 1 || d.grant.Allowance != 1700 {
		t.Fatalf("a refill left %s of a cap of 20.00, with %d spend of 3.00 confirmed that day", d.grant.Allowance, d.grant.Tip)
	}
}

func TestAJumpOfTheLedgersTimeFreesOneCapAtMost(t *testing.T) {
	for jump := 365 * day; jump < 367*day; jump += 4 * hour { // into each slot
		w, d, _, shop := capped(t)
		d.pay(shop, 1500)
		d.sync(1e9)
		w.wait(0)
		d.pay(shop, 500)
		d.sync(1e9) // in the last block before the jump, so its day starts afterwards
		w.now = w.now.Add(jump)
		d.sync(1e9)
		equal(t, d.grant.Allowance, 1500)
		d.pay(shop, 1500)
		equal(t, d.sync(1e9), p.CapReached)
		w.wait(day - 2)
		equal(t, d.sync(1e9), p.CapReached)
		w.wait(1)
		d.sync(1e9)
		equal(t, d.grant.Allowance, 2000)
	}
}

// The device takes no advice. It renews its grant, and pays long after the one from before the cap would have expired.
func TestAGrantIsNotRenewedAboveACap(t *testing.T) {
	w, ada, d, shop := market(t)
	equal(t, w.order(p.Action{Kind: p.CapDevice, Account: ada.id, Device: d.Device, Amount: 200}, ada.recovery).Code, p.OK)
	for end := d.grant.Expires.Add(30 * day); w.now < end; w.wait(day) {
		d.sync(1000)
	}
	if w.now < d.grant.Expires && d.remaining() > 0 {
		d.pay(shop, d.remaining())
		d.sync(0)
	}
	if paid := w.view(shop.id).Balance; paid > 200 {
		t.Errorf("capped at 2.00, it paid %s at once", paid)
	}
}

// It lets the grant expire, and shows a spend that must wait, as if its hold were all needed.
func TestAWaitingSpendDoesNotRenewAGrantAboveACap(t *testing.T) {
	w, ada, d, shop := market(t)
	equal(t, w.order(p.Action{Kind: p.CapDevice, Account: ada.id, Device: d.Device, Amount: 200}, ada.recovery).Code, p.OK)
	expires := d.grant.Expires
	w.wait(60 * day)
	d.pay(shop, 5000)
	equal(t, d.send(d.candid(p.Basis{Allowance: 5000})), p.Ahead)
	if d.grant.Expires > expires.Add(day) {
		t.Fatal("it was renewed")
	}
}

func TestAGrantAboveACapIsHonouredAndIsRenewedOnceItFits(t *testing.T) {
	w, ada, d, shop := market(t)
	w.wait(day)
	equal(t, w.order(p.Action{Kind: p.CapDevice, Account: ada.id, Device: d.Device, Amount: 500}, ada.recovery).Code, p.OK)
	d.pay(shop, 100)
	request, granted := d.request(1000), d.grant.Granted
	for range 2 { // A copy that another node was given gets the same answer.
		equal(t, d.send(request), p.CapReached)
		equal(t, [3]p.Amount{w.view(shop.id).Balance, d.grant.Allowance, d.grant.Keep}, [3]p.Amount{100, 900, 400})
		equal(t, d.grant.Granted, granted)
	}
	expires := d.grant.Expires
	d.giveBack(500)
	equal(t, d.sync(1000), p.OK)
	equal(t, d.grant.Allowance, 400)
	equal(t, d.grant.Expires > expires, true)
}
