package client

import (
	"context"
	"slices"
	"sync"
)

// A queue has a client's fetches take turns, since each request for a grant replaces the one before. The zero value is empty.
type queue struct {
	mu     sync.Mutex
	places []*place // the first has the turn
}

type place struct {
	ctx  context.Context
	turn chan struct{}
}

// take waits for a turn, or until ctx ends. The caller must call release in either case.
func (q *queue) take(ctx context.Context) (release func(), inTurn bool) {
	mine := &place{ctx, make(chan struct{})}
	release = func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		at := slices.Index(q.places, mine)
		if q.places = slices.Delete(q.places, at, at+1); at == 0 && len(q.places) > 0 {
			close(q.places[0].turn)
		}
	}
	q.mu.Lock()
	q.places = append(q.places, mine)
	first := len(q.places) == 1
	q.mu.Unlock()
	if first {
		return release, true
	}
	select {
	case <-mine.turn:
		return release, true
	case <-ctx.Done():
		return release, false
	}
}

// progress tells all who wait that the queue is moving, so that they do not take its length for a lack of signal.
func (q *queue) progress() {
	q.mu.Lock()
	waiting := slices.Clone(q.places[1:])
	q.mu.Unlock()
	for _, p := range waiting {
		progressed(p.ctx)
	}
}
