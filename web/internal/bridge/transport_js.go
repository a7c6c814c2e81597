package bridge

import (
	"context"
	"io"
	"strings"
	"sync"
	"syscall/js"
	"time"

	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// staysOpen is how long a connection is taken to be open after a reply. A node closes one after 30 s.
	staysOpen = 20 * time.Second
	// untimedHandshake is assumed of the connection that the page began, on a rural link.
	untimedHandshake = 900 * time.Millisecond
)

// A Transport reaches nodes with the browser's fetch, because net/http would double the download.
type Transport struct {
	wire.Carrier
	mu    sync.Mutex
	links map[string]link // by web address
}

// A link is what is known of the browser's connection to a node.
type link struct {
	handshake time.Duration
	notices   []byte
	replied   time.Time
}

// NewTransport makes a Transport. The page may already be connecting to the node at the web address near.
func NewTransport(near string) *Transport {
	t := &Transport{links: map[string]link{near: {handshake: untimedHandshake, replied: time.Now()}}}
	t.Carrier = t.post
	return t
}

// Connect makes an empty call unless the node has replied lately, since a browser tells of a handshake in no other way.
func (t *Transport) Connect(ctx context.Context, node protocol.Node) (time.Duration, error) {
	known, began := t.edit(node, func(*link) {}), time.Now()
	if began.Sub(known.replied) < staysOpen {
		return known.handshake, nil
	}
	reply, err := t.post(ctx, node, nil)
	if err != nil {
		return 0, err
	}
	defer reply.Close()
	greeting, err := wire.ReadReply(reply) // a browser drops a connection whose reply is left unread
	return t.edit(node, func(l *link) { l.handshake, l.notices = time.Since(began), greeting.Notices }).handshake, err
}

// Greeting is for client.Options.
func (t *Transport) Greeting(node protocol.Node) []byte { return t.edit(node, func(*link) {}).notices }

// Handshake returns the quickest of the last handshakes with each node, or 0 if none has been timed.
func (t *Transport) Handshake() (least time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, l := range t.links {
		if l.handshake != 0 && l.handshake != untimedHandshake && (least == 0 || l.handshake < least) {
			least = l.handshake
		}
	}
	return least
}

func (t *Transport) edit(node protocol.Node, change func(*link)) link {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.links[node.Web]
	change(&l)
	t.links[node.Web] = l
	return l
}

func (t *Transport) post(ctx context.Context, node protocol.Node, request []byte) (io.ReadCloser, error) {
	controller := js.Global().Get("AbortController").New()
	ctx, abort := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { controller.Call("abort") })
	url := strings.TrimSuffix(node.Web, "/") + wire.Path
	reader, err := await(host(), "post", url, fromBytes(request), controller.Get("signal"))
	if err != nil {
		abort()
		t.edit(node, func(l *link) { l.replied = time.Time{} })
		return nil, err
	}
	t.edit(node, func(l *link) { l.replied = time.Now() })
	return &body{reader: reader, abort: abort}, nil
}

// A body reads a response as it arrives.
type body struct {
	reader js.Value
	unread []byte
	abort  func()
}

func (b *body) Read(into []byte) (int, error) {
	for len(b.unread) == 0 {
		chunk, err := await(b.reader, "read")
		if err != nil {
			return 0, err
		}
		if chunk.Get("done").Bool() {
			return 0, io.EOF
		}
		b.unread = toBytes(chunk.Get("value"))
	}
	n := copy(into, b.unread)
	b.unread = b.unread[n:]
	return n, nil
}

func (b *body) Close() error {
	b.abort()
	return nil
}
