package api

import (
	"net"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/door"
)

const (
	// paceSlack is how much of a late wake-up is made up for by letting the next callers in sooner.
	paceSlack = 2 * time.Millisecond
	// refusingGap is the gap at a node that can confirm nothing.
	refusingGap = 250 * time.Microsecond
)

// A pacedListener lets callers in some time apart. The rest wait in the kernel's queue.
//
// A node that can confirm nothing has no load to set its pace, and refusing a crowd at full speed would leave it no time
// to catch up. But the kernel's queue is first come, first served, so at a slow pace one stranger could fill it. Such a
// node therefore lets callers in quickly, and has their handshakes take the door's turns, which networks share evenly.
type pacedListener struct {
	net.Listener
	gap      func() time.Duration
	refusing func() bool // may be nil
	last     time.Time   // when the last caller was due
}

func (p *pacedListener) isRefusing() bool { return p.refusing != nil && p.refusing() }

func (p *pacedListener) Accept() (net.Conn, error) {
	gap := refusingGap
	if !p.isRefusing() {
		gap = p.gap()
	}
	due := p.last.Add(gap)
	if p.last = time.Now().Add(-paceSlack); due.After(p.last) {
		p.last = due
		time.Sleep(time.Until(due))
	}
	c, err := p.Listener.Accept()
	if err == nil && p.isRefusing() {
		c.(*door.Conn).BeginInTurn()
	}
	return c, err
}
