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

// staysOpen is how long the wallet takes a connection to be open after a reply.
const staysOpen = 20 * time.Second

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
	wire.Carrier
	tcp func(ctx context.Context, network, address string) (net.Conn, error)

	mu     sync.Mutex
	links  map[protocol.PublicKey]link
	closed bool
}

type link struct {
	handshake time.Duration
	notices   []byte
	replied   time.Time
	idle      []*conn
}

// NewBrowser returns a browser with no connection open.
func NewBrowser(tcp func(ctx context.Context, network, address string) (net.Conn, error)) *Browser {
	b := &Browser{tcp: tcp, links: map[protocol.PublicKey]link{}}
	b.Carrier = b.post
	return b
}

// Close drops the connections.
func (b *Browser) Close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, l := range b.links {
		for _, c := range l.idle {
			c.hangUp()
		}
	}
	b.closed = true
}

// Connect makes an empty call unless the node has replied lately, as a wallet does that was open when signal came back.
func (b *Browser) Connect(ctx context.Context, node protocol.Node) (time.Duration, error) {
	known, began := b.edit(node, func(*link) {}), time.Now()
	if began.Sub(known.replied) < staysOpen {
		return known.handshake, nil
	}
	reply, err := b.post(ctx, node, nil)
	if err != nil {
		return 0, err
	}
	defer reply.Close()
	greeting, err := wire.ReadReply(reply)
	if err == nil {
		_, _ = reply.Read(make([]byte, 1)) // the connection is kept only once the end has been seen
	}
	return b.edit(node, func(l *link) { l.handshake, l.notices = time.Since(began), greeting.Notices }).handshake, err
}

// Greeting is for client.Options.
func (b *Browser) Greeting(node protocol.Node) []byte { return b.edit(node, func(*link) {}).notices }

func (b *Browser) post(ctx context.Context, node protocol.Node, request []byte) (io.ReadCloser, error) {
	reply, err := b.carry(ctx, node, request)
	b.edit(node, func(l *link) {
		if l.replied = time.Now(); err != nil {
			l.replied = time.Time{}
		}
	})
	return reply, err
}

// carry sends a request. As in a browser, one that fails on a connection that has lain idle is tried on a new one.
func (b *Browser) carry(ctx context.Context, node protocol.Node, request []byte) (io.ReadCloser, error) {
	var idle *conn
	b.edit(node, func(l *link) {
		if last := len(l.idle) - 1; last >= 0 {
			idle, l.idle = l.idle[last], l.idle[:last]
		}
	})
	keep := func(c *conn) {
		b.edit(node, func(l *link) {
			if l.idle = append(l.idle, c); b.closed {
				c.hangUp()
			}
		})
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
	secure := tls.Client(raw, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	return (&conn{secure, bufio.NewReaderSize(secure, 512), address}).post(ctx, request, keep)
}

func (b *Browser) edit(node protocol.Node, change func(*link)) link {
	b.mu.Lock()
	defer b.mu.Unlock()
	l := b.links[node.Key]
	change(&l)
	b.links[node.Key] = l
	return l
}
