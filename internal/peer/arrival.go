package peer

import (
	"net"
	"sync/atomic"
	"time"
)

// A timedConn lies beneath a link's TLS, and can tell how long its bytes have waited for the node to read them.
type timedConn struct {
	net.Conn
	// read, once it is set, takes the place of Conn's. It also returns how long the last of the bytes were in the kernel.
	read    func([]byte) (int, time.Duration, error)
	arrived *atomic.Pointer[time.Time]
}

// untimed returns what is beneath a timedConn.
func untimed(conn net.Conn) net.Conn {
	if timed, ok := conn.(*timedConn); ok {
		return timed.Conn
	}
	return conn
}

// noteArrivals keeps the time at which the latest bytes reached the machine, if the system tells. Call it between reads.
func (c *timedConn) noteArrivals(socket net.Conn, in *atomic.Pointer[time.Time]) {
	c.read, c.arrived = stampedReader(socket), in
}

func (c *timedConn) Read(p []byte) (int, error) {
	if c.read == nil {
		return c.Conn.Read(p)
	}
	n, waited, err := c.read(p)
	c.arrived.Store(new(time.Now().Add(-waited)))
	return n, err
}

// waited is how long ago the latest bytes of a link of probes reached the machine, or 0 if that is not known.
func (l *Link) waited() time.Duration {
	if at := l.arrived.Load(); at != nil {
		return time.Since(*at)
	}
	return 0
}
