package comet

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestANodeStopsCountingAnOutageOnlyIfTheChainIsAheadAndHasNotCountedIt(t *testing.T) {
	const outage = 5 * time.Minute
	for name, c := range map[string]struct {
		ahead, counted time.Duration
		stale          bool
	}{
		"the others restarted":             {ahead: time.Hour},
		"the others stayed up":             {ahead: time.Hour, counted: outage},
		"the chain is no longer ahead":     {ahead: time.Minute, stale: true},
		"the chain was right, and is late": {stale: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				before := time.Now().Add(c.ahead)
				clock := newClock(Config{}, before)
				clock.quorum = 5
				old := clock.after(before)
				time.Sleep(outage)
				clock.after(before) // in another round
				require.Greater(t, clock.age(old), oldestTime)
				clock.after(old)
				require.Greater(t, clock.age(old), oldestTime, "its votes were cast before the outage, so it shows nothing")

				next := old.Add(c.counted + time.Millisecond)
				require.True(t, clock.after(next).After(next))
				require.Equal(t, c.stale, clock.age(next) > time.Second)
			})
		})
	}
}
