package sales

import (
	"cmp"
	"encoding/binary"
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// Two of an account's devices can both pay a bill if either has no signal. Each learns of that when it hears of the other's
// payment, and keeps the bill on a list until its member has been told.

// An Overpayment is what the account has paid beyond what one bill asked, and has not had back.
type Overpayment struct {
	To     protocol.AccountID
	Amount protocol.Amount
	Spend  protocol.SpendID // the payment to ask a refund of
}

// noteOverpaid is told of each payment that the statement adds to the table. A device never pays more than it knows to be left, so only another's is news.
func (t *Table) noteOverpaid(s *Sale) {
	if isCharge(s) && s.From == t.Account {
		s, _ = t.spendOf(s)
	}
	if s == nil || s.From != t.Account || s.To == t.Account || s.Device == t.Device || s.isRefund() || DueIn(s.Ref) == 0 {
		return
	}
	if ref := FirstRef(s.Ref); t.overpaid(s.To, ref).Amount > 0 {
		t.store.Put(append(binary.BigEndian.AppendUint32([]byte{theOverpaid}, uint32(s.To)), ref...), nil)
	}
}

// overpaid bounds a bill as leftOf does: what a request said was due must cover its own payments and those of later requests.
func (t *Table) overpaid(to protocol.AccountID, ref string) (o Overpayment) {
	parts := slices.DeleteFunc(t.partsOf(to, ref), func(p part) bool { return p.progress == Refused || p.due == 0 || p.From != t.Account })
	parts = sinceRound(lastRound(parts), parts)
	slices.SortFunc(parts, func(a, b part) int {
		return cmp.Or(cmp.Compare(a.due, b.due), cmp.Compare(a.amount, b.amount), cmp.Compare(a.Device, b.Device), cmp.Compare(a.Seq, b.Seq))
	})
	var kept protocol.Amount
	for _, p := range parts {
		kept += max(0, p.amount-t.paidBack(t.refundsOf(p.SpendID, func(r *Sale) bool { return r.From == to })))
		if kept-p.due > o.Amount {
			o = Overpayment{to, kept - p.due, p.SpendID}
		}
	}
	return o
}

// Overpayments lists those that the member has yet to see. It forgets the ones that are seen, and any that have been refunded.
func (t *Table) Overpayments(seen ...Overpayment) (list []Overpayment) {
	var forget [][]byte
	for key := range t.store.Ascend(ofKind(theOverpaid)) {
		bill := key[1:]
		if o := t.overpaid(protocol.AccountID(binary.BigEndian.Uint32(bill)), string(bill[4:])); o.Amount > 0 && !slices.Contains(seen, o) {
			list = append(list, o)
		} else {
			forget = append(forget, slices.Clone(key))
		}
	}
	for _, key := range forget {
		t.store.Delete(key)
	}
	return list
}
