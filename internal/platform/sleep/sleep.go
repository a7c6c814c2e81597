// Package sleep waits for time to pass, or for a context to end.
package sleep

import (
	"context"
	"time"
)

// For waits for d, or less if ctx ends, and then returns ctx's error.
func For(ctx context.Context, d time.Duration) error {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// Until is For, up to a time.
func Until(ctx context.Context, t time.Time) error { return For(ctx, time.Until(t)) }

// Every yields at once, and then after each pause, until ctx ends.
func Every(ctx context.Context, pause time.Duration) func(func() bool) {
	return func(yield func() bool) {
		for ctx.Err() == nil && yield() {
			For(ctx, pause)
		}
	}
}
