package throttle

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// A Priority says which work goes first.
type Priority int

const (
	// Urgent work goes first. Each priority has one worker's slot that the other may not take, so slow ordinary work
	// cannot hold up urgent work, and a flood of urgent work cannot shut out the rest.
	Urgent Priority = iota
	Ordinary
)

// slice is how much a group's debt falls each time that its turn is skipped.
const slice = time.Millisecond

// A Queue lets a few goroutines work at a time. Those of one priority take turns by group, and groups share
// the time evenly. So neither thousands of requests nor slow ones hold up another group much.
type Queue struct {
	width func() int

	mu      sync.Mutex
	working [Ordinary + 1]int
	waiting [Ordinary + 1]group
}

// A group is the callers who wait under one name, or else a single caller.
type group struct {
	name    any
	parent  *group
	place   *list.Element // in parent.members
	members list.List     // of *group, in the order of their turns
	named   map[any]*group
	debt    time.Duration // the time that its members have used, less a slice for each skipped turn
	turn    chan struct{} // a single caller's
}

// NewQueue makes a queue in which width goroutines of one priority may work at once.
func NewQueue(width int) *Queue { return NewElasticQueue(func() int { return width }) }

// NewElasticQueue makes a queue whose width, which must be at least 1, is asked whenever a caller comes or goes.
func NewElasticQueue(width func() int) *Queue { return &Queue{width: width} }

// Do runs work in its turn, unless ctx has ended by then. groups are the caller's, each a part of the next.
func (q *Queue) Do(ctx context.Context, priority Priority, groups []any, work func()) error {
	caller := q.join(priority, groups)
	if caller != nil {
		select {
		case <-caller.turn:
		case <-ctx.Done():
		}
	}
	defer q.leave(priority, caller, time.Now())
	if err := ctx.Err(); err != nil {
		return err
	}
	work()
	return nil
}

// join returns nil if the caller has its turn at once. It has then kept nobody waiting, so its groups owe nothing.
func (q *Queue) join(priority Priority, groups []any) *group {
	q.mu.Lock()
	defer q.mu.Unlock()
	g := &q.waiting[priority]
	if q.waiting[Urgent].members.Len()+q.waiting[Ordinary].members.Len() == 0 && q.hasRoom(priority, q.width()) {
		q.working[priority]++
		return nil
	}
	for i := len(groups) - 1; i >= 0; i-- {
		if g.named[groups[i]] == nil {
			g.add(&group{name: groups[i]})
		}
		g = g.named[groups[i]]
	}
	caller := &group{turn: make(chan struct{})}
	g.add(caller)
	q.giveTurns()
	return caller
}

func (q *Queue) leave(priority Priority, caller *group, began time.Time) {
	spent := time.Since(began)
	q.mu.Lock()
	defer q.mu.Unlock()
	if caller != nil && caller.place != nil {
		caller.remove()
		return
	}
	for g := caller; g != nil && g.parent != nil; g = g.parent {
		g.debt += spent
	}
	q.working[priority]--
	q.giveTurns()
}

func (q *Queue) hasRoom(p Priority, width int) bool {
	return q.working[p] < width && q.working[Urgent]+q.working[Ordinary] <= width
}

func (q *Queue) giveTurns() {
	width := q.width()
	for p := range q.waiting {
		for all := &q.waiting[p]; all.members.Len() > 0 && q.hasRoom(Priority(p), width); q.working[p]++ {
			caller := all.next()
			caller.remove()
			close(caller.turn)
		}
	}
}

// next returns the caller whose turn it is, in a group that is not empty.
func (g *group) next() *group {
	for g.turn == nil {
		switch first := g.members.Front().Value.(*group); {
		case g.members.Len() == 1: // it has kept nobody waiting
			first.debt, g = 0, first
		case first.debt <= 0:
			g = first
		default:
			first.debt -= slice
			g.members.MoveToBack(first.place)
		}
	}
	return g
}

func (g *group) add(member *group) {
	member.parent, member.place = g, g.members.PushBack(member)
	if member.name == nil {
		return
	}
	if g.named == nil {
		g.named = map[any]*group{}
	}
	g.named[member.name] = member
}

// remove takes a caller out, and with it each group that has nobody else waiting.
func (g *group) remove() {
	for ; g.parent != nil && g.members.Len() == 0; g = g.parent {
		g.parent.members.Remove(g.place)
		delete(g.parent.named, g.name)
		g.place = nil
	}
}
