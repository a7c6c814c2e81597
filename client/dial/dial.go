// Package dial reaches nodes with Connect over TLS, pinned to their keys.
//
// A sync on a fresh connection takes three round trips: TCP, TLS 1.3, and the
// request, which leaves together with the last message of the handshake.
package dial

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"ferrowmere.coop/tallyline/client"
	v1 "ferrowmere.coop/tallyline/proto/tallyline/v1"
	"ferrowmere.coop/tallyline/proto/tallyline/v1/tallylinev1connect"
	"ferrowmere.coop/tallyline/protocol"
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
	links map[endpoint]*link
}

var _ client.Transport = (*Transport)(nil)

// An endpoint includes the key, so that a connection checked against a node's
// old key is not reused once a handover gives that address a new one.
type endpoint struct {
	address string
	key     protocol.PublicKey
}

// New makes a Transport.
func New(options Options) *Transport {
	if options.Dial == nil {
		options.Dial = new(net.Dialer).DialContext
	}
	return &Transport{options: options, links: map[endpoint]*link{}}
}

// Close drops the connections that no call is using, and the others as their
// calls end. The Transport can be used again, and then connects afresh.
func (t *Transport) Close() {
	t.mu.Lock()
	links := t.links
	t.links = map[endpoint]*link{}
	t.mu.Unlock()
	for _, link := range links {
		link.close()
	}
}

// Submit hands a command to one node.
func (t *Transport) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (client.Reply, error) {
	response, err := rpc.Submit(t.towards(ctx, node), &v1.SubmitRequest{Command: command, KnownEpoch: epoch})
	reply := client.Reply{Confirmation: response.GetConfirmation(), Handovers: response.GetHandovers()}
	return reply, failure(response.GetRefusal(), err)
}

// Read puts a query to one node.
func (t *Transport) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	response, err := rpc.Read(t.towards(ctx, node), &v1.ReadRequest{Query: query})
	return response.GetAnswer(), failure(response.GetRefusal(), err)
}

// Status asks one node how far it has got.
func (t *Transport) Status(ctx context.Context, node protocol.Node, epoch uint32) (client.Status, error) {
	response, err := rpc.Status(t.towards(ctx, node), &v1.StatusRequest{KnownEpoch: epoch})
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

// rpc serves every node, so that reaching one builds nothing. Each
// call's context names its link.
var rpc = tallylinev1connect.NewNodeServiceClient(router{}, "https://node",
	connect.WithReadMaxBytes(maxReply),
	connect.WithAcceptCompression("gzip", nil, nil))

// A router sends each request over the link in its context.
type router struct{}

func (r router) Do(request *http.Request) (*http.Response, error) {
	link := request.Context().Value(r).(*link)
	request.Host = link.to.address
	return link.Do(request)
}

func (t *Transport) towards(ctx context.Context, node protocol.Node) context.Context {
	t.mu.Lock()
	defer t.mu.Unlock()
	to := endpoint{node.API, node.Key}
	if t.links[to] == nil {
		t.links[to] = &link{to: to, dial: t.options.Dial}
	}
	return context.WithValue(ctx, router{}, t.links[to])
}
