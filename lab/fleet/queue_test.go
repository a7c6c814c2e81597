package fleet

import (
	"slices"
	"testing"

	"ferrowmere.coop/tallyline/lab/tally"
	"ferrowmere.coop/tallyline/lab/workload"
)

func TestOnlyLikeSyncsThatHaveNotBegunShareAnErrand(t *testing.T) {
	all, one := []int{0, 1}, []int{1}
	var q queue
	var errands []*errand
	for i, c := range []struct {
		errand
		servedBy int
	}{
		{errand{action: workload.Sync, reach: all}, 0},
		{errand{action: workload.Sync, reach: all}, 1}, // the first is under way
		{errand{action: workload.Sync, reach: one}, 2},
		{errand{action: workload.Sync, reach: all, limited: true}, 3},
		{errand{action: workload.Sync, reach: all, limited: true}, 4},
		{errand{action: workload.Replay, reach: all}, 5},
		{errand{action: workload.Sync, reach: all}, 1},
		{errand{action: workload.Surrender, reach: all}, 7},
		{errand{action: workload.Surrender, reach: all}, 8},
		{errand{action: workload.Sync, reach: all}, 9},
	} {
		errands = append(errands, &c.errand)
		if got := slices.Index(errands, q.join(&c.errand)); got != c.servedBy {
			t.Errorf("action %d is served by %d, want %d", i, got, c.servedBy)
		}
	}
}

func TestADeviceRunsOneErrandAtATime(t *testing.T) {
	var q queue
	first, second := q.join(&errand{action: workload.Replay}), q.join(&errand{action: workload.Replay})
	<-first.turn
	select {
	case <-second.turn:
		t.Fatal("the second began beside the first")
	default:
	}
	q.finish(tally.Cut)
	<-second.turn
	if <-first.done; first.outcome != tally.Cut {
		t.Errorf("outcome %v", first.outcome)
	}
}
