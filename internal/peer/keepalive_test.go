package peer

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A cable is a network in memory, to one listener. It counts the writes at both ends, and loses them once it is cut.
type cable struct {
	calls  chan net.Conn
	writes atomic.Int64
	cut    atomic.Bool
}

type cablePort struct {
	calls  chan net.Conn
	closed chan struct{}
}

type cableEnd struct {
	net.Conn
	*cable
}

func (c *cable) Listen(address string) (net.Listener, error) {
	return cablePort{c.calls, make(chan struct{})}, nil
}

func (c *cable) Dial(context.Context, string) (net.Conn, error) {
	near, far := net.Pipe()
	c.calls <- cableEnd{far, c}
	return cableEnd{near, c}, nil
}

func (p cablePort) Addr() net.Addr { return &net.TCPAddr{} }
func (p cablePort) Close() error   { close(p.closed); return nil }

func (p cablePort) Accept() (net.Conn, error) {
	select {
	case conn := <-p.calls:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (e cableEnd) Write(p []byte) (int, error) {
	if e.writes.Add(1); e.cut.Load() {
		return len(p), nil
	}
	return e.Conn.Write(p)
}

// Close tells nobody across a cut.
func (e cableEnd) Close() error {
	if e.cut.Load() {
		return e.SetDeadline(time.Now())
	}
	return e.Conn.Close()
}

// A dialOnly cable takes no calls.
type dialOnly struct{ *cable }

func (dialOnly) Listen(string) (net.Listener, error) { return cablePort{nil, make(chan struct{})}, nil }

func TestQuietLinksShareTheirPingsAndAllEndWhenThePeerFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &cable{calls: make(chan net.Conn)}
		a, b := listen(t, Config{Network: dialOnly{c}}), listen(t, Config{Network: c})
		introduce(a, b)
		b.Handle("quiet", func(ID, []byte) {})
		b.Accept("unread", func(link *Link) { <-link.ctx.Done() })
		var links []*Link
		for range 10 {
			links = append(links, a.Dial(b.Self(), "quiet"))
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(maxSilence)
		before := c.writes.Load()
		if time.Sleep(time.Minute); c.writes.Load()-before > 4*int64(time.Minute/pingPeer) { // at worst, both ends ping and answer
			t.Errorf("ten quiet links wrote %d times in a minute", c.writes.Load()-before)
		}
		links = append(links, a.Dial(b.Self(), "unread"))
		links[10].Send([]byte{1})
		time.Sleep(2 * pingLink)
		for i, link := range links {
			if link.Err() != nil {
				t.Errorf("link %d ended: %v", i, link.Err())
			}
		}
		c.cut.Store(true)
		links[0].Send([]byte{1})
		if time.Sleep(maxSilence); links[0].Err() == nil {
			t.Error("a link whose message is lost goes on")
		}
		if time.Sleep(pingPeer + checkEvery); a.Reaches(b.Self()) {
			t.Error("a silent peer is still in reach")
		}
	})
}
