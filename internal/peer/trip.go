package peer

import (
	"slices"
	"sync"
	"time"
)

// tripsKeptFor is how long a short round trip is remembered after longer ones have been timed, at least.
const tripsKeptFor = 2 * time.Second

// A tripTimer keeps the shortest of the latest round trips to one peer. Handshakes and
// the echoes of nonces supply them, so it sends nothing itself.
type tripTimer struct {
	mu             sync.Mutex
	latest, before time.Duration // the shortest of each of two periods
	least          time.Duration // the shortest since the links were last quiet, which no standing queue can raise
	since          time.Time     // when the latest began
}

func (t *tripTimer) note(trip time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch age := time.Since(t.since); {
	case age > 2*tripsKeptFor:
		t.latest, t.before, t.least, t.since = trip, trip, trip, time.Now()
	case age > tripsKeptFor:
		t.latest, t.before, t.since = trip, t.latest, time.Now()
	default:
		t.latest = min(t.latest, trip)
	}
	t.least = min(t.least, trip)
}

func (t *tripTimer) shortest() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return min(t.latest, t.before)
}

// distance is what the round trip would be with no queue.
func (t *tripTimer) distance() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.least
}

// QuorumTrip is the round trip within which this node reaches enough of a committee to make a quorum with it, or 0 if
// too few are connected. Liars can make their own round trips longer, but then the honest nodes are the quorum.
func (m *Mesh) QuorumTrip(committee []ID) time.Duration {
	return m.atQuorum(committee, (*tripTimer).shortest)
}

func (m *Mesh) atQuorum(committee []ID, measure func(*tripTimer) time.Duration) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	trips := []time.Duration{0} // to itself
	for _, id := range committee {
		if m.carrying[id] > 0 {
			trips = append(trips, measure(&m.liveness[id].trips))
		}
	}
	slices.Sort(trips)
	if others := (len(committee) - 1) / 3 * 2; others < len(trips) {
		return trips[others]
	}
	return 0
}
