package sales

import (
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// justNow is how long a member may still doubt that a payment went through, and make it again by mistake.
const justNow = protocol.Period(time.Hour / time.Millisecond)

// Repeats returns the payment that an entry seems to repeat, or nil. That is one of the same amount to the same payee within the last hour.
// Its note and its request may differ, since a seller who saw no receipt makes a new request.
func (t *Table) Repeats(e protocol.Entry) *Payment {
	return t.LastPaid(e.To, t.Wall.Add(-justNow), func(p *Payment) bool {
		nextPart := p.Request != "" && p.Request == FirstRef(e.Ref)
		return p.Amount == e.Amount && p.RefundOf == e.Refund && !nextPart
	})
}

// LastPaid returns the account's latest payment to a payee, from a time on, that has not come back and that passes a test. It returns nil if there is none.
func (t *Table) LastPaid(to protocol.AccountID, since protocol.Time, passes func(*Payment) bool) *Payment {
	const effort = 2000
	found, _ := t.List(Query{From: since, To: t.Wall.Add(justNow), Limit: 1, Effort: effort, PaidTo: &to, Keep: func(p *Payment) bool {
		return p.Kind == protocol.MovedBySpend && p.Status != Refused && passes(p)
	}})
	if len(found) == 0 {
		return nil
	}
	return found[0]
}
