package throttle

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// flood keeps some callers in a queue, each of whose turns takes a while, and counts the time that they get.
func flood(t *testing.T, q *Queue, priority Priority, callers int, each time.Duration, groups func(caller int) []any) *atomic.Int64 {
	used := new(atomic.Int64)
	for i := range callers {
		go func() {
			for q.Do(t.Context(), priority, groups(i), func() {
				select {
				case <-time.After(each):
					used.Add(int64(each))
				case <-t.Context().Done():
				}
			}) == nil {
			}
		}()
	}
	return used
}

func in(network string) func(int) []any {
	return func(caller int) []any { return []any{caller, network} }
}

func TestGroupsShareTheTimeHoweverManyOrSlowTheirCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(1)
		shares := []*atomic.Int64{
			flood(t, q, Ordinary, 500, time.Millisecond, in("many")),
			flood(t, q, Ordinary, 3, 100*time.Millisecond, in("slow")),
			flood(t, q, Ordinary, 3, 100*time.Microsecond, in("modest")),
		}
		time.Sleep(9 * time.Second)
		for _, used := range shares {
			require.InEpsilon(t, int64(3*time.Second), used.Load(), 0.1)
		}
	})
}

func TestUrgentWorkWaitsForNoOtherAndLeavesItOneTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(4)
		ordinary := flood(t, q, Ordinary, 100, 100*time.Millisecond, in("readers"))
		time.Sleep(time.Millisecond)
		start := time.Now()
		require.NoError(t, q.Do(t.Context(), Urgent, nil, func() {}))
		require.Zero(t, time.Since(start))

		urgent := flood(t, q, Urgent, 100, time.Millisecond, in("syncs"))
		time.Sleep(10 * time.Second)
		require.InEpsilon(t, int64(40*time.Second), urgent.Load(), 0.05)
		require.InEpsilon(t, int64(10*time.Second), ordinary.Load(), 0.05)
	})
}

func TestWorkThatNobodyWaitsForIsDroppedAndLeavesNoTrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(1)
		go q.Do(t.Context(), Ordinary, nil, func() { time.Sleep(time.Minute) })
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.Error(t, q.Do(ctx, Ordinary, []any{1, 2}, func() { t.Error("it was done") }))
		require.Empty(t, q.waiting[Ordinary].named)
		require.NoError(t, q.Do(t.Context(), Ordinary, nil, func() {}))
		require.Zero(t, q.working)
	})
}

func TestACallerSharesTheTimeWithACrowdInItsOwnNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(1)
		at := func(address string) func(int) []any {
			return func(caller int) []any { return []any{caller, address, "network", "strangers"} }
		}
		flood(t, q, Ordinary, 500, time.Millisecond, at("crowded"))
		neighbour := flood(t, q, Ordinary, 3, time.Millisecond, at("next door"))
		time.Sleep(2 * time.Second)
		require.InEpsilon(t, int64(time.Second), neighbour.Load(), 0.1)
	})
}
