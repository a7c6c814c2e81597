package member

import (
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// An Outcome is what a seller is to make of a receipt that the device has kept. If several apply, the first of these does.
type Outcome string

const (
	NotNew   Outcome = "not_new"   // the seller has counted this payment already, or has refunded it
	Doubted  Outcome = "doubted"   // see Verdict.Doubt
	ARefund  Outcome = "refund"    // it pays back an earlier payment, and is no sale
	OwnMoney Outcome = "own_money" // it is from the seller's own account
	Unasked  Outcome = "unasked"   // it answers another request, or is not for the Price
	Partial  Outcome = "partial"   // some of its bill is not paid, or is in doubt
	Surplus  Outcome = "surplus"   // its bill was paid without it
	Good     Outcome = "good"
)

// A Verdict tells of a receipt that is kept, even if it is not what was asked for: the payer has paid it.
type Verdict struct {
	sales.Taken
	Outcome Outcome
	Doubt   sales.Doubt
	// Sum must be shown if it is not nil. It takes the place of Taken.Bill.
	Sum *Bill
}

// Receive checks a receipt, which Device.ReadReceipt has read, and keeps it. It needs no network.
// Until Told is called, the same receipt gets its verdict Again.
func (a Account) Receive(receipt *protocol.Receipt, at sales.Counter) (Verdict, error) {
	at.Untold = true
	taken, err := a.Device.Take(receipt, &at)
	if err != nil {
		return Verdict{}, err
	}
	v := Verdict{Taken: taken, Outcome: Good, Doubt: sales.DoubtOf(taken.Why)}
	if taken.Bill != nil {
		v.Sum = new(billOf(*taken.Bill))
	}
	switch {
	case v.Old:
		v.Outcome = NotNew
	case v.Doubt != "":
		v.Outcome = Doubted
	case v.Refund != protocol.SpendID{}:
		v.Outcome = ARefund
	case v.Own:
		v.Outcome = OwnMoney
	case v.Unasked:
		v.Outcome = Unasked
	case v.Sum != nil && v.Sum.Paid < v.Sum.Asked:
		v.Outcome = Partial
	case v.Surplus():
		v.Outcome = Surplus
	}
	return v, nil
}

// Told notes that the seller could read a verdict, so that its receipt is a replay from now on.
func (a Account) Told(ticket sales.Ticket) error {
	return a.edit(func(t *sales.Table) { t.Told(ticket) })
}
