package phone

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/url"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/protocol"
)

// Route leads to a node's port for browsers, with the hybrid key exchange that they prefer. If
// that port does not speak TLS, it leads to the command line's, so that no handshake is left out.
func Route(node protocol.Node) (address string, config *tls.Config) {
	web, err := url.Parse(node.Web)
	if err != nil || web.Scheme != "https" {
		return dial.Pinned(node)
	}
	if address = web.Host; web.Port() == "" {
		address = net.JoinHostPort(web.Hostname(), "443")
	}
	return address, &tls.Config{
		ServerName:         web.Hostname(),
		CurvePreferences:   []tls.CurveID{tls.X25519MLKEM768, tls.X25519},
		ClientSessionCache: forgetful{},
		InsecureSkipVerify: true, // no authority signs a lab's certificate, and the client verifies every answer
	}
}

// Handshake is what a wallet would have timed on a link while it had signal before: three round trips, and about 4 KB.
func Handshake(rtt time.Duration, kbits float64) time.Duration {
	if kbits == 0 {
		return 3 * rtt
	}
	return 3*rtt + time.Duration(4000*8/kbits*float64(time.Millisecond))
}

// A forgetful cache has the node issue a ticket, as it does to a browser, and never resumes with it.
type forgetful struct{}

func (forgetful) Get(string) (*tls.ClientSessionState, bool) { return nil, false }
func (forgetful) Put(string, *tls.ClientSessionState)        {}

// A Browser is a client.Transport that costs a node what a wallet's does. The caller must Close it.
type Browser struct {
	*wire.Browser
	// Tickets may be replaced before the first call, with those of an earlier visit.
	Tickets *Tickets
	tcp     func(ctx context.Context, network, address string) (net.Conn, error)

	mu     sync.Mutex
	idle   map[protocol.PublicKey][]*conn
	closed bool
}

// NewBrowser returns a browser with no connection open, like that of a wallet which was open when signal came back.
func NewBrowser(tcp func(ctx context.Context, network, address string) (net.Conn, error)) *Browser {
	b := &Browser{Tickets: new(Tickets), tcp: tcp, idle: map[protocol.PublicKey][]*conn{}}
	b.Browser = wire.NewBrowser(b.carry, "")
	return b
}

// Close drops the connections.
func (b *Browser) Close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, idle := range b.idle {
		for _, c := range idle {
			c.hangUp()
		}
	}
	b.closed = true
}

// carry sends a request. As in a browser, one that fails on a connection that has lain idle is tried on a new one.
func (b *Browser) carry(ctx context.Context, node protocol.Node, request []byte) (io.ReadCloser, error) {
	var idle *conn
	b.mu.Lock()
	if last := len(b.idle[node.Key]) - 1; last >= 0 {
		idle, b.idle[node.Key] = b.idle[node.Key][last], b.idle[node.Key][:last]
	}
	b.mu.Unlock()
	keep := func(c *conn) {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.idle[node.Key] = append(b.idle[node.Key], c); b.closed {
			c.hangUp()
		}
	}
	if idle != nil {
		if reply, err := idle.post(ctx, request, keep); err == nil || ctx.Err() != nil {
			return reply, err
		}
	}
	address, config := Route(node)
	raw, err := b.tcp(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if config.ClientSessionCache == (forgetful{}) { // and so not the command line's port
		config.ClientSessionCache = ticketsAt{b.Tickets, address}
	}
	secure := tls.Client(raw, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	return (&conn{secure, bufio.NewReaderSize(secure, 512), address}).post(ctx, request, keep)
}
