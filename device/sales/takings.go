package sales

import (
	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// quarter is the span, in seconds, of a stored total. Midnight falls between two in every time zone.
const quarter = 15 * 60

// Takings are the sales that all of the account's devices had confirmed in a span, and those that this one has receipts for.
type Takings struct {
	Total     protocol.Amount `json:"total"` // Confirmed and Waiting, less Refunded
	Confirmed protocol.Amount `json:"confirmed"`
	Waiting   protocol.Amount `json:"waiting"`
	Unchecked protocol.Amount `json:"unchecked"` // receipts that may prove worthless
	Refunded  protocol.Amount `json:"refunded"`
	Sales     int             `json:"sales"` // the parts of a bill are one
}

func (k *Takings) walk(c *codec.Codec) {
	codec.Signed(c, &k.Confirmed, &k.Waiting, &k.Unchecked, &k.Refunded)
	codec.Signed(c, &k.Sales)
}

func (k *Takings) add(o Takings, sign int) {
	by := protocol.Amount(sign)
	*k = Takings{0, k.Confirmed + by*o.Confirmed, k.Waiting + by*o.Waiting, k.Unchecked + by*o.Unchecked, k.Refunded + by*o.Refunded, k.Sales + sign*o.Sales}
}

// isTrade reports whether a row is a sale, a refund of one, or what the cooperative has paid or taken back for one.
func (t *Table) isTrade(s *Sale) bool { return t.mayBeTrade(s) && !t.refundsNoSale(s) }

// isSale reports whether a payment in answers a request, or was shown at this till. Any other may be wages.
func isSale(s *Sale) bool { return protocol.AskedBy(s.Ref) != 0 || s.Has(Shown) }

// refundsNoSale reports whether a row pays back a payment that is known to be no sale.
func (t *Table) refundsNoSale(s *Sale) (known bool) {
	if !s.isRefund() {
		return false
	}
	for original := range t.under(spendKey(byNumber, s.Refund)...) {
		if original.Kind == protocol.MovedBySpend && original.From == s.To {
			if known = true; isSale(original) {
				return false
			}
		}
	}
	return known
}

// mayBeTrade is as much of isTrade as one row shows, and so is what the stored totals go by.
func (t *Table) mayBeTrade(s *Sale) bool {
	in := s.To == t.Account
	sale := s.Kind == protocol.MovedBySpend && in != s.isRefund() && (!in || isSale(s))
	return s.From != s.To && (sale || s.Kind == protocol.MovedByMakingGood && in || s.Kind == protocol.MovedByRecouping && !in)
}

func (t *Table) takingsOf(s *Sale, v Verdict) Takings {
	switch {
	case v.Hidden || v.Progress == Refused || !t.mayBeTrade(s):
		return Takings{}
	case s.To != t.Account:
		return Takings{Refunded: s.Amount}
	case v.Progress == Pending:
		return Takings{Unchecked: s.Amount}
	case v.Progress == Confirmed:
		return Takings{Confirmed: s.Amount, Sales: 1}
	}
	return Takings{Waiting: s.Amount, Sales: 1}
}

func (t *Table) countTakings(s *Sale, v Verdict, sign int) {
	if share := t.takingsOf(s, v); share != (Takings{}) {
		var total Takings
		key := keyOf(theTotals, uint64(s.Date/quarter))
		t.read(key, total.walk)
		if total.add(share, sign); total == (Takings{}) {
			t.store.Delete(key)
		} else {
			t.write(key, total.walk)
		}
	}
}

// recount makes the totals afresh, for a table whose totals have every payment in as a sale.
func (t *Table) recount() {
	for key := range t.store.Ascend(ordered.Prefix([]byte{theTotals})) {
		t.store.Delete(key)
	}
	for s := range t.all() {
		if !s.Has(Unseen) {
			t.countTakings(s, t.judge(s), +1)
		}
	}
	t.recounted = true
}

// Takings adds up the span from one time to just before another.
func (t *Table) Takings(from, to protocol.Time) (sum Takings) {
	start, end := dateOf(from), dateOf(to)
	within := func(s *Sale) bool { return start <= s.Date && s.Date < end }
	first := min(end, (start+quarter-1)/quarter*quarter)
	last := max(first, end/quarter*quarter)
	if !t.recounted { // the stored totals are wrong, so all is read from the rows
		last = first
	}
	for _, value := range t.store.Ascend(keyOf(theTotals, uint64(first/quarter)), keyOf(theTotals, uint64(last/quarter))) {
		var total Takings
		decode(value, total.walk)
		sum.add(total, +1)
	}
	for _, edge := range [][2]int64{{start, first}, {last, end}} {
		for s := range rows(t.store.Ascend(Key{Date: edge[0]}.in(theRows), Key{Date: edge[1]}.in(theRows))) {
			sum.add(t.takingsOf(s, t.judge(s)), +1)
		}
	}
	for s := range t.unlisted("", func(e *protocol.Entry) bool { return e.Refund != protocol.SpendID{} }) {
		if within(s) && t.isTrade(s) {
			sum.add(t.takingsOf(s, t.judge(s)), +1)
		}
	}
	for key := range t.store.Ascend(ordered.Prefix([]byte{byOriginal})) {
		if date := keyAt(key).Date; start <= date && date < end {
			if s := t.indexed(key); t.refundsNoSale(s) {
				sum.add(t.takingsOf(s, t.judge(s)), -1)
			}
		}
	}
	bills := map[string]bool{}
	for key := range t.store.Ascend(Key{Date: start}.in(laterParts), Key{Date: end}.in(laterParts)) {
		bills[FirstRef(t.indexed(key).Ref)] = true
	}
	for ref := range bills {
		parts := 0
		for _, s := range t.partsOf(t.Account, ref) {
			if within(s.Sale) && s.progress.good() && t.isTrade(s.Sale) {
				parts++
			}
		}
		sum.Sales -= max(0, parts-1)
	}
	sum.Total = sum.Confirmed + sum.Waiting - sum.Refunded
	return sum
}

// dateOf returns the first Date that is not before a time.
func dateOf(at protocol.Time) int64 { return (min(max(0, int64(at)), lastDate*1000) + 999) / 1000 }
