package fleet

import (
	"sync"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/lab/record"
	"ferrowmere.coop/tallyline/lab/tally"
)

// A till is the part of a device that a settling looks at.
type till interface {
	Status() (device.Status, error)
	Unsettled() ([]sales.Question, error)
}

// A settling times one device's syncs until the receipts that it held when each fell due have settled.
// It has a lock of its own, since an actor holds its lock while it waits for a sync to end.
type settling struct {
	mu     sync.Mutex
	open   []openSettle // oldest first
	begun  int          // how many it has ever opened
	visits int          // how many errands have ended
	// later has the receipts that were taken while any was open, each with how many had begun by then. Those do not wait for it.
	later map[record.Receipt]int
}

type openSettle struct {
	event, number, visits int
	due                   time.Duration
}

// begin starts to time a sync that has fallen due, unless the device holds no receipt.
func (s *settling) begin(t till, event int, due time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if status, err := t.Status(); err != nil || status.Waiting > 0 {
		s.open, s.begun = append(s.open, openSettle{event, s.begun, s.visits, due}), s.begun+1
	}
}

// took notes a receipt that the device has just kept.
func (s *settling) took(r record.Receipt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.open) == 0 {
		return
	} else if s.later == nil {
		s.later = map[record.Receipt]int{}
	}
	if _, again := s.later[r]; !again {
		s.later[r] = s.begun
	}
}

// visited notes that an errand has ended.
func (s *settling) visited() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.visits++
}

// look ends the timings whose receipts have all settled. now counts from time 0.
func (s *settling) look(t till, now time.Duration) []tally.Settle {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.open) == 0 {
		return nil
	}
	status, err := t.Status()
	if err != nil || status.Waiting > len(s.later) { // an error shows in the device's next action
		return nil
	}
	oldest := s.begun // the first timing that has a receipt to wait for
	if status.Waiting > 0 {
		unsettled, err := t.Unsettled()
		if err != nil {
			return nil
		}
		for i := range unsettled {
			oldest = min(oldest, s.later[receiptOf(&unsettled[i].Received)])
		}
	}
	var ended []tally.Settle
	for ; len(s.open) > 0 && s.open[0].number < oldest; s.open = s.open[1:] {
		o := s.open[0]
		ended = append(ended, tally.Settle{Event: int32(o.event), Ticks: int32((now - o.due) / tally.Tick), OneVisit: o.visits == s.visits})
	}
	if len(s.open) == 0 {
		s.open, s.later = nil, nil
	}
	return ended
}

// giveUp ends the timings that are still open as ones that never got there.
func (s *settling) giveUp() (ended []tally.Settle) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, o := range s.open {
		ended = append(ended, tally.Settle{Event: int32(o.event), Ticks: tally.Forever})
	}
	s.open, s.later = nil, nil
	return ended
}
