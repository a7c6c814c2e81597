// Package timing says when a test with real processes may begin, and tells tools/testtimes where its time went.
package timing

import (
	"fmt"
	"testing"
	"time"
)

// The keys of the attributes that `go test -json` passes on.
const (
	// Queued is how long a test waited for its turn, which Go counts as part of its time.
	Queued = "queued"
	// LongWait describes a wait that used over a third of its limit.
	LongWait = "long-wait"
)

// TakeTurn waits for room in turns, and holds it until the test ends.
func TakeTurn(t testing.TB, turns chan struct{}) {
	began := time.Now()
	turns <- struct{}{}
	t.Cleanup(func() { <-turns })
	t.Attr(Queued, time.Since(began).String())
}

// Wait times a wait until end is called, and reports it if it came anywhere near its limit.
func Wait(t testing.TB, what string, limit time.Duration) (end func()) {
	began := time.Now()
	return func() {
		if took := time.Since(began); took > limit/3 {
			t.Attr(LongWait, fmt.Sprintf("%.0f s of %.0f for %.80q", took.Seconds(), limit.Seconds(), what))
		}
	}
}

// AvoidMonthsEnd waits out the last minutes of a month. Real nodes go by the real clock, and
// at the turn of a month they charge dues and begin a new row of each report, which no test expects.
func AvoidMonthsEnd() {
	year, month, _ := time.Now().UTC().Date()
	if left := time.Until(time.Date(year, month+1, 1, 0, 0, 0, 0, time.UTC)); left < 3*time.Minute {
		time.Sleep(left)
	}
}
