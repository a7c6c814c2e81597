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

func (t *Table) paidBill(ref string) (PaidBill, bool) {
	b, covered, unseen := t.confirmedOf(ref)
	return b, covered && unseen
}

// Covered reports whether confirmed payments cover one of the account's bills, by its FirstRef.
func (t *Table) Covered(ref string) bool {
	_, covered, _ := t.confirmedOf(ref)
	return covered
}

// confirmedOf takes a bill to be covered even if some of it has since been refunded as a discount. unseen says that the device lacks a receipt.
func (t *Table) confirmedOf(ref string) (b PaidBill, covered, unseen bool) {
	asked := t.bill(t.Account, ref).asked
	parts := believed(t.income(ref), asked)
	b.Ref, b.Asked = ref, tally(parts, asked).Asked
	for i, p := range t.lessRefunds(parts) {
		if p.progress == Confirmed {
			b.Paid, b.Payments, unseen = b.Paid+p.amount, append(b.Payments, p.ID()), unseen || !p.Has(Shown)
			covered = covered || p.amount > 0 && max(b.Paid, parts[i].amount) >= b.Asked
		}
	}
	if issued := t.lastSaid(ref); issued != nil {
		if covered = t.reckon(*issued).State == IsConfirmed; issued.ID != ref {
			b.ID = issued.ID
		}
	}
	return b, covered, unseen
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

// completed has newlyPaid look at some bills whose receipts have just been confirmed, if they have a part that the seller has not been told of.
func (t *Table) completed(refs []string) (paid []PaidBill) {
	slices.Sort(refs)
	for _, ref := range slices.Compact(refs) {
		if t.glance(t.Account, ref).parts > 1 && slices.ContainsFunc(t.income(ref), func(p part) bool { return !p.Has(Shown | Counted) }) {
			if b, ok := t.newlyPaid(ref); ok {
				paid = append(paid, b)
			}
		}
	}
	return paid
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
