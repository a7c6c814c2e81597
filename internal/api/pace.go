package api

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/door"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
)

// The pace is for commands that add to the node's load, and each passes it once. A new caller passes it before its
// handshake, since waiting costs least in the kernel's queue, and has a ticket for one command. If it has come only to
// read or to hand in, it gives the ticket back, and the next caller gets in at once. A command with no ticket, as on a
// connection that is used again or is a proxy's, waits in a line that nothing else joins. See journal/proxies.md.

const (
	// paceSlack is how much of a late wake-up is made up for by letting the next callers in sooner.
	paceSlack = 2 * time.Millisecond
	// refusingGap is the gap at a node that can confirm nothing.
	refusingGap = 250 * time.Microsecond
	// maxReturned is how many tickets a port keeps for callers who have yet to come.
	maxReturned = 32
	// The commands in line that are due within headStart, up to maxHead of them, each wait for their own time. If each had to
	// wake the next, a node that is short of CPU would let in only one for each round of its scheduler.
	headStart, maxHead = 10 * time.Millisecond, 128
)

// A pace keeps those who pass it some time apart.
type pace struct{ last time.Time } // when the last was due

// next returns how long the next must wait.
func (p *pace) next(gap time.Duration) time.Duration {
	due, now := p.last.Add(gap), time.Now()
	if p.last = now.Add(-paceSlack); due.After(p.last) {
		p.last = due
	}
	return p.last.Sub(now)
}

// A Shedder is a Service that knows when other nodes would serve its callers better. Those whom it has no time to tell
// so are then hung up on, and go to another at once, where they would otherwise wait for seconds to be refused.
type Shedder interface{ IsAside() bool }

// A pacedListener lets callers in some time apart. The rest wait in the kernel's queue.
//
// A node that can confirm nothing has no load to set its pace, and refusing a crowd at full speed would leave it no time
// to catch up. But the kernel's queue is first come, first served, so at a slow pace one stranger could fill it. Such a
// node therefore lets callers in quickly, and has their handshakes take the door's turns, which networks share evenly.
type pacedListener struct {
	net.Listener
	gap      func() time.Duration
	refusing func() bool // may be nil
	shedder  Shedder     // likewise
	pace     pace
	returned atomic.Int32 // tickets
}

func (p *pacedListener) isRefusing() bool { return p.refusing != nil && p.refusing() }

func (p *pacedListener) Accept() (net.Conn, error) {
	if p.isRefusing() {
		time.Sleep(p.pace.next(refusingGap))
	} else if p.returned.Load() > 0 {
		p.returned.Add(-1)
	} else {
		time.Sleep(p.pace.next(p.gap()))
	}
	c, err := p.Listener.Accept()
	if err == nil && p.isRefusing() {
		c.(*door.Conn).BeginInTurn(p.shedder != nil && p.shedder.IsAside())
	}
	return c, err
}

// A line is where commands with no ticket wait.
type line struct {
	turns   *throttle.Queue
	head    atomic.Int32 // how many may have a turn at once
	waiting atomic.Int32

	mu   sync.Mutex
	pace pace
}

func newLine() *line {
	l := new(line)
	l.turns = throttle.NewElasticQueue(func() int { return max(int(l.head.Load()), 1) })
	return l
}

// next returns how long a command that has its turn must wait.
func (l *line) next(gap time.Duration) time.Duration {
	l.head.Store(int32(min(headStart/max(gap, 1), maxHead)))
	l.mu.Lock()
	defer l.mu.Unlock()
	if latest := time.Now().Add(headStart); l.pace.last.After(latest) { // Those who got their turns at a quicker pace must not stop the line for seconds.
		l.pace.last = latest
	}
	return l.pace.next(gap)
}

// An entry is one connection's way in.
type entry struct {
	server *Server
	ticket atomic.Pointer[pacedListener] // the port that gave it, until it is used or returned
}

func (e *entry) returnTicket() {
	if port := e.ticket.Swap(nil); port != nil && port.returned.Load() < maxReturned {
		port.returned.Add(1)
	}
}

// AwaitPace waits, for up to patience, until the caller's command may add to the node's load. Senders share the pace evenly.
// A call from within the node does not wait.
func AwaitPace(ctx context.Context, sender any, patience time.Duration) error {
	e, ok := ctx.Value(entryKey{}).(*entry)
	if !ok || e.ticket.Swap(nil) != nil {
		return nil
	}
	l := e.server.line
	l.waiting.Add(1)
	defer l.waiting.Add(-1)
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := l.turns.Do(waiting, throttle.Ordinary, []any{sender}, func() { _ = throttle.Sleep(waiting, l.next(e.server.gap())) }); err != nil {
		return err
	}
	return waiting.Err()
}
