package metrics

import (
	"log/slog"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
)

const (
	// lieLogEvery spaces the log's lines about one kind of lie from one peer.
	lieLogEvery = time.Minute
	// lieMemory is how long a peer is reported as lying after its last lie.
	lieMemory = time.Hour
)

// Lies records the Byzantine behaviour that a node has proved, by the peer that showed it.
type Lies struct {
	Metrics *Metrics
	Log     *slog.Logger
	NameOf  func(peer.ID) string

	mu     sync.Mutex
	latest map[peer.ID]time.Time
	logged map[lieSource]loggedLies
}

type lieSource struct {
	from peer.ID
	kind string
}

type loggedLies struct {
	at    time.Time
	total int
}

// note counts a lie, and says whether a line about it is due.
func (r *Lies) note(source lieSource) (total int, due bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.latest == nil {
		r.latest, r.logged = map[peer.ID]time.Time{}, map[lieSource]loggedLies{}
	}
	now, logged := time.Now(), r.logged[source]
	if logged.total++; now.Sub(logged.at) >= lieLogEvery {
		logged.at, due = now, true
	}
	r.latest[source.from], r.logged[source] = now, logged
	return logged.total, due
}

// Lately reports whether a peer has been caught lying within lieMemory.
func (r *Lies) Lately(from peer.ID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.latest[from]) < lieMemory
}

// Reporter returns what to call with the author of each lie of one kind, or with the
// zero ID if nothing proves who that was.
func (r *Lies) Reporter(kind string) func(peer.ID) {
	return func(from peer.ID) {
		r.Metrics.lies.WithLabelValues(kind).Inc()
		if total, due := r.note(lieSource{from, kind}); due {
			r.Log.Warn("a peer has lied, or is broken", "peer", r.NameOf(from), "kind", kind, "so_far", total)
		}
	}
}
