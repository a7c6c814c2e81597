package member

import (
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// Repeats returns the payment that a bill seems to repeat, as sales.Table.Repeats finds it, or nil. It needs no network.
func (a Account) Repeats(bill device.Bill) *sales.Payment {
	found, _ := device.Peek(a.Device, func(t *sales.Table) *sales.Payment { // no payment fails for want of the question
		return t.Repeats(protocol.Entry{To: bill.To, Amount: bill.Amount, Ref: bill.Ref, Refund: bill.Refund})
	})
	return found
}

// OrderRepeats returns the payment that a new standing order's first seems to repeat, or nil. That is one to the same payee, with
// the same amount or note, less than one period earlier. It may be from an order that was stopped, or that went with a lost device.
func (a Account) OrderRepeats(s sales.Schedule, zone *time.Location) *sales.Payment {
	found, _ := device.FromTable(a.Device, func(t *sales.Table) *sales.Payment {
		first, err := time.ParseInLocation(time.DateOnly, s.First, zone)
		if err != nil { // it starts today
			first = t.Now.Std().In(zone)
		}
		since := protocol.TimeOf(s.PeriodBefore(first))
		if since > t.Wall {
			return nil
		}
		return t.LastPaid(s.To, since, func(p *sales.Payment) bool {
			return p.RefundOf == protocol.SpendID{} && (p.Amount == s.Amount || s.Ref != "" && p.Note == s.Ref)
		})
	})
	return found
}
