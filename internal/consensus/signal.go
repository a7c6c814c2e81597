package consensus

import (
	"context"
	"time"
)

// A signal wakes one waiter. Raising it twice before that is the same as raising it once.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (s signal) lower() {
	select {
	case <-s:
	default:
	}
}

// wait reports false if ctx ends first.
func (s signal) wait(ctx context.Context) bool {
	select {
	case <-s:
		return true
	case <-ctx.Done():
		return false
	}
}

// waitAtMost is wait, but also returns true after d.
func (s signal) waitAtMost(ctx context.Context, d time.Duration) bool {
	select {
	case <-s:
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// closed waits for a channel to close, and reports false if ctx ends first.
func closed(ctx context.Context, c <-chan struct{}) bool {
	select {
	case <-c:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// sleep reports false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool { return signal(nil).waitAtMost(ctx, d) }
