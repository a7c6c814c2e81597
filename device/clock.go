package device

import (
	"cmp"
	"math/rand/v2"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// An age is the sum of the forward steps that a device's wall clock has taken
// since the device was made. It sorts events, and may count far too much.
type age = protocol.Period

// A clock follows a wall clock that may be wrong, or be set.
type clock struct {
	Age  age
	Wall protocol.Time // the last reading
	Up   Uptime        // at that reading
}

// An Uptime is a reading of a clock that nobody can set, and that runs on while the machine sleeps, unless it is from Config.Awake.
// Only readings with the same Boot can be compared, and the zero Boot is no reading.
type Uptime struct {
	Boot  uint64
	Since protocol.Period
}

// after returns the time since an earlier reading, if that is known, or else 0.
func (u Uptime) after(earlier Uptime) (passed protocol.Period, timed bool) {
	if u.Boot == 0 || u.Boot != earlier.Boot || u.Since < earlier.Since {
		return 0, false
	}
	return u.Since - earlier.Since, true
}

// shortVisit is how long a program must have run before its own clock is read. To change clocks takes a write.
const shortVisit = 10 * time.Minute

// uptimeFrom treats one run of a program as a boot.
func uptimeFrom(awake func() time.Duration) func() Uptime {
	run := rand.Uint64() | 1
	return func() Uptime {
		if since := awake(); since >= shortVisit {
			return Uptime{run, protocol.PeriodOf(since)}
		}
		return Uptime{}
	}
}

const latestEntryTime = 1 << 39 // seconds

// entryTime dates an entry. A wild date must not stop a payment, so it is
// brought into the range that an entry can hold.
func (c clock) entryTime() int64 { return min(max(0, int64(c.Wall)/1000), latestEntryTime) }

const (
	// maxUnsavedTime is the most time that a device forgets if it was only
	// looked at, and so had nothing else to write.
	maxUnsavedTime = protocol.Period(time.Minute / time.Millisecond)
	// A clock that is behind the ledger's by less than minLag counts as right.
	minLag = protocol.Period(time.Hour / time.Millisecond)
	// No device lies unread for longer than this.
	longestUnread = 10 * 365 * 24 * minLag
)

// A stopwatch measures the time since an event, by the uptime for as long as that has run unbroken. Otherwise it
// has only the wall clock, whose step may be time passing or the clock being set. It then shows the least time that the
// readings allow: a grant that ends late costs nobody anything, since it stays
// in escrow, and one that ends early leaves a member unable to pay.
type stopwatch struct {
	Sure  protocol.Period // what has certainly passed, by the uptime or by a certified time
	Exact bool            // the uptime has covered all of it

	Elapsed protocol.Period // by the wall clock
	Wall    protocol.Time   // the event's date by the wall clock
	Time    protocol.Time   // and by the ledger's
	// PutBack is its date by a wall clock that has been set back to between those two, or 0.
	// The ledger's date cannot be used instead, because it may be days old.
	PutBack protocol.Time
	// Jumped says that the wall clock has taken a step large enough to be a correction of its lag.
	// Only then may time be counted from the ledger's date, so a slow clock does not lengthen a grant.
	Jumped bool
}

func (w *stopwatch) shows() protocol.Period {
	if w.Exact {
		return w.Sure
	}
	return max(w.Elapsed, w.Sure)
}

// follow takes in a step of the wall clock.
func (w *stopwatch) follow(from, to protocol.Time, lifetime protocol.Period) {
	step, lag := protocol.Period(to-from), protocol.Period(w.Time-w.Wall)
	before := w.Elapsed
	countFrom := func(start protocol.Time) {
		if since := protocol.Period(to - start); since >= 0 {
			w.Elapsed = min(w.Elapsed, since)
		} else if -since < step/4 { // the clock was set to just before that date
			w.Elapsed = min(w.Elapsed, before)
		}
	}
	w.Elapsed += max(0, step) // the only measure while the clock shows a date before the event
	countFrom(w.Wall)
	if lag >= minLag && (step < 0 || step >= min(lag/2, lifetime)) {
		w.Jumped = true
	}
	if w.Jumped || lag < 0 {
		countFrom(w.Time)
	}
	if w.PutBack != 0 {
		countFrom(w.PutBack)
	}
	if step < 0 && w.Time <= to && to < w.Wall {
		w.PutBack = to.Add(-w.Elapsed)
	}
}

// mayShow reports whether a period has passed, supposing that the clock was never set. The device cannot
// tell a slow clock that it has not read for a long time from one that has been corrected.
func (w *stopwatch) mayShow(period protocol.Period, now protocol.Time) bool {
	since := protocol.Period(now - w.Wall)
	return !w.Exact && period <= since && since < longestUnread
}

// mayHaveExpired reports whether the grant has expired if the clock has not been set since it came, or else since
// the last answer, which may have renewed nothing.
func (s *state) mayHaveExpired() bool {
	w := s.Grant.Watch
	if w.mayShow(s.lifetime(), s.Clock.Wall) {
		return true
	}
	w.Wall = w.Time.Add(protocol.Period(s.Heard.Wall - s.Heard.Time)) // the grant's date by the clock as it then stood
	return s.Heard.Time != 0 && w.mayShow(s.lifetime(), s.Clock.Wall)
}

// tick reads the clocks. A reading is saved with whatever is written next,
// or by itself if forgetting it would matter.
func (s *state) tick(now protocol.Time, up Uptime) {
	passed, timed := up.after(s.Clock.Up)
	rebooted := !timed && up != s.Clock.Up
	wasExpired, jump := s.expired(), rebooted || passed > maxUnsavedTime || now < s.Clock.Wall || now > s.Clock.Wall.Add(maxUnsavedTime)
	if jump {
		s.noteClock() // so that a restart sees this step by itself
	}
	if s.moveClock(now, up); rebooted {
		s.noteCore()
	} else if jump || s.expired() != wasExpired || s.Clock.Age-s.savedClock.Age > maxUnsavedTime {
		s.noteClock()
	}
}

func (s *state) moveClock(now protocol.Time, up Uptime) {
	passed, timed := up.after(s.Clock.Up)
	for _, w := range []*stopwatch{&s.Heard, &s.Grant.Watch} {
		w.Sure, w.Exact = w.Sure+passed, w.Exact && timed
		w.follow(s.Clock.Wall, now, s.lifetime())
	}
	s.Clock = clock{Age: s.Clock.Age + max(0, age(now-s.Clock.Wall)), Wall: now, Up: up}
}

// hear takes in a time that the present committee has certified, however it came.
func (s *state) hear(t protocol.Time) {
	reach := func(w *stopwatch, start protocol.Time) {
		if passed := protocol.Period(t - start); start != 0 && passed > w.shows() {
			w.Sure = passed
			s.noteCore()
		}
	}
	reach(&s.Heard, s.Heard.Time)
	reach(&s.Grant.Watch, s.Grant.WonBy)
}

// lifetime is that of the device's grant or, if it has none, of the next.
func (s *state) lifetime() protocol.Period {
	return cmp.Or(s.Grant.Lifetime, s.roster.Committee().GrantLifetime)
}

// timeLeft is how long the grant still lasts.
func (s *state) timeLeft() protocol.Period {
	left := s.lifetime() - s.Grant.Watch.shows()
	if s.Grant.Ended {
		return min(0, left)
	}
	return left
}

// timeGrant starts the stopwatch of a new grant, from when it was asked for. It also returns the grant's WonBy.
func (d *Device) timeGrant(asked question, f *protocol.Confirmation) (stopwatch, protocol.Time) {
	lifetime := f.Result.Standing.Lifetime
	won := f.WonBy()
	w, wonBy := stopwatch{Wall: asked.At, Time: won}, max(won, d.Clock.Wall)
	if asked.carried { // The days that it spent on the way must not be taken for a sign that the clock is slow.
		w.Time, wonBy = min(won, max(asked.LedgerTime, won.Add(-d.since(asked.At, asked.Up)))), max(won, asked.At)
	}
	w.follow(asked.At, d.Clock.Wall, lifetime)
	// If it seems older than the grant that it renews, the clock was set since the request, so the answer dates it.
	if renews := f.Result.Standing.Granted > d.grounds.Dated; renews && !asked.carried && d.Grant.Request != 0 && w.Elapsed >= d.lifetime() && !d.expired() {
		w = stopwatch{Wall: d.Clock.Wall, Time: w.Time}
	}
	w.Sure, w.Exact = d.Clock.Up.after(asked.Up)
	w.Sure, w.Exact = max(w.Sure, protocol.Period(f.Outcome.Time-won)), w.Exact && d.config.Awake == nil
	return w, wonBy
}

// redate corrects a grant's date from a later answer, because the first answer's block may have had a stale time.
func (w *stopwatch) redate(f *protocol.Confirmation) {
	w.Time = max(w.Time, min(f.WonBy(), f.Outcome.Time.Add(-w.shows())))
}

// disputed reports whether the wall clock and the ledger disagree about the event's date.
func (w *stopwatch) disputed() bool {
	return protocol.Period(max(w.Time-w.Wall, w.Wall-w.Time)) >= minLag
}

// ledgerTime estimates the committee's time. It errs early, except while the
// clock is ahead of where it was. Only a device that has never heard from the
// committee has to believe its own date.
func (s *state) ledgerTime() protocol.Time {
	if s.Heard.Time == 0 {
		return s.Clock.Wall
	}
	return s.Heard.Time.Add(s.Heard.shows())
}
