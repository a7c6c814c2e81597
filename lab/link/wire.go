package link

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A Wire is a proxy on the way from one node to a port of another. While it is
// cut nothing crosses and nobody is told, as when a network drops packets.
type Wire struct {
	listener  net.Listener
	target    string
	out, in   direction
	near, far *Uplink
	ctx       context.Context
	stop      context.CancelFunc
	stalls    atomic.Int64
	carried   atomic.Int64

	mu     sync.Mutex
	mended chan struct{} // nil unless the wire is cut
}

// NewWire starts a proxy to target on a free loopback port. What the
// dialler sends goes through the uplink near, and what the target sends through far.
func NewWire(target string, rtt time.Duration, near, far *Uplink) (*Wire, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	w := &Wire{listener: listener, target: target, near: near, far: far}
	w.out.RTT, w.in.RTT = rtt, rtt
	w.ctx, w.stop = context.WithCancel(context.Background())
	go w.accept()
	return w, nil
}

// Address is what to dial in place of the target.
func (w *Wire) Address() string { return w.listener.Addr().String() }

// Stalls counts the times that traffic came up against a cut.
func (w *Wire) Stalls() int64 { return w.stalls.Load() }

// Carried counts the bytes that have crossed, either way.
func (w *Wire) Carried() int64 { return w.carried.Load() }

// SetCut cuts or mends the wire.
func (w *Wire) SetCut(cut bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case cut && w.mended == nil:
		w.mended = make(chan struct{})
	case !cut && w.mended != nil:
		close(w.mended)
		w.mended = nil
	}
}

// Close ends the proxy and its connections.
func (w *Wire) Close() error {
	w.stop()
	return w.listener.Close()
}

// passable waits out any cut, and reports whether the wire is still open.
func (w *Wire) passable() bool {
	w.mu.Lock()
	mended := w.mended
	w.mu.Unlock()
	if mended != nil {
		w.stalls.Add(1)
		select {
		case <-mended:
		case <-w.ctx.Done():
		}
	}
	return w.ctx.Err() == nil
}

func (w *Wire) accept() {
	for {
		near, err := w.listener.Accept()
		if err != nil {
			return
		}
		go w.join(near)
	}
}

func (w *Wire) join(near net.Conn) {
	defer near.Close()
	if !w.passable() {
		return
	}
	far, err := net.Dial("tcp", w.target)
	if err != nil {
		return
	}
	if w.out.RTT > 0 {
		far = shape(far, &w.out, &w.in, nodeWindow, nil)
	}
	defer far.Close()
	ctx, hangUp := context.WithCancel(w.ctx)
	go func() { w.carry(far, w.near.pass(ctx, near)); hangUp() }()
	go func() { w.carry(near, w.far.pass(ctx, far)); hangUp() }()
	<-ctx.Done()
}

func (w *Wire) carry(to io.Writer, from io.Reader) {
	buf := make([]byte, 64<<10)
	for {
		n, err := from.Read(buf)
		if !w.passable() {
			return
		}
		w.carried.Add(int64(n))
		if _, failed := to.Write(buf[:n]); failed != nil || err != nil {
			return
		}
	}
}
