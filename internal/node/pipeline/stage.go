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

// inBatches maps commands to outputs a batch at a time, on as many cores as are worth waking. Signatures are cheaper by
// the dozen, and little cheaper beyond 256. A command's bytes bound its cost, so no batch goes on beyond one core's share
// of a full block. Otherwise a liar could give one core all the costly commands.
func inBatches[Out any](commands [][]byte, f func([][]byte) []Out) []Out {
	const smallest, largest = 16, 256
	cores := runtime.GOMAXPROCS(0)
	size := min(max(len(commands)/cores+1, smallest), largest)
	outputs := make([]Out, len(commands))
	batches := make(chan [2]int, len(commands))
	for from, to := 0, 0; from < len(commands); from = to {
		for bytes, weight := 0, 0; to < len(commands) && weight < size && bytes < protocol.MaxBlockBytes/cores; to++ {
			bytes, weight = bytes+len(commands[to]), weight+protocol.Weight(commands[to])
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
	for range min(len(batches), cores) - 1 {
		helpers.Go(work)
	}
	work()
	helpers.Wait()
	return outputs
}
