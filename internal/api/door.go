package api

import (
	"container/list"
	"context"
	"net"
	"net/netip"
	"runtime"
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
//
// But one attacker could then fill the queue too, and make everybody wait behind
// it. So each source address has a share of the places. It may take more while
// there is room; once the door is full, its surplus makes way for others at once,
// and its own further connections are closed as they come.
type door struct {
	net.Listener
	limit int
	share int
	grace time.Duration

	mu      sync.Mutex
	open    int
	sources map[netip.Prefix]int // how many connections each has open
	spare   list.List            // of *conn that may be closed, the first to go in front
	surplus list.List            // likewise, of those beyond their source's share
	room    chan struct{}        // signalled when open or spare changes for the better
	closed  chan struct{}
	once    sync.Once
}

func newDoor(listener net.Listener, limit, share int, grace time.Duration) *door {
	return &door{
		Listener: listener, limit: limit, share: share, grace: grace,
		sources: map[netip.Prefix]int{}, room: make(chan struct{}, 1), closed: make(chan struct{}),
	}
}

func (d *door) Accept() (net.Conn, error) {
	for {
		// A node with no core to spare takes one caller for each turn that all its
		// other work has had. Otherwise a crowd puts thousands of handshakes in the
		// scheduler's queue, each vote waits behind them all, and no block is made.
		runtime.Gosched()
		raw, err := d.Listener.Accept()
		if err != nil {
			return nil, err
		}
		// In a crowd, most who have waited in the queue were served by another node meanwhile.
		if source := sourceOf(raw); !gone(raw) && d.makeRoom(source) {
			return d.letIn(raw, source), nil
		}
		raw.Close()
	}
}

// sourceOf is a caller's address or, since one subscriber has a whole IPv6 network, that network.
func sourceOf(c net.Conn) netip.Prefix {
	from, _ := c.RemoteAddr().(*net.TCPAddr)
	address := from.AddrPort().Addr().Unmap()
	source, _ := address.Prefix(min(64, address.BitLen()))
	return source
}

func (d *door) letIn(raw net.Conn, source netip.Prefix) *conn {
	d.mu.Lock()
	defer d.mu.Unlock()
	c := &conn{Conn: raw, door: d, source: source, listed: &d.spare, safeUntil: time.Now().Add(d.grace)}
	if d.sources[source] >= d.share {
		c.isSurplus, c.listed = true, &d.surplus
	}
	d.open++
	d.sources[source]++
	c.place = c.listed.PushBack(c)
	return c
}

func (d *door) Close() error {
	d.once.Do(func() { close(d.closed) })
	return d.Listener.Close()
}

// makeRoom waits for a free place. It reports false if the door shuts first, or
// if the source has its share and there is no place at once.
func (d *door) makeRoom(source netip.Prefix) bool {
	for {
		full, greedy, next, wait := d.nextToGo(source)
		switch {
		case !full:
			return true
		case wait <= 0:
			next.Close()
			continue
		case greedy:
			return false
		}
		select {
		case <-d.room:
		case <-time.After(wait):
		case <-d.closed:
			return false
		}
	}
}

// nextToGo says, if the door is full, which connection makes way for one from source, and when.
func (d *door) nextToGo(source netip.Prefix) (full, greedy bool, next *conn, wait time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	full, greedy, wait = d.open >= d.limit, d.sources[source] >= d.share, d.grace+time.Millisecond
	if first := d.spare.Front(); first != nil {
		next = first.Value.(*conn)
		wait = time.Until(next.safeUntil)
	}
	if first := d.surplus.Front(); first != nil && wait > 0 {
		if c := first.Value.(*conn); !greedy || !time.Now().Before(c.safeUntil) {
			next, wait = c, 0
		}
	}
	return full, greedy, next, wait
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
	source    netip.Prefix
	listed    *list.List    // door.spare or door.surplus
	place     *list.Element // in listed; nil while protected
	safeUntil time.Time
	isSurplus bool
	busy      bool // with a complete request
	gone      bool
}

type connKey struct{}

// protect keeps the connection of a complete request open until it is answered.
// A surplus one is safe only from sources that have their share too: over HTTP/2,
// a caller can see to it that a connection always has a request under way.
func protect(ctx context.Context) {
	if c, ok := ctx.Value(connKey{}).(*conn); ok {
		c.door.mu.Lock()
		defer c.door.mu.Unlock()
		if c.unlist(); c.isSurplus && !c.gone {
			c.safeUntil = time.Now().Add(requestTimeout)
			c.listed, c.place = &c.door.surplus, c.door.surplus.PushBack(c)
		}
		c.busy = true
	}
}

// served makes the connection the first to go: it has had its turn.
func (c *conn) served() {
	c.door.mu.Lock()
	defer c.door.mu.Unlock()
	if c.busy && !c.gone {
		c.unlist()
		c.busy, c.safeUntil = false, time.Time{}
		c.listed, c.place = &c.door.spare, c.door.spare.PushFront(c)
		c.door.signalRoom()
	}
}

func (c *conn) Close() error {
	c.door.mu.Lock()
	if !c.gone {
		c.gone = true
		c.unlist()
		c.door.open--
		if c.door.sources[c.source]--; c.door.sources[c.source] == 0 {
			delete(c.door.sources, c.source)
		}
		c.door.signalRoom()
	}
	c.door.mu.Unlock()
	return c.Conn.Close()
}

func (c *conn) unlist() {
	if c.place != nil {
		c.listed.Remove(c.place)
		c.place = nil
	}
}
