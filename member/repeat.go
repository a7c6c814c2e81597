package member

import (
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// justNow is how long a member may still doubt that a payment went through, and make it again by mistake.
const justNow = protocol.Period(time.Hour / time.Millisecond)

// Repeats returns the payment that a bill seems to repeat, or nil. That is one of the same amount to the same payee within the last hour.
// Its note and its request may differ, since a seller who saw no receipt makes a new request. It needs no network.
func (a Account) Repeats(bill device.Bill) *sales.Payment {
	found, _ := device.FromTable(a.Device, func(t *sales.Table) []*sales.Payment { // no payment fails for want of the question
		found, _ := t.List(sales.Query{From: t.Wall.Add(-justNow), To: t.Wall.Add(justNow), Limit: 1, Effort: effort, PaidTo: &bill.To, Keep: func(p *sales.Payment) bool {
			nextPart := p.Request != "" && p.Request == sales.FirstRef(bill.Ref)
			return p.Kind == protocol.MovedBySpend && p.Amount == bill.Amount && p.RefundOf == bill.Refund && p.Status != sales.Refused && !nextPart
		}})
		return found
	})
	if len(found) == 0 {
		return nil
	}
	return found[0]
}
