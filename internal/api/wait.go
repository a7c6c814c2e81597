package api

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/platform/door"
)

// adviceTimeout is how long a caller has to take the few bytes that end its wait.
const adviceTimeout = 5 * time.Second

// A Waiter is a caller that asks to be told when to read.
type Waiter interface {
	// Sit gives the caller a seat, and reports whether there was one. If so, what Service.Wait returns is not sent, and the
	// service must call Tell once. Only the goroutine that serves the call may call Sit.
	Sit() bool
	// Tell ends the wait without blocking, and reports whether the caller still seemed to be there.
	Tell(client.Advice) bool
}

// wait answers a Wait request.
func wait(ctx context.Context, service Service, body []byte, caller Waiter) ([]byte, error) {
	request, err := wire.DecodeWait(body)
	if err != nil {
		return nil, err
	}
	advice, err := service.Wait(ctx, request, caller)
	if err != nil {
		return nil, err
	}
	return wire.EncodeAdvice(advice), nil
}

// A waiter's connection is taken from net/http while it sits, which frees two goroutines and their buffers: more
// than half of its memory. It is given back once the reply has been written, so the caller goes on using it.
type waiter struct {
	stream   *door.Stream
	fromPage bool
	back     *returns
	seated   bool
	taken    chan struct{} // closed once net/http has let go
}

func (w *waiter) Sit() bool {
	w.seated = w.stream != nil && w.stream.Place.Sit()
	w.taken = make(chan struct{})
	return w.seated
}

// take ends net/http's part in the call. A caller may send nothing more until it has the reply.
func (w *waiter) take(from http.ResponseWriter) {
	defer close(w.taken)
	if _, unread, err := http.NewResponseController(from).Hijack(); err != nil || unread.Reader.Buffered() > 0 {
		w.stream.Place.Close()
	}
}

func (w *waiter) Tell(advice client.Advice) bool {
	if !w.stream.Place.Rise() {
		return false
	}
	go func() {
		<-w.taken
		if w.reply(wire.Reply{Result: wire.EncodeAdvice(advice)}.Encode()) != nil || !w.back.give(w.stream) {
			w.stream.Place.Close()
		}
	}()
	return true
}

func (w *waiter) reply(body []byte) error {
	var whole bytes.Buffer // so that it is one record of TLS
	response := http.Response{
		StatusCode: http.StatusOK, ProtoMajor: 1, ProtoMinor: 1, Header: http.Header{},
		ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body)),
	}
	setHeaders(response.Header, w.fromPage)
	_ = response.Write(&whole)                                   // memory does not fail
	_ = w.stream.SetWriteDeadline(time.Now().Add(adviceTimeout)) // fails only if the write will
	w.stream.AwaitHeaders()
	_, err := w.stream.Write(whole.Bytes())
	return err
}

// returns is the listener from which net/http gets back the connections that have waited.
type returns struct {
	streams chan *door.Stream
	closed  chan struct{}
	once    sync.Once
}

func newReturns() *returns {
	return &returns{streams: make(chan *door.Stream), closed: make(chan struct{})}
}

func (r *returns) give(stream *door.Stream) bool {
	select {
	case r.streams <- stream:
		return true
	case <-r.closed:
		return false
	}
}

func (r *returns) Accept() (net.Conn, error) {
	select {
	case stream := <-r.streams:
		return stream, nil
	case <-r.closed:
		return nil, net.ErrClosed
	}
}

func (r *returns) Close() error {
	r.once.Do(func() { close(r.closed) })
	return nil
}

func (r *returns) Addr() net.Addr { return new(net.TCPAddr) }
