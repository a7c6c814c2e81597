package mempool

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/consensus/wake"
)

// An Outbox gathers the commands submitted at this node into bundles, and counts them until they are sequenced. It
// takes commands before there is a Mempool to send them.
type Outbox struct {
	arrived wake.Signal

	mu        sync.Mutex
	unbundled []*submitted // not yet in a bundle, oldest first
	waiting   bundle.Load
	hurried   bool
	// stuck means that a command has waited too long for room. Each has cost its upload, so none is refused before that.
	stuck bool
}

type submitted struct {
	command []byte
	key     uint64
	at      time.Time
	left    time.Time // when a peer was first seen to carry it
}

func NewOutbox() *Outbox { return &Outbox{arrived: wake.NewSignal()} }

// Add takes a command, or returns ErrBusy.
func (o *Outbox) Add(command []byte) error {
	s := &submitted{command: command, key: keyOf(command), at: time.Now()}
	o.mu.Lock()
	defer o.mu.Unlock()
	waiting := o.waiting.Plus(bundle.LoadOf(command))
	if !waiting.Within(bundle.MaxWaiting) || o.stuck {
		return ErrBusy
	}
	o.unbundled, o.waiting = append(o.unbundled, s), waiting
	o.arrived.Raise()
	return nil
}

// Hurry calls for a block, even if nothing is waiting.
func (o *Outbox) Hurry() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.hurried = true
	o.arrived.Raise()
}

// run publishes commands as the lanes have room for them. After Hurry it publishes even if it has none.
func (o *Outbox) run(ctx context.Context, p *lanes, publish func(commands [][]byte)) {
	for ; o.arrived.Wait(ctx); wake.Sleep(ctx, p.tempo.Limits().Batch) {
		if commands, prodded := o.take(p); len(commands) > 0 || prodded {
			publish(commands)
		}
	}
}

func (o *Outbox) take(p *lanes) (commands [][]byte, prodded bool) {
	room, now := p.room(), time.Now()
	o.mu.Lock()
	defer o.mu.Unlock()
	var wait time.Duration // of the oldest command for which there is no room
	o.unbundled = slices.DeleteFunc(o.unbundled, func(s *submitted) bool {
		switch {
		case wait > 0 || s.leftTo(p, now):
			return false
		case room <= 0:
			wait = max(now.Sub(s.at), 1)
			return false
		}
		commands, room = append(commands, s.command), room-len(s.command)
		return true
	})
	if o.stuck = wait > p.tempo.Limits().Outbox; len(o.unbundled) > 0 {
		o.arrived.Raise()
	}
	prodded, o.hurried = o.hurried, false
	return commands, prodded
}

func (s *submitted) leftTo(p *lanes, now time.Time) bool {
	if !p.carries(s.key) {
		return false
	}
	if s.left.IsZero() {
		s.left = now
	}
	return now.Sub(s.left) < p.tempo.Limits().LeaveToPeer // That peer may be a liar.
}

// sequenced makes room for as many of this node's commands as a block has taken, and drops those that it had from peers.
func (o *Outbox) sequenced(done bundle.Load, others []uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.unbundled) > 0 {
		slices.Sort(others)
	}
	o.unbundled = slices.DeleteFunc(o.unbundled, func(s *submitted) bool {
		_, found := slices.BinarySearch(others, s.key)
		if found {
			done = done.Plus(bundle.LoadOf(s.command))
		}
		return found
	})
	o.waiting = bundle.Load{Commands: max(o.waiting.Commands-done.Commands, 0), Bytes: max(o.waiting.Bytes-done.Bytes, 0)}
}

// ErrBusy means that the node already has as many commands waiting as it can finish soon.
var ErrBusy = errors.New("too many commands are waiting for consensus")
