package query

import (
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

// outboxSize is the most items that leave together.
const outboxSize = protocol.MaxBatchedAnswers

// An outbox lets items that come close together leave together. One that comes after a quiet spell leaves at once.
type outbox[T any] struct {
	send func([]T) // It may be called with none, and by several goroutines at once.

	mu      sync.Mutex
	waiting []T
	sent    time.Time
	timer   *time.Timer // for those that are waiting
}

// add sends an item once linger has passed since the last were sent, or as soon as the outbox is full.
func (o *outbox[T]) add(item T, linger time.Duration) {
	o.mu.Lock()
	o.waiting = append(o.waiting, item)
	left := linger - time.Since(o.sent)
	if left <= 0 || len(o.waiting) == outboxSize {
		o.sendAndUnlock()
		return
	} else if o.timer == nil {
		o.timer = time.AfterFunc(left, func() {
			o.mu.Lock()
			o.sendAndUnlock()
		})
	}
	o.mu.Unlock()
}

func (o *outbox[T]) sendAndUnlock() {
	if o.timer != nil {
		o.timer.Stop()
	}
	items := o.waiting
	o.waiting, o.sent, o.timer = nil, time.Now(), nil
	o.mu.Unlock()
	o.send(items)
}

// outboxes has one for each peer.
type outboxes[T any] struct{ byPeer sync.Map }

// of returns a peer's outbox. It uses send only if there is none yet.
func (all *outboxes[T]) of(id peer.ID, send func([]T)) *outbox[T] {
	o, ok := all.byPeer.Load(id)
	if !ok {
		o, _ = all.byPeer.LoadOrStore(id, &outbox[T]{send: send})
	}
	return o.(*outbox[T])
}
