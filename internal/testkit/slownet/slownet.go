// Package slownet links meshes in memory, over paths that take as long as a test says. It is for virtual time.
package slownet

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// A Network delays all that it carries, and a dial by a round trip.
type Network struct {
	OneWay func(from, to string) time.Duration
	ports  sync.Map
}

// A Host is the peer.Network of the mesh that listens at one address.
type Host struct {
	network *Network
	address string
	calls   chan net.Conn
	closed  chan struct{}
	line    *rate.Limiter
}

// Host adds a host.
func (n *Network) Host(address string) *Host {
	return &Host{n, address, make(chan net.Conn), make(chan struct{}), rate.NewLimiter(rate.Inf, 4<<10)}
}

// Thin has the connections that the host dials share one line for all that they receive.
func (h *Host) Thin(bitsPerSecond float64) { h.line.SetLimit(rate.Limit(bitsPerSecond / 8)) }

type thinConn struct {
	net.Conn
	line *rate.Limiter
}

func (c thinConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), c.line.Burst())])
	time.Sleep(c.line.ReserveN(time.Now(), n).Delay())
	return n, err
}

func (h *Host) Listen(string) (net.Listener, error) {
	h.network.ports.Store(h.address, h)
	return h, nil
}

func (h *Host) Addr() net.Addr { return &net.UnixAddr{Name: h.address} }
func (h *Host) Close() error   { close(h.closed); return nil }

func (h *Host) Accept() (net.Conn, error) {
	select {
	case conn := <-h.calls:
		return conn, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

func (h *Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	oneWay := func() time.Duration { return h.network.OneWay(h.address, address) }
	trip, cancel := context.WithTimeout(ctx, 2*oneWay())
	defer cancel()
	if <-trip.Done(); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if port, ok := h.network.ports.Load(address); ok {
		near, nearInside := net.Pipe()
		far, farInside := net.Pipe()
		select {
		case port.(*Host).calls <- far:
			go pass(nearInside, farInside, oneWay)
			go pass(farInside, nearInside, oneWay)
			if h.line.Limit() != rate.Inf {
				near = thinConn{near, h.line}
			}
			return near, nil
		case <-port.(*Host).closed:
		}
	}
	return nil, errors.New("connection refused")
}

func pass(from, to net.Conn, oneWay func() time.Duration) {
	type segment struct {
		data []byte
		due  time.Time
	}
	underway := make(chan segment, 1024)
	defer close(underway)
	go func() {
		defer to.Close()
		for s := range underway {
			time.Sleep(time.Until(s.due))
			to.Write(s.data)
		}
	}()
	for buffer := make([]byte, 32<<10); ; {
		n, err := from.Read(buffer)
		if underway <- (segment{slices.Clone(buffer[:n]), time.Now().Add(oneWay())}); err != nil {
			return
		}
	}
}
