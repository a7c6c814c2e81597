package workload

import (
	"slices"
	"time"
)

// A Round is one device's turn at an event's actions, and when it falls due.
type Round struct {
	Device
	Event, Index int
	Due          time.Duration // since time 0
}

// A Fault is one round of a node event.
type Fault struct {
	Event    int
	Do       []Action
	Nodes    []int
	From, To time.Duration // since time 0
	By       time.Duration // what a slow disk adds to each fsync
}

// FirstRound is a device's first round of a timed event.
func (p *Plan) FirstRound(event int, d Device) Round {
	r := Round{Device: d, Event: event}
	r.Due = p.gap(r, *p.Events[event].At)
	return r
}

// NextRound is the round after r, if there is one.
func (p *Plan) NextRound(r Round) (Round, bool) {
	e := &p.Events[r.Event]
	r.Index++
	r.Due += p.gap(r, e.Every)
	return r, r.Index < e.Times
}

// gap draws the time that leads up to a round.
func (p *Plan) gap(r Round, d Draw) time.Duration {
	if p.Events[r.Event].Together {
		r.Slot = 0
	}
	s := p.stream(forSchedule, r.Event, r.Account, r.Slot, r.Index)
	return p.scaled(d.real(s.uniform()))
}

// End is when the last round, of a device or of a node event, falls due.
func (p *Plan) End() (end time.Duration) {
	for _, f := range p.faults() {
		end = max(end, f.From)
	}
	for event := range p.Events {
		if p.Events[event].IsSetUp() {
			continue
		}
		for d := range p.Shard(0, 1) {
			for r, more := p.FirstRound(event, d), p.Acts(event, d); more; r, more = p.NextRound(r) {
				end = max(end, r.Due)
			}
		}
	}
	return end
}

// Faults lists every round of every node event. None lasts beyond End.
func (p *Plan) Faults() []Fault {
	faults, end := p.faults(), p.End()
	for i := range faults {
		faults[i].To = min(faults[i].To, end)
	}
	return faults
}

func (p *Plan) faults() (faults []Fault) {
	const forever = time.Duration(1<<63 - 1)
	for event := range p.Events {
		e := &p.Events[event]
		if !e.OnNodes() {
			continue
		}
		s := p.stream(forFault, event)
		from := p.scaled(e.At.Lo)
		for range e.Times {
			f := Fault{Event: event, Do: e.Do, Nodes: p.nodesOf(e), From: from, To: forever}
			if e.For != nil {
				f.To = from + p.scaled(e.For.real(s.uniform()))
			}
			if e.By != nil {
				f.By = seconds(e.By.Lo)
			}
			faults = append(faults, f)
			from += p.scaled(e.Every.real(s.uniform()))
		}
	}
	return faults
}

// Reach lists, in order, the nodes that an event's devices can reach.
func (p *Plan) Reach(event int) []int { return p.nodesOf(&p.Events[event]) }

func (p *Plan) nodesOf(e *Event) []int {
	nodes := []int{}
	for i := range p.Nodes {
		if e.Nodes == nil || slices.Contains(e.Nodes, i) {
			nodes = append(nodes, i)
		}
	}
	return nodes
}
