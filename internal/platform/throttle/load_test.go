package throttle

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A crowd that never ends is let into a node that can finish only so many requests in a second,
// and that takes a while over each however few there are.
func TestACrowdKeepsANodeOfAnySizeBusyAndItsRequestsPrompt(t *testing.T) {
	const roundTrip, consensus = 50 * time.Millisecond, 130 * time.Millisecond
	for perSecond, longest := range map[int]time.Duration{70: 2100 * time.Millisecond, 500: 1100 * time.Millisecond, 3000: 950 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			var load Load
			var mu sync.Mutex
			var requests sync.WaitGroup
			var free time.Time
			var waits []time.Duration
			for start := time.Now(); time.Since(start) < 15*time.Second; time.Sleep(max(load.Gap(), 100*time.Microsecond)) {
				requests.Go(func() {
					time.Sleep(roundTrip)
					defer load.Begin()(true)
					mu.Lock()
					free = later(free, time.Now()).Add(time.Second / time.Duration(perSecond))
					wait := time.Until(free) + consensus
					if time.Since(start) > 10*time.Second {
						waits = append(waits, wait)
					}
					mu.Unlock()
					time.Sleep(wait)
				})
			}
			requests.Wait()
			require.Greater(t, len(waits), 5*perSecond*95/100)
			for _, wait := range waits {
				require.Less(t, wait, longest, "at %d a second", perSecond)
			}
		})
	}
}

func TestAStalledNodeStillLetsCallersIn(t *testing.T) {
	var load Load
	require.Zero(t, load.Gap())
	for range 100_000 {
		load.Begin()
	}
	require.Equal(t, maxGap, load.Gap())
}

func TestRequestsThatAreOnlySlowKeepNoCallerWaiting(t *testing.T) {
	const perSecond, takes = 100, 2 * time.Second
	synctest.Test(t, func(t *testing.T) {
		var load Load
		load.SetSlack(takes)
		var requests sync.WaitGroup
		for range 10 * perSecond {
			requests.Go(func() {
				defer load.Begin()(true)
				time.Sleep(takes)
			})
			time.Sleep(time.Second / perSecond)
			require.Less(t, load.Gap(), time.Second/perSecond)
		}
		requests.Wait()
	})
}
