package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/throttle"
)

func between(r *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(r.Int64N(int64(most-least)+1))
}

func pick[T any](r *rand.Rand, choices []T) T { return choices[r.IntN(len(choices))] }

func oneOf[T any](r *rand.Rand, choices ...T) T { return pick(r, choices) }

func oneIn(r *rand.Rand, n int) bool { return r.IntN(n) == 0 }

func shuffled[T any](r *rand.Rand, items []T) []T {
	items = slices.Clone(items)
	r.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

// fork returns a source of its own, so that what one part draws does not change another's draws.
func fork(r *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(r.Uint64(), r.Uint64())) }

func those[T any](items []T, wanted func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !wanted(item) })
}

// pause reports false if ctx ends first.
func pause(ctx context.Context, d time.Duration) bool { return throttle.Sleep(ctx, d) == nil }

func until(ctx context.Context, done func() bool) error {
	for !done() && pause(ctx, 100*time.Millisecond) {
	}
	return ctx.Err()
}

// An event wakes all who wait for its next firing.
type event struct{ fired chan struct{} }

func (e *event) next() <-chan struct{} {
	if e.fired == nil {
		e.fired = make(chan struct{})
	}
	return e.fired
}

func (e *event) fire() {
	if e.fired != nil {
		close(e.fired)
		e.fired = nil
	}
}
