package api

import (
	"context"
	"net"
	"testing"
	"time"
)

// knock connects to a door and returns the door's end of the connection.
func knock(t *testing.T, d *door) *conn {
	t.Helper()
	caller, err := net.Dial("tcp", d.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { caller.Close() })
	accepted, err := d.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { accepted.Close() })
	return accepted.(*conn)
}

func openDoor(t *testing.T, limit int, grace time.Duration) *door {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return newDoor(listener, limit, limit+1, grace)
}

func requestArrives(c *conn) { protect(context.WithValue(context.Background(), connKey{}, c)) }

func TestASilentCallerLosesItsPlaceAndOneBeingServedDoesNot(t *testing.T) {
	d := openDoor(t, 3, 0)
	beingServed, silent, younger := knock(t, d), knock(t, d), knock(t, d)
	requestArrives(beingServed)
	knock(t, d)
	if beingServed.gone || !silent.gone || younger.gone {
		t.Errorf("closed: being served %v, silent %v, younger %v", beingServed.gone, silent.gone, younger.gone)
	}
}

func TestACallerKeepsItsPlaceThroughoutItsGrace(t *testing.T) {
	const grace = 200 * time.Millisecond
	d := openDoor(t, 1, grace)
	start := time.Now()
	knock(t, d)
	knock(t, d)
	if waited := time.Since(start); waited < grace {
		t.Errorf("the first caller was closed after %v", waited)
	}
}

func TestACallerThatHasHadItsTurnGoesFirst(t *testing.T) {
	d := openDoor(t, 2, time.Hour)
	waiting, answered := knock(t, d), knock(t, d)
	requestArrives(answered)
	answered.served()
	knock(t, d)
	if waiting.gone || !answered.gone {
		t.Errorf("closed: waiting %v, answered %v", waiting.gone, answered.gone)
	}
}

// from is a connection that claims to come from another address.
type from struct {
	net.Conn
	address string
}

func (f from) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(f.address)} }

// queue is a listener with callers waiting at it.
type queue struct {
	net.Listener
	addresses []string
}

func (q *queue) Accept() (net.Conn, error) {
	caller, _ := net.Pipe()
	next := from{caller, q.addresses[0]}
	q.addresses = q.addresses[1:]
	return next, nil
}

func TestOneSourceCannotMakeOthersWaitBehindIt(t *testing.T) {
	d := newDoor(&queue{addresses: []string{"2001:db8::1", "2001:db8::2", "2001:db8::3", "2001:db8::4", "192.0.2.1"}}, 2, 1, time.Hour)
	var in []*conn
	for range 3 {
		c, _ := d.Accept()
		in = append(in, c.(*conn))
	}
	if in[0].gone || !in[1].gone || in[2].source.String() != "192.0.2.1/32" {
		t.Errorf("closed: within its share %v, surplus %v; then let in %v", in[0].gone, in[1].gone, in[2].source)
	}
}

func TestOneSourceCannotHoldEveryPlaceWithRequestsThatNeverEnd(t *testing.T) {
	d := newDoor(&queue{addresses: []string{"192.0.2.66", "192.0.2.66", "192.0.2.66", "192.0.2.1"}}, 2, 1, 0)
	for range 2 {
		c, _ := d.Accept()
		requestArrives(c.(*conn))
	}
	entered := make(chan net.Conn)
	go func() {
		c, _ := d.Accept()
		entered <- c
	}()
	select {
	case c := <-entered:
		if source := c.(*conn).source.String(); source != "192.0.2.1/32" {
			t.Errorf("%s displaced a request of its own", source)
		}
	case <-time.After(10 * time.Second):
		t.Error("nobody else got in")
	}
}
