package browsertest

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
)

// A Network is the proxy through which all of one browser's traffic passes, that of its
// workers included. It lets nothing out but plain HTTP to this machine.
type Network struct {
	server    *httptest.Server
	transport *http.Transport
	cut       atomic.Bool
	tamper    atomic.Pointer[Tamper]
	stall     atomic.Pointer[stall]
	received  atomic.Int64
	spell     atomic.Int64
}

// A Tamper may change the body of a response on its way to the browser, or lose it by returning nil.
// The request has already reached its server. Bodies are not compressed while one is set.
type Tamper func(r *http.Request, sent, body []byte) []byte

func newNetwork(t testing.TB) *Network {
	n := &Network{transport: &http.Transport{DisableCompression: true}}
	n.server = httptest.NewServer(http.HandlerFunc(n.forward))
	t.Cleanup(n.server.Close)
	t.Cleanup(n.transport.CloseIdleConnections)
	return n
}

func (n *Network) chromiumFlags() []string {
	return []string{"--proxy-server=" + n.server.URL, "--proxy-bypass-list=<-loopback>"}
}

// Tamper sets, or with nil removes, what meddles with responses.
func (n *Network) Tamper(tamper Tamper) { n.tamper.Store(&tamper) }

type stall struct {
	path  string
	until chan struct{}
}

// StallHalfway delivers only the first half of a file, until resume is called.
func (n *Network) StallHalfway(path string) (resume func()) {
	s := &stall{path, make(chan struct{})}
	n.stall.Store(s)
	return func() { close(s.until) }
}

// DropEvery cuts off a response each time that so many more bytes have been sent, or never if that is 0.
func (n *Network) DropEvery(bytes int64) { n.spell.Store(bytes) }

// Received is how many bytes of response bodies the browser has been sent.
func (n *Network) Received() int64 { return n.received.Load() }

func (n *Network) forward(w http.ResponseWriter, r *http.Request) {
	if host := r.URL.Hostname(); n.cut.Load() || r.Method == http.MethodConnect || host != "127.0.0.1" && host != "localhost" {
		panic(http.ErrAbortHandler) // drops the connection
	}
	response, body := n.exchange(r)
	if body == nil || n.cut.Load() {
		panic(http.ErrAbortHandler)
	}
	maps.Copy(w.Header(), response.Header)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(response.StatusCode)
	sent := n.received.Add(int64(len(body))) - int64(len(body))
	if spell := n.spell.Load(); spell > 0 && sent%spell+int64(len(body)) > spell {
		fits := spell - sent%spell
		n.received.Add(fits - int64(len(body)))
		w.Write(body[:fits])
		http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	}
	if s := n.stall.Load(); s != nil && s.path == r.URL.Path {
		w.Write(body[:len(body)/2])
		http.NewResponseController(w).Flush()
		select {
		case <-s.until:
		case <-r.Context().Done():
		}
		body = body[len(body)/2:]
	}
	w.Write(body)
}

// exchange returns a nil body if there is no response to deliver.
func (n *Network) exchange(r *http.Request) (*http.Response, []byte) {
	sent, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, nil
	}
	onward := r.Clone(r.Context())
	onward.RequestURI, onward.Body = "", io.NopCloser(bytes.NewReader(sent))
	tamper := n.tamper.Load()
	tampering := tamper != nil && *tamper != nil
	if tampering {
		onward.Header.Del("Accept-Encoding")
		onward.Header.Del("If-None-Match")
	}
	response, err := n.transport.RoundTrip(onward)
	if err != nil {
		return nil, nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, nil
	}
	if tampering && r.Method != http.MethodOptions {
		body = (*tamper)(r, sent, body)
	}
	return response, body
}
