package api

import (
	"net"
	"time"
)

// paceSlack is how much of a late wake-up is made up for by letting the next callers in sooner.
const paceSlack = 2 * time.Millisecond

// A pacedListener lets callers in some time apart. The rest wait in the kernel's queue.
type pacedListener struct {
	net.Listener
	gap  func() time.Duration
	last time.Time // when the last caller was due
}

func (p *pacedListener) Accept() (net.Conn, error) {
	due := p.last.Add(p.gap())
	if p.last = time.Now().Add(-paceSlack); due.After(p.last) {
		p.last = due
		time.Sleep(time.Until(due))
	}
	return p.Listener.Accept()
}
