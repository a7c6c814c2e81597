package device

import (
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// A simulation cannot afford a hundred million receipts, so its payees work out from a seed what they were paid.
// These functions let it make the entries that a wallet makes, from values that both sides can draw.

// DrawnRef returns the reference of a till's Invoice for an amount, given the last certified time that the till
// had heard and the random number that it drew.
func DrawnRef(till Identity, heard protocol.Time, random uint32, amount protocol.Amount) string {
	ref, _ := sales.WithDue(sales.NewRef(till.Device, heard, random, tillTag(till.Key)), amount, 0)
	return ref
}

// PayUnseen saves the entry that Pay would, but signs no receipt. If granted is not 0, it stands in for the time of the device's grant.
func (d *Device) PayUnseen(bill Bill, granted protocol.Time) (Paid, error) {
	bill.granted = &granted
	return d.pay(bill, false)
}

// DrawnEntry returns the entry that PayUnseen saves at a time, in Unix seconds.
func DrawnEntry(bill Bill, at int64, granted protocol.Time) protocol.Entry {
	e := bill.entry(at)
	if sales.NamedIn(&e) == 0 {
		e.GrantedAt = granted
	}
	return e
}

// DrawnPayment signs for the last of a device's first entries, all made under its first grant. They must fit in one hand-in.
func DrawnPayment(roster *protocol.Roster, id Identity, entries []protocol.Entry) (*protocol.Payment, error) {
	var total protocol.Amount
	for i := range entries {
		total += entries[i].Amount
	}
	last := len(entries) - 1
	return protocol.SignPayment(roster, id.Key, protocol.NewSegment(id.Device, 1, id.firstHead(), entries[:last]), entries[last], 0, total)
}

func (d *Device) unseenEntry(bill Bill, e protocol.Entry) protocol.Entry {
	if *bill.granted != 0 {
		return DrawnEntry(bill, e.Time, *bill.granted)
	}
	e.GrantedAt = d.grantedAt(&e)
	return e
}
