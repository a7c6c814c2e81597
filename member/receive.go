package member

import (
	"cmp"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// An Outcome is what a seller is to make of a receipt that the device has kept. If several apply, the first of these does.
type Outcome string

const (
	NotPaid  Outcome = "not_paid"  // only Review finds this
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
	return verdictOn(taken), nil
}

// BillPaid returns the reference of the single request that the receipt pays towards, or "".
func (v Verdict) BillPaid() string {
	if !sales.NamesTill(v.Ref) || v.Unasked || v.Own || v.Refund != (protocol.SpendID{}) {
		return ""
	}
	return sales.FirstRef(v.Ref)
}

// An Answer is a Verdict as scripts read it.
type Answer struct {
	sales.Received
	Outcome Outcome          `json:"outcome"`
	Request *sales.Collected `json:"request,omitzero"`
	Surplus bool             `json:"surplus,omitzero"`
	Unasked bool             `json:"unasked,omitzero"`
	Price   protocol.Amount  `json:"price,omitzero"`
	Own     bool             `json:"own,omitzero"`
}

// Answer fails for a receipt that may be forged, or taken before, or pay somebody else. It is kept, but a script must not take it for payment.
func (v Verdict) Answer() (Answer, error) {
	if v.Doubt == sales.Unchecked || v.Doubt == sales.MaybeOld && !(v.Why == sales.WrongTill && v.OtherTill) {
		return Answer{}, v.Received.Doubt()
	}
	v.Entry = v.Spelt()
	return Answer{v.Received, v.Outcome, v.Bill, v.Surplus(), v.Unasked, v.Price, v.Own}, nil
}

// OnScreen is what a seller has been told of a receipt.
type OnScreen struct {
	Ticket  sales.Ticket
	Doubted bool
	Pending protocol.Amount // of its Sum
}

// Review returns a new verdict if the receipt has been refused since, or if a doubt about it or its bill has ended.
// The caller must show that, and then call Told. Otherwise the verdict on the screen stands, and Review returns nil. It needs no network.
func (a Account) Review(shown OnScreen, at sales.Counter) (*Verdict, error) {
	taken, err := device.FromTable(a.Device, func(t *sales.Table) *sales.Taken {
		k, found := t.Retake(shown.Ticket, at)
		surer := shown.Doubted && k.Why == protocol.OK || cmp.Or(k.Bill, new(sales.Collected)).Pending < shown.Pending
		if !found || !surer && k.Progress != sales.Refused {
			return nil
		}
		t.Showing(k, true)
		return &k
	})
	if taken == nil {
		return nil, err
	} else if taken.Bill != nil && taken.Bill.Due > 0 { // only the device can ask for the rest
		*taken.Bill, err = a.Device.Collect(taken.Bill.Ref, 0)
	}
	return new(verdictOn(*taken)), err
}

func verdictOn(taken sales.Taken) Verdict {
	v := Verdict{Taken: taken, Outcome: Good, Doubt: sales.DoubtOf(taken.Why)}
	if taken.OtherTill && taken.Why != sales.Stranded { // no sync ends this doubt, so it comes first
		v.Doubt = sales.MaybeOld
	}
	if taken.Bill != nil {
		v.Sum = new(billOf(*taken.Bill))
	}
	switch {
	case v.Progress == sales.Refused:
		v.Outcome, v.Doubt = NotPaid, ""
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
	case v.Sum != nil && v.Sum.Paid < v.Sum.Asked && (v.Sum.Due > 0 || v.Sum.Pending > 0): // a discount leaves nothing due
		v.Outcome = Partial
	case v.Surplus():
		v.Outcome = Surplus
	}
	return v
}

// Told notes that the seller could read a verdict, so that its receipt is a replay from now on.
func (a Account) Told(ticket sales.Ticket) error {
	return a.edit(func(t *sales.Table) { t.Told(ticket) })
}
