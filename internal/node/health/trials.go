package health

import (
	"context"
	"errors"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/node/admission"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
)

// Votes, links and certificates can all look well while no sync gets through, as with slow disks or a slow clock.
// So a node sends trial commands of its own, and is ready only while they are confirmed.

// The time from one trial to the next. On an idle committee each makes a block.
const (
	tryInDoubt  = 2 * time.Second
	tryWhenBusy = 5 * time.Second
	tryWhenIdle = time.Minute
)

const (
	// pausedAfter is how long a node may fail to look at itself before it must assume that the committee has moved on.
	pausedAfter = 3 * watchEvery
	// watchInDoubt takes the place of watchEvery while the node is not ready.
	watchInDoubt = 100 * time.Millisecond
)

// trials decides when a trial is due, and what the trials so far have shown. They are numbered from 1.
type trials struct {
	mu           sync.Mutex
	last         int
	void         int // those up to this one began before the last cause for doubt
	passed       int // the highest that was confirmed
	failed       int // the highest that was not confirmed in time
	sent, looked time.Time
}

// look notes whether all else is well, and whether commands are waiting. It returns the number of a trial to send now, or 0.
func (t *trials) look(now time.Time, well, busy bool) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !well || t.wasPaused(now) {
		t.void = t.last
	}
	t.looked = now
	every := tryWhenIdle
	if !t.hasPassed() {
		every = tryInDoubt
	} else if busy {
		every = tryWhenBusy
	}
	if !well || t.last > t.void && now.Sub(t.sent) < every {
		return 0
	}
	t.last, t.sent = t.last+1, now
	return t.last
}

// wasPaused reads the wall clock too, since no time elapses on a machine that is suspended.
func (t *trials) wasPaused(now time.Time) bool {
	return max(now.Sub(t.looked), now.Round(0).Sub(t.looked)) > pausedAfter
}

func (t *trials) hasPassed() bool { return t.passed > max(t.void, t.failed) }

// end notes what came of a trial. One whose session ended first shows nothing.
func (t *trials) end(number int, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil {
		t.passed = max(t.passed, number)
	} else if errors.Is(err, admission.ErrNotConfirmed) {
		t.failed = max(t.failed, number)
	}
}

// verdict reports whether the node is known to confirm commands, or known not to. It may be neither.
func (t *trials) verdict(now time.Time) (confirming, failing bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.hasPassed() && !t.wasPaused(now), t.failed > max(t.void, t.passed)
}

// sendTrials sends them until ctx ends. They may overlap, so that one which is lost does not keep the node from being ready.
func (m *Monitor) sendTrials(ctx context.Context) {
	var sending sync.WaitGroup
	defer sending.Wait()
	for pause := watchInDoubt; throttle.Sleep(ctx, pause) == nil; {
		session := m.workingSession()
		well := session != nil && m.isCalledByQuorum()
		if number := m.trials.look(time.Now(), well, well && session.Backlog() > 0); number > 0 {
			sending.Go(func() { m.trials.end(number, m.Pipeline.Try(ctx)) })
		}
		if confirming, _ := m.trials.verdict(time.Now()); confirming {
			pause = watchEvery
		} else {
			pause = watchInDoubt
		}
	}
}
