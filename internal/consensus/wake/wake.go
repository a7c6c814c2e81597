// Package wake lets one goroutine wake another, and ends every wait with its context.
package wake

import (
	"context"
	"time"
)

// A Signal wakes one waiter. Raising it twice before that is the same as raising it once.
type Signal chan struct{}

func NewSignal() Signal { return make(Signal, 1) }

func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (s Signal) Lower() {
	select {
	case <-s:
	default:
	}
}

// Wait reports false if ctx ends first.
func (s Signal) Wait(ctx context.Context) bool {
	select {
	case <-s:
		return true
	case <-ctx.Done():
		return false
	}
}

// WaitAtMost is Wait, but also returns true after d.
func (s Signal) WaitAtMost(ctx context.Context, d time.Duration) bool {
	select {
	case <-s:
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Closed waits for a channel to close, and reports false if ctx ends first.
func Closed(ctx context.Context, c <-chan struct{}) bool {
	select {
	case <-c:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Sleep reports false if ctx ends first.
func Sleep(ctx context.Context, d time.Duration) bool { return Signal(nil).WaitAtMost(ctx, d) }
