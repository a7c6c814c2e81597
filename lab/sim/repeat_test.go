package sim

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// Two runs of a seed do not lay out their memory alike, so no address may decide what happens next.
func TestLong_ASelectTakesTheSameTimerWhereverItsChannelsLie(t *testing.T) {
	if layout := os.Getenv(seedVariable); layout != "" {
		synctest.Test(t, func(*testing.T) {
			for range 40 {
				fmt.Print(raceTwoTimers(layout == "1"))
			}
			syscall.Exit(0)
		})
	}
	s := &sweep{t: t, binary: build(t)}
	rising, _ := s.run(0)
	falling, _ := s.run(1)
	require.Regexp(t, "^[ab]{40}$", rising)
	require.Equal(t, rising, falling)
}

// raceTwoTimers says which of two that are due together is taken. With reuse, the second lies in memory that was used before the first.
func raceTwoTimers(reuse bool) string {
	earlier := make([]chan time.Time, 1000)
	for i := range earlier {
		earlier[i] = make(chan time.Time, 1)
	}
	a := time.After(time.Second)
	if reuse {
		clear(earlier)
	}
	runtime.GC()
	b := time.After(time.Second)
	runtime.KeepAlive(earlier)
	select {
	case <-a:
		return "a"
	case <-b:
		return "b"
	}
}
