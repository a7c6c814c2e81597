package client

import (
	"context"
	"time"
)

type progressKey struct{}

// WithProgress returns a context under which a client calls tell after each confirmation, answer to a query or refusal of a hand-in, and once it has dated an order.
// A job may need any number of them, so its caller should limit the time between two, and not the whole.
func WithProgress(ctx context.Context, tell func()) context.Context {
	return context.WithValue(ctx, progressKey{}, tell)
}

// Patiently returns a context that ends once a job has gone for so long without progress.
func Patiently(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	watchdog := time.AfterFunc(limit, cancel)
	return WithProgress(ctx, func() { watchdog.Reset(limit); progressed(ctx) }), func() { watchdog.Stop(); cancel() }
}

func progressed(ctx context.Context) {
	if tell, ok := ctx.Value(progressKey{}).(func()); ok {
		tell()
	}
}
