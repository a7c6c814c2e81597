package consensus

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// bundleEvery is the least time between two bundles. A command at a quiet node leaves at once.
	bundleEvery = 8 * time.Millisecond
	// leaveToPeer is how long a command is left to the peer that has spread it. That peer may be a liar.
	leaveToPeer = 2 * time.Second

	// A command has already cost its upload, so it is refused only if others have waited this long for room.
	longestWait = 8 * time.Second
)

// The outbox gathers the commands submitted at this node into bundles, and counts them until they are ordered.
type outbox struct {
	arrived signal

	mu      sync.Mutex
	loose   []*submitted // not yet in a bundle, oldest first
	waiting load
	prodded bool
	wait    time.Duration // of the oldest command for which there is no room
}

type submitted struct {
	command []byte
	key     uint64
	at      time.Time
	left    time.Time // when a peer was first seen to carry it
}

func newOutbox() *outbox { return &outbox{arrived: newSignal()} }

func (o *outbox) add(command []byte) error {
	s := &submitted{command: command, key: keyOf(command), at: time.Now()}
	o.mu.Lock()
	defer o.mu.Unlock()
	waiting := o.waiting.plus(loadOf(command))
	if !waiting.within(maxWaiting) || o.wait > longestWait {
		return ErrBusy
	}
	o.loose, o.waiting = append(o.loose, s), waiting
	o.arrived.raise()
	return nil
}

// prod calls for a block, even if nothing is waiting.
func (o *outbox) prod() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.prodded = true
	o.arrived.raise()
}

// run passes on commands as the pool has room for them, and none for a prod.
func (o *outbox) run(ctx context.Context, p *pool, publish func(commands [][]byte)) {
	for ; o.arrived.wait(ctx); sleep(ctx, bundleEvery) {
		if commands, prodded := o.take(p); len(commands) > 0 || prodded {
			publish(commands)
		}
	}
}

func (o *outbox) take(p *pool) (commands [][]byte, prodded bool) {
	room, now := p.room(), time.Now()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.wait = 0
	o.loose = slices.DeleteFunc(o.loose, func(s *submitted) bool {
		switch {
		case o.wait > 0 || s.leftTo(p, now):
			return false
		case room <= 0:
			o.wait = max(now.Sub(s.at), 1)
			return false
		}
		commands, room = append(commands, s.command), room-len(s.command)
		return true
	})
	if len(o.loose) > 0 {
		o.arrived.raise()
	}
	prodded, o.prodded = o.prodded, false
	return commands, prodded
}

func (s *submitted) leftTo(p *pool, now time.Time) bool {
	if !p.carries(s.key) {
		return false
	}
	if s.left.IsZero() {
		s.left = now
	}
	return now.Sub(s.left) < leaveToPeer
}

// ordered makes room for as many of this node's commands as a block has taken, and drops those that it had from peers.
func (o *outbox) ordered(done load, others []uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.loose) > 0 {
		slices.Sort(others)
	}
	o.loose = slices.DeleteFunc(o.loose, func(s *submitted) bool {
		_, found := slices.BinarySearch(others, s.key)
		if found {
			done = done.plus(loadOf(s.command))
		}
		return found
	})
	o.waiting = load{commands: max(o.waiting.commands-done.commands, 0), bytes: max(o.waiting.bytes-done.bytes, 0)}
}

func (o *outbox) waitingBytes() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.waiting.bytes
}
