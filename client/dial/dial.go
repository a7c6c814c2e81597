// Package dial reaches nodes by HTTPS, with TLS pinned to their keys.
package dial

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/pin"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// maxIdle is how many connections to one node are kept for reuse.
	maxIdle = 64
	// maxHeader bounds what a lying node can make a device read before its reply.
	maxHeader = 8 << 10
	// overdue is how long connecting may take before other nodes are raced.
	overdue = 300 * time.Millisecond
)

// Options configure a Transport. The zero value is ready to use.
type Options struct {
	// Dial opens a TCP connection. The default is a net.Dialer's.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// A Transport is a client.Transport. It keeps connections for reuse until Close.
type Transport struct {
	wire.Carrier
	options Options

	mu   sync.Mutex
	idle map[endpoint][]*http.ClientConn // the last to be used is last
	life int                             // how many times it has been closed
}

// An endpoint includes the key, so that a connection checked against a node's
// old key is not reused once a handover gives that address a new one.
type endpoint struct {
	address string
	key     protocol.PublicKey
}

// New makes a Transport.
func New(options Options) *Transport {
	t := &Transport{options: options, idle: map[endpoint][]*http.ClientConn{}}
	t.Carrier = t.carry
	return t
}

// Close drops the connections that no call is using, and the others as their
// calls end. The Transport can be used again, and then connects afresh.
func (t *Transport) Close() {
	t.mu.Lock()
	idle := t.idle
	t.idle, t.life = map[endpoint][]*http.ClientConn{}, t.life+1
	t.mu.Unlock()
	for _, conns := range idle {
		for _, conn := range conns {
			conn.Close()
		}
	}
}

// carry sends a request. Any is safe to repeat, so one that fails on a connection that has lain idle is tried on a new one.
func (t *Transport) carry(ctx context.Context, node protocol.Node, request []byte) (io.ReadCloser, error) {
	to := endpoint{node.API, node.Key}
	conn, life := t.take(to)
	if conn != nil {
		if reply, err := t.post(ctx, to, conn, life, request); err == nil || ctx.Err() != nil {
			return reply, err
		}
	}
	slow := time.AfterFunc(overdue, client.CallOf(ctx).Slow)
	conn, err := t.dial(ctx, to)
	if slow.Stop(); err != nil {
		return nil, err
	}
	return t.post(ctx, to, conn, life, request)
}

func (t *Transport) dial(ctx context.Context, to endpoint) (*http.ClientConn, error) {
	https := &http.Transport{
		DialContext: t.options.Dial, TLSClientConfig: pin.Client(to.key[:]),
		MaxResponseHeaderBytes: maxHeader, DisableCompression: true,
	}
	return https.NewClientConn(ctx, "https", to.address)
}

// post makes one call on a connection, which is kept for another if the reply is read to its end.
func (t *Transport) post(ctx context.Context, to endpoint, conn *http.ClientConn, life int, body []byte) (_ io.ReadCloser, err error) {
	defer func() {
		if err != nil {
			conn.Close()
		}
	}()
	if err := client.CallOf(ctx).Connected(0); err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+to.address+wire.Path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("User-Agent", "") // which leaves it out
	response, err := conn.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the node answered with HTTP status %d", response.StatusCode)
	}
	return reply{response.Body, func() { t.keep(to, conn, life) }}, nil
}

// A reply is a response's body that frees its connection when it is closed.
type reply struct {
	io.ReadCloser
	free func()
}

func (r reply) Close() error {
	defer r.free()
	return r.ReadCloser.Close()
}

// take returns the idle connection that was used last, or nil, and the Transport's life.
func (t *Transport) take(to endpoint) (*http.ClientConn, int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for idle := t.idle[to]; len(idle) > 0; idle = t.idle[to] {
		conn := idle[len(idle)-1]
		if t.idle[to] = idle[:len(idle)-1]; conn.Err() == nil {
			return conn, t.life
		}
	}
	return nil, t.life
}

// keep saves a connection for reuse, or closes it.
func (t *Transport) keep(to endpoint, conn *http.ClientConn, life int) {
	t.mu.Lock()
	kept := conn.Available() > 0 && life == t.life && len(t.idle[to]) < maxIdle
	if kept {
		t.idle[to] = append(t.idle[to], conn)
	}
	t.mu.Unlock()
	if !kept {
		conn.Close()
	}
}
