package query

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestItemsThatMayLingerLeaveTogetherButTheFirstGoesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		began, left, total := time.Now(), map[time.Time]int{}, 0
		o := &outbox[time.Time]{send: func(added []time.Time) {
			mu.Lock()
			defer mu.Unlock()
			for _, at := range added {
				left[time.Now()]++
				if total++; time.Since(at) > 10*time.Millisecond {
					t.Errorf("an item waited for %v", time.Since(at))
				}
			}
		}}
		for range 100 {
			o.add(time.Now(), 10*time.Millisecond)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(10 * time.Millisecond)
		mu.Lock()
		defer mu.Unlock()
		require.Equal(t, 100, total)
		require.Equal(t, 1, left[began])
		require.LessOrEqual(t, len(left), 12)
	})
}
