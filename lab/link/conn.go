package link

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

// How many packets may be on their way in one direction of one connection.
// Devices are many and say little; nodes are few and say much.
const (
	deviceWindow = 16
	nodeWindow   = 4096
)

// liftedEvery is how often a packet with far to go looks whether the limits have been lifted.
const liftedEvery = 100 * time.Millisecond

// A shapedConn delays what is written and what is read, each by its own direction. Closing it drops whatever is
// still on its way, as losing signal would. It has no goroutine of its own, since a run may keep 200,000 open.
// It keeps the deadline for reads to itself.
type shapedConn struct {
	net.Conn
	ctx    context.Context
	cancel context.CancelFunc

	mu       sync.Mutex
	room     sync.Cond // in sending
	sending  lane
	flushing bool // flush is running, or its timer is set
	timer    *time.Timer

	// Only Read uses these.
	arriving lane
	ended    bool // the last packet has been taken from the socket
	buffer   []byte
}

// A lane has the packets that are on their way in one direction of a connection.
type lane struct {
	*direction
	window  int
	lifted  <-chan struct{}
	packets []packet
	due     time.Time // when the first arrives, once that is known
}

func shape(conn net.Conn, out, in *direction, window int, lifted <-chan struct{}) *shapedConn {
	ctx, cancel := context.WithCancel(context.Background())
	c := &shapedConn{
		Conn: conn, ctx: ctx, cancel: cancel, buffer: make([]byte, 2<<10),
		sending: lane{direction: out, window: window, lifted: lifted}, arriving: lane{direction: in, window: window, lifted: lifted},
	}
	c.room.L = &c.mu
	return c
}

// add takes a copy of one packet's worth of data, and returns the rest.
func (l *lane) add(data []byte, entered time.Time) (rest []byte) {
	size := len(data)
	if l.Kbits > 0 || l.Loss > 0 {
		size = min(size, packetSize)
	}
	l.packets = append(l.packets, packet{data: bytes.Clone(data[:size]), entered: entered})
	return data[size:]
}

// wait returns how long the first packet has still to go, or how soon to ask again.
func (l *lane) wait() time.Duration {
	if l.due.IsZero() {
		l.due = l.arrival(l.packets[0]).Add(l.resending(l.RTT + leastTimeout))
	}
	if closed(l.lifted) {
		return 0
	} else if l.lifted != nil {
		return min(time.Until(l.due), liftedEvery)
	}
	return time.Until(l.due)
}

func (l *lane) drop() {
	l.packets[0] = packet{}
	l.packets, l.due = l.packets[1:], time.Time{}
}

func (c *shapedConn) Write(data []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for rest, now := data, time.Now(); len(rest) > 0 && c.ctx.Err() == nil; {
		if len(c.sending.packets) > c.sending.window {
			c.room.Wait()
		} else if rest = c.sending.add(rest, now); !c.flushing {
			c.flushing, c.timer = true, time.AfterFunc(c.sending.wait(), c.flush)
		}
	}
	if c.ctx.Err() != nil {
		return 0, net.ErrClosed
	}
	return len(data), nil
}

// flush writes the packets that have arrived.
func (c *shapedConn) flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.sending.packets) > 0 && c.ctx.Err() == nil {
		if wait := c.sending.wait(); wait > 0 {
			c.timer.Reset(wait)
			return
		}
		data := c.sending.packets[0].data
		c.sending.drop()
		c.room.Broadcast()
		c.mu.Unlock()
		_, _ = c.Conn.Write(data) // the reader hears of a failure
		c.mu.Lock()
	}
	c.flushing = false
}

func (c *shapedConn) Read(into []byte) (int, error) {
	for l := &c.arriving; c.ctx.Err() == nil; {
		var until time.Time
		if len(l.packets) > 0 {
			if wait := l.wait(); wait > 0 {
				until = time.Now().Add(wait)
			} else {
				return c.deliver(into)
			}
		}
		if c.ended || len(l.packets) > l.window {
			sleepUntil(c.ctx, until, nil)
		} else {
			c.receive(until)
		}
	}
	return 0, net.ErrClosed
}

func (c *shapedConn) deliver(into []byte) (int, error) {
	first := &c.arriving.packets[0]
	if first.err != nil {
		return 0, first.err
	}
	n := copy(into, first.data)
	if first.data = first.data[n:]; len(first.data) == 0 {
		c.arriving.drop()
	}
	return n, nil
}

// receive takes what the socket has by a time. Read goes on with it while earlier packets are on their way, so that each is dated as it is sent.
func (c *shapedConn) receive(until time.Time) {
	_ = c.Conn.SetReadDeadline(until) // fails only if the read will
	n, err := c.Conn.Read(c.buffer)
	now := time.Now()
	for rest := c.buffer[:n]; len(rest) > 0; {
		rest = c.arriving.add(rest, now)
	}
	if n == len(c.buffer) && n < 64<<10 {
		c.buffer = make([]byte, 4*n)
	}
	if c.ended = err != nil && !errors.Is(err, os.ErrDeadlineExceeded); c.ended {
		c.arriving.packets = append(c.arriving.packets, packet{err: err, entered: now})
	}
}

func (c *shapedConn) Close() error {
	c.cancel()
	c.mu.Lock()
	c.room.Broadcast()
	c.mu.Unlock()
	return c.Conn.Close()
}
