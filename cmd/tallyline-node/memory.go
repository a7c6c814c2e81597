package main

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/throttle"
)

// garbageBytes is about how much garbage a large node lets gather.
const garbageBytes = 500 << 20

// limitGarbage collects more often as the heap grows, unless the operator has set GOGC. Go would let the heap double,
// but most of a large one is the ledger and the index's latest items, which have few pointers and so are cheap to keep.
func limitGarbage(ctx context.Context) {
	live, percent := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, uint64(100)
	// Setting GOGC turns this off, and fixes the trade of memory for CPU. Leave it unset except to experiment:
	// GOGC=200 showed no gain in one run, and took 483 MiB against 362 (journal/cost-of-a-sync.md).
	for os.Getenv("GOGC") == "" && throttle.Sleep(ctx, time.Second) == nil {
		metrics.Read(live)
		if fitting := max(100*garbageBytes/max(live[0].Value.Uint64(), garbageBytes), 5); fitting != percent {
			percent = fitting
			debug.SetGCPercent(int(percent))
		}
	}
}
