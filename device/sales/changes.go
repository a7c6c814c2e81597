package sales

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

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
	loss     protocol.Code   // as in Loss
	shown    map[string]bool // after a loss of rows, the fact of the bill in each event that is left
	last     Place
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
	bill := t.noteBill(row)
	if t.EventsSince == 0 || !row.Has(Shown) && row.settledAt() < t.EventsSince {
		return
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
	for _, c := range byBill[""] {
		way := "incoming."
		if c.is.From != nil && *c.is.From == t.Account {
			way = "outgoing."
		}
		t.emit(Event{Type: way + string(c.is.State), Payment: c.is}, c.fact())
	}
	if told := t.news.last.index; told > 0 {
		t.dropOldEvents(2 * told)
	}
}

// fact leaves out the payment's bill, which the table may lose.
func (c *change) fact() string { return c.id + " " + string(c.is.State) }

const paymentsInAnEvent = 100

// tellBill makes an event for each of a bill's payments that has changed, or else one for any other change.
// Payers cannot see each other, so it also says when too much has been paid for good.
func (t *Table) tellBill(c *billChange, payments []*change) {
	told := *c.is
	told.Payments = told.Payments[max(0, len(told.Payments)-paymentsInAnEvent):]
	e := Event{Type: "bill." + string(told.State), Bill: &told}
	for _, p := range payments {
		t.emit(e, p.fact())
	}
	if t.mayMissState(c.is, payments) || len(payments) == 0 && c.is.fact() != c.was.fact() {
		// A payment's own event tells of its confirmation, so this one's ID does not depend on whether that came first.
		t.emit(e, strings.ReplaceAll(c.is.fact(), string(IsAccepted), string(IsConfirmed)))
	}
	if told.beyondAsked(told.Confirmed) > 0 && slices.ContainsFunc(payments, func(p *change) bool { return p.is.State == IsConfirmed }) {
		t.emit(Event{Type: "bill.overpaid", Bill: &told}, fmt.Sprint(told.Ref, " overpaid ", told.Confirmed))
	}
}

// mayMissState reports whether a shop could pass over the only events that show a bill as it is, since it has had their IDs.
// That takes a payment which was told of before a loss of rows, and a refund or another payment that came after it.
func (t *Table) mayMissState(b *Issued, told []*change) bool {
	if t.lostVersion == 0 || t.bill(t.Account, b.Ref).after == t.lostVersion || t.news.shown[b.fact()] {
		return false
	}
	last := protocol.Time(-1)
	for _, p := range told {
		if p.is.line.At <= t.lostAt {
			last = max(last, p.is.line.At)
		}
	}
	return last >= 0 && (b.Refunded > 0 || len(told) < len(b.Payments) && slices.ContainsFunc(b.Payments, func(p Transfer) bool { return cmp.Or(p.line.At, notYet) > last }))
}

func (b *Issued) fact() string {
	fact := fmt.Appendf(nil, "%s %s", b.Ref, b.State)
	for _, p := range slices.SortedFunc(slices.Values(b.Payments), func(p, q Transfer) int { return cmp.Compare(p.ID, q.ID) }) {
		fact = fmt.Appendf(fact, " %s %s %d", p.ID, p.State, p.Refunded)
	}
	return string(fact)
}
