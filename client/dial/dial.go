// Package dial reaches nodes with Connect over TLS, pinned to their keys.
//
// A sync on a fresh connection takes three round trips: TCP, TLS 1.3, and the
// request, which leaves together with the last message of the handshake.
package dial

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/pin"
	v1 "ferrowmere.coop/tallyline/proto/tallyline/v1"
	"ferrowmere.coop/tallyline/proto/tallyline/v1/tallylinev1connect"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// maxReply bounds what a lying node can make a device read.
	maxReply = 16 << 20
	// handshakeTimeout ends a handshake that outlives its request.
	handshakeTimeout = 30 * time.Second
)

// Options configure a Transport. The zero value is ready to use.
type Options struct {
	// Dial opens a TCP connection. The default is a net.Dialer's.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// A Transport is a client.Transport. It keeps connections for reuse until Close.
type Transport struct {
	options Options

	mu    sync.Mutex
	links map[endpoint]link
}

var _ client.Transport = (*Transport)(nil)

// An endpoint includes the key, so that a connection checked against a node's
// old key is not reused once a handover gives that address a new one.
type endpoint struct {
	address string
	key     protocol.PublicKey
}

type link struct {
	http *http.Transport
	rpc  tallylinev1connect.NodeServiceClient
}

// New makes a Transport.
func New(options Options) *Transport {
	if options.Dial == nil {
		options.Dial = new(net.Dialer).DialContext
	}
	return &Transport{options: options, links: map[endpoint]link{}}
}

// Close drops the connections that no call is using, and abandons those still
// being opened. The Transport can be used again, and then connects afresh.
func (t *Transport) Close() {
	t.mu.Lock()
	links := t.links
	t.links = map[endpoint]link{}
	t.mu.Unlock()
	for _, link := range links {
		link.http.CloseIdleConnections()
	}
}

// Submit hands a command to one node.
func (t *Transport) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (client.Reply, error) {
	response, err := t.reach(node).Submit(ctx, &v1.SubmitRequest{Command: command, KnownEpoch: epoch})
	reply := client.Reply{Confirmation: response.GetConfirmation(), Handovers: response.GetHandovers()}
	return reply, failure(response.GetRefusal(), err)
}

// Read puts a query to one node.
func (t *Transport) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	response, err := t.reach(node).Read(ctx, &v1.ReadRequest{Query: query})
	return response.GetAnswer(), failure(response.GetRefusal(), err)
}

// Status asks one node how far it has got.
func (t *Transport) Status(ctx context.Context, node protocol.Node, epoch uint32) (client.Status, error) {
	response, err := t.reach(node).Status(ctx, &v1.StatusRequest{KnownEpoch: epoch})
	status := client.Status{Certificate: response.GetCertificate(), Handovers: response.GetHandovers(), Health: response.GetHealth()}
	return status, failure(response.GetRefusal(), err)
}

func failure(refusal *v1.Refusal, err error) error {
	if refusal == nil {
		return err
	}
	return &protocol.Error{
		Code:       protocol.Code(refusal.Code),
		Message:    refusal.Message,
		RetryAfter: time.Duration(refusal.RetryAfterMs) * time.Millisecond,
	}
}

func (t *Transport) reach(node protocol.Node) tallylinev1connect.NodeServiceClient {
	t.mu.Lock()
	defer t.mu.Unlock()
	to := endpoint{node.API, node.Key}
	if _, ok := t.links[to]; !ok {
		t.links[to] = t.newLink(to)
	}
	return t.links[to].rpc
}

// newLink speaks HTTP/1.1: for a single request, HTTP/2 only adds bytes and
// work at both ends.
func (t *Transport) newLink(to endpoint) link {
	transport := &http.Transport{
		DialContext:            t.options.Dial,
		TLSClientConfig:        pin.Client(to.key[:]),
		TLSHandshakeTimeout:    handshakeTimeout,
		TLSNextProto:           map[string]func(string, *tls.Conn) http.RoundTripper{},
		DisableCompression:     true,
		MaxIdleConnsPerHost:    64,
		IdleConnTimeout:        15 * time.Second,
		MaxResponseHeaderBytes: 8 << 10,
	}
	caller := &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return link{transport, tallylinev1connect.NewNodeServiceClient(caller, "https://"+to.address,
		connect.WithReadMaxBytes(maxReply),
		connect.WithAcceptCompression("gzip", nil, nil))}
}
