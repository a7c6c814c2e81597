package order

import (
	"context"
	"sync"
	"time"
)

const (
	// bundleEvery is the least time between two bundles. A command at a quiet node leaves at once.
	bundleEvery = 8 * time.Millisecond
	// resendAfter is for peers that were away or full. Under load it must stay well above the usual wait.
	resendAfter = time.Second
)

// The outbox holds the commands submitted at this node until they are ordered.
type outbox struct {
	arrived signal

	mu      sync.Mutex
	loose   [][]byte // not yet in a bundle
	bundled map[digest]*posted
	waiting load // the commands in both
}

type posted struct {
	*bundle
	due time.Time // to be sent, or sent again
}

func newOutbox() *outbox {
	return &outbox{arrived: newSignal(), bundled: map[digest]*posted{}}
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

// prod calls for a block, with an empty bundle if nothing else is waiting.
func (o *outbox) prod() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if b, ok := newBundle(nil); ok && len(o.bundled) == 0 {
		o.bundled[b.digest] = &posted{bundle: b}
		o.arrived.raise()
	}
}

// run bundles commands as they come, and sends each bundle until it is ordered.
func (o *outbox) run(ctx context.Context, send func(*bundle)) {
	for o.arrived.waitAtMost(ctx, resendAfter/4) {
		for _, b := range o.due() {
			send(b)
		}
		sleep(ctx, bundleEvery)
	}
}

func (o *outbox) due() (bundles []*bundle) {
	o.mu.Lock()
	loose := o.loose
	o.loose = nil
	o.mu.Unlock()
	fresh := bundleAll(loose) // Hashing holds up no Submit.

	o.mu.Lock()
	defer o.mu.Unlock()
	now := time.Now()
	for _, p := range o.bundled {
		if p.due.Before(now) {
			bundles, p.due = append(bundles, p.bundle), now.Add(resendAfter)
		}
	}
	for _, b := range fresh {
		o.bundled[b.digest] = &posted{b, now.Add(resendAfter)}
	}
	return append(bundles, fresh...)
}

// ordered forgets those of a block's bundles that are this node's.
func (o *outbox) ordered(names []digest) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, name := range names {
		if p := o.bundled[name]; p != nil {
			delete(o.bundled, name)
			o.waiting = o.waiting.minus(loadOf(p.commands...))
		}
	}
}

func (o *outbox) waitingBytes() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.waiting.bytes
}
