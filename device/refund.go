package device

import (
	"cmp"
	"fmt"

	"ferrowmere.coop/tallyline/protocol"
)

// Devices with no signal cannot know of each other's refunds. So only one device may refund a payment, and it
// adds up its earlier refunds in the same operation as it pays the next.

// Refunds are what the account is known to have paid back of a payment.
type Refunds struct {
	Paid protocol.Amount
	Rest Bill
}

// Refunds adds up those of a payment that is in the account's history, or whose receipt is here. since is a date no later than
// the payment's, or WholeHistory. If this device may not pay back the rest, it returns Paid together with the reason.
func (d *Device) Refunds(original protocol.SpendID, since int64) (r Refunds, err error) {
	history, role := d.find(since, about(original)), d.role()
	err = d.do(func() (err error) {
		r, err = d.refunds(original, d.standing(history, d.roster), role)
		return err
	})
	return r, err
}

func (d *Device) refunds(original protocol.SpendID, history Found, role Role) (Refunds, error) {
	payment, at, err := d.refundable(original, history.Lines)
	if err != nil {
		return Refunds{}, err
	}
	rest := payment.Refunding()
	paid := tally(d.parts(history.Lines, func(e *protocol.Entry) bool { return e.Refund == original && e.To == rest.To }), 0).Paid
	switch rest.Amount = max(0, rest.Amount-paid); {
	case rest.Amount == 0:
	case d.config.History != nil && !role.refunds(d.Device, &payment.Entry, at):
		return Refunds{Paid: paid}, errNotItsRefund
	case d.forgets(history):
		return Refunds{Paid: paid}, errHistoryLacks
	}
	return Refunds{paid, rest}, nil
}

// refundable finds a payment to the account, and a time before which no other device had it in hand.
func (d *Device) refundable(original protocol.SpendID, history []protocol.Line) (_ Received, at protocol.Time, err error) {
	for _, line := range history {
		if line.Kind == protocol.MovedBySpend && line.To == d.Account && line.Device == original.Device && line.Seq == original.Seq {
			at = line.Confirmed
			if namedIn(new(line.Entry())) == 0 { // another device may have called it good, and refunded it, long before it was confirmed
				at = min(at, line.GrantedAt)
			}
			return Received{SpendID: original, From: line.From, Entry: line.Entry()}, at, nil
		}
	}
	err = protocol.Errorf(NoReceipt, "this device knows of no payment %d:%d to its account; sync, or check the number", original.Device, original.Seq)
	for _, k := range d.inbox.byID {
		if k.SpendID != original || k.Why == protocol.UnknownDevice { // a forged one may have the number of a real one
			continue
		}
		why := cmp.Or(k.Problem(), k.Doubt())
		if why == nil {
			if !k.repeat && k.Name != "" { // a true grant showed that it was not confirmed by then
				at = k.GrantedAt
			}
			return k.Received, at, nil
		}
		err = fmt.Errorf("there is nothing to refund: %w", why)
	}
	return Received{}, 0, err
}

// checkRefund refuses to pay back more than is left. A Light device with no History is not held to that.
func (d *Device) checkRefund(bill Bill, history Found, role Role) error {
	if bill.Refund == (protocol.SpendID{}) || d.config.History == nil {
		return nil
	}
	r, err := d.refunds(bill.Refund, history, role)
	if err == nil && (bill.To != r.Rest.To || bill.Amount > r.Rest.Amount) {
		return protocol.Errorf(OverRefund, "%s of payment %d:%d is left to refund, to account %s", r.Rest.Amount, bill.Refund.Device, bill.Refund.Seq, r.Rest.To)
	}
	return err
}
