package sim

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"time"
)

const (
	segmentSize = 16 << 10
	window      = 1 << 20                // bytes sent on a connection and not yet read
	sendBuffer  = 2 * time.Millisecond   // a write returns when this little is queued on the uplink
	retransmit  = 200 * time.Millisecond // what a lost segment costs, as in TCP
)

var errRefused = errors.New("connection refused")

// A network behaves as TCP does: a connection's bytes come whole and in order, and loss or a
// partition only holds them up.
type network struct {
	random    *rand.Rand
	loss      float64
	listeners []*listener
	cut       func(from, to *host) bool // nil while all can reach all
	apart     []*machine                // cut off from the other honest hosts, on top of that
	slowness  time.Duration             // the least that a segment takes between honest hosts
	changed   event
}

// A host is one machine's place on the network.
type host struct {
	delay     time.Duration // one way, to the middle of the network
	rate      int           // of its uplink, in bytes a second
	busyUntil time.Time
	frozen    bool
	liar      bool // its links are never slow, and it reaches the hosts that are apart
}

// partition loses what passes from one host to another whenever cut says so. Nil heals it.
func (n *network) partition(cut func(from, to *host) bool) {
	n.cut = cut
	n.changed.fire()
}

func (n *network) setApart(machines []*machine) {
	n.apart = machines
	n.changed.fire()
}

func (n *network) passes(from, to *host) bool {
	isApart := func(h *host) bool { return slices.ContainsFunc(n.apart, func(m *machine) bool { return m.host == h }) }
	if !from.liar && !to.liar && isApart(from) != isApart(to) {
		return false
	}
	return !from.frozen && !to.frozen && (n.cut == nil || !n.cut(from, to))
}

// latency draws the time that one segment takes.
func (n *network) latency(from, to *host) time.Duration {
	took := from.delay + to.delay
	took += between(n.random, 0, took/4)
	if !from.liar && !to.liar {
		took = max(took, n.slowness)
	}
	for n.random.Float64() < n.loss {
		took += retransmit
	}
	return took
}

// A stack is the network as one process sees it. It is a peer.Network.
type stack struct {
	*network
	host  *host
	conns []*conn
	down  bool
}

// shut ends all that the process sends. Its peers are told only if its machine still has power.
func (s *stack) shut(tellPeers bool) {
	for _, c := range s.conns {
		c.silent = !tellPeers
		c.Close()
	}
	s.down = true
	s.listeners = slices.DeleteFunc(s.listeners, func(l *listener) bool { return l.stack == s })
}

// reset breaks the process's connections to honest hosts, which loses what was on its way.
func (s *stack) reset() {
	for _, c := range those(s.conns, func(c *conn) bool { return !c.far.host.liar }) {
		c.Close()
		c.far.Close()
	}
}

func (s *stack) Listen(address string) (net.Listener, error) {
	l := &listener{stack: s, address: address}
	if !s.down {
		s.listeners = append(s.listeners, l)
	}
	return l, nil
}

func (s *stack) Dial(ctx context.Context, address string) (net.Conn, error) {
	for ; ctx.Err() == nil; pause(ctx, time.Second) {
		i := slices.IndexFunc(s.listeners, func(l *listener) bool { return l.address == address })
		if i < 0 || s.down {
			pause(ctx, 2*s.host.delay)
			return nil, errRefused
		}
		if l := s.listeners[i]; s.passes(s.host, l.host) && s.passes(l.host, s.host) {
			return s.connect(ctx, l)
		}
	}
	return nil, ctx.Err()
}

func (s *stack) connect(ctx context.Context, l *listener) (net.Conn, error) {
	if !pause(ctx, s.latency(s.host, l.host)+s.latency(l.host, s.host)) || s.down || l.down || l.closed {
		return nil, errRefused
	}
	near, far := s.open(), l.open()
	near.far, far.far = far, near
	l.backlog = append(l.backlog, far)
	l.called.fire()
	return near, nil
}

func (s *stack) open() *conn {
	c := &conn{stack: s}
	s.conns = append(slices.DeleteFunc(s.conns, func(c *conn) bool { return c.closed }), c)
	return c
}

type listener struct {
	*stack
	address string
	backlog []*conn
	called  event
	closed  bool
}

func (l *listener) Accept() (net.Conn, error) {
	for !l.closed && len(l.backlog) == 0 {
		<-l.called.next()
	}
	if l.closed {
		return nil, net.ErrClosed
	}
	c := l.backlog[0]
	l.backlog = l.backlog[1:]
	return c, nil
}

func (l *listener) Close() error {
	l.closed = true
	l.listeners = slices.DeleteFunc(l.listeners, func(other *listener) bool { return other == l })
	l.called.fire()
	return nil
}

func (l *listener) Addr() net.Addr { return &net.UnixAddr{Name: l.address} }

// A conn is one end of a connection.
type conn struct {
	*stack
	far            *conn
	closed, silent bool
	deadline       time.Time // for reading

	incoming       []segment
	unread         int
	sentTo, readBy event
}

// A segment with no data ends the connection.
type segment struct {
	data    []byte
	arrives time.Time
}

func (c *conn) Write(p []byte) (int, error) {
	for data := range slices.Chunk(p, segmentSize) {
		for c.far.unread > window && !c.closed {
			<-c.far.readBy.next()
		}
		if c.closed {
			return 0, net.ErrClosed
		}
		// Connections take turns on the uplink, so bulk data slows a vote, but the vote does not wait for all of it.
		h := c.host
		h.busyUntil = time.Now().Add(max(time.Until(h.busyUntil), 0) + time.Duration(len(data))*time.Second/time.Duration(h.rate))
		c.send(slices.Clone(data))
		time.Sleep(time.Until(h.busyUntil) - sendBuffer)
	}
	return len(p), nil
}

func (c *conn) send(data []byte) {
	leaves := max(time.Until(c.host.busyUntil), 0)
	if sent := (segment{data, time.Now().Add(leaves + c.latency(c.host, c.far.host))}); !c.far.closed {
		c.far.incoming = append(c.far.incoming, sent)
	}
	if c.far.unread += len(data); len(c.far.incoming) == 1 {
		c.far.sentTo.fire()
	}
}

func (c *conn) Read(p []byte) (int, error) {
	for !c.closed {
		wait, healed := time.Hour, (<-chan struct{})(nil)
		if len(c.incoming) > 0 {
			if wait = time.Until(c.incoming[0].arrives); wait <= 0 && c.passes(c.far.host, c.host) {
				return c.take(p)
			} else if wait <= 0 {
				wait, healed = time.Hour, c.changed.next()
			}
		}
		if !c.deadline.IsZero() {
			if wait = min(wait, time.Until(c.deadline)); wait <= 0 {
				return 0, os.ErrDeadlineExceeded
			}
		}
		timer := time.NewTimer(wait)
		select {
		case <-timer.C:
		case <-c.sentTo.next():
		case <-healed:
		}
		timer.Stop()
	}
	return 0, net.ErrClosed
}

func (c *conn) take(p []byte) (int, error) {
	first := &c.incoming[0]
	if first.data == nil {
		return 0, io.EOF
	}
	n := copy(p, first.data)
	if first.data = first.data[n:]; len(first.data) == 0 {
		c.incoming = c.incoming[1:]
	}
	c.unread -= n
	c.readBy.fire()
	return n, nil
}

func (c *conn) Close() error {
	if !c.closed && !c.silent {
		c.send(nil)
	}
	c.closed, c.incoming = true, nil // as a kernel frees it, or it would count as the nodes' memory
	c.sentTo.fire()
	c.far.readBy.fire()
	return nil
}

func (c *conn) SetReadDeadline(t time.Time) error { c.deadline = t; return nil }
func (c *conn) SetDeadline(t time.Time) error     { return c.SetReadDeadline(t) }
func (*conn) SetWriteDeadline(time.Time) error    { return nil }
func (*conn) LocalAddr() net.Addr                 { return &net.UnixAddr{} }
func (*conn) RemoteAddr() net.Addr                { return &net.UnixAddr{} }
