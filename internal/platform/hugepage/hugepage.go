// Package hugepage asks Linux to back a large heap with huge pages.
//
// A node's look-ups and its garbage collector reach all over a gigabyte or more. On a virtual machine, huge pages halve
// the cost of each such miss of the cache. Some distributions give them unasked, and others only to a program that asks.
package hugepage

import (
	"context"
	"runtime/metrics"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/throttle"
)

// leastBytes spares a small program the memory that huge pages waste.
const leastBytes = 128 << 20

// Keep asks again whenever the heap has grown, until ctx ends.
func Keep(ctx context.Context) {
	var end uintptr
	size, last := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}, uint64(leastBytes)
	for range throttle.Every(ctx, time.Second) {
		if metrics.Read(size); size[0].Value.Uint64() > last {
			last = size[0].Value.Uint64()
			back(&end)
		}
	}
}
