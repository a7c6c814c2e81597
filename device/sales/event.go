package sales

import (
	"cmp"
	"fmt"
	"time"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// An event is written in the transaction that causes it, by whichever program that is. So none is lost, and none tells of what was not saved.

// An Event says that a bill, or a payment that belongs to none, has changed, or that a standing order is not paid.
type Event struct {
	Place    Place
	Type     string
	At       protocol.Time
	Bill     *Issued
	Payment  *Transfer
	Standing *Standing
}

func (e *Event) walk(c *codec.Codec) {
	codec.Blob(c, &e.Type)
	codec.Signed(c, &e.At)
	codec.Optional(c, &e.Bill, (*Issued).walk)
	codec.Optional(c, &e.Payment, (*Transfer).walk)
	codec.Optional(c, &e.Standing, (*Standing).walk)
}

// A Place orders one device's events, first by the table's Version, which goes on rising even if the table is lost.
type Place struct {
	device         protocol.DeviceID // not stored; it keeps another device from taking the place for one of its own
	version, index uint64
}

const placeFormat = "%d-%d-%d"

func (p Place) String() string { return fmt.Sprintf(placeFormat, p.device, p.version, p.index) }

// ParsePlace reads what String gives. An empty text, or 0, is before every event.
func ParsePlace(text string) (p Place, err error) {
	if _, err := fmt.Sscanf(text, placeFormat, &p.device, &p.version, &p.index); text != "" && text != "0" && (err != nil || p.String() != text) {
		return p, errBadCursor
	}
	return p, nil
}

func (p Place) in(kind byte) []byte { return keyOf(kind, p.version, p.index) }

func (t *Table) placeAt(key []byte) Place {
	version, rest := firstNumber(key)
	return Place{t.Device, version, bigEndian(rest[1:])}
}

var errBadCursor = protocol.Errorf(BadCursor, "this device did not give that cursor; leave it out to start from the oldest event")

const (
	eventLife         = protocol.Period(30 * 24 * time.Hour / time.Millisecond)
	paymentsInAnEvent = 100
)

// following is the part of the head that says what the table keeps track of for a shop.
type following struct {
	issues bool          // it has issued bills
	doubts bool          // some are pending only until the statement is whole
	posts  bool          // events go in the outbox too
	since  protocol.Time // when events began, or 0
	gone   Place         // the newest event that has been dropped
}

func (f *following) walk(c *codec.Codec) {
	c.Flags(&f.issues, &f.doubts, &f.posts)
	codec.Signed(c, &f.since)
	codec.Signed(c, &f.gone.version, &f.gone.index)
}

// Listen has the table keep events from now on. With post, each also waits in the outbox until it is Delivered.
func (t *Table) Listen(post bool) {
	if t.posts = post; t.since == 0 {
		t.since = max(cmp.Or(t.Heard, t.Now), 1) // a clock that is fast must not hide payments
	}
}

// changes are what one transaction has done, of which only the outcome is told.
type changes struct {
	bills    []string
	payments []*change
	byID     map[string]*change
	last     Place
}

type change struct {
	was Stage
	is  *Transfer // nil if it has left the table
}

// note takes in that a row is being replaced.
func (t *Table) note(old *Sale, was Verdict, s *Sale, is Verdict) {
	if !t.issues && t.since == 0 {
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
	} else if t.noteBill(row) {
		return
	}
	if t.since == 0 || !row.Has(Shown) && row.settledAt() < t.since {
		return
	}
	id := fmt.Sprint(row.ID(), row.Amount)
	if row.Kind == protocol.MovedBySpend { // a receipt's row takes the place of its line's
		id = fmt.Sprint(row.SpendID, row.Entry)
	}
	c := t.news.byID[id]
	if c == nil {
		if c = new(change); t.news.byID == nil {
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

// noteBill reports whether a payment belongs to an issued bill, and has that one reviewed.
func (t *Table) noteBill(s *Sale) bool {
	ref := FirstRef(s.Ref)
	if !s.billed() || s.To != t.Account || s.From == t.Account || TillOf(ref) != t.Device || t.store.Get(issuedKey(ref)) == nil {
		return false
	}
	t.news.bills = append(t.news.bills, ref)
	return true
}

func (t *Table) reviewBills() {
	reviewed := map[string]bool{}
	for _, ref := range t.news.bills {
		if !reviewed[ref] {
			reviewed[ref] = true
			t.review(ref)
		}
	}
	t.news.bills = nil
}

// tell ends a transaction with the events for what it has changed.
func (t *Table) tell() {
	if t.doubts && t.whole() {
		t.doubts = false
		for key := range t.store.Ascend(ordered.Prefix([]byte{unpaidBills})) {
			_, ref := firstNumber(key)
			t.news.bills = append(t.news.bills, string(ref))
		}
	}
	t.reviewBills()
	for _, c := range t.news.payments {
		if p := c.is; p != nil && p.State != c.was {
			way := "incoming."
			if p.From != nil && *p.From == t.Account {
				way = "outgoing."
			}
			t.emit(Event{Type: way + string(p.State), Payment: p})
		}
	}
	if told := t.news.last.index; told > 0 {
		t.dropOldEvents(2 * told)
	}
}

func (t *Table) emit(e Event) {
	if t.since == 0 {
		return
	} else if t.news.last.index == 0 {
		t.Version++
		t.news.last.version = t.Version
	}
	t.news.last.index++
	e.At = t.Now
	if t.write(t.news.last.in(theEvents), e.walk); t.posts {
		t.write(t.news.last.in(theOutbox), e.walk)
	}
}

func (t *Table) dropOldEvents(most uint64) {
	for key, value := range t.store.Ascend(ordered.Prefix([]byte{theEvents})) {
		var e Event
		if decode(value, e.walk); most == 0 || e.At.Add(eventLife) > t.Heard {
			return
		}
		t.gone, most = t.placeAt(key), most-1
		t.store.Delete(key)
	}
}

// Events lists up to limit of those after a place, oldest first. It refuses to pass over any that it has dropped, unless it is asked for the oldest.
func (t *Table) Events(after Place, limit int) ([]Event, error) {
	if after.version > t.Version || after != (Place{}) && after.device != t.Device {
		return nil, errBadCursor
	} else if after != (Place{}) && string(after.in(theEvents)) < string(t.gone.in(theEvents)) {
		return nil, protocol.Errorf(BadCursor, "events are kept for 30 days, and some after that cursor are gone; look up the bills that you are waiting for, and go on with no cursor")
	}
	return t.eventsIn(theEvents, after, limit), nil
}

// Outbox is Events for those that are not Delivered yet. It keeps them however old they are.
func (t *Table) Outbox(after Place, limit int) []Event { return t.eventsIn(theOutbox, after, limit) }

// Delivered takes an event out of the outbox.
func (t *Table) Delivered(event Place) { t.store.Delete(event.in(theOutbox)) }

func (t *Table) eventsIn(kind byte, after Place, limit int) (list []Event) {
	for key, value := range t.store.Ascend(append(after.in(kind), 0), []byte{kind + 1}) {
		if len(list) == limit {
			break
		}
		e := Event{Place: t.placeAt(key)}
		decode(value, e.walk)
		list = append(list, e)
	}
	return list
}
