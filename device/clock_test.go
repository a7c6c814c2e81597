package device

import (
	"testing"
	"time"

	"ferrowmere.coop/tallyline/internal/fixture"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAGrantLastsOneLifetimeFromItsRequestWhateverTheDate(t *testing.T) {
	for _, offset := range []time.Duration{0, 3000 * day, -3000 * day, -40000 * day} {
		c := ledgertest.New(t)
		p := newAccount(t, c, 1000, 1)[0]
		p.offset = offset
		offer := fixture.Must(p.Ask(0))
		c.Pass(day)
		fixture.Must(p.Adopt(c.Confirm(offer.Command)))
		c.Pass(lifetime - day - time.Second)
		p.pay(p, 1)
		c.Pass(time.Second)
		p.expectRefusal(1, GrantExpired)
	}
}

func TestAClockSetBackRevivesNothing(t *testing.T) {
	c, payer, _ := newPair(t)
	c.Pass(lifetime - time.Second)
	payer.expectRemaining(1000)
	c.Pass(time.Second)
	payer.expectRemaining(0) // only looked at, and only a second after the last write
	payer.offset = -lifetime
	payer.restart()
	payer.expectRefusal(1, GrantExpired)
}

func TestAClockSetBackEveryDayStillCountsTheDays(t *testing.T) {
	c, payer, _ := newPair(t)
	for range lifetime / day {
		payer.expectRemaining(1000)
		c.Pass(day)
		payer.restart()
		payer.offset -= day
		payer.restart()
	}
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
