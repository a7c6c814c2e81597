// Package door keeps callers who have proved no key from crowding others out of a port.
//
// Its rule is that a stranger, meaning a caller that has proved no key, never chooses how much it gets. Each open
// connection has a place, with a fixed amount of memory in the node and in the kernel. Whatever more it makes the node
// hold is charged to one budget: see memory.go. After their handshakes, all strangers together have a fixed share of
// the node's time.
package door

import (
	"container/list"
	"context"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/throttle"
)

const (
	// maxConnections is for all the ports that devices call, together.
	maxConnections = 6144
	// sourceShare is how many places one address can count on.
	sourceShare = 32
	// connectionGrace is how long a device has to begin its request when the node is full.
	connectionGrace = 2 * time.Second
	// syncRequests is how many answers a device needs in a row. After each it has that long again, or a full door would close it halfway through its sync.
	syncRequests = 3
	// The kernel keeps only so much that the node has yet to read: for a caller in its queue, and for one that has a place.
	queuedUnread, admittedUnread = 16 << 10, 64 << 10
	// maxQueued is how many callers may wait in the kernel's queue at one port. Each can make it hold some 20 KB.
	maxQueued = 4096

	// A connection keeps its place by making progress: each byte that counts buys it byteTime. handshakeBytes is how much
	// of what the node sends counts, before the caller has earned an answer.
	handshakeBytes = 4 << 10
	// byteTime is the time that a caller gets for each byte that it sends, or has earned. A link of 16 kbit/s keeps up,
	// while an attacker needs 100 Mbit/s to keep up in every place.
	byteTime = 500 * time.Microsecond
	// maxPaidAhead is how long a link that was doing well may then stall.
	maxPaidAhead = 10 * time.Second
	// sampleSize is how many connections a full door considers closing for each caller.
	sampleSize = 128

	// turnGap is how far apart strangers' turns are, once they have used up a second's worth.
	turnGap = 2 * time.Millisecond
	// A node that sheds its callers gives turns sheddingGap apart, which is about a tenth of a core. It hangs up on a caller
	// that has had none within sheddingWait, which is sooner than a device would call a second node.
	sheddingGap, sheddingWait = 5 * time.Millisecond, 250 * time.Millisecond
	// freeRequests is how many requests in a row may prove no key before a connection has to take turns.
	freeRequests = 3
)

// networkSizes are the networks that a caller is counted in, from one subscriber
// to one carrier, and how many of the door's shares each can count on.
var networkSizes = [...]struct{ bits4, bits6, shares int }{{32, 64, 1}, {24, 48, 4}, {16, 32, 16}}

// A Door bounds the connections that are open, and the memory of their requests and replies.
//
// An attacker would take and keep whatever is given out first come, first served. So when connections or memory run
// short, the door closes the connection that has been stalled longest. That protects callers who share an address with
// an attacker, and works however many addresses the attacker has. If all are making progress, it closes one from a
// network that has more than its share, which protects the rest from an attacker with bandwidth to spend. If neither
// applies, the newcomer is turned away: in an honest crowd, closing others would waste handshakes that were about to
// be of use.
type Door struct {
	limit, share int           // connections: in all, and for one address
	grace        time.Duration // what a new connection has before it must have sent anything
	files        int           // the descriptors that places and seats have between them
	// memory is the budget of all the places. One that holds more than bodyBytes of bodies has borrowed it.
	memory, bodyBytes int
	// shortStay says that no caller keeps a place for long, so that a stalled one need not make way for a crowd.
	shortStay bool

	turns *throttle.Queue
	pace  *throttle.Limiter[*Door]
	// unproved is each address's allowance for requests that come through a proxy and prove no key.
	unproved *throttle.Limiter[netip.Prefix]

	mu       sync.Mutex
	conns    []*Conn
	seats    list.List  // of *Conn: see seat.go
	risen    int        // how many of conns have had a seat
	kept     keptPlaces // among conns, and beyond the limit: see kept.go
	pool     pool       // likewise: see proxy.go
	ports    []net.Listener
	networks map[netip.Prefix]*network
	held     int    // of memory
	entered  uint64 // callers so far

	mostPlaces int // in use when seats were lately taken back
	unseatedAt time.Time
}

// A network counts the open connections from a range of addresses.
type network struct {
	prefix      netip.Prefix
	open, share int
}

// ForDevices returns the door of a node's API.
func ForDevices() *Door { return forDevices(maxFiles()) }

// forDevices has fewer places if the process has few descriptors, since a node that cannot open a file stops.
func forDevices(files int) *Door {
	d := newDoor(maxConnections, sourceShare, ownBodyBytes, connectionGrace)
	d.kept.limit, d.pool.limit = maxKept, maxPooled
	if d.memory, d.files = maxMemory, files-spareFiles; files > 0 {
		d.limit = min(maxConnections, max(d.files, files/2))
		d.kept.limit = min(maxKept, d.files-d.limit)
		d.pool.limit = min(maxPooled, d.files-d.limit-d.kept.limit)
	}
	return d
}

// ForHandshakes returns a door for callers that speak at once, and within seconds Leave or are closed.
func ForHandshakes(places int) *Door {
	d := newDoor(places, sourceShare, 0, 0)
	d.shortStay = true
	return d
}

func newDoor(limit, share, bodyBytes int, grace time.Duration) *Door {
	return &Door{
		limit: limit, share: share, memory: limit * bodyBytes, bodyBytes: bodyBytes, grace: grace, networks: map[netip.Prefix]*network{},
		kept:  keptPlaces{syncedAt: map[uint32]netip.Prefix{}, devices: map[netip.Prefix]int{}},
		turns: throttle.NewQueue(1), pace: throttle.NewLimiter[*Door](time.Second), unproved: throttle.NewLimiter[netip.Prefix](time.Second),
	}
}

// Listen brings one port's callers through the door.
func (d *Door) Listen(port net.Listener) net.Listener { return d.listen(port, nil) }

func (d *Door) listen(port net.Listener, isProxy func(netip.Addr) bool) net.Listener {
	LimitQueue(port)
	limitUnread(port, queuedUnread)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ports = append(d.ports, port)
	return listener{port, d, isProxy}
}

// Queued returns how many callers wait in the kernel's queues, where the system tells.
func (d *Door) Queued() (callers int) {
	d.mu.Lock()
	ports := d.ports
	d.mu.Unlock()
	for _, port := range ports {
		callers += queued(port)
	}
	return callers
}

type listener struct {
	net.Listener
	door    *Door
	isProxy func(netip.Addr) bool // nil unless the port is for proxies
}

func (l listener) Accept() (net.Conn, error) {
	for {
		raw, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if l.isProxy != nil && !l.isProxy(AddressOf(raw)) {
			raw.Close()
		} else if c := l.door.admit(raw, l.isProxy != nil); c != nil {
			limitUnread(raw, admittedUnread)
			// Yielding lets all the node's other work run once for each caller that is accepted. Otherwise a crowd puts thousands
			// of handshakes in the scheduler's queue, each vote waits behind them all, and no block is made.
			runtime.Gosched()
			return c, nil
		}
	}
}

// Admit lets a caller in, or closes it and returns nil.
func (d *Door) Admit(raw net.Conn) *Conn { return d.admit(raw, false) }

func (d *Door) admit(raw net.Conn, proxied bool) *Conn {
	// In a crowd, most who have waited in the queue were served by another node meanwhile.
	if gone(raw) {
		raw.Close()
		return nil
	}
	LimitUnsent(raw)
	c, closing := d.enter(raw, proxied)
	if closing != nil {
		closing.Conn.Close()
	}
	if closing == c {
		return nil
	}
	return c
}

// AddressOf returns where a connection comes from or leads, or the zero address if it is not TCP.
func AddressOf(c net.Conn) netip.Addr {
	remote, _ := c.RemoteAddr().(*net.TCPAddr)
	return remote.AddrPort().Addr().Unmap()
}

// networksOf returns the networks that a caller is counted in, the smallest first.
func networksOf(address netip.Addr) (networks [len(networkSizes)]netip.Prefix) {
	for i, size := range networkSizes {
		bits := size.bits6
		if address.Is4() {
			bits = size.bits4
		}
		networks[i], _ = address.Prefix(bits)
	}
	return networks
}

// enter counts a caller in, and returns the connection to close: nil, another one, or the caller itself.
func (d *Door) enter(raw net.Conn, proxied bool) (c, closing *Conn) {
	now := time.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	c = &Conn{Conn: raw, door: d, proxied: proxied}
	if !proxied {
		c.address = AddressOf(raw)
	}
	c.begin(now)
	c.mayRead.Store(math.MaxInt64)
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c, d.occupy(c, now)
}

// occupy gives a connection a place, and returns the one that it has removed to make room, if any. That may be the same one.
func (d *Door) occupy(c *Conn, now time.Time) (closing *Conn) {
	d.add(c)
	if closing = d.displacedBy(c, now); closing != nil {
		d.remove(closing)
	}
	return closing
}

func (d *Door) add(c *Conn) {
	if c.index, d.held = len(d.conns), d.held+c.memory(); c.pooled() {
		d.pool.open++
	}
	for i, prefix := range networksOf(c.address) {
		if d.networks[prefix] == nil {
			d.networks[prefix] = &network{prefix: prefix, share: networkSizes[i].shares * d.share}
		}
		c.networks[i] = d.networks[prefix]
		c.networks[i].open++
	}
	d.conns = append(d.conns, c)
}

// displacedBy returns the connection that must go now that another has been added: nil, another one, or the newcomer.
func (d *Door) displacedBy(c *Conn, now time.Time) (closing *Conn) {
	if len(d.conns)-len(d.kept.conns)-min(d.pool.open, d.pool.limit) > d.limit {
		if closing = d.makesWayFor(c, now); closing == c {
			closing = d.kept.offer(c, now)
		}
	}
	if closing == nil && d.seats.Len() > 0 && len(d.conns)+d.seats.Len() > d.files {
		if closing = d.makesWayFor(c, now); closing == c || closing.inUse(now) {
			closing = d.unseat(now)
		}
	}
	return closing
}

func (d *Door) makesWayFor(newcomer *Conn, now time.Time) *Conn {
	var worst *Conn
	start := rand.IntN(len(d.conns))
	for i := range min(sampleSize, len(d.conns)) {
		c := d.conns[(start+i)%len(d.conns)]
		if c != newcomer && !c.kept && !d.pool.shelters(c) && c.yieldsTo(newcomer, now) && c.goesBefore(worst, now) {
			worst = c
		}
	}
	if worst == nil {
		return newcomer
	}
	return worst
}

func (d *Door) remove(c *Conn) {
	if c.ctx.Err() != nil {
		return
	}
	if c.cancel(); c.seat != nil {
		d.seats.Remove(c.seat)
	} else {
		d.vacate(c)
	}
}

// vacate frees a connection's place.
func (d *Door) vacate(c *Conn) {
	if d.held -= c.memory(); c.risen {
		d.risen--
	}
	if c.pooled() {
		d.pool.open--
	}
	if c.kept {
		c.kept, d.kept.conns = false, slices.DeleteFunc(d.kept.conns, func(other *Conn) bool { return other == c })
	}
	last := len(d.conns) - 1
	d.conns[c.index] = d.conns[last]
	d.conns[c.index].index = c.index
	d.conns[last], d.conns = nil, d.conns[:last]
	for _, n := range c.networks {
		if n.open--; n.open == 0 {
			delete(d.networks, n.prefix)
		}
	}
}

// A Conn is a connection that came through a door, whose lock guards it.
type Conn struct {
	net.Conn
	door      *Door
	proxied   bool          // it is a trusted proxy's, and carries one caller's request after another
	address   netip.Addr    // the caller's; a proxy's connection has none between requests
	index     int           // in door.conns
	seat      *list.Element // in door.seats, while it has no place
	risen     bool          // it came to its place from a seat
	kept      bool          // its place is among door.kept
	networks  [len(networkSizes)]*network
	number    uint64 // in the order of arrival
	held      int    // bytes of bodies
	parsed    int    // what is kept of a greeting or of headers
	buffers   int    // what TLS has grown its buffers to
	received  int    // from this caller, beneath TLS
	earned    int    // bytes that will pay when the node sends them
	paidUntil time.Time
	// Requests that have reached the node, and those that it has answered.
	arrived, answered int
	excusedUntil      time.Time // if set, the first request is no excuse after that
	unproved          int       // requests since the last that proved a key

	needsTurn atomic.Bool
	shed      atomic.Bool  // that turn comes soon or never
	mayRead   atomic.Int64 // bytes, until a parser has made something of them

	ctx    context.Context // ends when it loses its place
	cancel context.CancelFunc
}

// begin gives the connection the standing of a caller that has just arrived.
func (c *Conn) begin(now time.Time) {
	c.door.entered++
	c.number, c.earned, c.paidUntil = c.door.entered, handshakeBytes, now.Add(c.door.grace)
	c.arrived, c.answered, c.unproved, c.received, c.excusedUntil = 0, 0, 0, 0, time.Time{}
}

// stalled reports whether the caller has stopped making progress. It is not stalled while the node works on its first
// request. Later requests give no such excuse, since a caller could always keep one under way.
func (c *Conn) stalled(now time.Time) bool {
	return !c.awaitsFirstAnswer(now) && !c.paidUntil.After(now)
}

func (c *Conn) awaitsFirstAnswer(now time.Time) bool {
	return c.arrived > 0 && c.answered == 0 && (c.excusedUntil.IsZero() || now.Before(c.excusedUntil))
}

// crowding is how many times its share the fullest of the caller's networks has.
func (c *Conn) crowding() (most float64) {
	if c.pooled() {
		return 0
	}
	for _, n := range c.networks {
		most = max(most, float64(n.open)/float64(n.share))
	}
	return most
}

func (c *Conn) yieldsTo(other *Conn, now time.Time) bool {
	return c.stalled(now) && !(c.door.shortStay && other.outnumbers(c)) || c.outnumbers(other)
}

func (c *Conn) outnumbers(other *Conn) bool {
	return !other.pooled() && c.crowding() > max(1, 2*other.crowding())
}

// goesBefore is the order in which connections are closed. other may be nil.
func (c *Conn) goesBefore(other *Conn, now time.Time) bool {
	if other == nil {
		return true
	}
	stalled := c.stalled(now)
	if stalled != other.stalled(now) {
		return stalled
	}
	if mine, theirs := max(1, c.crowding()), max(1, other.crowding()); !stalled && mine != theirs {
		return mine > theirs
	}
	if c.awaitsFirstAnswer(now) != other.awaitsFirstAnswer(now) {
		return other.awaitsFirstAnswer(now)
	}
	return c.paidUntil.Before(other.paidUntil)
}

func (c *Conn) Read(p []byte) (int, error) {
	room := c.mayRead.Load()
	if room <= 0 {
		return 0, errTooMuch
	}
	n, err := c.Conn.Read(p[:min(int64(len(p)), room)])
	c.mayRead.Add(-int64(n))
	c.pay(n)
	if n > 0 && c.needsTurn.Swap(false) {
		if c.awaitFirstTurn() != nil || gone(c.Conn) {
			return 0, net.ErrClosed
		}
		c.Excuse()
	}
	return n, err
}

// BeginInTurn makes the caller's first bytes wait for a turn. A caller that sends none takes none.
// If the caller is to be shed, its read fails unless that turn comes soon.
func (c *Conn) BeginInTurn(shed bool) { c.shed.Store(shed); c.needsTurn.Store(true) }

func (c *Conn) awaitFirstTurn() error {
	if !c.shed.Load() {
		return c.AwaitTurn()
	}
	soon, cancel := context.WithTimeout(c.ctx, sheddingWait)
	defer cancel()
	return c.awaitTurn(soon, sheddingGap)
}

func (c *Conn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.sent(n)
	return n, err
}

// Earn counts the bytes of an answer as the caller's progress while they are sent. It is only for a request that
// proved a key: a stranger could otherwise keep its place by asking for what is public.
func (c *Conn) Earn(bytes int) {
	if bytes > 0 {
		c.update(func(time.Time) { c.earned, c.unproved = c.earned+bytes, -1 })
	}
}

// sent counts bytes that have gone to the caller.
func (c *Conn) sent(bytes int) {
	if c.ctx.Err() != nil {
		return
	}
	c.update(func(time.Time) {
		bytes = min(bytes, c.earned)
		c.earned -= bytes
	})
	c.pay(bytes)
}

func (c *Conn) pay(bytes int) {
	if c.ctx.Err() != nil {
		return
	}
	c.update(func(now time.Time) {
		c.paidUntil = c.paidUntil.Add(time.Duration(bytes) * byteTime)
		if most := now.Add(max(maxPaidAhead, c.door.grace)); c.paidUntil.After(most) {
			c.paidUntil = most
		}
	})
}

// Excuse forgives the time so far, which was spent idle or waiting for the node.
func (c *Conn) Excuse() {
	c.update(func(now time.Time) {
		if c.paidUntil.Before(now) {
			c.paidUntil = now
		}
	})
}

// Serving notes that a whole request has reached the node, until done is called.
func (c *Conn) Serving() (done func()) {
	c.update(func(time.Time) { c.arrived++ })
	return func() {
		c.Excuse()
		c.update(func(now time.Time) {
			if c.answered++; c.isMidSync() && c.paidUntil.Before(now.Add(c.door.grace)) {
				c.paidUntil = now.Add(c.door.grace)
			}
		})
	}
}

// isMidSync reports whether the last request proved a key, and was among the connection's first.
func (c *Conn) isMidSync() bool { return c.unproved < 0 && c.answered <= syncRequests }

// CanWait says that the request under way is not urgent. However long the node takes over it, it then keeps a newcomer
// out only briefly.
func (c *Conn) CanWait() { c.update(func(now time.Time) { c.excusedUntil = now.Add(c.door.grace) }) }

// Idle is called between requests. After a sync it cancels the time that the connection has in hand. If the connection's requests
// prove no key, Idle also waits for its next turn.
func (c *Conn) Idle() {
	if c.proxied {
		c.update(c.rejoinPool)
		return
	}
	mustWait := false
	c.update(func(now time.Time) {
		if c.answered > 0 && !c.isMidSync() {
			c.paidUntil = now
		}
		c.unproved++
		mustWait = c.unproved > freeRequests
	})
	if mustWait && c.AwaitTurn() != nil {
		c.Close()
	}
}

// AwaitTurn waits until the node may work for a stranger. Networks, and then connections, share the turns evenly.
func (c *Conn) AwaitTurn() error { return c.awaitTurn(c.ctx, turnGap) }

func (c *Conn) awaitTurn(ctx context.Context, gap time.Duration) error {
	return c.door.turns.Do(ctx, throttle.Ordinary, c.Names(), func() {
		c.door.pace.Charge(c.door, gap, time.Now())
		if wait := c.door.pace.Take(c.door, 0, time.Now()); wait > 0 {
			throttle.Sleep(c.ctx, wait)
		}
	})
}

// Context ends when the connection loses its place. The door has then
// forgotten the memory of its requests, so nothing may go on holding them.
func (c *Conn) Context() context.Context { return c.ctx }

// Leave gives up the connection's place, and keeps it open.
func (c *Conn) Leave() { c.update(func(time.Time) { c.door.remove(c) }) }

func (c *Conn) Close() error {
	c.Leave()
	return c.Conn.Close()
}

func (c *Conn) update(change func(now time.Time)) {
	now := time.Now()
	c.door.mu.Lock()
	defer c.door.mu.Unlock()
	change(now)
}

// Names are whom a request came from, for taking turns: its connection, and then each of the networks around it.
func (c *Conn) Names() []any {
	c.door.mu.Lock()
	defer c.door.mu.Unlock()
	names := []any{c}
	for _, n := range c.networks {
		if n.prefix.IsValid() {
			names = append(names, n.prefix)
		}
	}
	return names
}
