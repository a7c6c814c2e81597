package member

import (
	"cmp"
	"context"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// DraftRefund drafts a payment that names the original. An amount of 0 means all that is left.
func (a Account) DraftRefund(original protocol.SpendID, amount protocol.Amount) (Draft, error) {
	refunds, err := a.Device.Refunds(original)
	d, most := Draft{Bill: refunds.Rest}, refunds.Rest.Amount
	if d.Amount = cmp.Or(amount, most); err == nil && (most == 0 || amount > most) {
		err = protocol.Errorf(device.OverRefund, "%s of payment %d:%d is left to refund; pay any more as a plain payment", most, original.Device, original.Seq)
	}
	return d, err
}

// DraftRefundAs is DraftRefund for one that may have been paid under a name already. Pay then repeats its answer.
func (a Account) DraftRefundAs(name device.Name, original protocol.SpendID, amount protocol.Amount) (Draft, error) {
	// The name is looked up last. If it is still free, what was left did not count this same refund, which another program may be paying.
	fresh, refusal := a.DraftRefund(original, amount)
	earlier, found, err := a.Device.PaidAs(name)
	if err == nil && !found {
		return fresh, refusal
	} else if err == nil && amount == 0 && !a.leftNothing(earlier, original) {
		err = protocol.Errorf(device.NameUsed, "nothing was paid: entry %d has that name, and was for %s, which is not known to be all that was left; give any rest a new name", earlier.Seq, earlier.Amount)
	}
	return Draft{Bill: device.Bill{To: earlier.To, Amount: cmp.Or(amount, earlier.Amount), Refund: original}}, err
}

// leftNothing reports whether one of the device's refunds is known to have paid back all the rest of its original.
func (a Account) leftNothing(refund device.Paid, original protocol.SpendID) bool {
	now, err := a.Device.Refunds(original)
	return refund.Whole || err == nil && now.Rest.Amount == 0 && now.Last <= refund.Seq
}

// Refund is DraftRefundAs and Pay.
func (a Account) Refund(ctx context.Context, c *client.Client, name device.Name, original protocol.SpendID, amount protocol.Amount) (Paid, error) {
	d, err := a.DraftRefundAs(name, original, amount)
	if err != nil {
		return Paid{}, err
	}
	return a.Pay(ctx, c, name, d)
}
