package fleet

import (
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/lab/tally"
	"ferrowmere.coop/tallyline/lab/workload"
)

// An errand is one spell of signal. Several syncs may be waiting for one errand.
type errand struct {
	action    workload.Action
	step      workload.Step
	reach     []int
	limited   bool // it loses signal, signalFor after it begins
	signalFor time.Duration
	due       time.Duration // since time 0
	unplanned bool          // the wallet came back by itself, for its receipts

	// appointment is the one that it keeps, and afterwards the one that it has made, for waiter to await.
	appointment *client.Appointment
	waiter      *client.Client

	turn, done chan struct{}
	awaited    chan struct{} // closed once another is in the queue behind it
	// The rest may be read once done is closed.
	outcome            tally.Outcome // of the whole, though the sync counts as done from its refill
	spends             int           // how many it got confirmed
	refilled, informed time.Time     // zero if it never was
}

// serves reports whether e, if it has not begun, can do the work of other as well.
func (e *errand) serves(other *errand) bool {
	return e.action == workload.Sync && other.action == workload.Sync &&
		!e.unplanned && !e.limited && !other.limited && slices.Equal(e.reach, other.reach)
}

func (e *errand) isAwaited() bool {
	select {
	case <-e.awaited:
		return true
	default:
		return false
	}
}

// A queue lets a device run one errand at a time. Its head is under way.
type queue struct {
	mu      sync.Mutex
	errands []*errand
}

// join returns the errand that will serve e. If that is e itself, the caller
// must wait for its turn, run it, and call finish.
func (q *queue) join(e *errand) *errand {
	q.mu.Lock()
	defer q.mu.Unlock()
	// A sync never moves ahead of a surrender, which would take its grant away again.
	for i := len(q.errands) - 1; i > 0 && q.errands[i].action != workload.Surrender; i-- {
		if q.errands[i].serves(e) {
			return q.errands[i]
		}
	}
	e.turn, e.done, e.awaited = make(chan struct{}), make(chan struct{}), make(chan struct{})
	if q.errands = append(q.errands, e); len(q.errands) == 1 {
		close(e.turn)
	} else {
		close(q.errands[len(q.errands)-2].awaited)
	}
	return e
}

// finish ends the errand under way, and gives the next its turn.
func (q *queue) finish(outcome tally.Outcome) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.errands[0].outcome = outcome
	close(q.errands[0].done)
	if q.errands = slices.Delete(q.errands, 0, 1); len(q.errands) > 0 {
		close(q.errands[0].turn)
	}
}
