package order

import (
	"context"
	"sync"
	"time"
)

// bundleEvery is the least time between two bundles. A command at a quiet node leaves at once.
const bundleEvery = 4 * time.Millisecond

// The outbox holds the commands submitted at this node until they are ordered.
type outbox struct {
	arrived signal

	mu      sync.Mutex
	loose   [][]byte // not yet in a bundle
	bundled map[digest]*bundle
	waiting load // of both
}

func newOutbox() *outbox {
	return &outbox{arrived: newSignal(), bundled: map[digest]*bundle{}}
}

func (o *outbox) add(command []byte) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	waiting := o.waiting.plus(loadOf(command))
	if !waiting.within(maxWaiting) {
		return ErrBusy
	}
	o.loose, o.waiting = append(o.loose, command), waiting
	o.arrived.raise()
	return nil
}

// run bundles commands as they come, and hands the bundles to send.
func (o *outbox) run(ctx context.Context, send func(*bundle)) {
	for o.arrived.wait(ctx) {
		for _, b := range o.seal() {
			send(b)
		}
		sleep(ctx, bundleEvery)
	}
}

func (o *outbox) seal() []*bundle {
	o.mu.Lock()
	defer o.mu.Unlock()
	bundles := bundleAll(o.loose)
	o.loose = nil
	for _, b := range bundles {
		o.bundled[b.digest] = b
	}
	return bundles
}

// ordered forgets a bundle, if it is one of this node's.
func (o *outbox) ordered(d digest) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if b := o.bundled[d]; b != nil {
		delete(o.bundled, d)
		o.waiting = o.waiting.minus(b.load())
	}
}

func (o *outbox) waitingBytes() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.waiting.bytes
}

// flood is run for a node that misbehaves, and passes by the outbox's bound.
func (p Parts) flood(ctx context.Context, send func(*bundle)) {
	for p.Flood != nil && sleep(ctx, bundleEvery) {
		for _, b := range bundleAll(p.Flood()) {
			send(b)
		}
	}
}
