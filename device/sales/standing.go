package sales

import (
	"time"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// NeedsReview is why a standing order waits for its member. The table has lost rows, and so perhaps
// the order's cancellation, or the committee has, and so the payee's number may be another member's.
const NeedsReview protocol.Code = "needs_review"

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

// A Standing order is a Schedule, with how far it has got.
type Standing struct {
	Schedule
	Done int           `json:"-"`            // how many of its days are paid
	Zone int           `json:"-"`            // of its dates, in seconds east of UTC
	Why  protocol.Code `json:"why,omitzero"` // the next was not paid

	// The table derives these.
	Name string `json:"name,omitzero"`
	Next string `json:"next,omitzero"` // the first day that is not paid, if there is one
	Due  int    `json:"due"`           // how many such days have come, by the device's estimate

	// As they were when the member last vouched for it.
	epoch       uint32
	lostVersion uint64
}

func (s *Standing) walk(c *codec.Codec) {
	for _, text := range []*string{&s.ID, &s.Ref, &s.Every, &s.First, &s.Last, &s.Next} {
		codec.Blob(c, text)
	}
	codec.Blob(c, &s.Why)
	codec.Number(c, &s.To)
	codec.Signed(c, &s.Amount)
	codec.Signed(c, &s.Done, &s.Zone, &s.Due)
	codec.Number(c, &s.epoch)
	codec.Number(c, &s.lostVersion)
}

// DateAt returns the order's date at a time.
func (s *Standing) DateAt(at protocol.Time) string {
	return at.Std().In(time.FixedZone("", s.Zone)).Format(time.DateOnly)
}

// mostDue is where counting stops, since a device's clock may be centuries ahead.
const mostDue = 10_000

// DueBy counts the days that have come by a time, and are not paid.
func (s *Standing) DueBy(at protocol.Time) (due int) {
	for today := s.DateAt(at); due < mostDue; due++ {
		if day := s.Day(s.Done + due); day == "" || day > today {
			break
		}
	}
	return due
}

func standingKey(id string) []byte { return append([]byte{theStanding}, id...) }

// Standing lists the device's standing orders, by their IDs.
func (t *Table) Standing() []Standing {
	list := []Standing{}
	for key := range t.store.Ascend(ordered.Prefix([]byte{theStanding})) {
		s, _ := t.StandingOrder(string(key[1:]))
		list = append(list, s)
	}
	return list
}

// StandingOrder finds one of them.
func (t *Table) StandingOrder(id string) (s Standing, found bool) {
	if found = len(id) < ordered.MaxKey && t.read(standingKey(id), s.walk); found {
		s.Name, s.Next, s.Due = t.NameOf(s.To), s.Day(s.Done), s.DueBy(t.Now)
	}
	return s, found
}

// Vouch keeps an order that its member has just given or reviewed.
func (t *Table) Vouch(s Standing) {
	s.epoch, s.lostVersion, s.Why = t.Epoch, t.lostVersion, protocol.OK
	t.keepStanding(s)
}

// Vouched reports whether an order can be paid with no review.
func (t *Table) Vouched(s Standing) bool {
	return s.lostVersion == t.lostVersion && t.Unchanged(s.To, s.epoch)
}

// Tried records that an order's next day is paid, or why it is not.
func (t *Table) Tried(s Standing, why protocol.Code) {
	if why == protocol.OK {
		s.Done, s.Why = s.Done+1, why
		t.keepStanding(s)
	} else if s.Why != why {
		s.Why = why
		t.keepStanding(s)
		t.emit(Event{Type: "standing.unpaid", Standing: &s})
	}
}

func (t *Table) keepStanding(s Standing) {
	t.Version++
	t.write(standingKey(s.ID), s.walk)
}

// DropStanding ends an order.
func (t *Table) DropStanding(s Standing) {
	t.Version++
	t.store.Delete(standingKey(s.ID))
}
