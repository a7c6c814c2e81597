package main

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/throttle"
)

// garbageFor is about how much garbage a node lets gather beside so many live bytes. An ordinary node fits in 3 GiB.
// One with millions of accounts has 8, and with as little garbage would spend a sixth of a rush collecting it.
func garbageFor(live uint64) uint64 {
	const least, most, ordinary, large = 500 << 20, 2 << 30, 2560 << 20, 6 << 30
	if live < ordinary || live > large-least {
		return least
	}
	return min(most, large-live)
}

// limitGarbage collects more often as the heap grows, unless the operator has set GOGC. Go would let the heap double,
// but most of a large one is the ledger and the index's latest items, which have few pointers and so are cheap to keep.
func limitGarbage(ctx context.Context) {
	live, percent := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, uint64(100)
	// Setting GOGC turns this off, and fixes the trade of memory for CPU. Leave it unset except to experiment:
	// GOGC=200 showed no gain in one run, and took 483 MiB against 362 (journal/cost-of-a-sync.md).
	for os.Getenv("GOGC") == "" && throttle.Sleep(ctx, time.Second) == nil {
		metrics.Read(live)
		bytes := max(live[0].Value.Uint64(), 1)
		if fitting := min(max(100*garbageFor(bytes)/bytes, 5), 100); fitting != percent {
			percent = fitting
			debug.SetGCPercent(int(percent))
		}
	}
}
