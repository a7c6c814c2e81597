package sales

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// NeedsReview is why a standing order waits for its member: it was a lost device's, or the committee has lost records, so that the payee's number may be another member's.
const NeedsReview protocol.Code = "needs_review"

// SeemsRepeated is why one waits that may pay what another payment, or another order, does.
const SeemsRepeated protocol.Code = "seems_repeated"

// Intervals has how often a standing order can fall due.
var Intervals = map[string]struct{ months, days int }{"day": {0, 1}, "week": {0, 7}, "fortnight": {0, 14}, "month": {1, 0}, "quarter": {3, 0}, "year": {12, 0}}

// A Schedule is what a member orders. Its dates are like 2027-01-31.
type Schedule struct {
	ID     string             `json:"id"`
	To     protocol.AccountID `json:"to"`
	Amount protocol.Amount    `json:"amount"`
	Ref    string             `json:"ref,omitzero"`
	Every  string             `json:"every"` // one of Intervals
	First  string             `json:"first"`
	Last   string             `json:"last,omitzero"` // nothing falls due after it
}

// Day returns the date of the nth payment, counting from 0, or "" if there is none. In a month that is too short, it is the last day.
func (s Schedule) Day(n int) string {
	first, _ := time.Parse(time.DateOnly, s.First) // it was checked when the order was made
	step := Intervals[s.Every]
	day := first.AddDate(0, n*step.months, n*step.days)
	if step.months > 0 && day.Day() != first.Day() {
		day = day.AddDate(0, 0, -day.Day())
	}
	if date := day.Format(time.DateOnly); s.Last == "" || date <= s.Last {
		return date
	}
	return ""
}

// OrdersPrefix starts the name of every payment that an order makes.
const OrdersPrefix = "\x00standing "

// PaymentName is the name of the first payment that an order makes for a day.
func PaymentName(order string, to protocol.AccountID, day string) string {
	return fmt.Sprintf(OrdersPrefix+"%q %s %s", order, to, day)
}

// PeriodBefore returns the start of the first day that is less than one period before another.
func (s Schedule) PeriodBefore(day time.Time) time.Time {
	step := Intervals[s.Every]
	month := time.Date(day.Year(), day.Month()-time.Month(step.months), 1, 0, 0, 0, 0, day.Location())
	return month.AddDate(0, 0, min(day.Day(), month.AddDate(0, 1, -1).Day())-step.days)
}

// A Standing order is a Schedule, with what has been paid of it. Its device keeps it in the record.
type Standing struct {
	Schedule
	Zone  int   `json:"-"` // of its dates, in seconds east of UTC
	Tries []Try `json:"-"` // by day, for each whose payment has come back or still may
	// Wary, if set, is a time from which a like payment by another device makes the first payment wait for a review.
	Wary protocol.Time `json:"-"`
	// Undated says that First is only the day on which the device thinks that it was added, until its next sync.
	Undated bool   `json:"-"`
	Legacy  Legacy `json:"-"`

	done    int           // how many of its days have had a payment
	failure protocol.Code // why the last try made none
	epoch   uint32        // in which the member last vouched for it
	lastSeq uint64        // of its latest payment

	// Derive sets these.
	Why  protocol.Code `json:"why,omitzero"` // Next was not paid
	Name string        `json:"name,omitzero"`
	Next string        `json:"next,omitzero"` // the first day that is not paid, if there is one
	Due  int           `json:"due"`           // how many such days have come, by the device's estimate
	// From is the lost device whose order this is, until this one has taken it over.
	From protocol.DeviceID `json:"from_device,omitzero"`
}

// A Try is the latest payment for one of an order's days.
type Try struct {
	Day     int // as Schedule.Day counts
	Earlier int // how many payments for that day came back before it
	Seq     uint64
	Refusal protocol.Code // why it came back, if it did; the log says that

	reviewed bool // the member has since let the order go on
}

// Walk leaves out what is derived.
func (s *Standing) Walk(c *codec.Codec) {
	for _, text := range []*string{&s.ID, &s.Ref, &s.Every, &s.First, &s.Last} {
		codec.Blob(c, text)
	}
	codec.Blob(c, &s.failure)
	codec.Number(c, &s.To)
	codec.Signed(c, &s.Amount)
	codec.Signed(c, &s.done, &s.Zone)
	codec.Number(c, &s.epoch)
	codec.Signed(c, &s.Wary)
	codec.List(c, &s.Tries, math.MaxInt32, func(try *Try, c *codec.Codec) {
		codec.Signed(c, &try.Day, &try.Earlier)
		codec.Number(c, &try.Seq)
		c.Flag(&try.reviewed)
	})
}

// WalkKept is for the device's record. What follows Walk's part is missing from an order that an earlier release wrote.
func (s *Standing) WalkKept(c *codec.Codec) {
	if s.Walk(c); c.Reading() && len(c.Buffer()) == 0 {
		return
	}
	c.Flags(&s.Undated)
	codec.Number(c, &s.lastSeq)
	codec.Number(c, &s.Legacy.Stage)
	codec.Number(c, &s.Legacy.Device)
	codec.Blob(c, &s.Legacy.ID)
	codec.Number(c, &s.Legacy.Seq)
}

func (s *Standing) walkTold(c *codec.Codec) {
	s.Walk(c)
	codec.Blob(c, &s.Why)
	codec.Blob(c, &s.Next)
	codec.Signed(c, &s.Due)
}

// DateAt returns the order's date at a time.
func (s *Standing) DateAt(at protocol.Time) string {
	return at.Std().In(time.FixedZone("", s.Zone)).Format(time.DateOnly)
}

// Start returns when one of the order's dates begins.
func (s *Standing) Start(date string) time.Time {
	day, _ := time.ParseInLocation(time.DateOnly, date, time.FixedZone("", s.Zone)) // it was checked when the order was made
	return day
}

// mostDue is where counting stops, since a device's clock may be centuries ahead.
const mostDue = 10_000

// DueBy lists the payments to make for the days that have come by a time, oldest first. They have no Seq yet.
func (s *Standing) DueBy(at protocol.Time) (due []Try) {
	for _, try := range s.Tries {
		if try.Refusal != protocol.OK {
			due = append(due, Try{Day: try.Day, Earlier: try.Earlier + 1})
		}
	}
	for n, today := s.done, s.DateAt(at); len(due) < mostDue; n++ {
		if day := s.Day(n); day == "" || day > today {
			break
		}
		due = append(due, Try{Day: n})
	}
	return due
}

// Derive sets what follows from an order's facts.
func (t *Table) Derive(s *Standing) {
	if s.ID == "" {
		return
	}
	s.Why, s.Name, s.Next, s.Due = s.failure, t.NameOf(s.To), s.Unpaid(), len(s.DueBy(t.Now))
	if s.bounced() {
		s.Why = Bounced
	}
	if s.From = 0; s.Legacy.Stage != Owned {
		s.Why, s.From = map[Takeover]protocol.Code{Offered: NeedsReview, Clashed: SeemsRepeated}[s.Legacy.Stage], s.Legacy.Device
	}
}

// Unpaid returns the first day that an order has not paid, even if its device pays no more.
func (s *Standing) Unpaid() string {
	if i := slices.IndexFunc(s.Tries, func(try Try) bool { return try.Refusal != protocol.OK }); i >= 0 {
		return s.Day(s.Tries[i].Day)
	}
	return s.Day(s.done)
}

func (s *Standing) bounced() bool {
	return slices.ContainsFunc(s.Tries, func(try Try) bool { return try.Refusal == Bounced && !try.reviewed })
}

// Vouch notes that the member has just given or reviewed an order.
func (t *Table) Vouch(s *Standing) {
	s.epoch, s.failure, s.Wary = t.Epoch, protocol.OK, 0
	for i, try := range s.Tries {
		s.Tries[i].reviewed = try.Refusal != protocol.OK
	}
}

// Vouched reports whether an order can be paid with no review. One that has bounced cannot, since its number may go to any newcomer.
func (t *Table) Vouched(s *Standing) bool {
	return s.failure != NeedsReview && !s.bounced() && t.Unchanged(s.To, s.epoch)
}

// Paid records a payment that DueBy asked for. Its Seq is 0 if an earlier order made it.
func (s *Standing) Paid(try Try) {
	s.done, s.failure, s.Wary, s.lastSeq = max(s.done, try.Day+1), protocol.OK, 0, max(s.lastSeq, try.Seq)
	if i := slices.IndexFunc(s.Tries, func(old Try) bool { return old.Day == try.Day }); i >= 0 {
		s.Tries[i] = try
	} else {
		s.Tries = append(s.Tries, try)
	}
}

// RecallTries finds the payments of an order of the second release, which kept them only under their names.
// seqOf returns the number of the payment with a name, or 0. It is also given any memo under that name's hash.
func (s *Standing) RecallTries(old ordered.Reader, seqOf func(name protocol.Hash, memo []byte) uint64) {
	for n := range s.done {
		name := protocol.HashOf([]byte(PaymentName(s.ID, s.To, s.Day(n))))
		if seq := seqOf(name, old.Get(append([]byte{theMemos}, name[:]...))); seq != 0 {
			s.Tries = append(s.Tries, Try{Day: n, Seq: seq})
		}
	}
}

// Failed records why the next payment could not be made.
func (s *Standing) Failed(why protocol.Code) { s.failure = why }

// TellUnpaid is given all the device's orders. It makes an event for each that could not be paid or is offered by a lost device, unless that is no news.
func (t *Table) TellUnpaid(orders []Standing) {
	if t.EventsSince == 0 {
		return
	}
	told, facts := string(t.store.Get([]byte{theOverdue})), ""
	for _, s := range orders {
		if s.Why != protocol.OK && (s.Due > 0 || s.From != 0) {
			next := append(s.DueBy(t.Now), Try{})[0]
			fact := fmt.Sprintf("\n%q %s %s %s %d %s\n", s.ID, s.To, s.Amount, s.Next, next.Earlier, s.Why)
			if facts += fact; !strings.Contains(told, fact) {
				t.emit(Event{Type: "standing.unpaid", Standing: &s}, fact)
			}
		}
	}
	if facts != told {
		t.store.Put([]byte{theOverdue}, []byte(facts))
	}
}
