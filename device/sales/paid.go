package sales

import (
	"cmp"
	"fmt"
	"slices"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/protocol"
)

// A PaidBill is one of this device's requests that is paid for good, though it has not been shown every receipt.
type PaidBill struct {
	ID       string          `json:"id,omitzero"` // the seller's own name for it, if any
	Ref      string          `json:"ref"`         // as FirstRef gives it
	Asked    protocol.Amount `json:"asked"`
	Paid     protocol.Amount `json:"paid"` // less any refunds
	Payments []string        `json:"payments"`
	Repeated bool            `json:"repeated,omitzero"` // a program that then failed may have told of it
}

// paidBill takes a bill to be paid even if some of it has since been refunded as a discount.
func (t *Table) paidBill(ref string) (b PaidBill, ok bool) {
	asked := t.bill(t.Account, ref).asked
	parts := believed(t.income(ref), asked)
	b.Ref, b.Asked = ref, tally(parts, asked).Asked
	covered := false
	for i, p := range t.lessRefunds(parts) {
		if p.progress == Confirmed {
			b.Paid, b.Payments, ok = b.Paid+p.amount, append(b.Payments, p.ID()), ok || !p.Has(Shown)
			covered = covered || p.amount > 0 && max(b.Paid, parts[i].amount) >= b.Asked
		}
	}
	if issued := t.lastSaid(ref); issued != nil && ok {
		if covered = t.reckon(*issued).State == IsConfirmed; issued.ID != ref {
			b.ID = issued.ID
		}
	}
	return b, ok && covered
}

// PaidBills lists all that the table has, oldest first.
func (t *Table) PaidBills() (list []PaidBill) {
	for _, ref := range t.bills(fmt.Appendf(keyOf(byBill, uint64(t.Account)), "till-%d-", t.Device)) {
		if b, ok := t.paidBill(ref); ok {
			list = append(list, b)
		}
	}
	slices.SortStableFunc(list, func(a, b PaidBill) int { return cmp.Compare(BilledSince(a.Ref), BilledSince(b.Ref)) })
	return list
}

// newlyPaid returns a bill only the first time that it is found paid, since a second payment buys no goods. One with no amount is returned whenever it grows.
func (t *Table) newlyPaid(ref string) (PaidBill, bool) {
	b, ok := t.paidBill(ref)
	if !ok || t.bill(t.Account, ref).reported >= cmp.Or(b.Asked, b.Paid) {
		return b, false
	} else if issued := t.lastSaid(ref); issued != nil && b.Asked > 0 && issued.State == IsConfirmed {
		return b, false // it was paid before, on receipts or beyond the window
	}
	t.editBill(t.Account, ref, func(row *bill) { row.reported = max(b.Asked, b.Paid) })
	t.store.Put(untoldKey(ref), nil)
	return b, true
}

// Whichever program reads the statement, and whatever becomes of it, a paid bill stays untold until somebody has been shown it, or it leaves the window.
func untoldKey(ref string) []byte { return append([]byte{theMemos}, "untold bill "+ref...) }

// UntoldBills lists the paid bills for a caller that is about to show them. Until it calls ToldBills, they are listed again, as Repeated.
// It passes over one that has since been refunded, or lost with the committee's records.
func (t *Table) UntoldBills(justHeard []PaidBill) (list []PaidBill) {
	prefix := untoldKey("")
	for key, listed := range t.store.Ascend(ordered.Prefix(prefix)) {
		if b, ok := t.paidBill(string(key[len(prefix):])); ok {
			b.Repeated = len(listed) > 0 || t.paidBeforeRowsWereLost(b.Ref)
			list = append(list, b)
		}
	}
	for _, b := range list {
		t.store.Put(untoldKey(b.Ref), []byte{1})
	}
	for _, b := range justHeard {
		if t.glance(t.Account, b.Ref).parts == 0 { // it was so old that it left the window at once
			list = append(list, b)
		}
	}
	return list
}

// ToldBills notes that the seller has been shown some.
func (t *Table) ToldBills(list []PaidBill) {
	for _, b := range list {
		t.store.Delete(untoldKey(b.Ref))
	}
}
