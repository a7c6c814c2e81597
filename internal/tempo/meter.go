package tempo

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Least are the limits of a committee whose nodes are near each other, and whose disks are quick.
var Least = For(Measures{})

// A Meter keeps one node's measures. Its zero value is ready for use, by any number of goroutines.
type Meter struct {
	limits atomic.Pointer[Limits]

	mu       sync.Mutex
	measures Measures
	flushes  [3]time.Duration
	steps    [5]time.Duration
}

// Limits returns the present limits, which the caller must not change. A nil Meter has the least.
func (m *Meter) Limits() *Limits {
	if m != nil {
		if limits := m.limits.Load(); limits != nil {
			return limits
		}
	}
	return &Least
}

// SetTrip takes the round trip to a quorum.
func (m *Meter) SetTrip(trip time.Duration) { m.update(func() { m.measures.Trip = trip }) }

// Flushed takes the time of one fsync.
func (m *Meter) Flushed(took time.Duration) {
	m.update(func() { m.measures.Flush = medianWith(m.flushes[:], took) })
}

// Stepped takes the time of one step of voting.
func (m *Meter) Stepped(took time.Duration) {
	m.update(func() { m.measures.Step = medianWith(m.steps[:], took) })
}

// SetBusy takes Measures.Busy.
func (m *Meter) SetBusy(commands int) { m.update(func() { m.measures.Busy = commands }) }

func (m *Meter) update(change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
	m.limits.Store(new(For(m.measures)))
}

// medianWith puts a sample in place of the oldest, and returns the median, so that one stall changes nothing.
func medianWith(samples []time.Duration, latest time.Duration) time.Duration {
	copy(samples[1:], samples)
	samples[0] = latest
	return slices.Sorted(slices.Values(samples))[len(samples)/2]
}
