package member

import (
	"strings"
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
			first = present(t).Std().In(zone)
		}
		since := protocol.TimeOf(s.PeriodBefore(first))
		if stops := paidLike(t, &sales.Standing{Schedule: s}, since, 0); stops != nil {
			return stops
		}
		return t.LastPaid(s.To, since, func(p *sales.Payment) bool {
			return !p.Refund && (p.Amount == s.Amount || s.Ref != "" && strings.EqualFold(p.Note, s.Ref))
		})
	})
	return found
}

// periodCovered returns the time from which a like payment is taken to be for an order's first period. If the member has chosen
// a later first day, that is only half a period before it, since the last period's payment may have been late.
func periodCovered(s *sales.Standing, now protocol.Time) protocol.Time {
	first := s.Start(s.First)
	since := s.PeriodBefore(first)
	if s.First > s.DateAt(now) {
		since = since.Add(first.Sub(since) / 2)
	}
	return protocol.TimeOf(since)
}

// paidLike returns the account's last payment since a time that has an order's note or its amount. It passes over one device's, unless the table may have dropped them.
func paidLike(t *sales.Table, s *sales.Standing, since protocol.Time, but protocol.DeviceID) *sales.Payment {
	if since == 0 {
		return nil
	}
	return t.LastPaid(s.To, since, func(p *sales.Payment) bool {
		forebear := p.Spend.Device == s.Legacy.Device
		if p.Refund || p.Spend.Device == but && p.Made > t.Floor.At || forebear && p.Spend.Seq <= s.Legacy.Seq {
			return false
		} else if s.Ref != "" && strings.EqualFold(p.Note, s.Ref) {
			return true
		}
		forAnother := (p.Spend.Device == t.Device || forebear && s.Legacy.Seq != 0) && p.Note != "" && s.Ref != "" // A member may not remember another device's note.
		return p.Amount == s.Amount && !forAnother
	})
}

// checkNotTwice refuses a new order that seems to pay what is paid, or what another order will pay.
func checkNotTwice(t *sales.Table, s *sales.Standing, others []sales.Standing) error {
	for _, o := range others {
		overlap := o.Next != "" && (o.Last == "" || s.First <= o.Last) && (s.Last == "" || o.Next <= s.Last)
		if overlap && !o.Legacy.Waits() && o.PaysAs(s.Schedule) {
			return protocol.Errorf(device.SeemsRepeated, "nothing was added: the standing order %q pays just the same", o.ID)
		}
	}
	if p := paidLike(t, s, s.Wary, 0); p != nil {
		return protocol.Errorf(device.SeemsRepeated, "nothing was added: payment %s, of %s on %s, seems to cover the order's first %s", p.ID, p.Amount, s.DateAt(p.Made), s.Every)
	}
	return nil
}
