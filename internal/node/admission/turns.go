package admission

import (
	"maps"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// turns are those of the devices that have been told to read, and have not yet been answered.
type turns struct {
	told    map[protocol.PublicKey]time.Time // those whose queries have yet to come
	reading int
}

func newTurns() turns { return turns{told: map[protocol.PublicKey]time.Time{}} }

func (t *turns) count() int { return len(t.told) + t.reading }

func (t *turns) give(key protocol.PublicKey) { t.told[key] = time.Now() }

// begin reports whether a key has a turn, and if so counts it as reading.
func (t *turns) begin(key protocol.PublicKey) (has bool) {
	if _, has = t.told[key]; has {
		delete(t.told, key)
		t.reading++
	}
	return has
}

// expire takes back the turns that have gone unused for wokenFor, and counts them.
func (t *turns) expire(now time.Time) int {
	before := len(t.told)
	maps.DeleteFunc(t.told, func(_ protocol.PublicKey, at time.Time) bool { return now.Sub(at) > wokenFor })
	return before - len(t.told)
}
