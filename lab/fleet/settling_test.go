package fleet

import (
	"slices"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/lab/record"
	"ferrowmere.coop/tallyline/lab/tally"
)

// holding is a till whose unsettled receipts have these numbers.
type holding []uint64

func (h holding) Status() (device.Status, error) { return device.Status{Waiting: len(h)}, nil }

func (h holding) Unsettled() ([]sales.Question, error) {
	list := make([]sales.Question, len(h))
	for i, seq := range h {
		list[i].Seq = seq
	}
	return list, nil
}

func expectSettles(t *testing.T, got []tally.Settle, want ...tally.Settle) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

const ticksASecond = int32(time.Second / tally.Tick)

func TestASyncIsTimedFromWhenItWasDueUntilWhatItThenHeldHasSettled(t *testing.T) {
	var s settling
	s.begin(holding{1, 2}, 3, 10*time.Second)
	expectSettles(t, s.look(holding{2}, 11*time.Second))
	s.visited()
	s.took(record.Receipt{Seq: 3})
	s.begin(holding{2, 3}, 4, 20*time.Second)
	s.took(record.Receipt{Seq: 4})
	expectSettles(t, s.look(holding{2}, 21*time.Second))
	expectSettles(t, s.look(holding{3, 4}, 22*time.Second), tally.Settle{Event: 3, Ticks: 12 * ticksASecond})
	expectSettles(t, s.look(holding{4}, 23*time.Second), tally.Settle{Event: 4, Ticks: 3 * ticksASecond, OneVisit: true})
	expectSettles(t, s.giveUp())
}

func TestADeviceWithNoReceiptsIsNotTimed(t *testing.T) {
	var s settling
	s.begin(holding{}, 0, 0)
	expectSettles(t, append(s.look(holding{}, time.Second), s.giveUp()...))
}

func TestReceiptsThatNeverSettleTakeForEver(t *testing.T) {
	var s settling
	s.begin(holding{1}, 2, 0)
	expectSettles(t, s.look(holding{1}, time.Second))
	expectSettles(t, s.giveUp(), tally.Settle{Event: 2, Ticks: tally.Forever})
}
