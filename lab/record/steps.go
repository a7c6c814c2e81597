package record

import (
	"slices"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// leastStep is well within the slack that the checker allows in times. Smaller jumps add up until they reach it.
const leastStep = 200 * time.Millisecond

// A Calendar turns the times of a trace into dates. Show it each event, in order.
type Calendar struct {
	Began        int64         // as in Trace
	moved, ahead time.Duration // by all the steps, and the furthest that they ever took the date
}

// Note takes account of an event.
func (c *Calendar) Note(e Event) {
	if e.Kind == Stepped {
		c.moved += e.Ahead
		c.ahead = max(c.ahead, c.moved)
	}
}

// Date is what the machine's clock showed at a time, if it has not jumped between that and the last event noted.
func (c *Calendar) Date(at time.Duration) protocol.Time {
	return protocol.Time(c.Began + (at + c.moved).Milliseconds())
}

// SetBack is how far the ledger's time, which never goes back, may rightly be ahead of the date.
func (c *Calendar) SetBack() time.Duration { return c.ahead - c.moved }

// steps are the jumps of the machine's date. They are replaced, and never changed.
type steps struct {
	Calendar
	each []time.Duration
}

func (r *Recorder) stepsSoFar() *steps {
	for {
		known := r.steps.Load()
		// Go reads the two clocks one after the other, so a thread that was held up between them sees a jump once.
		if (r.drift() - known.moved).Abs() < leastStep {
			return known
		}
		if by := (r.drift() - known.moved).Truncate(time.Millisecond); by.Abs() >= leastStep {
			next := &steps{known.Calendar, append(slices.Clip(known.each), by)}
			next.Note(Event{Kind: Stepped, Ahead: by})
			r.steps.CompareAndSwap(known, next)
		}
	}
}
