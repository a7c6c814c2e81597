package sales

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// A bill is what a device knows of a request, besides the payments that answer it.
type bill struct {
	asked    protocol.Amount   // as far as the till itself knows
	prices   []protocol.Amount // of the standing requests with this reference, in rising order
	note     string            // what it is for; the ledger has only the reference
	reported protocol.Amount   // what a sync has said is paid
	made     protocol.Time
	after    uint64 // the table's lostVersion when this device made the request
}

func (b *bill) walk(c *codec.Codec) {
	codec.Signed(c, &b.asked, &b.reported)
	codec.List(c, &b.prices, math.MaxInt32, func(price *protocol.Amount, c *codec.Codec) { codec.Signed(c, price) })
	codec.Blob(c, &b.note)
	codec.Signed(c, &b.made)
	codec.Signed(c, &b.after)
}

func (t *Table) bill(to protocol.AccountID, ref string) (b bill) {
	t.read(billKey(to, ref), b.walk)
	return b
}

func (t *Table) editBill(to protocol.AccountID, ref string, edit func(*bill)) {
	b, key := bill{made: max(0, t.Now)}, billKey(to, ref)
	found := t.read(key, b.walk)
	if edit(&b); !found && len(b.prices) == 0 { // a printed code stays in use
		t.store.Put(forgetBillKey(b, to, ref), nil)
		t.rows++
	}
	if value := codec.Append(nil, b.walk); !bytes.Equal(value, t.store.Get(key)) {
		t.Version++
		t.store.Put(key, value)
	}
}

// Ask notes what a single request is for. The amount counts only if the request is the account's own.
func (t *Table) Ask(to protocol.AccountID, ref string, amount protocol.Amount, note string) {
	t.editBill(to, FirstRef(ref), func(b *bill) { b.asked, b.note = max(b.asked, amount), cmp.Or(note, b.note) })
}

// Request is Ask for a request that the device has just made. It does nothing if another has the reference.
func (t *Table) Request(ref string, amount protocol.Amount, note string) (taken bool) {
	for range t.store.Ascend(ordered.Prefix(billKey(t.Account, FirstRef(ref)))) {
		return true
	}
	if t.Issued(FirstRef(ref)) != nil { // a bill outlives its request's row, and is found by its name or its reference
		return true
	}
	t.editBill(t.Account, FirstRef(ref), func(b *bill) { b.asked, b.note, b.after = amount, note, t.lostVersion })
	return false
}

// Print notes the price of a standing request, or 0 if it has none, under the reference that its payments will have.
func (t *Table) Print(ref string, price protocol.Amount) {
	t.editBill(t.Account, ref, func(b *bill) {
		if i, found := slices.BinarySearch(b.prices, price); !found {
			b.prices = slices.Insert(b.prices, i, price)
		}
	})
}

// PricedOtherwise reports whether a standing request with that reference has been printed for any other price, or for none.
func (t *Table) PricedOtherwise(ref string, price protocol.Amount) bool {
	return slices.ContainsFunc(t.bill(t.Account, ref).prices, func(printed protocol.Amount) bool { return printed != price })
}

// priceFor returns the least price that is not below an amount, or else the highest. It is 0 if any amount will do.
func (b bill) priceFor(amount protocol.Amount) protocol.Amount {
	if len(b.prices) == 0 || b.prices[0] == 0 {
		return 0
	}
	i, _ := slices.BinarySearch(b.prices, amount)
	return b.prices[min(i, len(b.prices)-1)]
}

// A glance is what the index alone says of a bill.
type glance struct {
	bill
	parts int             // up to two
	exact protocol.Amount // what the last of those paid, unless it was refused or says that more was due
}

// plain reports whether the bill can be neither owed nor overpaid, as nearly all are.
func (g glance) plain() bool { return g.parts == 1 && g.exact >= max(1, g.asked) }

func (t *Table) glance(to protocol.AccountID, ref string) (g glance) {
	prefix := billKey(to, ref)
	for key, value := range t.store.Ascend(ordered.Prefix(prefix)) {
		if len(key) == len(prefix) {
			decode(value, g.bill.walk)
		} else if g.parts, g.exact = g.parts+1, protocol.Amount(bigEndian(value)); g.parts == 2 {
			break
		}
	}
	return g
}

// A part is a payment towards a bill, as it counts in a sum.
type part struct {
	*Sale
	progress  Progress
	anonymous bool
	amount    protocol.Amount
	rest      protocol.Amount // see paid
	due       protocol.Amount // when it was asked for, by its reference
	round     int
}

// partsOf lists the payments towards a bill, by its FirstRef.
func (t *Table) partsOf(to protocol.AccountID, ref string) (parts []part) {
	word := ref[max(0, len(ref)-8):] // the start is like that of many others, and so slow to search for
	own := t.unlisted(word, func(e *protocol.Entry) bool { return strings.HasPrefix(e.Ref, ref) })
	charged, _ := t.chargedFor(to, ref)
	for _, s := range append(slices.AppendSeq(slices.Collect(own), t.billed(to, ref)), charged...) {
		if first, due, round := splitRef(s.Ref); first == ref && s.To == to && !s.isRefund() {
			s, rest := t.paid(s)
			v := t.judge(s)
			parts = append(parts, part{s, v.Progress, !v.Listed && s.Has(Shown) && t.received(s).Anonymous(), s.Amount, rest, due, round})
		}
	}
	return parts
}

func (t *Table) billed(to protocol.AccountID, ref string) iter.Seq[*Sale] {
	return func(yield func(*Sale) bool) {
		from, end := ordered.Prefix(billKey(to, ref))
		for key := range t.store.Ascend(append(from, 0), end) {
			if !yield(t.indexed(key)) {
				return
			}
		}
	}
}

// income is partsOf for one of the account's own bills. It leaves out the account's own money, which brought nothing in.
func (t *Table) income(ref string) []part {
	return slices.DeleteFunc(t.partsOf(t.Account, ref), func(p part) bool { return p.From == t.Account })
}

// A Tally adds up the parts of one bill.
type Tally struct {
	Asked   protocol.Amount `json:"asked"`
	Paid    protocol.Amount `json:"paid"`
	Pending protocol.Amount `json:"pending"` // kept, but not known to be good, and so not in Paid
	Parts   int             `json:"parts"`
	Due     protocol.Amount `json:"due"`
}

// inParts reports whether the bill was not paid exactly and in one payment.
func (t Tally) inParts() bool { return t.Asked > 0 && (t.Parts != 1 || t.Paid+t.Pending != t.Asked) }

// tally adds up parts of a bill that is for at least asked. One that was refused shows only how much was asked.
func tally(parts []part, asked protocol.Amount) Tally {
	t := Tally{Asked: asked}
	for _, p := range parts {
		if t.Asked, t.Pending = max(t.Asked, p.due), t.Pending+p.rest; p.progress.good() {
			t.Paid, t.Parts = t.Paid+p.amount, t.Parts+1
		} else if p.progress == Pending {
			t.Pending, t.Parts = t.Pending+p.amount, t.Parts+1
		}
	}
	t.Due = max(0, t.Asked-t.Paid-t.Pending)
	return t
}

// believed returns the parts that a payee has had, with only those references whole that it can believe. Any member who
// has seen a request can pay 0.01 towards it, and write any amount as due. So the payee believes what it knows that it asked,
// what the account that has paid the most says, and a higher figure only if the parts paid since make up the difference.
func believed(parts []part, asked protocol.Amount) []part {
	parts = slices.SortedFunc(slices.Values(parts), func(a, b part) int { return cmp.Or(cmp.Compare(a.due, b.due), cmp.Compare(a.From, b.From)) })
	paid, chief := map[protocol.AccountID]protocol.Amount{}, protocol.AccountID(0)
	for _, p := range parts {
		if !p.anonymous {
			if paid[p.From] += p.amount; paid[p.From] > paid[chief] {
				chief = p.From
			}
		}
	}
	for _, p := range parts {
		if p.From == chief && !p.anonymous {
			asked = max(asked, p.due)
		}
	}
	reach := asked
	for _, p := range parts {
		if p.due > asked && !p.anonymous {
			if reach += p.amount; p.due <= reach {
				asked, reach = p.due, p.due
			}
		}
	}
	for i, p := range parts {
		if p.due > asked || p.round > 0 && (p.From != chief || p.anonymous) {
			parts[i].due, parts[i].round = min(p.due, asked), 0
		}
	}
	return parts
}

// lessRefunds returns parts with only what the account has kept of each.
func (t *Table) lessRefunds(parts []part) []part {
	parts = slices.Clone(parts)
	for i, p := range parts {
		parts[i].amount = max(0, p.amount-t.paidBack(t.refundsOf(p.SpendID, func(r *Sale) bool { return r.To != t.Account })))
	}
	return parts
}

func lastRound(parts []part) (round int) {
	for _, p := range parts {
		round = max(round, p.round)
	}
	return round
}

func sinceRound(round int, parts []part) []part {
	return slices.DeleteFunc(slices.Clone(parts), func(p part) bool { return p.round < round })
}

// leftOf returns the most that can be left of a bill, given what a request says is due and some of its parts.
// Each request, whether in hand or named by a part, bounds that by its amount less the parts that came after it.
func leftOf(due protocol.Amount, parts []part) protocol.Amount {
	parts = append(slices.Clone(parts), part{due: due})
	slices.SortFunc(parts, func(a, b part) int { return cmp.Compare(a.due, b.due) })
	left, after := due, protocol.Amount(0)
	for _, p := range parts {
		if p.progress != Refused {
			after += p.amount + p.rest
		}
		left = min(left, p.due-after)
	}
	return max(0, left)
}

// Unpaid is what a payer's device knows of a single request.
type Unpaid struct {
	Earlier protocol.Amount // what its account has paid towards the same bill
	Most    protocol.Amount // what is left to pay at most; MaxAmount if nothing casts doubt on the request
	// Unsure says that the request may not count all of those parts, or is so old that another
	// device may have paid one unheard. The member must then say how much to pay.
	Unsure bool
	// Charged is what the stewards have paid the payee from the account since the bill was made, for sales that the
	// device cannot identify. The bill may be one of those, so it is then Unsure.
	Charged protocol.Amount
	// Dropped says that the table has no part of the bill, and may have dropped a payment of this request.
	Dropped bool
}

// Unpaid looks for earlier payments towards the request that an entry would answer. made is that request's date, or 0.
// It also returns what would be owed after the entry.
func (t *Table) Unpaid(e protocol.Entry, made protocol.Time) (u Unpaid, owed protocol.Amount) {
	first, due, round := splitRef(e.Ref)
	known := t.partsOf(e.To, first)
	parts, since := sinceRound(round, known), max(made, protocol.Time(BilledSince(first)*1000))
	all, old := tally(parts, due), due > 0 && made != 0 && t.Now > made.Add(ShowWithin)
	u = Unpaid{Earlier: all.Paid, Most: protocol.MaxAmount, Dropped: len(known) == 0 && t.Floor.At != 0 && since <= t.Floor.At}
	if due > 0 {
		_, u.Charged = t.chargedFor(e.To, first)
	}
	if u.Earlier > 0 || old || u.Charged > 0 {
		u.Most = leftOf(due, parts)
		u.Unsure = old || u.Charged > 0 || all.Due != due || u.Most != due
	}
	return u, leftOf(due, append(parts, part{amount: e.Amount, due: due}))
}

// LastPart returns the ID of the newest payment towards a payee's request, or "".
func (t *Table) LastPart(to protocol.AccountID, ref string) (id string) {
	var newest int64
	for _, p := range t.partsOf(to, FirstRef(ref)) {
		if p.progress != Refused && p.Date >= newest {
			id, newest = p.ID(), p.Date
		}
	}
	return id
}

// Collected is what a payee has had towards one of its own requests.
type Collected struct {
	Tally
	Rest string `json:"rest,omitzero"` // the request for Due, which the device adds
	Ref  string `json:"-"`             // its reference, as FirstRef gives it
	Note string `json:"-"`
	// Payments are its parts, oldest first.
	Payments []*Payment `json:"-"`
	// Round is that of the request for Due.
	Round int `json:"-"`
	// Claimed says that Asked is only the payers' word, which can make an old bill seem to be open.
	Claimed bool `json:"-"`
}

// Collect adds up the payments to the account whose references are for the same bill as ref, less their
// refunds. It takes the bill to be for asked, or for more if the till knows that, or can believe a part that says so.
func (t *Table) Collect(ref string, asked protocol.Amount) Collected {
	ref = FirstRef(ref)
	parts, b := t.income(ref), t.bill(t.Account, ref)
	if asked > b.asked {
		t.Ask(t.Account, ref, asked, "")
	}
	asked = max(asked, b.asked)
	c := Collected{Tally: t.asBill(ref, tally(believed(parts, asked), asked).Asked).tally(), Ref: ref, Note: b.note, Round: lastRound(parts)}
	for i := range parts {
		c.Payments = append(c.Payments, t.describe(parts[i].Sale, t.judge(parts[i].Sale)))
		parts[i].progress = Saved // payers count every part as paid, even a refused or refunded one
	}
	if c.Claimed = c.Asked > asked; leftOf(c.Due, sinceRound(c.Round, parts)) < c.Due { // the parts' references say that less is due
		c.Round++
	}
	return c
}

// paidWithout reports whether a bill is paid, or soon may be, without one of its payments.
func (t *Table) paidWithout(id string, sum Collected) bool {
	b := t.asBill(sum.Ref, sum.Asked)
	b.Payments = slices.DeleteFunc(b.Payments, func(p Transfer) bool { return p.ID == id })
	return b.lacks() == 0
}

// Count notes that the seller is being told of some parts of a bill, so that their receipts buy no goods again.
// With untold, a receipt gets its verdict Again until ToldCounted is called.
// It reports whether any had been counted before, and lists those whose receipts the device has.
func (t *Table) Count(ref string, untold bool, told func(*Sale) bool) (before bool, taken []string) {
	taken = []string{}
	for _, p := range t.income(FirstRef(ref)) {
		if s := p.Sale; told(s) {
			s = cmp.Or(t.get(s.Key), s) // as it is stored; see paid
			if before = before || s.Has(Counted); s.Has(Shown) {
				taken = append(taken, s.ID())
			}
			t.Version++
			t.change(s, func() {
				if untold && !s.Has(Shown|Counted) {
					s.Marks |= Untold
				} else if !untold && !s.Has(Shown) {
					s.Marks &^= Untold
				}
				if s.Marks |= Counted; !s.Has(Dated) && protocol.Period(t.Now-s.Line.At) <= ShowWithin {
					t.date(s)
				}
			})
		}
	}
	return before, taken
}

// HasReceipt reports whether the device has taken the receipt of a part of a bill.
func (t *Table) HasReceipt(ref, id string) bool {
	for s := range t.billed(t.Account, FirstRef(ref)) {
		if s.Has(Shown) && s.ID() == id {
			return true
		}
	}
	return false
}

// ToldCounted notes that the seller could read of the parts of a bill that were counted without their receipts.
func (t *Table) ToldCounted(ref string) {
	for _, s := range slices.Collect(t.billed(t.Account, FirstRef(ref))) {
		if s.countedUntold() {
			t.change(s, func() { s.Marks &^= Untold })
		}
	}
}

// An OpenBill is one that the account has paid, or been paid, only a part of, or has been paid too much for in more than one payment.
type OpenBill struct {
	To  protocol.AccountID `json:"to"`
	Ref string             `json:"ref"` // as FirstRef gives it
	Due protocol.Amount    `json:"due"`
	// Excess is what is left to refund. What was asked may be only the payers' word, as in Collected.Claimed.
	Excess protocol.Amount `json:"excess,omitzero"`
}

// openBill returns nothing as due on a bill that a refund has called off.
func (t *Table) openBill(to protocol.AccountID, ref string, g glance) OpenBill {
	open := OpenBill{To: to, Ref: ref}
	if to == t.Account && g.plain() {
		return open
	}
	parts := slices.DeleteFunc(t.partsOf(to, ref), func(p part) bool { return p.From == p.To })
	mine := g.asked > 0 || slices.ContainsFunc(parts, func(p part) bool { return p.Has(Shown) || p.Device == t.Device })
	if len(parts) == 0 || !mine && BilledSince(ref)*1000 < int64(t.Floor.At) { // other parts may lie beyond the window
		return open
	}
	if to == t.Account { // a payee sees every payer's parts, so it need not take their word
		parts = believed(parts, g.asked)
		all := tally(parts, g.asked)
		if open.Due = all.Due; all.Parts > 1 && all.Asked > 0 {
			open.Excess = max(0, tally(t.lessRefunds(parts), g.asked).Paid-all.Asked)
		}
	}
	open.Due = max(open.Due, leftOf(protocol.MaxAmount, sinceRound(lastRound(parts), parts)))
	if open.Due > 0 && slices.ContainsFunc(parts, func(p part) bool {
		return len(t.refundsOf(p.SpendID, func(r *Sale) bool { return r.To != p.To })) > 0
	}) {
		open.Due = 0
	} else if open.Due > 0 {
		open.Excess = 0
	}
	return open
}

// bills yields the payee and the FirstRef of each single request in the index, from a prefix on.
func (t *Table) bills(prefix []byte) iter.Seq2[protocol.AccountID, string] {
	return func(yield func(protocol.AccountID, string) bool) {
		var last []byte
		for key := range t.store.Ascend(ordered.Prefix(prefix)) {
			if last == nil || !bytes.HasPrefix(key, last) {
				to, ref := splitBillKey(key)
				if last = billKey(to, ref); NamesTill(ref) && !yield(to, ref) {
					return
				}
			}
		}
	}
}

func splitBillKey(key []byte) (protocol.AccountID, string) {
	to, rest := firstNumber(key)
	return protocol.AccountID(to), string(rest[:bytes.IndexByte(rest, 0)])
}

// OpenBills lists all that the table knows of, by their references.
func (t *Table) OpenBills() []OpenBill {
	found := map[OpenBill]bool{}
	look := func(to protocol.AccountID, ref string) {
		if open := t.openBill(to, ref, t.glance(to, ref)); open.Due+open.Excess > 0 {
			found[open] = true
		}
	}
	for to, ref := range t.bills([]byte{byBill}) {
		look(to, ref)
	}
	for s := range t.unlisted("", func(e *protocol.Entry) bool { return NamesTill(e.Ref) && e.Amount < DueIn(e.Ref) }) {
		look(s.To, FirstRef(s.Ref))
	}
	return slices.SortedFunc(maps.Keys(found), func(a, b OpenBill) int { return cmp.Or(cmp.Compare(a.Ref, b.Ref), cmp.Compare(a.To, b.To)) })
}
