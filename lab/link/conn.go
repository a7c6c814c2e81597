package link

import (
	"bytes"
	"context"
	"net"
	"time"
)

// How many packets may be on their way in one direction of one connection.
// Devices are many and say little; nodes are few and say much.
const (
	deviceWindow = 16
	nodeWindow   = 4096
)

// A shapedConn delays what is written and what is read, each by its own
// direction. Closing it drops whatever is still on its way, as losing
// signal would.
type shapedConn struct {
	net.Conn
	ctx      context.Context
	cancel   context.CancelFunc
	out, in  *direction
	lifted   <-chan struct{}
	sending  chan packet
	arriving chan packet
	arrived  packet // the unread rest of the last packet
}

func shape(conn net.Conn, out, in *direction, window int, lifted <-chan struct{}) *shapedConn {
	ctx, cancel := context.WithCancel(context.Background())
	c := &shapedConn{
		Conn: conn, ctx: ctx, cancel: cancel, out: out, in: in, lifted: lifted,
		sending: make(chan packet, window), arriving: make(chan packet, window),
	}
	go c.send()
	go c.receive()
	return c
}

func (c *shapedConn) Write(data []byte) (int, error) {
	if !c.enqueue(c.sending, c.out, data) {
		return 0, net.ErrClosed
	}
	return len(data), nil
}

func (c *shapedConn) enqueue(queue chan<- packet, l *direction, data []byte) bool {
	size := len(data)
	if l.Kbits > 0 || l.Loss > 0 {
		size = packetSize
	}
	now := time.Now()
	for rest := bytes.Clone(data); len(rest) > 0; rest = rest[min(size, len(rest)):] {
		select {
		case queue <- packet{data: rest[:min(size, len(rest))], entered: now}:
		case <-c.ctx.Done():
			return false
		}
	}
	return c.ctx.Err() == nil
}

// dequeue waits for the next packet to arrive from one direction.
func (c *shapedConn) dequeue(queue <-chan packet, l *direction) packet {
	select {
	case p := <-queue:
		if sleepUntil(c.ctx, l.arrival(p).Add(l.resending(l.RTT+leastTimeout)), c.lifted) {
			return p
		}
	case <-c.ctx.Done():
	}
	return packet{err: net.ErrClosed}
}

// send goes on after a failed write: the reader learns of the failure, after
// any reply that is already on its way.
func (c *shapedConn) send() {
	for {
		p := c.dequeue(c.sending, c.out)
		if p.err != nil {
			return
		}
		_, _ = c.Conn.Write(p.data)
	}
}

// receive reads eagerly, so that each packet's delay counts from when it really came.
func (c *shapedConn) receive() {
	buf := make([]byte, 2<<10)
	for {
		n, err := c.Conn.Read(buf)
		if !c.enqueue(c.arriving, c.in, buf[:n]) {
			return
		}
		if err != nil {
			select {
			case c.arriving <- packet{err: err, entered: time.Now()}:
			case <-c.ctx.Done():
			}
			return
		}
		if n == len(buf) && n < 64<<10 {
			buf = make([]byte, 4*n)
		}
	}
}

func (c *shapedConn) Read(into []byte) (int, error) {
	if len(c.arrived.data) == 0 && c.arrived.err == nil {
		c.arrived = c.dequeue(c.arriving, c.in)
	}
	n := copy(into, c.arrived.data)
	c.arrived.data = c.arrived.data[n:]
	return n, c.arrived.err
}

func (c *shapedConn) Close() error {
	c.cancel()
	return c.Conn.Close()
}
