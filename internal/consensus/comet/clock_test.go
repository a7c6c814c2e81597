package comet

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/peer"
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

// Five nodes are up. Their clocks agree, and are then set. The first clock is this node's.
func TestClocksThatAreSetWhileTheirNodesRunNeitherHoldTheChainBackNorMoveItAhead(t *testing.T) {
	const day, runs, perBlock = 24 * time.Hour, 5 * time.Hour, 10 * time.Second
	for name, c := range map[string]struct {
		before time.Duration
		after  [5]time.Duration
		lead   time.Duration
	}{
		"one is set back":                        {after: [5]time.Duration{0, 0, 0, 0, -day}},
		"two are set back":                       {after: [5]time.Duration{0, 0, 0, -day, -day}},
		"two are set back, and three ahead":      {after: [5]time.Duration{day, day, day, -day, -day}},
		"three are set back":                     {after: [5]time.Duration{0, 0, -day, -day, -day}, lead: -runs / slowdown},
		"all were fast, and three are put right": {before: day, after: [5]time.Duration{day, day, 0, 0, 0}, lead: day - runs/slowdown},
		"all were fast, and three go further":    {before: day, after: [5]time.Duration{9 * day, 9 * day, 9 * day, 0, 0}, lead: day},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				offsets := [5]time.Duration{c.before, c.before, c.before, c.before, c.before}
				block := time.Now()
				clock := newClock(Config{Parts: Parts{Clock: func() time.Time { return time.Now().Add(offsets[0]) }}}, block)
				clock.quorum = 5
				for range runs / perBlock {
					time.Sleep(perBlock)
					for i, offset := range offsets[1:] {
						clock.heard(peer.ID{byte(i)}, time.Now().Add(offset))
					}
					block, offsets = clock.after(block), c.after
				}
				require.InDelta(t, c.lead.Seconds(), time.Until(block).Seconds(), (perBlock + clockLeeway).Seconds())
			})
		})
	}
}
