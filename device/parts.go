package device

import (
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/protocol"
)

// A bill may be paid in parts, from one device or several. Every request for it has the same reference, followed
// by what was due when it was made: till-7-QX4M2AB7K/220.00, and then till-7-QX4M2AB7K/100.00. So any
// history that has the parts shows what is still owed, and nothing else needs to be stored.
// What is due only falls, unless a part is refused. The requests after that end in one + for each such part.

// withDue adds what is due to a reference, if there is room.
func withDue(ref string, due protocol.Amount, refused int) string {
	if longer := ref + "/" + due.String() + strings.Repeat("+", refused); due > 0 && len(longer) <= protocol.MaxRefBytes {
		return longer
	}
	return ref
}

// splitDue undoes withDue.
func splitDue(ref string) (first string, due protocol.Amount) {
	if first, amount, cut := strings.Cut(ref, "/"); cut && tillOf(first) != 0 {
		if due, err := protocol.ParseAmount(strings.TrimRight(amount, "+")); err == nil {
			return first, due
		}
	}
	return ref, 0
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
// own, those that it has receipts for, and those in its account's history.
func (d *Device) parts(history []protocol.Line, match func(*protocol.Entry) bool) (parts []Received) {
	listed := map[Received]bool{}
	add := func(id protocol.SpendID, e protocol.Entry, progress Progress) {
		if key := (Received{SpendID: id, Entry: e}); match(&e) && !listed[key] {
			listed[key], parts = true, append(parts, Received{SpendID: id, Entry: e, Progress: progress})
		}
	}
	for seq, e := range d.log.all() {
		add(protocol.SpendID{Device: d.Device, Seq: seq}, e, d.progress(seq))
	}
	for i := range history {
		if line := &history[i]; line.Kind == protocol.MovedBySpend {
			add(protocol.SpendID{Device: line.Device, Seq: line.Seq}, entryOf(line), Confirmed)
		}
	}
	for _, k := range d.inbox.byID {
		add(k.SpendID, k.Entry, k.Progress)
	}
	return parts
}

// partOf reports whether a spend pays towards the same bill.
func (b Bill) partOf(e *protocol.Entry) bool {
	return e.To == b.To && FirstRef(e.Ref) == FirstRef(b.Ref)
}

// An OpenBill is one that the account has paid, or been paid, only a part of.
type OpenBill struct {
	To  protocol.AccountID `json:"to"`
	Ref string             `json:"ref"` // as FirstRef gives it
	Due protocol.Amount    `json:"due"`
}

// OpenBills lists them, given the newest lines of the account's statement. It leaves out
// a bill whose parts are all older than those, since the rest may be too, and one that was called off by a refund.
func (d *Device) OpenBills(history []protocol.Line) ([]OpenBill, error) {
	return get(d, func() (open []OpenBill, _ error) {
		bills, current, off := map[OpenBill][]Received{}, map[OpenBill]bool{}, map[OpenBill]bool{}
		for _, line := range history {
			current[OpenBill{To: line.To, Ref: FirstRef(line.Ref)}] = true
		}
		refundedTo := map[protocol.SpendID][]protocol.AccountID{}
		for _, r := range d.parts(history, func(e *protocol.Entry) bool { return e.Refund != protocol.SpendID{} }) {
			refundedTo[r.Refund] = append(refundedTo[r.Refund], r.To)
		}
		for _, part := range d.parts(history, func(e *protocol.Entry) bool { return tillOf(FirstRef(e.Ref)) != 0 }) {
			bill := OpenBill{To: part.To, Ref: FirstRef(part.Ref)}
			off[bill] = off[bill] || slices.ContainsFunc(refundedTo[part.SpendID], func(to protocol.AccountID) bool { return to != part.To })
			bills[bill], current[bill] = append(bills[bill], part), current[bill] || !part.Progress.settled()
		}
		carried := map[OpenBill]string{} // until some of the new bill is paid, the old one shows what is owed
		for _, k := range d.inbox.byID {
			if k.rest != "" && k.Progress != Refused {
				carried[OpenBill{To: k.To, Ref: FirstRef(k.Ref)}] = k.rest
			}
		}
		for bill, parts := range bills {
			next, due := splitDue(carried[bill])
			if next == "" {
				due = leftOf(protocol.MaxAmount, parts)
			}
			if due > 0 && bills[OpenBill{To: bill.To, Ref: next}] == nil && current[bill] && !off[bill] {
				open = append(open, OpenBill{bill.To, bill.Ref, due})
			}
		}
		slices.SortFunc(open, func(a, b OpenBill) int { return strings.Compare(a.Ref, b.Ref) })
		return open, nil
	})
}

// leftOf returns the most that can be left of a bill, given what a request says is due and some of its parts.
// Each request, whether in hand or named by a part, bounds that by its amount less the parts that came after it,
// and plus those before it that it took for paid, and that were refused.
func leftOf(due protocol.Amount, parts []Received) protocol.Amount {
	after := func(due protocol.Amount) protocol.Amount {
		left := due
		for _, part := range parts {
			if _, then := splitDue(part.Ref); then <= due && part.Progress != Refused {
				left -= part.Amount
			} else if then > due && part.Progress == Refused {
				left += part.Amount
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

// Unpaid looks for earlier payments towards a request, as ParseInvoice has read it.
func (d *Device) Unpaid(request Bill) (Unpaid, error) {
	history := d.history(request.Single)
	return get(d, func() (Unpaid, error) { return d.unpaid(request, history), nil })
}

func (d *Device) unpaid(request Bill, history []protocol.Line) Unpaid {
	u := Unpaid{Most: protocol.MaxAmount}
	if !request.Single {
		return u
	}
	_, due := splitDue(request.Ref)
	parts := d.parts(history, func(e *protocol.Entry) bool {
		return request.partOf(e) && strings.Count(e.Ref, "+") >= strings.Count(request.Ref, "+") // it has counted the others
	})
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
}

// Collect adds up the payments to the account whose references are for the same bill as ref. It
// takes the bill to be for asked, or for more if one of them says that more was due.
func (d *Device) Collect(ref string, asked protocol.Amount) (Collected, error) {
	history := d.history(true)
	return get(d, func() (c Collected, err error) {
		parts := d.parts(history, Bill{To: d.Account, Ref: ref}.partOf)
		c.Tally, c.Ref = tally(parts, asked), FirstRef(ref)
		refused := len(parts) - c.Parts
		if leftOf(protocol.MaxAmount, parts) < c.Due {
			c.Ref, refused = d.carryOver(c.Ref, c.Due), 0
		}
		if c.Due > 0 && d.original() == nil {
			c.Rest, err = d.singleInvoice(c.Ref, c.Due, refused)
		}
		return c, err
	})
}

// carryOver moves what is due to a new bill, whose reference it returns. A payer has rewritten the old
// one's, so no history would show the debt: the till notes it on the receipts.
func (d *Device) carryOver(ref string, due protocol.Amount) string {
	next := d.newRef(d.secretText("rest/" + ref))
	for _, k := range d.inbox.byID {
		if FirstRef(k.Ref) == ref {
			noted := *k
			noted.rest = withDue(next, due, 0)
			d.keep(&noted)
		}
	}
	return next
}

// LessRefunds takes from a refund what the account is known to have paid back already.
func (d *Device) LessRefunds(refund Bill) (Bill, error) {
	history := d.history(true)
	return get(d, func() (Bill, error) {
		paid := tally(d.parts(history, func(e *protocol.Entry) bool { return e.Refund == refund.Refund && e.To == refund.To }), 0).Paid
		refund.Amount = max(0, refund.Amount-paid)
		return refund, nil
	})
}
