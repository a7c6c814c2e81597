package device

import (
	"slices"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// Devices with no signal cannot know of each other's refunds. So only one device may refund a payment, and it
// adds up its earlier refunds in the same operation as it pays the next.

// Refunds are what the account is known to have paid back of a payment.
type Refunds struct {
	Paid protocol.Amount
	Rest Bill
	Last uint64 // the number of the latest that this device has paid, or 0
}

// Refunding returns the bill that pays a payment back in full.
func Refunding(r Received) Bill { return Bill{To: r.From, Amount: r.Amount, Refund: r.SpendID} }

// Refunds adds up those of a payment that is in the table. If this device may not pay back the rest, it returns Paid together with the reason.
func (d *Device) Refunds(original protocol.SpendID) (r Refunds, err error) {
	err = d.Table(func(t *sales.Table) (err error) {
		r, err = d.refunds(t, original)
		return err
	})
	return r, err
}

func (d *Device) refunds(t *sales.Table, original protocol.SpendID) (Refunds, error) {
	payment, err := t.Refundable(original)
	if err != nil {
		return Refunds{}, err
	}
	rest := Bill{To: payment.From, Amount: max(0, payment.Amount-payment.Refunded), Refund: original}
	switch {
	case rest.Amount == 0 || d.config.Light:
	case !d.mayRefund(t, payment):
		return Refunds{Paid: payment.Refunded}, errNotItsRefund
	case d.forgets(t, payment.Date):
		return Refunds{Paid: payment.Refunded}, errHistoryLacks
	}
	return Refunds{payment.Refunded, rest, payment.LastRefund}, nil
}

// mayRefund reports whether a payment to the account is for this device to pay back.
func (d *Device) mayRefund(t *sales.Table, payment sales.Refundable) bool {
	till, view, turn := sales.NamedIn(&payment.Entry), t.LastHeard().Account, d.ownTurns().Refunds
	switch cannotPay := func(v protocol.DeviceView) bool { return v.Device == till && v.ReceiveOnly }; {
	case till == 0:
		return d.hasTurn(turn, payment.Since, view)
	case view != nil && (slices.ContainsFunc(view.Devices, cannotPay) || slices.Contains(view.OldTills, till)):
		return turn.covers(payment.Since) // A lost device never hears of it.
	}
	return till == d.Device
}

// checkRefund refuses to pay back more than is left.
func (d *Device) checkRefund(t *sales.Table, bill Bill) error {
	r, err := d.refunds(t, bill.Refund)
	if err == nil && (bill.To != r.Rest.To || bill.Amount > r.Rest.Amount) {
		return protocol.Errorf(OverRefund, "%s of payment %d:%d is left to refund, to account %s", r.Rest.Amount, bill.Refund.Device, bill.Refund.Seq, r.Rest.To)
	}
	return err
}

// forgets reports whether some of the device's own entries, from a time on, are neither in its log nor sure to be in the table.
func (d *Device) forgets(t *sales.Table, since protocol.Time) bool {
	return !d.config.Light && (t.Recorded < d.log.base.Seq || t.Blind != 0 && since <= t.Blind)
}
