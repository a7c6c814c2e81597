package client

import (
	"slices"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// Nodes tell a lost device of no payment, and a till for staff of none that could be wages, unless it shows the receipt.

// isWithheld reports whether a payment is missing from the statement of a till for staff.
func isWithheld(m *receipt, own protocol.AccountID) bool {
	return protocol.AskedBy(m.Ref) == 0 || m.Refund != protocol.SpendID{} || m.From == own
}

// reviewWithheld shows the open receipts of which an update says nothing to a till for staff, and returns those that are still open.
func (x *exchange) reviewWithheld(open []*receipt) ([]*receipt, error) {
	if !x.salesOnly || x.lost {
		return open, nil
	}
	var told, withheld []*receipt
	own := x.device.Identity().Account
	for _, m := range open {
		if isWithheld(m, own) {
			withheld = append(withheld, m)
		} else {
			told = append(told, m)
		}
	}
	for some := range slices.Chunk(withheld, protocol.MaxShown) {
		left, err := x.review(some)
		if err != nil {
			return nil, err
		}
		told = append(told, left...)
	}
	slices.SortFunc(told, compareSpends)
	return told, nil
}

// withheld returns the receipts that a parcel should show, since naming them would tell nothing, and whether the device is one that must.
func (k *packer) withheld(receipts []*receipt) (_ []*receipt, mustShow bool) {
	staff, _ := device.Peek(k.device, func(t *sales.Table) bool {
		account := t.LastHeard().Account
		return account != nil && account.SalesOnly
	})
	if !staff && !k.lost {
		return nil, false
	}
	own := k.device.Identity().Account
	return slices.DeleteFunc(slices.Clone(receipts), func(m *receipt) bool {
		return !k.lost && m.Waits == protocol.OK && !m.Unproven() && !isWithheld(m, own)
	}), true
}
