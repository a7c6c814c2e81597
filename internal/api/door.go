package api

import (
	"container/list"
	"context"
	"net"
	"sync"
	"time"
)

// A door is a listener that keeps a bounded number of connections open.
//
// A plain limit would let slow or silent callers take every place. So when the
// door is full and somebody knocks, it closes a connection that has had its
// turn, or failing that the oldest one that has used up its grace without
// finishing a request. A connection within its grace is never closed: in an
// honest crowd that would throw away handshakes just before they paid off.
// The rest of a crowd waits in the kernel's queue, where it costs nothing.
type door struct {
	net.Listener
	limit int
	grace time.Duration

	mu     sync.Mutex
	open   int
	spare  list.List     // of *conn that may be closed, the first to go in front
	room   chan struct{} // signalled when open or spare changes for the better
	closed chan struct{}
	once   sync.Once
}

func newDoor(listener net.Listener, limit int, grace time.Duration) *door {
	return &door{Listener: listener, limit: limit, grace: grace, room: make(chan struct{}, 1), closed: make(chan struct{})}
}

func (d *door) Accept() (net.Conn, error) {
	raw, err := d.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if !d.makeRoom() {
		raw.Close()
		return nil, net.ErrClosed
	}
	c := &conn{Conn: raw, door: d, safeUntil: time.Now().Add(d.grace)}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.open++
	c.place = d.spare.PushBack(c)
	return c, nil
}

func (d *door) Close() error {
	d.once.Do(func() { close(d.closed) })
	return d.Listener.Close()
}

// makeRoom waits for a free place, and reports false if the door shuts first.
func (d *door) makeRoom() bool {
	for {
		full, next, wait := d.nextToGo()
		switch {
		case !full:
			return true
		case wait <= 0:
			next.Close()
			continue
		}
		select {
		case <-d.room:
		case <-time.After(wait):
		case <-d.closed:
			return false
		}
	}
}

// nextToGo says, if the door is full, which connection goes next and when.
func (d *door) nextToGo() (full bool, next *conn, wait time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.open < d.limit {
		return false, nil, 0
	}
	if d.spare.Len() == 0 {
		return true, nil, d.grace
	}
	next = d.spare.Front().Value.(*conn)
	return true, next, time.Until(next.safeUntil)
}

func (d *door) signalRoom() {
	select {
	case d.room <- struct{}{}:
	default:
	}
}

// A conn is a connection that came through a door, whose lock guards it.
type conn struct {
	net.Conn
	door      *door
	place     *list.Element // in door.spare; nil while protected
	safeUntil time.Time
	gone      bool
}

type connKey struct{}

// protect keeps the connection of a complete request open until it is answered.
func protect(ctx context.Context) {
	if c, ok := ctx.Value(connKey{}).(*conn); ok {
		c.door.mu.Lock()
		defer c.door.mu.Unlock()
		c.unlist()
	}
}

// served makes the connection the first to go: it has had its turn.
func (c *conn) served() {
	c.door.mu.Lock()
	defer c.door.mu.Unlock()
	if c.place == nil && !c.gone {
		c.safeUntil = time.Time{}
		c.place = c.door.spare.PushFront(c)
		c.door.signalRoom()
	}
}

func (c *conn) Close() error {
	c.door.mu.Lock()
	if !c.gone {
		c.gone = true
		c.unlist()
		c.door.open--
		c.door.signalRoom()
	}
	c.door.mu.Unlock()
	return c.Conn.Close()
}

func (c *conn) unlist() {
	if c.place != nil {
		c.door.spare.Remove(c.place)
		c.place = nil
	}
}
