package door

import (
	"crypto/tls"
	"errors"
	"math"
	"net"
	"sync/atomic"
	"time"
)

// Parsers keep what they read, at many times its size, where nobody can count it. So the door limits and charges the
// bytes beneath them, at the most that each can become, before the parser has them.
const (
	// maxMemory is the budget for all that devices and strangers make a node hold, beyond the fixed cost of a place.
	maxMemory = 512 << 20
	// ownBodyBytes is the largest sync, with room to spare. A connection that holds more has borrowed it.
	ownBodyBytes = 128 << 10
	// ownParsedBytes is the same for a greeting or headers. It has room for a browser's.
	ownParsedBytes = 48 << 10
	// Those that have borrowed can count on one part in borrowersPart of the budget, against a far more crowded network.
	borrowersPart = 8

	// greetingBytes is all that a caller may send before its handshake is over. A browser sends 2 KB, or 4 if it must try again.
	greetingBytes = 8 << 10
	// recordBytes is how much it may then send without a byte coming out of TLS: the longest record, and a little more.
	recordBytes = 20 << 10
	// readAhead is how much HTTP gets at a time, and so the most of a body that is charged as headers, or the reverse.
	readAhead = 1 << 10

	// A byte of a greeting or of headers takes up to parsedWeight bytes once parsed: two can make a slice, and four a field.
	parsedWeight = 20
	// TLS doubles its two buffers as they fill, and keeps them for as long as the connection lasts.
	bufferWeight, maxBuffers = 3, 96 << 10

	// greetingTimeout is how long a handshake may take, and then the first request's headers.
	greetingTimeout = 15 * time.Second
)

var errTooMuch = errors.New("the caller has sent too much that is no part of a request")

// Hold counts the memory of a request that has arrived, or of a reply that has yet to go. A negative number releases it.
func (c *Conn) Hold(bytes int) { c.charge(func() { c.held += bytes }) }

func (c *Conn) memory() int { return c.held + c.parsed + c.buffers }

// charge changes what a connection holds, and closes connections until all fit in the budget.
func (c *Conn) charge(change func()) {
	d := c.door
	var closing []*Conn
	d.mu.Lock()
	if before := c.memory(); c.ctx.Err() == nil {
		if change(); c.seat == nil {
			d.held += c.memory() - before
		}
	}
	for d.held > d.memory {
		worst := d.makesRoom(time.Now())
		d.remove(worst)
		closing = append(closing, worst)
	}
	d.mu.Unlock()
	for _, worst := range closing {
		worst.Conn.Close()
	}
}

// makesRoom picks a connection to close when memory is short: a large one that has stalled, or else one that has
// borrowed. Failing that it is the newest large one of the most crowded network, so that in an honest crowd the uploads
// that are furthest on finish. The budget has half of bodyBytes for every place, so there is always a large one, and a
// small one is never closed for memory.
//
// While little is borrowed, that is not why memory is short. A far more crowded network then gives way before a
// borrower, or an attacker at one address could have every large request closed by never borrowing itself.
func (d *Door) makesRoom(now time.Time) *Conn {
	var worst, newest *Conn
	var most float64
	borrowed := 0
	for _, c := range d.conns {
		borrows := c.held > d.bodyBytes || c.parsed > ownParsedBytes
		if borrows {
			borrowed += c.memory()
		} else if c.memory() <= d.bodyBytes/2 {
			continue
		}
		if borrows || c.stalled(now) {
			if c.goesBefore(worst, now) {
				worst = c
			}
		} else if crowding := max(1, c.crowding()); crowding > most || crowding == most && c.number > newest.number {
			newest, most = c, crowding
		}
	}
	if worst == nil || newest != nil && borrowed <= d.memory/borrowersPart && !worst.stalled(now) && newest.outnumbers(worst) {
		return newest
	}
	return worst
}

// ExpectGreeting limits what the caller may send to what a handshake needs, until Trust.
func (c *Conn) ExpectGreeting() { c.mayRead.Store(greetingBytes) }

// Trust lifts that limit, for a caller that has proved its key.
func (c *Conn) Trust() { c.mayRead.Store(math.MaxInt64) }

// A Stream is a caller's requests as HTTP is to read them, with all that TLS and HTTP keep of them charged to its place.
type Stream struct {
	net.Conn
	Place *Conn

	secure *tls.Conn // nil for plain HTTP
	// HTTP reads with one goroutine at a time.
	greeted bool
	inBody  atomic.Bool
}

// Requests returns the connection's stream. With no configuration there is no TLS.
func (c *Conn) Requests(config *tls.Config) *Stream {
	s := &Stream{Conn: c, Place: c}
	if config != nil {
		c.ExpectGreeting()
		s.secure = tls.Server(beneathTLS{c, s}, config)
		s.Conn = s.secure
	}
	return s
}

// beneathTLS charges for bytes on their way to TLS.
type beneathTLS struct {
	*Conn
	stream *Stream
}

func (b beneathTLS) Read(p []byte) (int, error) {
	n, err := b.Conn.Read(p)
	b.charge(func() {
		b.received = min(b.received+n, maxBuffers)
		if b.buffers = min(max(b.buffers, bufferWeight*b.received), maxBuffers); !b.stream.greeted {
			b.parsed += parsedWeight * n
		}
	})
	return n, err
}

func (s *Stream) greet() error {
	if s.secure != nil {
		_ = s.SetDeadline(time.Now().Add(greetingTimeout)) // fails only if the handshake will
		if err := s.secure.Handshake(); err != nil {
			return err
		}
		_ = s.SetDeadline(time.Now().Add(greetingTimeout))
	}
	s.greeted = true
	s.Place.mayRead.Store(recordBytes)
	s.Place.charge(func() { s.Place.parsed = 0 })
	return nil
}

func (s *Stream) Read(p []byte) (int, error) {
	if !s.greeted {
		if err := s.greet(); err != nil {
			return 0, err
		}
	}
	inHeaders := !s.inBody.Load()
	n, err := s.Conn.Read(p[:min(len(p), readAhead)])
	if n > 0 { // TLS gives out nothing while it is gathering a message of its own.
		s.Place.mayRead.Store(recordBytes)
	}
	if n > 0 && inHeaders {
		s.Place.charge(func() { s.Place.parsed += parsedWeight * n })
	}
	return n, err
}

// DropHeaders says that a request's headers have been read and forgotten. Whoever keeps its body must Hold that.
func (s *Stream) DropHeaders() {
	s.inBody.Store(true)
	s.Place.charge(func() { s.Place.parsed = 0 })
}

// AwaitHeaders says that another request may follow.
func (s *Stream) AwaitHeaders() { s.inBody.Store(false) }
