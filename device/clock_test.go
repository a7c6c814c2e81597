package device

import (
	"math/rand/v2"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAGrantLastsOneLifetimeFromItsRequestWhateverTheDate(t *testing.T) {
	for _, offset := range []time.Duration{0, 3000 * day, -3000 * day, -40000 * day} {
		c := ledgertest.New(t)
		p := newAccount(t, c, 1000, 1)[0]
		p.offset = offset
		answer := p.ask()
		c.Pass(day)
		fixture.Must(p.Adopt(answer))
		c.Pass(lifetime - day - time.Second)
		p.pay(p, 1)
		c.Pass(time.Second)
		p.expectRefusal(1, GrantExpired)
	}
}

// The device cannot tell these two apart. Finding signal is just when a clock is put right.
func TestAGrantEndsWithTheLedgersIfItsRequestWasSlowOrTheClockWasPutRightMeanwhile(t *testing.T) {
	for _, slow := range []time.Duration{0, day} {
		c := ledgertest.New(t)
		p := newAccount(t, c, 1000, 1)[0]
		p.setClock(-slow)
		offer := fixture.Must(p.Ask(0))
		c.Pass(day - slow)
		p.setClock(0)
		fixture.Must(p.Adopt(c.Confirm(offer.Command)))
		c.Pass(lifetime - time.Second)
		p.pay(p, 1)
		c.Pass(time.Second)
		p.expectRefusal(1, GrantExpired)
	}
}

const year = 365 * day

// setClock sets the phone's clock, has the phone see it, and restarts it.
func (p *phone) setClock(offset time.Duration) {
	p.offset = offset
	fixture.Must(p.Status())
	p.restart()
}

func TestAClockPutRightCostsAGrantNothingAndItStillExpires(t *testing.T) {
	reset := -fixture.Founded.Std().Sub(time.Unix(0, 0)) // to 1970
	// The first offset is the clock's at the sync.
	for name, offsets := range map[string][]time.Duration{
		"a flat battery":                 {0, reset},
		"two flat batteries":             {0, reset, 0, reset},
		"put right by stages":            {0, reset, -30 * year, -200 * day, -3 * day},
		"far ahead":                      {0, 10 * year},
		"ahead by stages":                {0, 5 * day, 10 * day, 15 * day},
		"ahead, and then a flat battery": {0, year, reset},
		"in 1970 at the sync":            {reset},
		"in 1970 at the sync, by stages": {reset, -40 * year, -20 * year, -100 * day},
		"days slow at the sync":          {-3 * day},
		"years ahead at the sync":        {10 * year},
	} {
		t.Run(name, func(t *testing.T) {
			c := ledgertest.New(t)
			p := newAccount(t, c, 1000, 1)[0]
			p.setClock(offsets[0])
			p.sync()
			for _, offset := range append(offsets[1:], 0) {
				p.setClock(offset)
			}
			if ahead := p.ledgerTime().Std().Sub(c.Now()); ahead.Abs() > time.Second {
				t.Errorf("its idea of the ledger's time is %v ahead", ahead)
			}
			c.Pass(lifetime - time.Second)
			p.expectRemaining(1000)
			c.Pass(2 * time.Second)
			p.expectRefusal(1, GrantExpired)
		})
	}
}

func TestNoHistoryOfTheClockOrOfFailedSyncsLowersWhatARightClockCanPay(t *testing.T) {
	offsets := []time.Duration{0, 3 * day, -20 * day, 20 * day, -57 * year, 40 * year}
	for seed := range uint64(100) {
		c, rng := ledgertest.New(t), rand.New(rand.NewPCG(seed, 0))
		p := newAccount(t, c, 1000, 1)[0]
		p.setClock(offsets[rng.IntN(len(offsets))])
		p.sync()
		for range 13 {
			p.setClock(offsets[rng.IntN(len(offsets))])
			fixture.Must(p.Ask(0))
			c.Pass(time.Duration(rng.Int64N(int64(day))))
		}
		p.setClock(0)
		p.expectRemaining(1000)
	}
}

func TestAClockPutOnlyNearlyRightCostsAGrantNothing(t *testing.T) {
	c, payer, _ := newPair(t)
	payer.setClock(-50 * year)
	payer.setClock(-time.Hour) // which is before the sync
	c.Pass(time.Minute)
	payer.expectRemaining(1000)
}

func TestAClockPutRightWhileASyncIsInFlightCostsAGrantNothing(t *testing.T) {
	for _, habit := range []time.Duration{0, year} {
		c := ledgertest.New(t)
		p := newAccount(t, c, 1000, 1)[0]
		p.setClock(habit)
		p.sync()
		p.setClock(-50 * year)
		answer := p.ask()
		p.setClock(habit)
		fixture.Must(p.Adopt(answer))
		p.expectRemaining(1000)
	}
}

func TestAGrantRenewedWhileTheClockIsSetLastsALifetimeOfItsOwn(t *testing.T) {
	c, payer, _ := newPair(t)
	c.Pass(lifetime - day)
	payer.setClock(-50 * year)
	answer := payer.ask()
	payer.setClock(0)
	payer.setClock(-49 * year)
	fixture.Must(payer.Adopt(answer))
	payer.setClock(0)
	c.Pass(lifetime - time.Second)
	payer.expectRemaining(1000)
	c.Pass(2 * time.Second)
	payer.expectRefusal(1, GrantExpired)
}

func TestASlowAnswerDoesNotAgeTheGrantOfAClockThatIsThenPutRight(t *testing.T) {
	c, payer, _ := newPair(t)
	payer.setClock(-50 * year)
	answer := payer.ask()
	c.Pass(10 * day)
	fixture.Must(payer.Adopt(answer))
	payer.setClock(0)
	if status := fixture.Must(payer.Status()); status.Expired {
		t.Errorf("a grant of ten days has expired: %+v", status)
	}
}

func TestASlowClockThatIsPutRightAfterASlowRequestEndsItsGrantWithTheLedgers(t *testing.T) {
	c, payer, _ := newPair(t)
	payer.setClock(-19 * year)
	offer := fixture.Must(payer.Ask(0))
	c.Pass(lifetime / 2)
	answer := c.Confirm(offer.Command)
	c.Pass(lifetime / 5)
	fixture.Must(payer.Adopt(answer))
	payer.setClock(-43 * year)
	payer.setClock(0)
	c.Pass(answer.Result.Standing.Expires.Std().Sub(c.Now()) - time.Second)
	payer.expectRemaining(1000)
	c.Pass(time.Second)
	payer.expectRefusal(1, GrantExpired)
}

func TestAClockThatIsWrongAndLeftSoStillCountsTheDays(t *testing.T) {
	for _, offsets := range [][2]time.Duration{{0, -50 * year}, {-3 * day, -3 * day}} {
		c := ledgertest.New(t)
		p := newAccount(t, c, 1000, 1)[0]
		p.setClock(offsets[0])
		p.sync()
		p.setClock(offsets[1])
		for range lifetime / day {
			p.expectRemaining(1000)
			c.Pass(day)
			p.restart()
		}
		p.expectRefusal(1, GrantExpired)
	}
}

func TestAFlatBatteryRevivesNoExpiredGrant(t *testing.T) {
	c, payer, _ := newPair(t)
	c.Pass(lifetime - time.Second)
	payer.expectRemaining(1000)
	c.Pass(time.Second)
	payer.expectRemaining(0) // only looked at, and only a second after the last write
	payer.offset = -50 * year
	payer.restart()
	payer.expectRefusal(1, GrantExpired)
}

func TestAClockThatJumpsAheadBlocksOnlyUntilTheNextSync(t *testing.T) {
	_, payer, shop := newPair(t)
	payer.pay(shop, 100)
	payer.offset = 2 * lifetime
	payer.expectRefusal(1, GrantExpired)
	payer.sync()
	payer.expectRemaining(900)
}

func TestADeviceBackAfterAYearHasItsSpendsConfirmedAndANewGrantAtOnce(t *testing.T) {
	c, payer, shop := newPair(t)
	payer.pay(shop, 100)
	c.Pass(365 * day)
	payer.sync()
	shop.expectBalance(100)
	payer.expectRemaining(900)
}

func TestADeviceWithASlowClockSurrendersWhenToldThatItsGrantIsHeld(t *testing.T) {
	c, payer, _ := newPair(t)
	c.Order(protocol.Action{Kind: protocol.SetLimit, Account: payer.Account, Amount: 600})
	c.Pass(2 * lifetime)
	payer.offset = -2 * lifetime
	held := payer.ask()
	fixture.WantCode(t, held.Result.Code.Err(), protocol.Held)
	fixture.Must(payer.Adopt(held))
	payer.expectRemaining(0)
	// The same news again must not undo the new request, before or after it is answered.
	for _, f := range []*protocol.Confirmation{held, payer.ask(), held} {
		fixture.Must(payer.Adopt(f))
	}
	payer.expectRemaining(600)
}

func TestLateNewsOfAHoldDoesNotUndoItsRenewal(t *testing.T) {
	c, payer, _ := newPair(t)
	c.Order(protocol.Action{Kind: protocol.SetLimit, Account: payer.Account, Amount: 600})
	c.Pass(2 * lifetime)
	held := payer.ask()
	c.Order(protocol.Action{Kind: protocol.SetLimit, Account: payer.Account, Amount: 1000})
	payer.sync()
	fixture.Must(payer.Adopt(held))
	payer.expectRemaining(1000)
}

func TestARefusedRequestRenewsNothing(t *testing.T) {
	c, payer, _ := newPair(t)
	c.Order(protocol.Action{Kind: protocol.Pause, Account: payer.Account})
	c.Pass(lifetime - day)
	payer.sync()
	payer.expectRemaining(1000)
	c.Pass(day)
	payer.expectRefusal(1, GrantExpired)
}

func TestAStopwatchShowsTheLeastTimeThatItsReadingsAllow(t *testing.T) {
	const hour, life = minLag, 100 * minLag
	// The event is at 0 by the wall clock, and at lag by the ledger's.
	for name, c := range map[string]struct {
		lag      protocol.Period
		readings []protocol.Period
		want     protocol.Period
	}{
		"a lag too small to count":     {hour - 1, []protocol.Period{2 * hour}, 2 * hour},
		"a lag that is made up":        {hour, []protocol.Period{2 * hour}, hour},
		"a step of half the lag":       {10 * hour, []protocol.Period{5 * hour, 9 * hour, 12 * hour}, 2 * hour},
		"steps of less":                {10 * hour, []protocol.Period{4 * hour, 8 * hour, 12 * hour}, 12 * hour},
		"a step back":                  {10 * hour, []protocol.Period{4 * hour, 3 * hour, 7 * hour, 11 * hour}, hour},
		"put right by stages":          {10 * hour, []protocol.Period{-50 * hour, -10 * hour, 9 * hour}, 9 * hour},
		"put nearly right":             {0, []protocol.Period{-50 * hour, -9 * hour}, 0},
		"still far behind, and moving": {0, []protocol.Period{-50 * hour, -10 * hour}, 40 * hour},
	} {
		w, from := stopwatch{Time: protocol.Time(c.lag)}, protocol.Time(0)
		for _, to := range c.readings {
			w.follow(from, protocol.Time(to), life)
			from = protocol.Time(to)
		}
		if w.Elapsed != c.want {
			t.Errorf("%s: it shows %v", name, w.Elapsed.Std())
		}
	}
}

func TestAnAnswerThatIsALifetimeLateBringsNoLiveGrant(t *testing.T) {
	for _, hadOne := range []bool{false, true} {
		c := ledgertest.New(t)
		p := newAccount(t, c, 1000, 1)[0]
		if hadOne {
			p.sync()
			c.Pass(day)
		}
		answer := p.ask()
		expires := c.Now().Add(lifetime)
		c.Pass(lifetime + time.Hour)
		if s := fixture.Must(p.Adopt(answer)); !s.Expired || s.Expires.Sub(expires).Abs() > time.Second {
			t.Errorf("it has %+v", s)
		}
	}
}

func TestALateAnswerDoesNotPutTheLedgersTimeBack(t *testing.T) {
	c, payer, _ := newPair(t)
	late := payer.ask()
	c.Pass(day)
	payer.sync()
	if fixture.Must(payer.Adopt(late)); payer.ledgerTime() != protocol.TimeOf(c.Now()) {
		t.Errorf("it takes the time for %v", payer.ledgerTime().Std())
	}
}

func TestARenewalThatIsSlowToArriveStillCountsFromItsOwnRequest(t *testing.T) {
	c, payer, _ := newPair(t)
	c.Pass(lifetime - 2*day)
	answer := payer.ask()
	c.Pass(day)
	fixture.Must(payer.Adopt(answer))
	c.Pass(lifetime - day - time.Second)
	payer.expectRemaining(1000)
	c.Pass(time.Second)
	payer.expectRemaining(0)
}

func TestAnAnswerThatOnlyRestatesAGrantStillMovesItsTip(t *testing.T) {
	c, payer, shop := newPair(t)
	payer.pay(shop, 1)
	fixture.Must(payer.Adopt(c.Confirm(fixture.Must(payer.Report()).Command)))
	if since := fixture.Must(ParseReceipt(payer.pay(shop, 1).Receipt)).Payment.Since; since != 1 {
		t.Errorf("its receipts still carry every entry since %d", since)
	}
}

// The two phones read the very same dates, and only one has a live grant.
func TestASlowClockIsPointedOutAndSoIsAGrantThatItCannotJudge(t *testing.T) {
	for _, putRight := range []time.Duration{0, 10 * day} {
		c := ledgertest.New(t)
		p := newAccount(t, c, 1000, 1)[0]
		p.setClock(-10 * day)
		p.sync()
		if s := fixture.Must(p.Status()); s.Slow.Round(time.Hour) != 10*day || s.MayHaveExpired {
			t.Fatalf("after a sync it has %+v", s)
		}
		c.Pass(lifetime + 9*day - putRight)
		p.offset += putRight
		if s := fixture.Must(p.Status()); !s.MayHaveExpired || s.Remaining != 1000 {
			t.Fatalf("after a wait it has %+v", s)
		}
		p.sync()
		if s := fixture.Must(p.Status()); s.MayHaveExpired || (s.Slow == 0) != (putRight > 0) {
			t.Fatalf("after the next sync it has %+v", s)
		}
	}
}

// The clock is set after the grant, and a sync that renews nothing shows how it stands. The two phones of each
// pair read the very same dates, and only one has a live grant. So both pay, and both warn.
func TestASyncThatRenewsNothingStillShowsThatAGrantMayHaveExpired(t *testing.T) {
	for _, offsets := range [][2]time.Duration{{0, -20 * day}, {20 * day, 0}} {
		for _, setAhead := range []time.Duration{0, 17 * day} {
			c := ledgertest.New(t)
			p := newAccount(t, c, 1000, 1)[0]
			p.setClock(offsets[0])
			p.sync()
			p.setClock(offsets[1])
			c.Pass(time.Minute)
			c.Order(protocol.Action{Kind: protocol.Pause, Account: p.Account})
			p.sync()
			if s := fixture.Must(p.Status()); s.MayHaveExpired {
				t.Errorf("%v: after the sync it has %+v", offsets, s)
			}
			c.Pass(17*day - setAhead)
			p.setClock(offsets[1] + setAhead)
			if s := fixture.Must(p.Status()); !s.MayHaveExpired || s.Remaining != 1000 {
				t.Errorf("%v, set %v ahead: it has %+v", offsets, setAhead, s)
			}
		}
	}
}

func TestARightClockBringsNoWarningAfterASyncThatRenewsNothing(t *testing.T) {
	c, payer, _ := newPair(t)
	c.Order(protocol.Action{Kind: protocol.Pause, Account: payer.Account})
	c.Pass(lifetime / 2)
	payer.sync()
	c.Pass(lifetime/2 - time.Second)
	if s := fixture.Must(payer.Status()); s.MayHaveExpired || s.Remaining != 1000 {
		t.Errorf("it has %+v", s)
	}
}

func TestAClockThatIsPutRightTwiceDoesNotCountHowStaleItsGrantsBlockWas(t *testing.T) {
	on := func(days time.Duration) protocol.Time { return fixture.Founded.Add(protocol.PeriodOf(days * day)) }
	w := stopwatch{Wall: on(400), Time: on(0)} // it was truly day 8
	readings := []time.Duration{400, 8, 16, 36, 16}
	for i, to := range readings[1:] {
		w.follow(on(readings[i]), on(to), protocol.PeriodOf(lifetime))
	}
	if w.Elapsed.Std() != 8*day {
		t.Fatalf("it shows %v", w.Elapsed.Std())
	}
}

// The customer's grant is signed by 2f+1 nodes, and dated after the shop's own has expired.
func TestACertifiedTimeInAReceiptEndsAnExpiredGrant(t *testing.T) {
	c, shop, _ := newPair(t)
	c.Pass(2 * lifetime)
	shop.offset = -2*lifetime + time.Hour // its clock has stood still
	customer := newAccount(t, c, 1000, 1)[0]
	customer.sync()
	fixture.Must(shop.Receive(customer.pay(shop, 1).Receipt))
	shop.expectRefusal(1, GrantExpired)
}

func TestACertifiedTimeInAReceiptShowsThatAnotherHasExpired(t *testing.T) {
	c, payer, shop := newPair(t)
	old := payer.pay(shop, 1).Receipt
	c.Pass(2 * lifetime)
	shop.offset = -2*lifetime + time.Hour
	customer := newAccount(t, c, 1000, 1)[0]
	customer.sync()
	fixture.Must(shop.Receive(customer.pay(shop, 1).Receipt))
	shop.expectPending(old, ReceiptExpired)
}
