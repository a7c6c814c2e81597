package wire

import (
	"cmp"
	"context"
	"io"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// A Carrier takes a request's bytes to a node, and returns the reply's as they come. It
// lets go of the call when ctx ends, if the reply is not closed first.
// With a Connect method, it makes a client.Transport.
type Carrier func(ctx context.Context, node protocol.Node, request []byte) (io.ReadCloser, error)

// Submit hands a command to one node.
func (c Carrier) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (client.Reply, error) {
	r, err := c.call(ctx, node, Request{Submit, epoch, command})
	return client.Reply{Confirmation: r.Result, Handovers: r.Handovers, Crowded: r.Crowded}, err
}

// Read puts a query to one node.
func (c Carrier) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	r, err := c.call(ctx, node, Request{Method: Read, Body: query})
	return r.Result, err
}

// Status asks one node how far it has got.
func (c Carrier) Status(ctx context.Context, node protocol.Node, epoch uint32) (client.Status, error) {
	r, err := c.call(ctx, node, Request{Method: Status, Epoch: epoch})
	return client.Status{Certificate: r.Result, Handovers: r.Handovers, Health: string(r.Health)}, err
}

// Wait waits at one node.
func (c Carrier) Wait(ctx context.Context, node protocol.Node, wait client.Wait) (client.Advice, error) {
	r, err := c.call(ctx, node, Request{Method: Wait, Body: EncodeWait(wait)})
	if err != nil {
		return client.Advice{}, err
	}
	return decodeAdvice(r.Result)
}

func (c Carrier) call(ctx context.Context, node protocol.Node, request Request) (Reply, error) {
	body, err := c(ctx, node, request.Encode())
	if err != nil {
		return Reply{}, err
	}
	defer body.Close()
	r, err := ReadReply(body)
	if err != nil {
		return Reply{}, cmp.Or(ctx.Err(), err)
	}
	_, _ = body.Read(make([]byte, 1)) // a carrier that sees the end can use its connection again
	if r.Refusal != nil {
		return r, r.Refusal
	}
	return r, nil
}
