package pipeline

import (
	"context"
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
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

// inBatches maps inputs to outputs a batch at a time, on as many cores as are
// worth waking. Signatures are cheaper by the dozen, and little cheaper beyond 256.
func inBatches[In, Out any](inputs []In, f func([]In) []Out) []Out {
	const smallest, largest = 16, 256
	cores := runtime.GOMAXPROCS(0)
	size := min(max(len(inputs)/cores+1, smallest), largest)
	outputs := make([]Out, len(inputs))
	var taken atomic.Int64
	work := func() {
		for {
			from := int(taken.Add(int64(size))) - size
			if from >= len(inputs) {
				return
			}
			copy(outputs[from:], f(inputs[from:min(from+size, len(inputs))]))
		}
	}
	var helpers sync.WaitGroup
	for range min((len(inputs)+size-1)/size, cores) - 1 {
		helpers.Go(work)
	}
	work()
	helpers.Wait()
	return outputs
}
