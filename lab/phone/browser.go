package phone

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/protocol"
)

// staysOpen is how long the wallet takes a connection to be open after a reply.
const staysOpen = 20 * time.Second

// browserHeader is about what a phone's browser adds to a call from another origin.
var browserHeader = http.Header{
	"User-Agent":         {"Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0.0.0 Mobile Safari/537.36"},
	"Sec-Ch-Ua":          {`"Chromium";v="140", "Not=A?Brand";v="24"`},
	"Sec-Ch-Ua-Mobile":   {"?1"},
	"Sec-Ch-Ua-Platform": {`"Android"`},
	"Sec-Fetch-Site":     {"cross-site"},
	"Sec-Fetch-Mode":     {"cors"},
	"Sec-Fetch-Dest":     {"empty"},
	"Origin":             {"https://wallet.example"},
	"Accept":             {"*/*"},
	"Accept-Encoding":    {"gzip, deflate, br, zstd"},
	"Accept-Language":    {"en-GB,en;q=0.9"},
}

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
	pool *dial.Transport

	mu    sync.Mutex
	links map[protocol.PublicKey]link
}

type link struct {
	handshake time.Duration
	replied   time.Time
}

// NewBrowser returns a browser with no connection open.
func NewBrowser(tcp func(ctx context.Context, network, address string) (net.Conn, error)) *Browser {
	b := &Browser{pool: dial.New(dial.Options{Dial: tcp, Route: Route, Header: browserHeader}), links: map[protocol.PublicKey]link{}}
	b.Carrier = b.post
	return b
}

// Close drops the connections.
func (b *Browser) Close() { b.pool.Close() }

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
	if _, err = wire.ReadReply(reply); err == nil {
		_, _ = reply.Read(make([]byte, 1)) // the connection is kept only once the end has been seen
	}
	return b.edit(node, func(l *link) { l.handshake = time.Since(began) }).handshake, err
}

func (b *Browser) post(ctx context.Context, node protocol.Node, request []byte) (io.ReadCloser, error) {
	reply, err := b.pool.Carrier(ctx, node, request)
	b.edit(node, func(l *link) {
		if l.replied = time.Now(); err != nil {
			l.replied = time.Time{}
		}
	})
	return reply, err
}

func (b *Browser) edit(node protocol.Node, change func(*link)) link {
	b.mu.Lock()
	defer b.mu.Unlock()
	l := b.links[node.Key]
	change(&l)
	b.links[node.Key] = l
	return l
}
