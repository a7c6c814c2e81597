package wire

import (
	"cmp"
	"context"
	"io"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

const (
	// staysOpen is how long a connection is taken to be open after a reply. A node closes one after 30 s.
	staysOpen = 20 * time.Second
	// untimedHandshake is assumed of the connection that a page began, on a rural link.
	untimedHandshake = 900 * time.Millisecond
	// A first call of up to smallCall bytes takes about as long as an empty one, so it times the handshake as well.
	smallCall = 4 << 10
)

// A Browser is a client.Transport for a carrier that hides its connections, as a browser's fetch does.
type Browser struct {
	Carrier
	mu    sync.Mutex
	links map[string]link // by web address
}

// A link is what is known of the connection to a node.
type link struct {
	handshake time.Duration
	replied   time.Time
}

// NewBrowser makes a Browser. Its page may already be connecting to the node at the web address near.
func NewBrowser(post Carrier, near string) *Browser {
	b := &Browser{links: map[string]link{}}
	if near != "" {
		b.links[near] = link{handshake: untimedHandshake, replied: time.Now()}
	}
	b.Carrier = func(ctx context.Context, node protocol.Node, request []byte) (io.ReadCloser, error) {
		cold, began := b.Cold(node), time.Now()
		reply, err := post(ctx, node, request)
		b.edit(node, func(l *link) {
			if l.replied = time.Now(); err != nil {
				l.replied = time.Time{}
			} else if cold && len(request) <= smallCall && (len(request) == 0 || Method(request[0]) != Wait) {
				l.handshake = time.Since(began)
			}
		})
		return reply, err
	}
	return b
}

// Cold is for client.Options.
func (b *Browser) Cold(node protocol.Node) bool {
	return time.Since(b.edit(node, func(*link) {}).replied) >= staysOpen
}

// Connect makes an empty call unless the node has replied lately, since a browser tells of a handshake in no other way.
func (b *Browser) Connect(ctx context.Context, node protocol.Node) (time.Duration, error) {
	if !b.Cold(node) {
		return b.edit(node, func(*link) {}).handshake, nil
	}
	body, err := b.Carrier(ctx, node, nil)
	if err != nil {
		return 0, err
	}
	greeting, err := receiveLast(ctx, body)
	if greeting.Refusal != nil {
		err = nil
	}
	return b.edit(node, func(*link) {}).handshake, err
}

// Handshake returns the quickest of the last handshakes with each node, or 0 if none has been timed.
func (b *Browser) Handshake() (least time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, l := range b.links {
		if l.handshake != 0 && l.handshake != untimedHandshake && (least == 0 || l.handshake < least) {
			least = l.handshake
		}
	}
	return least
}

func (b *Browser) edit(node protocol.Node, change func(*link)) link {
	b.mu.Lock()
	defer b.mu.Unlock()
	address := cmp.Or(node.Web, node.API)
	l := b.links[address]
	change(&l)
	b.links[address] = l
	return l
}
