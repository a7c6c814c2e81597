package pipeline

import (
	"context"
	"iter"
	"runtime"
	"sync"

	"ferrowmere.coop/tallyline/protocol"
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

// batchWork is about five milliseconds of verifying. Syncs' signatures cost a third less by the hundred than by the dozen.
const batchWork = 256

// inBatches maps commands to outputs a batch at a time, on as many cores as there are batches.
// Those are cut by their work, so a liar cannot give one core all the costly commands.
func inBatches[Out any](commands [][]byte, f func([][]byte) []Out) []Out {
	outputs := make([]Out, len(commands))
	batches := make(chan [2]int, len(commands))
	for from, to := 0, 0; from < len(commands); from = to {
		for work := 0; to < len(commands) && work < batchWork; to++ {
			work += protocol.Work(commands[to])
		}
		batches <- [2]int{from, to}
	}
	close(batches)
	work := func() {
		for b := range batches {
			copy(outputs[b[0]:], f(commands[b[0]:b[1]]))
		}
	}
	var helpers sync.WaitGroup
	for range min(len(batches), runtime.GOMAXPROCS(0)) - 1 {
		helpers.Go(work)
	}
	work()
	helpers.Wait()
	return outputs
}
