package throttle

import (
	"context"
	"sync/atomic"
)

// maxSpareWorkers is how many goroutines may wait for a job.
const maxSpareWorkers = 256

// Workers runs jobs on goroutines that have worked before. A new one's stack is copied each
// time that it doubles, which is four times in a handshake or a look-up. It sets no limit.
type Workers struct {
	alive context.Context
	jobs  chan func()
	spare atomic.Int32
}

// NewWorkers keeps spare goroutines until ctx ends.
func NewWorkers(ctx context.Context) *Workers { return &Workers{alive: ctx, jobs: make(chan func())} }

// Go starts a job at once.
func (w *Workers) Go(job func()) {
	select {
	case w.jobs <- job:
	default:
		go w.work(job)
	}
}

func (w *Workers) work(job func()) {
	for job != nil {
		job()
		if job = nil; w.spare.Add(1) <= maxSpareWorkers {
			select {
			case job = <-w.jobs:
			case <-w.alive.Done():
			}
		}
		w.spare.Add(-1)
	}
}
