package sales

import (
	"cmp"
	"iter"
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// A device that has long had no signal has thousands of payments in its log. So they are picked by their entries, and only then made into rows.

// ownNumbers come after every other Key.Number.
const ownNumbers = 1 << 62

func ownKey(seq uint64, e *protocol.Entry) Key { return Key{min(e.Time, lastDate), ownNumbers + seq} }

// unlisted yields some of the payments that only the log has. It may leave out any whose encoded entry lacks a text.
func (t *Table) unlisted(text string, wanted func(*protocol.Entry) bool) iter.Seq[*Sale] {
	return func(yield func(*Sale) bool) {
		for seq, e := range t.Log.Entries(t.Recorded, text) {
			if !wanted(e) {
				continue
			} else if s := t.onlyInLog(seq); s != nil && !yield(s) {
				return
			}
		}
	}
}

// onlyInLog returns one of the device's payments, or nil if the log lacks it or the table has it.
func (t *Table) onlyInLog(seq uint64) *Sale {
	s := t.Log.Payment(seq)
	if s == nil || seq <= t.Recorded && s.Answer.Fate == Paid {
		return nil
	}
	others := slices.Collect(t.under(s.numberKey()...))
	if s.Key = ownKey(seq, &s.Entry); slices.ContainsFunc(others, s.same) {
		return nil
	} else if slices.ContainsFunc(others, func(o *Sale) bool { return o.Alias == 0 }) { // a copy of the device has used its number
		s.Alias = len(others)
	}
	return s
}

// between yields the rows from one key to just before another, with the payments that only the log has. order is +1, or -1 for the newest first.
// If payee is not nil, it yields only what the account has paid to that one.
func (t *Table) between(from, to Key, order int, payee *protocol.AccountID) iter.Seq[*Sale] {
	var own []Key
	for seq, e := range t.Log.Entries(t.Recorded, "") {
		if k := ownKey(seq, e); from.compare(k) <= 0 && k.compare(to) < 0 && (payee == nil || e.To == *payee) {
			own = append(own, k)
		}
	}
	scan := t.store.Ascend
	if slices.SortFunc(own, Key.compare); order < 0 {
		scan = t.store.Descend
		slices.Reverse(own)
	}
	stored := rows(scan(from.in(theRows), to.in(theRows)))
	if payee != nil {
		stored = t.rowsIn(scan(from.in(byPayee, uint64(*payee)), to.in(byPayee, uint64(*payee))))
	}
	return func(yield func(*Sale) bool) {
		yieldOwnBefore := func(row *Sale) bool {
			for ; len(own) > 0 && (row == nil || order*own[0].compare(row.Key) < 0); own = own[1:] {
				if s := t.onlyInLog(own[0].Number - ownNumbers); s != nil && !yield(s) {
					return false
				}
			}
			return true
		}
		for s := range stored {
			if !yieldOwnBefore(s) || !yield(s) {
				return
			}
		}
		yieldOwnBefore(nil)
	}
}

func (k Key) compare(o Key) int {
	if k.Date != o.Date {
		return cmp.Compare(k.Date, o.Date)
	}
	return cmp.Compare(k.Number, o.Number)
}
