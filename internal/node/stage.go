package node

import (
	"context"
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// receive yields what comes from the stage before, until ctx ends.
func receive[T any](ctx context.Context, from <-chan T) iter.Seq[T] {
	return func(yield func(T) bool) {
		for {
			select {
			case item := <-from:
				if ctx.Err() != nil || !yield(item) {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}
}

// send waits for room in the next stage's queue, unless ctx ends.
func send[T any](ctx context.Context, to chan<- T, item T) {
	select {
	case to <- item:
	case <-ctx.Done():
	}
}

// every yields at once, and then after each pause, until ctx ends.
func every(ctx context.Context, pause time.Duration) func(func() bool) {
	return func(yield func() bool) {
		for ctx.Err() == nil && yield() {
			sleep(ctx, pause)
		}
	}
}

func sleep(ctx context.Context, pause time.Duration) {
	select {
	case <-time.After(pause):
	case <-ctx.Done():
	}
}

// inParallel applies f to each input, on as many cores as are worth waking.
func inParallel[In, Out any](inputs []In, f func(In) Out) []Out {
	const perWorker = 4
	outputs := make([]Out, len(inputs))
	var next atomic.Int64
	work := func() {
		for i := int(next.Add(1)) - 1; i < len(inputs); i = int(next.Add(1)) - 1 {
			outputs[i] = f(inputs[i])
		}
	}
	var helpers sync.WaitGroup
	for range min(len(inputs)/perWorker, runtime.GOMAXPROCS(0)) - 1 {
		helpers.Go(work)
	}
	work()
	helpers.Wait()
	return outputs
}
