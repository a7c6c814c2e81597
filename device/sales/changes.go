package sales

import (
	"cmp"
	"fmt"
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// changes are what one transaction has done, of which only the outcome is told.
type changes struct {
	bills    []string // to be reviewed
	reviewed []*billChange
	byRef    map[string]*billChange
	payments []*change
	byID     map[string]*change
	undone   []protocol.ActionKind
	loss     protocol.Code // as in Loss
	last     Place
	silent   bool // the rows that are being filed have been told of before
}

type billChange struct {
	was, is *Issued
}

type change struct {
	id   string
	bill string // the Ref of the issued bill that it pays, if any
	was  Stage
	is   *Transfer // nil if it has left the table
}

// note takes in that a row is being replaced.
func (t *Table) note(old *Sale, was Verdict, s *Sale, is Verdict) {
	if t.billsSince == 0 && t.EventsSince == 0 {
		return
	}
	row := s
	if row == nil {
		row = old
	}
	if row.isRefund() {
		for original := range t.under(spendKey(byNumber, row.Refund)...) {
			t.noteBill(original)
		}
	}
	bill := t.noteBill(t.claimedBy(row))
	if t.EventsSince == 0 || t.news.silent || !row.Has(Shown) && row.settledAt() < t.EventsSince {
		return
	} else if bill != "" && (row.Kind == protocol.MovedByRecouping || is.Why == wasMadeGood) {
		return // the line that made it good is the bill's news, and then its own
	}
	id := fmt.Sprintf("%s %d", row.ID(), row.Amount)
	if row.Kind == protocol.MovedBySpend { // a receipt's row takes the place of its line's
		id = fmt.Sprintf("%s %x", spendName(row.SpendID), row.Entry.ShortHash())
	}
	c := t.news.byID[id]
	if c == nil {
		if c = (&change{id: id, bill: bill}); t.news.byID == nil {
			t.news.byID = map[string]*change{}
		}
		t.news.byID[id], t.news.payments = c, append(t.news.payments, c)
		if old != nil && !was.Hidden {
			c.was = was.Progress.stage()
		}
	}
	if lost := was.Listed && !t.Roster.OnPath(old.Line.Stamp); lost && (s == nil || is.Hidden) {
		is = Verdict{State: State{Pending, ConfirmedBeforeLoss}}
	} else if s == nil || is.Hidden {
		return
	}
	c.is = new(t.transfer(row, is))
	if c.is.Ref = row.Spelt().Ref; row.isRefund() {
		c.is.RefundOf = spendName(row.Refund)
	}
}

// noteBill returns the Ref of the issued bill that a payment belongs to, if any, and has that one reviewed.
func (t *Table) noteBill(s *Sale) string {
	ref := FirstRef(s.Ref)
	if !s.billed() || s.To != t.Account || s.From == t.Account || TillOf(ref) != t.Device || t.store.Get(issuedKey(ref)) == nil {
		return ""
	}
	t.news.bills = append(t.news.bills, ref)
	return ref
}

// reviewBills files what has become of the bills whose payments have changed.
func (t *Table) reviewBills() {
	reviewed := map[string]bool{}
	for _, ref := range t.news.bills {
		if reviewed[ref] {
			continue
		}
		was := t.lastSaid(ref)
		if reviewed[ref] = true; was == nil {
			continue
		}
		c := t.news.byRef[ref]
		if c == nil {
			if c = (&billChange{was: was}); t.news.byRef == nil {
				t.news.byRef = map[string]*billChange{}
			}
			t.news.byRef[ref], t.news.reviewed = c, append(t.news.reviewed, c)
		}
		c.is = t.reckon(*was)
		t.fileIssued(c.is)
	}
	t.news.bills = nil
}

// doubtTold comes before the table takes in an accepted loss. It cannot say of a payment beyond its window whether that was lost, unless it paid a bill.
func (t *Table) doubtTold() {
	if t.doubts = t.billsSince != 0; t.EventsSince != 0 && t.Floor.At >= t.EventsSince {
		t.EventsSince, t.news.loss = t.Floor.At+1, ConfirmedBeforeLoss
	}
}

// retell follows a loss of rows, which may have taken any event. It tells of each payment that is left, and the statement brings the others.
func (t *Table) retell() {
	t.EventsSince = max(t.EventsSince, t.Heard.Add(-eventLife), t.OldIDs+1)
	t.keepSurvivors()
	for s := range t.all() {
		if v := t.judge(s); v.Open || s.settledAt() >= t.EventsSince {
			t.note(nil, Verdict{}, s, v)
		}
	}
	for _, c := range t.news.payments {
		c.was = ""
	}
}

// tell ends a transaction with the events for what it has changed.
func (t *Table) tell() {
	if t.news.loss != protocol.OK && t.EventsSince != 0 {
		if t.news.loss == Unreadable {
			t.retell()
		}
		t.emit(Event{Type: "events.lost", Loss: &Loss{t.news.loss, t.EventsSince}}, fmt.Sprint("lost ", t.Version))
	}
	if t.doubts && t.whole() {
		t.doubts, t.news.bills = false, append(t.news.bills, t.paidBeforeLoss()...)
	}
	t.reviewBills()
	byBill := map[string][]*change{}
	for _, c := range t.news.payments {
		if c.is != nil && c.is.State != c.was {
			byBill[c.bill] = append(byBill[c.bill], c)
		}
	}
	for _, c := range t.news.reviewed {
		t.tellBill(c, byBill[c.is.Ref])
	}
	if t.lostVersion != 0 {
		t.tellWithheld()
	}
	for _, c := range byBill[""] {
		way := "incoming."
		if c.is.From != nil && *c.is.From == t.Account {
			way = "outgoing."
		}
		t.tellOf(c, Event{Type: way + string(c.is.State), Payment: c.is})
	}
	if told := t.news.last.index; told > 0 {
		t.dropOldEvents(2 * told)
	}
}

// tellOf passes over a payment that is pending only since the table has lost rows. The shop may have heard that it is
// confirmed, and would be left with the doubt, since it knows that event's ID.
func (t *Table) tellOf(p *change, e Event) {
	if t.lostAt == never || p.is.Why != RestoredCopy {
		t.emit(e, p.fact())
	}
}

// fact leaves out the payment's bill, which the table may lose.
func (c *change) fact() string { return c.id + " " + string(c.is.State) }

const paymentsInAnEvent = 100

// tellBill makes an event for each of a bill's payments that has changed, and one for its refunds, or else one for any other change.
// No ID depends on which changes were heard of together, since that may differ when they are told again.
// Payers cannot see each other, so it also says when too much has been paid for good.
func (t *Table) tellBill(c *billChange, payments []*change) {
	told, e := c.is, c.is.event()
	for _, p := range payments {
		if t.mayHaveTold(p) && told.State.Unpaid() && t.mayLackPartsOf(told) {
			t.store.Put(append([]byte{theWithheld}, p.fact()...), []byte(told.Ref))
		} else {
			t.tellOf(p, e)
		}
	}
	if told.Refunded != c.was.Refunded || told.Refunded > 0 && slices.ContainsFunc(payments, t.mayHaveTold) {
		t.emit(e, fmt.Sprint(told.Ref, " refunded ", told.Refunded))
	} else if len(payments) == 0 && told.fact() != c.was.fact() {
		t.emit(e, told.fact())
	}
	if told.beyondAsked(told.Confirmed) > 0 && slices.ContainsFunc(payments, func(p *change) bool { return p.is.State == IsConfirmed }) {
		t.emit(Event{Type: "bill.overpaid", Bill: e.Bill}, fmt.Sprint(told.Ref, " overpaid ", told.Confirmed))
	}
}

// After a loss of rows, a bill's later payment may come back before its first. Its event would show the bill as unpaid,
// and a shop that has had the first one's ID would pass over the correction. So the event waits for the statement.

// mayHaveTold reports whether a payment was confirmed before the table lost rows.
func (t *Table) mayHaveTold(p *change) bool {
	return t.lostAt != never && p.is.State == IsConfirmed && p.is.line.At <= t.lostAt
}

func (t *Table) mayLackPartsOf(b *Issued) bool {
	return t.JustLost() || t.Behind != 0 || t.Lacks() && t.Gaps[0].reached.At >= b.earliestPaid()
}

func (t *Table) tellWithheld() {
	for key, ref := range t.store.Ascend(ofKind(theWithheld)) {
		b := t.Issued(string(ref))
		if b != nil && b.State.Unpaid() && t.mayLackPartsOf(b) {
			continue
		} else if t.store.Delete(key); b != nil {
			t.emit(b.event(), string(key[1:]))
		}
	}
}

func (b Issued) event() Event {
	b.Payments = b.Payments[max(0, len(b.Payments)-paymentsInAnEvent):]
	return Event{Type: "bill." + string(b.State), Bill: &b}
}

func (b *Issued) fact() string {
	fact := fmt.Appendf(nil, "%s %s", b.Ref, b.State)
	for _, p := range slices.SortedFunc(slices.Values(b.Payments), func(p, q Transfer) int { return cmp.Compare(p.ID, q.ID) }) {
		fact = fmt.Appendf(fact, " %s %s %d", p.ID, p.State, p.Refunded)
	}
	return string(fact)
}
