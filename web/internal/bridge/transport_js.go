package bridge

import (
	"context"
	"io"
	"strings"
	"syscall/js"

	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/protocol"
)

// NewTransport reaches nodes with the browser's fetch, because net/http would double the download.
// The page may already be connecting to the node at the web address near.
func NewTransport(near string) *wire.Browser { return wire.NewBrowser(post, near) }

func post(ctx context.Context, node protocol.Node, request []byte) (io.ReadCloser, error) {
	controller := js.Global().Get("AbortController").New()
	ctx, abort := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { controller.Call("abort") })
	url := strings.TrimSuffix(node.Web, "/") + wire.Path
	reader, err := await(host(), "post", url, fromBytes(request), controller.Get("signal"))
	if err != nil {
		abort()
		return nil, err
	}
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
