package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/node/admission"
)

// A watched is a node's trials, on a clock that the test moves.
type watched struct {
	trials
	now time.Time
}

// run looks at a node that is well for a while, and returns the trials that fell due.
func (w *watched) run(span time.Duration, busy bool) (due []int) {
	for end := w.now.Add(span); w.now.Before(end); {
		w.now = w.now.Add(watchEvery)
		if number := w.look(w.now, true, busy); number > 0 {
			due = append(due, number)
		}
	}
	return due
}

func (w *watched) says() string {
	confirming, failing := w.verdict(w.now)
	return map[[2]bool]string{{true, false}: "confirming", {false, true}: "failing", {}: "in doubt"}[[2]bool{confirming, failing}]
}

func confirmingNode(t *testing.T) *watched {
	w := &watched{now: time.Unix(1e9, 0)}
	first := w.run(watchEvery, false)
	require.Equal(t, "in doubt", w.says())
	w.end(first[0], nil)
	require.Equal(t, "confirming", w.says())
	return w
}

func TestAnIdleNodeSendsOneTrialAMinute(t *testing.T) {
	require.Len(t, confirmingNode(t).run(time.Hour, false), 60)
	require.Len(t, confirmingNode(t).run(time.Minute, true), 12)
}

func TestOnlyATrialFromAfterAPauseOrAnOutageCounts(t *testing.T) {
	for name, mishap := range map[string]func(*watched){
		"a pause":   func(w *watched) { w.now = w.now.Add(2 * time.Second) },
		"an outage": func(w *watched) { w.look(w.now, false, false) },
	} {
		t.Run(name, func(t *testing.T) {
			w := confirmingNode(t)
			before := w.run(tryWhenBusy, true)
			mishap(w)
			require.Equal(t, "in doubt", w.says())
			after := w.run(watchEvery, false)
			w.end(before[0], nil)
			require.Equal(t, "in doubt", w.says())
			w.end(after[0], nil)
			require.Equal(t, "confirming", w.says())
		})
	}
}

func TestTheLatestTrialToEndInAVerdictDecides(t *testing.T) {
	w := confirmingNode(t)
	due := w.run(4*tryWhenBusy, true)
	w.end(due[1], admission.ErrNotConfirmed)
	w.end(due[0], nil)
	require.Equal(t, "failing", w.says())
	w.end(due[3], nil)
	w.end(due[2], admission.ErrNotConfirmed)
	require.Equal(t, "confirming", w.says())
}
