package member

import (
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// MayPay fails with protocol.ReceiveOnly on a device that is known only to take payments.
func (a Account) MayPay() error {
	heard, _ := a.Device.LastHeard() // such a device has no grant, so it pays nothing either way
	if self, _ := client.DeviceIn(heard.Account, a.Device.Identity().Device); self.ReceiveOnly {
		return protocol.ReceiveOnly.Err()
	}
	return nil
}

// A Demand says what a request may be paid, as far as the payer's device knows.
type Demand uint8

const (
	AsAsked   Demand = iota // its own amount
	AnyAmount               // it leaves that to the payer
	Settled                 // nothing, since the account has paid it
	PartPaid                // it may not count all that the account has paid, so the member must say how much, up to Most
	Unheard                 // it is a link that another device may have paid, and the committee has not said
	Aged                    // another device may have paid some, since it was shown long ago or the account has been Charged, so the member must say how much
)

// Demand judges a draft that Read has made, and that Ask may have brought up to date. Nothing else does.
func (d Draft) Demand() Demand {
	switch {
	case d.Earlier > 0 && d.Most == 0:
		return Settled
	case d.Earlier > 0 && d.Unsure:
		return PartPaid
	case d.unheard:
		return Unheard
	case d.Unsure:
		return Aged
	case d.Amount == 0:
		return AnyAmount
	}
	return AsAsked
}

// AmountNeeded is the refusal of a request that can be paid only if the member says how much.
const AmountNeeded protocol.Code = "amount_needed"

// An Offer is what a payer has said about a request.
type Offer struct {
	Amount protocol.Amount // 0 if the payer has named none
	Part   bool            // it is meant to be less than what is due
	// Unattended says that a program has named the amount, and so that nobody has weighed a doubt about the request.
	Unattended bool
}

// Payable returns the amount to pay on an offer. It leaves a request that is Settled
// for Pay to refuse, since only that can tell a second payment from the first one's retry.
func (d Draft) Payable(o Offer) (protocol.Amount, error) {
	demand := d.Demand()
	switch {
	case o.Amount != 0 && d.Amount != 0 && (o.Amount > d.Amount || o.Amount < min(d.Amount, d.Most) && !o.Part || o.Amount < d.Amount && o.Unattended):
		return 0, protocol.Errorf(protocol.BadAmount, "the request is for %s, not %s", d.Amount, o.Amount)
	case o.Unattended && d.unheard && !d.Anyway && demand != Settled:
		return 0, protocol.Errorf(protocol.Unavailable, "nothing was paid: another device may have paid this link, and the committee could not be asked; try again with signal")
	case d.Charged > 0 && demand != Settled && (o.Amount == 0 || o.Unattended):
		return 0, protocol.Errorf(AmountNeeded, "the stewards have paid this payee %s from your account since the bill was made, perhaps for this bill; "+
			"ask the payee what is due, and then say how much to pay or get a new bill", d.Charged)
	case o.Amount != 0:
		return o.Amount, nil
	case d.Amount == 0:
		return 0, protocol.Errorf(AmountNeeded, "say how much to pay, like 12.50")
	case demand == PartPaid && d.Most >= d.Amount: // all that it asks for may be due
		return 0, protocol.Errorf(AmountNeeded, "your account has paid %s of this bill, and the request for %s may not count that; ask the payee what is due, and say how much to pay", d.Earlier, d.Amount)
	case demand == PartPaid:
		return 0, protocol.Errorf(device.AlreadyPaid, "%s of this bill is paid already, and at most %s is left; ask the payee what is due, and say how much to pay", d.Earlier, d.Most)
	case demand == Unheard || demand == Aged:
		return 0, protocol.Errorf(AmountNeeded, "another device may have paid some of it since; say how much to pay")
	}
	return d.Amount, nil
}
