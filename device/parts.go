package device

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"
	"strconv"
	"strings"

	"ferrowmere.coop/tallyline/protocol"
)

// A bill may be paid in parts, from one device or several. Every request for it has the same reference, followed
// by what was due when it was made: till-7-eKq3x9TbwB7K/220.00, and then till-7-eKq3x9TbwB7K/100.00. So any
// history that has the parts shows what is still owed, and nothing else needs to be stored.
// If a payer would count too much as paid, since a part was refused or its reference rewritten, the till
// starts a new round: its requests end in one more +, and payers count no part of an earlier round.
// Where that leaves no room, the reference ends in ~, one digit for the round, and what is due in minor units, both in base 36.

// withDue adds what is due and the round to a reference, and reports whether there was room.
func withDue(ref string, due protocol.Amount, round int) (string, bool) {
	long := ref + "/" + due.String() + strings.Repeat("+", round)
	short := ref + "~" + strconv.FormatInt(int64(round), 36) + strconv.FormatInt(int64(due), 36)
	switch {
	case due <= 0:
	case len(long) <= protocol.MaxRefBytes:
		return long, true
	case len(short) <= protocol.MaxRefBytes && round < 36:
		return short, true
	}
	return ref, false
}

// splitRef undoes withDue.
func splitRef(ref string) (first string, due protocol.Amount, round int) {
	if first, rest, cut := strings.Cut(ref, "/"); cut && tillOf(first) != 0 {
		if due, err := protocol.ParseAmount(strings.TrimRight(rest, "+")); err == nil {
			return first, due, strings.Count(rest, "+")
		}
	} else if first, rest, _ := strings.Cut(ref, "~"); len(rest) > 1 && tillOf(first) != 0 {
		round, roundErr := strconv.ParseUint(rest[:1], 36, 8)
		if due, err := strconv.ParseUint(rest[1:], 36, 64); err == nil && roundErr == nil && due <= uint64(protocol.MaxAmount) {
			return first, protocol.Amount(due), int(round)
		}
	}
	return ref, 0, 0
}

func splitDue(ref string) (first string, due protocol.Amount) {
	first, due, _ = splitRef(ref)
	return first, due
}

// FirstRef returns the part of a reference that all the requests for one bill share.
func FirstRef(ref string) string {
	first, _ := splitDue(ref)
	return first
}

// A Tally adds up the parts of one bill.
type Tally struct {
	Asked   protocol.Amount `json:"asked"`
	Paid    protocol.Amount `json:"paid"`
	Pending protocol.Amount `json:"pending"` // kept, but not known to be good, and so not in Paid
	Parts   int             `json:"parts"`
	Due     protocol.Amount `json:"due"`
}

// tally adds up parts of a bill that is for at least asked. One that was refused shows only how much was asked.
func tally(parts []Received, asked protocol.Amount) Tally {
	t := Tally{Asked: asked}
	for _, part := range parts {
		_, due := splitDue(part.Ref)
		t.Asked = max(t.Asked, due)
		switch part.Progress {
		case Saved, Confirmed:
			t.Paid, t.Parts = t.Paid+part.Amount, t.Parts+1
		case Pending:
			t.Pending, t.Parts = t.Pending+part.Amount, t.Parts+1
		}
	}
	t.Due = max(0, t.Asked-t.Paid-t.Pending)
	return t
}

// parts lists the payments that the device knows of and whose references match: its
// own, those that it has receipts for, and those in its account's history. The caller fetches any from the shelf.
func (d *Device) parts(history []protocol.Line, match func(*protocol.Entry) bool, shelved ...*kept) (parts []Received) {
	listed := map[Received]bool{}
	add := func(part Received) {
		if key := (Received{SpendID: part.SpendID, Entry: part.Entry}); match(&part.Entry) && !listed[key] {
			listed[key], parts = true, append(parts, part)
		}
	}
	for seq, e := range d.log.all() {
		add(Received{SpendID: protocol.SpendID{Device: d.Device, Seq: seq}, From: d.Account, Entry: e, Progress: d.progress(seq)})
	}
	for i := range history {
		if line := &history[i]; line.Kind == protocol.MovedBySpend {
			add(Received{SpendID: protocol.SpendID{Device: line.Device, Seq: line.Seq}, From: line.From, Entry: line.Entry(), Progress: Confirmed})
		}
	}
	for _, k := range d.inbox.byID {
		add(k.Received)
	}
	for _, k := range shelved {
		add(k.Received)
	}
	return parts
}

// believed returns the parts that a payee has had, with only those references whole that it can believe. Any member who
// has seen a request can pay 0.01 towards it, and write any amount as due. So the payee believes what it knows that it asked,
// what the account that has paid the most says, and a higher figure only if the parts paid since make up the difference.
func believed(parts []Received, asked protocol.Amount) []Received {
	forged := Received.Anonymous
	dueOf := func(part Received) protocol.Amount {
		_, due := splitDue(part.Ref)
		return due
	}
	parts = slices.SortedFunc(slices.Values(parts), func(a, b Received) int { return cmp.Or(cmp.Compare(dueOf(a), dueOf(b)), cmp.Compare(a.From, b.From)) })
	paid, chief := map[protocol.AccountID]protocol.Amount{}, protocol.AccountID(0)
	for _, part := range parts {
		if !forged(part) {
			if paid[part.From] += part.Amount; paid[part.From] > paid[chief] {
				chief = part.From
			}
		}
	}
	for _, part := range parts {
		if part.From == chief && !forged(part) {
			asked = max(asked, dueOf(part))
		}
	}
	reach := asked
	for _, part := range parts {
		if due := dueOf(part); due > asked && !forged(part) {
			if reach += part.Amount; due <= reach {
				asked, reach = due, due
			}
		}
	}
	for i, part := range parts {
		if first, due, round := splitRef(part.Ref); due > asked || round > 0 && (part.From != chief || forged(part)) {
			parts[i].Ref = first + "/" + min(due, asked).String()
		}
	}
	return parts
}

// partOf reports whether a spend pays towards the same bill. A refund does not, whatever its reference.
func (b Bill) partOf(e *protocol.Entry) bool {
	return e.Refund == protocol.SpendID{} && e.To == b.To && FirstRef(e.Ref) == FirstRef(b.Ref)
}

// An OpenBill is one that the account has paid, or been paid, only a part of, or has been paid too much for in more than one payment.
type OpenBill struct {
	To  protocol.AccountID `json:"to"`
	Ref string             `json:"ref"` // as FirstRef gives it
	Due protocol.Amount    `json:"due"`
	// Excess is what is left to refund. What was asked may be only the payers' word, as in Collected.Claimed.
	Excess protocol.Amount `json:"excess,omitzero"`
}

// OpenBills lists those that have a part among some lines of the account's statement, or
// one that has not settled. It leaves out a bill that was called off by a refund.
func (d *Device) OpenBills(lines []protocol.Line) ([]OpenBill, error) {
	open, err := d.openBills(lines, nil)
	if len(open) > 0 { // other parts may lie deeper in the history
		refs, since := map[string]bool{}, NewestOnly
		for _, bill := range open {
			refs[bill.Ref], since = true, min(since, billedSince(bill.Ref))
		}
		older := d.find(since, func(line *protocol.Line) bool { return refs[FirstRef(line.Ref)] }).Lines
		if older, err = d.withRefunds(since, older, refs); err == nil {
			open, err = d.openBills(lines, older)
		}
	}
	return open, err
}

// BillOf is OpenBills for the one bill that a reference belongs to, wherever in the history its parts lie. It is zero if the account has no such bill open.
func (d *Device) BillOf(ref string) (OpenBill, error) {
	account, first := d.Identity().Account, FirstRef(ref)
	open, err := d.OpenBills(d.find(billedSince(ref), func(line *protocol.Line) bool { return line.To == account && FirstRef(line.Ref) == first }).Lines)
	if i := slices.IndexFunc(open, func(b OpenBill) bool { return b.To == account && b.Ref == first }); i >= 0 {
		return open[i], err
	}
	return OpenBill{}, err
}

// repeatedBills returns a test that passes each bill that the history has more than one payment to the account for, and a few others. It holds four bytes for each sale.
func (d *Device) repeatedBills() func(first string) bool {
	seed, account := maphash.MakeSeed(), d.Identity().Account
	hash := func(first string) uint32 { return uint32(maphash.String(seed, first)) }
	var all []uint32
	d.find(WholeHistory, func(line *protocol.Line) bool {
		if line.To == account && NamesTill(line.Ref) {
			all = append(all, hash(FirstRef(line.Ref)))
		}
		return false
	})
	slices.Sort(all)
	repeated := map[uint32]bool{}
	for i := 1; i < len(all); i++ {
		if all[i] == all[i-1] {
			repeated[all[i]] = true
		}
	}
	return func(first string) bool { return repeated[hash(first)] }
}

// partsAtOnce is about how many parts of bills AllOpenBills takes in one search.
const partsAtOnce = 4000

// AllOpenBills is OpenBills for the whole history. Only a bill that was paid in parts, or more than once, can be open,
// and if those are many, it searches for a share of them at a time.
func (d *Device) AllOpenBills() ([]OpenBill, error) {
	inParts := map[string]bool{}
	err := d.do(func() error {
		for _, k := range d.inbox.byID {
			if k.isPart() || k.Progress == Refused || !k.Progress.settled() && NamesTill(k.Ref) {
				inParts[FirstRef(k.Ref)] = true
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var count uint64
	hidden := map[string]bool{}
	err = d.eachHiddenBill(func(ref string) {
		if count++; count <= partsAtOnce {
			hidden[ref] = true
		}
	})
	if err != nil {
		return nil, err
	}
	repeated := d.repeatedBills()
	isPart := func(line *protocol.Line) bool {
		first := FirstRef(line.Ref)
		return paysPart(line.Ref, line.Amount) || inParts[first] || hidden[first] || repeated(first)
	}
	few := d.find(WholeHistory, func(line *protocol.Line) bool {
		if !isPart(line) {
			return false
		}
		count++
		return count <= partsAtOnce
	})
	if count <= partsAtOnce {
		return d.OpenBills(few.Lines)
	}
	var all []OpenBill
	shares, seed := count/partsAtOnce+1, maphash.MakeSeed()
	for share := range shares {
		within := func(ref string) bool { return maphash.String(seed, FirstRef(ref))%shares == share }
		clear(hidden)
		err := d.eachHiddenBill(func(ref string) {
			if within(ref) {
				hidden[ref] = true
			}
		})
		if err != nil {
			return nil, err
		}
		open, err := d.OpenBills(d.find(WholeHistory, func(line *protocol.Line) bool { return isPart(line) && within(line.Ref) }).Lines)
		if err != nil {
			return nil, err
		}
		all = append(all, slices.DeleteFunc(open, func(b OpenBill) bool { return !within(b.Ref) })...) // any search lists those that have not settled
	}
	slices.SortFunc(all, func(a, b OpenBill) int { return strings.Compare(a.Ref, b.Ref) })
	return all, nil
}

func (d *Device) openBills(lines, older []protocol.Line) (open []OpenBill, err error) {
	history := slices.Concat(lines, older)
	err = d.do(func() error {
		bills, current, off := map[OpenBill][]Received{}, map[OpenBill]bool{}, map[OpenBill]bool{}
		for _, line := range lines {
			current[OpenBill{To: line.To, Ref: FirstRef(line.Ref)}] = true
		}
		var refs []string
		for bill := range current {
			if bill.To == d.Account && tillOf(bill.Ref) != 0 {
				refs = append(refs, bill.Ref)
			}
		}
		for _, k := range d.inbox.byID {
			if !k.Progress.settled() {
				refs = append(refs, FirstRef(k.Ref))
			}
		}
		shelved := d.shelvedParts(refs...)
		refundedTo := map[protocol.SpendID][]protocol.AccountID{}
		for _, r := range d.parts(history, func(e *protocol.Entry) bool { return e.Refund != protocol.SpendID{} }) {
			refundedTo[r.Refund] = append(refundedTo[r.Refund], r.To)
		}
		for _, part := range d.parts(history, func(e *protocol.Entry) bool { return tillOf(FirstRef(e.Ref)) != 0 }, shelved...) {
			if part.From == part.To { // which brought nothing in
				continue
			}
			bill := OpenBill{To: part.To, Ref: FirstRef(part.Ref)}
			off[bill] = off[bill] || slices.ContainsFunc(refundedTo[part.SpendID], func(to protocol.AccountID) bool { return to != part.To })
			bills[bill], current[bill] = append(bills[bill], part), current[bill] || !part.Progress.settled()
		}
		asked := map[string]protocol.Amount{}
		for _, k := range slices.AppendSeq(shelved, maps.Values(d.inbox.byID)) {
			asked[FirstRef(k.Ref)] = max(asked[FirstRef(k.Ref)], k.asked)
		}
		for bill, parts := range bills {
			if bill.To == d.Account {
				parts = believed(parts, asked[bill.Ref])
			}
			due := leftOf(protocol.MaxAmount, sinceRound(lastRound(parts), parts))
			if bill.To == d.Account { // a payee sees every payer's parts, so it need not take their word
				due = max(due, tally(parts, asked[bill.Ref]).Due)
			}
			if due > 0 && current[bill] && !off[bill] {
				open = append(open, OpenBill{To: bill.To, Ref: bill.Ref, Due: due})
			} else if current[bill] && bill.To == d.Account {
				if bill.Excess = d.excess(parts, asked[bill.Ref], history); bill.Excess > 0 {
					open = append(open, bill)
				}
			}
		}
		slices.SortFunc(open, func(a, b OpenBill) int { return strings.Compare(a.Ref, b.Ref) })
		return nil
	})
	return open, err
}

// excess returns how much more than was asked the account has kept of two or more payments for one bill.
func (d *Device) excess(parts []Received, asked protocol.Amount, history []protocol.Line) protocol.Amount {
	parts = slices.DeleteFunc(slices.Clone(parts), func(part Received) bool { return part.From == d.Account })
	if t := tally(parts, asked); t.Parts < 2 || t.Asked == 0 || t.Paid <= t.Asked {
		return 0
	}
	t := tally(d.lessRefunds(parts, history), asked)
	return max(0, t.Paid-t.Asked)
}

func roundOf(ref string) int {
	_, _, round := splitRef(ref)
	return round
}

func lastRound(parts []Received) (round int) {
	for _, part := range parts {
		round = max(round, roundOf(part.Ref))
	}
	return round
}

func sinceRound(round int, parts []Received) []Received {
	return slices.DeleteFunc(slices.Clone(parts), func(part Received) bool { return roundOf(part.Ref) < round })
}

// leftOf returns the most that can be left of a bill, given what a request says is due and some of its parts.
// Each request, whether in hand or named by a part, bounds that by its amount less the parts that came after it.
func leftOf(due protocol.Amount, parts []Received) protocol.Amount {
	after := func(due protocol.Amount) protocol.Amount {
		left := due
		for _, part := range parts {
			if _, then := splitDue(part.Ref); then <= due && part.Progress != Refused {
				left -= part.Amount
			}
		}
		return left
	}
	left := after(due)
	for _, part := range parts {
		_, then := splitDue(part.Ref)
		left = min(left, after(then))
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
}

// historyOf returns the lines that could have paid a bill already.
func (d *Device) historyOf(bill Bill) Found {
	since, refunds := WholeHistory, bill.Refund != protocol.SpendID{}
	if !bill.Single && !refunds {
		return Found{}
	} else if !bill.Single && bill.Made != 0 { // a request's date is only its payee's word
		since = bill.Made.Add(-ShowWithin).Std().Unix()
	}
	refunded := about(bill.Refund)
	return d.find(since, func(line *protocol.Line) bool {
		return refunds && refunded(line) || bill.Single && line.To == bill.To && FirstRef(line.Ref) == FirstRef(bill.Ref)
	})
}

// Unpaid looks for earlier payments towards a request, as ParseInvoice has read it.
func (d *Device) Unpaid(request Bill) (Unpaid, error) {
	history := d.historyOf(request)
	return get(d, func() (Unpaid, error) { return d.unpaid(request, d.standing(history, d.roster).Lines), nil })
}

func (d *Device) unpaid(request Bill, history []protocol.Line) Unpaid {
	u := Unpaid{Most: protocol.MaxAmount}
	if !request.Single {
		return u
	}
	_, due := splitDue(request.Ref)
	parts := sinceRound(roundOf(request.Ref), d.parts(history, request.partOf))
	all, old := tally(parts, due), due > 0 && request.Made != 0 && d.ledgerTime() > request.Made.Add(ShowWithin)
	if u.Earlier = all.Paid; u.Earlier > 0 || old {
		u.Most = leftOf(due, parts)
		u.Unsure = old || all.Due != due || u.Most != due
	}
	return u
}

// Collected is what a payee has had towards one of its own requests.
type Collected struct {
	Tally
	Rest string `json:"rest,omitzero"` // the request for Due
	Ref  string `json:"-"`             // its reference, as FirstRef gives it
	// Claimed says that Asked is only the payers' word, which can make an old bill seem to be open.
	Claimed bool `json:"-"`
	// Unshown are the parts that only the statement told of. Their receipts pass for new until Count is called.
	Unshown []Received `json:"-"`
}

// Collect adds up the payments to the account whose references are for the same bill as ref, less their
// refunds. It takes the bill to be for asked, or for more if one of them says that more was due.
func (d *Device) Collect(ref string, asked protocol.Amount) (Collected, error) {
	refs, since := map[string]bool{FirstRef(ref): true}, billedSince(ref)
	history, err := d.withRefunds(since, d.find(since, func(line *protocol.Line) bool { return refs[FirstRef(line.Ref)] }).Lines, refs)
	if err != nil {
		return Collected{}, err
	}
	return get(d, func() (c Collected, err error) {
		c.Ref = FirstRef(ref)
		shelved := d.shelvedParts(c.Ref)
		for _, k := range shelved {
			asked = max(asked, k.asked)
		}
		parts := d.parts(history, Bill{To: d.Account, Ref: ref}.partOf, shelved...)
		parts = slices.DeleteFunc(parts, func(part Received) bool { return part.From == d.Account }) // which brought nothing in
		c.Unshown = without(parts, d.parts(nil, Bill{To: d.Account, Ref: ref}.partOf, shelved...))
		asked := d.noteAsked(c.Ref, asked, parts)
		c.Tally = tally(d.lessRefunds(believed(parts, asked), history), asked)
		if c.Claimed = c.Asked > asked; c.Due == 0 || d.original() != nil {
			return c, nil
		}
		for i := range parts {
			parts[i].Progress = Saved // payers count every part as paid, even a refused or refunded one
		}
		round := lastRound(parts)
		if leftOf(c.Due, sinceRound(round, parts)) < c.Due { // the parts' references say that less is due
			round++
		}
		// If it did not fit, its payer would take it for the request that it has paid. If it named another till, both would call it good.
		if _, fits := withDue(c.Ref, c.Due, round); !fits || tillOf(c.Ref) != d.Device {
			c.Ref, round = d.newRef(), 0
		}
		c.Rest, err = d.singleInvoice(c.Ref, c.Due, round)
		return c, err
	})
}

// without returns the parts that are not among some others.
func without(parts, others []Received) (rest []Received) {
	listed := map[Received]bool{}
	for _, other := range others {
		listed[Received{SpendID: other.SpendID, Entry: other.Entry}] = true
	}
	for _, part := range parts {
		if !listed[Received{SpendID: part.SpendID, Entry: part.Entry}] {
			rest = append(rest, part)
		}
	}
	return rest
}

// lessRefunds returns parts with only what the account has kept of each.
func (d *Device) lessRefunds(parts []Received, history []protocol.Line) []Received {
	parts = slices.Clone(parts)
	for i, part := range parts {
		refunds := d.parts(history, func(e *protocol.Entry) bool { return e.Refund == part.SpendID && e.To != d.Account })
		parts[i].Amount = max(0, part.Amount-tally(refunds, 0).Paid)
	}
	return parts
}

// noteAsked returns what a bill is for. If that is more than one of its receipts pays, or than the parts' references say, it notes it on the receipt.
func (d *Device) noteAsked(ref string, asked protocol.Amount, parts []Received) protocol.Amount {
	for _, k := range d.inbox.byID {
		if FirstRef(k.Ref) == ref {
			asked = max(asked, k.asked)
		}
	}
	for _, k := range d.inbox.byID { // only now, or the map's order would decide which receipts are noted
		if FirstRef(k.Ref) == ref && asked > k.asked && asked > min(k.Amount, tally(parts, 0).Asked) {
			noted := *k
			noted.asked = asked
			d.keep(&noted)
		}
	}
	return asked
}
