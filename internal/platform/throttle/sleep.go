package throttle

import (
	"context"
	"time"
)

// Sleep waits for d, or less if ctx ends, and then returns ctx's error.
func Sleep(ctx context.Context, d time.Duration) error {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// SleepUntil is Sleep, up to a time.
func SleepUntil(ctx context.Context, t time.Time) error { return Sleep(ctx, time.Until(t)) }

// Every yields at once, and then after each pause, until ctx ends.
func Every(ctx context.Context, pause time.Duration) func(func() bool) {
	return func(yield func() bool) {
		for ctx.Err() == nil && yield() {
			Sleep(ctx, pause)
		}
	}
}
