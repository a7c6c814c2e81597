package device

import (
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// An age is a reading of a device's own clock: the milliseconds that it has
// seen go by since it was made.
type age = protocol.Period

// A clock adds up the forward steps of a wall clock that may be wrong, or be
// set back. Only differences matter, so a wrong date does no harm.
type clock struct {
	Age  age
	Wall protocol.Time // the last reading
}

// date returns what the wall clock shows at an age, unless it is set meanwhile.
func (c clock) date(a age) time.Time { return c.Wall.Add(a - c.Age).Std() }

const latestEntryTime = 1 << 39 // seconds

// entryTime dates an entry. A wild date must not stop a payment, so it is
// brought into the range that an entry can hold.
func (c clock) entryTime() int64 { return min(max(0, int64(c.Wall)/1000), latestEntryTime) }

// maxUnsavedTime is the most that setting the clock back can gain from a
// device that was only looked at, and so had nothing else to write.
const maxUnsavedTime = protocol.Period(time.Minute / time.Millisecond)

// tick reads the wall clock. A reading is saved with whatever is written next,
// or by itself if forgetting it could revive or prolong a grant.
func (s *state) tick(now protocol.Time) {
	wasExpired, setBack := s.expired(), now < s.Clock.Wall
	s.Clock = clock{Age: s.Clock.Age + max(0, age(now-s.Clock.Wall)), Wall: now}
	if setBack || s.expired() != wasExpired || s.Clock.Age-s.savedClock.Age > maxUnsavedTime {
		s.noteClock()
	}
}

// A hearing ties a certified time of the ledger to the device's own clock.
type hearing struct {
	Time protocol.Time
	At   age
}

// ledgerTime estimates the committee's time. Only a device that has never
// heard from the committee has to believe its own date.
func (s *state) ledgerTime() protocol.Time {
	if s.Heard.Time == 0 {
		return s.Clock.Wall
	}
	return s.Heard.Time.Add(s.Clock.Age - s.Heard.At)
}
