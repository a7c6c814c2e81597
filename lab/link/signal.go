package link

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"
)

var errOutOfReach = errors.New("the node is out of this device's reach")

// Limits are what one spell of signal is subject to.
type Limits struct {
	Shape
	OutOfReach []string        // addresses that cannot be dialled
	Lifted     <-chan struct{} // once closed, no limit applies
}

// A Signal is a device's link to the committee, for one network action.
type Signal struct {
	ctx      context.Context
	limits   Limits
	device   int
	out, in  direction
	up, down atomic.Int64
	dials    atomic.Int64
}

// NewSignal gives a device signal until ctx ends. Then all its connections
// break, even in the middle of a message.
func NewSignal(ctx context.Context, device int, limits Limits) *Signal {
	return &Signal{ctx: ctx, limits: limits, device: device, out: direction{Shape: limits.Shape}, in: direction{Shape: limits.Shape}}
}

// Bytes says how much has been sent and received so far, TLS included.
func (s *Signal) Bytes() (up, down int64) { return s.up.Load(), s.down.Load() }

// Connections says how many have been dialled so far, whether or not they were made.
func (s *Signal) Connections() int { return int(s.dials.Load()) }

// DialContext connects as net.Dialer does. That takes one round trip.
func (s *Signal) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	s.dials.Add(1)
	outOfReach := slices.Contains(s.limits.OutOfReach, address)
	if !sleepUntil(s.ctx, time.Now().Add(s.limits.RTT+s.out.resending(synTimeout)+s.in.resending(synTimeout)), s.limits.Lifted) {
		return nil, s.ctx.Err()
	}
	if outOfReach && !closed(s.limits.Lifted) {
		return nil, errOutOfReach
	}
	dialer := s.dialer(address)
	conn, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	if tcp, ok := conn.(*net.TCPConn); ok {
		// A reset leaves no socket in TIME_WAIT; at thousands of connections a second those use up the ports.
		_ = tcp.SetLinger(0)
	}
	if conn = (&countedConn{conn, s}); s.limits.Shape != (Shape{}) {
		conn = shape(conn, &s.out, &s.in, deviceWindow, s.limits.Lifted)
	}
	context.AfterFunc(s.ctx, func() { conn.Close() })
	return conn, nil
}

// dialer gives each device a loopback address of its own, where the system
// has them, so that a node sees a crowd and not one very busy caller.
func (s *Signal) dialer(address string) *net.Dialer {
	dialer := &net.Dialer{KeepAlive: -1}
	if to, err := netip.ParseAddrPort(address); err == nil && to.Addr().Is4() && to.Addr().IsLoopback() {
		n := 1<<16 + s.device%(250<<16)
		bindSource(dialer, net.IPv4(127, byte(n>>16), byte(n>>8), byte(n)))
	}
	return dialer
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

type countedConn struct {
	net.Conn
	signal *Signal
}

func (c *countedConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	c.signal.down.Add(int64(n))
	return n, err
}

func (c *countedConn) Write(data []byte) (int, error) {
	n, err := c.Conn.Write(data)
	c.signal.up.Add(int64(n))
	return n, err
}
