package dial

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/pin"
)

const (
	// maxHeader and maxReply bound what a lying node can make a device read.
	maxHeader = 8 << 10
	maxReply  = 16 << 20

	maxIdle     = 64
	idleTimeout = 15 * time.Second // half a node's
)

// A link carries HTTP/1.1 requests to one node, each on its caller's goroutine.
//
// Most connections carry one request. http.Transport would start four goroutines
// for it, and go on with a handshake after the caller had its answer elsewhere.
type link struct {
	to   endpoint
	dial func(ctx context.Context, network, address string) (net.Conn, error)

	mu     sync.Mutex
	idle   []*conn // the last to be used is last
	closed bool
}

// Do sends a request, and reads the whole reply. Any request is safe to repeat,
// so one that fails on a connection that has lain idle is tried on a new one.
func (l *link) Do(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	if c := l.take(); c != nil {
		response, err := l.exchange(c, request)
		if err == nil || ctx.Err() != nil || request.GetBody == nil {
			return response, err
		}
		if request.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
	raw, err := l.dial(ctx, "tcp", l.to.address)
	if err != nil {
		return nil, err
	}
	return l.exchange(newConn(raw, l.to), request)
}

// exchange uses a connection once, and then keeps it or closes it.
func (l *link) exchange(c *conn, request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	unwatch := context.AfterFunc(ctx, c.close)
	response, err := c.exchange(request)
	if !unwatch() {
		return nil, ctx.Err()
	}
	if err != nil || response.Close || !l.keep(c) {
		c.close()
	}
	return response, err
}

// take returns the idle connection that was used last, or nil.
func (l *link) take() *conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.idle) > 0 {
		c := l.idle[len(l.idle)-1]
		l.idle = l.idle[:len(l.idle)-1]
		if time.Since(c.idleSince) < idleTimeout {
			return c
		}
		c.close()
	}
	return nil
}

func (l *link) keep(c *conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed || len(l.idle) >= maxIdle {
		return false
	}
	c.idleSince = time.Now()
	l.idle = append(l.idle, c)
	return true
}

func (l *link) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.idle {
		c.close()
	}
	l.idle, l.closed = nil, true
}

// A conn is a TLS connection, whose handshake waits for its first request.
type conn struct {
	secure    *tls.Conn
	allowed   io.LimitedReader // of secure
	reader    *bufio.Reader    // of allowed
	idleSince time.Time
}

func newConn(raw net.Conn, to endpoint) *conn {
	config := pin.Client(to.key[:])
	config.ServerName, _, _ = net.SplitHostPort(to.address)
	c := &conn{secure: tls.Client(&corked{Conn: raw}, config)}
	c.allowed.R = c.secure
	c.reader = bufio.NewReaderSize(&c.allowed, 1<<10)
	return c
}

// close says no goodbye in TLS: HTTP has already marked where each message ends.
func (c *conn) close() { c.secure.NetConn().Close() }

func (c *conn) exchange(request *http.Request) (*http.Response, error) {
	var message bytes.Buffer
	if err := request.Write(&message); err != nil {
		return nil, err
	}
	if _, err := c.secure.Write(message.Bytes()); err != nil {
		return nil, err
	}
	c.allowed.N = maxHeader
	response, err := http.ReadResponse(c.reader, request)
	if err != nil {
		return nil, err
	}
	c.allowed.N = maxReply
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// A corked connection sends what was written when it is next read, so that the
// end of the handshake and the request leave in one packet.
type corked struct {
	net.Conn
	unsent []byte
}

func (c *corked) Write(data []byte) (int, error) {
	c.unsent = append(c.unsent, data...)
	return len(data), nil
}

func (c *corked) Read(into []byte) (int, error) {
	if unsent := c.unsent; len(unsent) > 0 {
		c.unsent = nil
		if _, err := c.Conn.Write(unsent); err != nil {
			return 0, err
		}
	}
	return c.Conn.Read(into)
}
