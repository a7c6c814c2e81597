package sales

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// unlisted yields the payments that only the device's log has. It may leave out any whose encoded entry lacks a text.
func (t *Table) unlisted(text string) iter.Seq[*Sale] {
	return t.unlistedIf(text, func(*Sale) bool { return true })
}

// ownNumbers come after every other Key.Number.
const ownNumbers = 1 << 62

func ownKey(s *Sale) Key { return Key{min(s.Time, lastDate), ownNumbers + s.Seq} }

func (t *Table) unlistedIf(text string, wanted func(*Sale) bool) iter.Seq[*Sale] {
	return func(yield func(*Sale) bool) {
		for s := range t.Log.Payments(t.Recorded, text) {
			if !wanted(s) {
				continue
			}
			others := slices.Collect(t.under(s.numberKey()...))
			s.Key = ownKey(s)
			if slices.ContainsFunc(others, func(o *Sale) bool { return o.Alias == 0 }) { // a copy of the device has used its number
				s.Alias = len(others)
			}
			if !slices.ContainsFunc(others, s.same) && !yield(new(*s)) {
				return
			}
		}
	}
}

// refundsOf lists the payments that name a spend as the one that they pay back, and that pass a test. Anybody can name any.
func (t *Table) refundsOf(id protocol.SpendID, counts func(*Sale) bool) []*Sale {
	refunds := func(s *Sale) bool { return s.Refund == id && counts(s) && !t.judge(s).Hidden }
	list := slices.DeleteFunc(slices.Collect(t.under(spendKey(byOriginal, id)...)), func(s *Sale) bool { return !refunds(s) })
	encoded := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(id.Device)), id.Seq)
	return slices.AppendSeq(list, t.unlistedIf(string(encoded), refunds))
}

func (t *Table) paidBack(refunds []*Sale) (sum protocol.Amount) {
	for _, r := range refunds {
		if t.judge(r).Progress.good() {
			sum += r.Amount
		}
	}
	return sum
}

// A Refundable is a good payment to the account.
type Refundable struct {
	From protocol.AccountID
	protocol.Entry
	Refunded protocol.Amount
	Date     protocol.Time
	// Since is a time before which no device of the account had it in hand.
	Since protocol.Time
}

// Refundable finds a payment, or says why there is nothing to refund.
func (t *Table) Refundable(id protocol.SpendID) (r Refundable, err error) {
	err = protocol.Errorf(NoReceipt, "this device knows of no payment %d:%d to its account; sync, or check the number", id.Device, id.Seq)
	var best *Sale
	for s := range t.under(spendKey(byNumber, id)...) {
		switch v := t.judge(s); {
		case s.To != t.Account || v.Hidden || v.Why == protocol.UnknownDevice: // a forged one may have the number of a real one
		case v.Listed || best == nil && v.Receipt.Progress.good():
			best = s
		case !v.Receipt.Progress.good():
			err = fmt.Errorf("there is nothing to refund: %w", cmp.Or(t.received(s).Problem(), t.received(s).Doubt()))
		}
	}
	if best == nil {
		return r, err
	}
	r = Refundable{From: best.From, Entry: best.Entry, Date: protocol.Time(best.Date * 1000), Refunded: t.paidBack(t.refundsOf(id, func(s *Sale) bool { return s.To == best.From }))}
	if t.judge(best).Listed {
		if r.Since = best.Line.At; NamedIn(&best.Entry) == 0 { // another device may have called it good, and refunded it, long before it was confirmed
			r.Since = min(r.Since, best.GrantedAt)
		}
	} else if best.Receipt.Found&repeat == 0 && best.Receipt.Name != "" { // a true grant showed that it was not confirmed by then
		r.Since = best.GrantedAt
	}
	return r, nil
}
