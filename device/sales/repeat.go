package sales

import (
	"cmp"
	"math"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// justNow is how long a member may still doubt that a payment went through, and make it again by mistake.
const justNow = protocol.Period(time.Hour / time.Millisecond)

// Repeats returns the payment that an entry seems to repeat, or nil. That is one of the same amount to the same payee within the last hour.
// Its note and its request may differ, since a seller who saw no receipt makes a new request.
func (t *Table) Repeats(e protocol.Entry) *Payment {
	// It is asked at every payment, so it looks only as far back as a wrong time zone could date one.
	return t.lastPaid(e.To, t.Now.Add(-justNow), min(t.Wall, t.Now).Add(-27*justNow), func(p *Payment) bool {
		nextPart := p.Request != "" && p.Request == FirstRef(e.Ref)
		return p.Amount == e.Amount && p.RefundOf == e.Refund && !nextPart
	})
}

// LastPaid returns the account's latest payment to a payee, from a time of the ledger's on, that has not come back and that passes a test. It returns nil if there is none.
func (t *Table) LastPaid(to protocol.AccountID, since protocol.Time, passes func(*Payment) bool) *Payment {
	return t.lastPaid(to, since, 0, passes)
}

// lastPaid looks at the rows whose payers dated them from some time on.
func (t *Table) lastPaid(to protocol.AccountID, since, dated protocol.Time, passes func(*Payment) bool) (last *Payment) {
	effort := 2000
	for s := range t.between(Key{Date: dateOf(dated)}, Key{lastDate, math.MaxUint64}, -1, &to) {
		if isCharge(s) && s.From == t.Account && t.judge(s).Listed { // It stands for a spend that the device may never see.
			spend, _ := t.spendOf(s)
			s = cmp.Or(spend, s)
		}
		if v := t.judge(s); s.Kind == protocol.MovedBySpend && !v.Hidden && v.Progress != Refused && t.madeAt(s) >= since {
			p := t.describe(s, v)
			if p.Made = t.madeAt(s); passes(p) {
				last, since = p, p.Made+1
			}
		}
		if effort--; effort == 0 {
			break
		}
	}
	return last
}

// madeAt estimates when a spend was made, in the ledger's time. That is its payer's date, if that falls between its grant and its confirmation,
// and otherwise the latest that it can have been.
func (t *Table) madeAt(s *Sale) protocol.Time {
	latest := t.Now
	if s.Has(Listed) {
		latest = s.Line.At
	}
	earliest := cmp.Or(s.GrantedAt, latest.Add(-2*t.Roster.Committee().GrantLifetime))
	believed := func(date protocol.Time) protocol.Time {
		if date < earliest.Add(-ShowWithin) || date > latest.Add(ShowWithin) {
			return 0
		}
		return date
	}
	date := protocol.Time(min(s.Time, lastDate) * 1000)
	made := believed(date)
	if s.Device == t.Device { // its clock may have been as wrong then as it is now
		made = max(made, believed(date+t.Now-t.Wall))
	}
	return cmp.Or(made, latest)
}
