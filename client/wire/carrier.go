package wire

import (
	"cmp"
	"context"
	"io"

	"ferrowmere.coop/tallyline/client/transport"
	"ferrowmere.coop/tallyline/protocol"
)

// A Carrier takes a request's bytes to a node, and returns the reply's as they come. It
// lets go of the call when ctx ends, if the reply is not closed first.
// With a Connect method, it makes a client.Transport.
type Carrier func(ctx context.Context, node protocol.Node, request []byte) (io.ReadCloser, error)

// Submit hands a command to one node.
func (c Carrier) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (transport.Reply, error) {
	r, err := c.call(ctx, node, Request{Submit, epoch, command})
	return transport.Reply{Confirmation: r.Result, Handovers: r.Handovers, Crowded: r.Crowded}, err
}

// Visit hands one node a command, and a query to answer after it. A node of an earlier release knows no such call, and gets the command alone.
func (c Carrier) Visit(ctx context.Context, node protocol.Node, command, query []byte, epoch uint32) (transport.Reply, error) {
	body, err := c(ctx, node, Request{Visit, epoch, EncodeVisit(command, query)}.Encode())
	if err != nil {
		return transport.Reply{}, err
	}
	r, err := receive(ctx, body)
	if protocol.CodeOf(err) == protocol.Malformed {
		return c.Submit(ctx, node, command, epoch)
	}
	reply := transport.Reply{Confirmation: r.Result, Handovers: r.Handovers, Crowded: r.Crowded}
	if r.Follows {
		unwatch := context.AfterFunc(ctx, func() { body.Close() })
		reply.Answer = func(waiting context.Context) ([]byte, error) {
			if !unwatch() {
				return nil, ctx.Err()
			}
			r, err := receiveLast(waiting, body)
			return r.Result, err
		}
	}
	return reply, err
}

// Read puts a query to one node.
func (c Carrier) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	r, err := c.call(ctx, node, Request{Method: Read, Body: query})
	return r.Result, err
}

// Status asks one node how far it has got.
func (c Carrier) Status(ctx context.Context, node protocol.Node, epoch uint32) (transport.Status, error) {
	r, err := c.call(ctx, node, Request{Method: Status, Epoch: epoch})
	return transport.Status{Certificate: r.Result, Handovers: r.Handovers, Health: string(r.Health)}, err
}

// Wait waits at one node.
func (c Carrier) Wait(ctx context.Context, node protocol.Node, wait transport.Wait) (transport.Advice, error) {
	r, err := c.call(ctx, node, Request{Method: Wait, Body: EncodeWait(wait)})
	if err != nil {
		return transport.Advice{}, err
	}
	return decodeAdvice(r.Result)
}

func (c Carrier) call(ctx context.Context, node protocol.Node, request Request) (Reply, error) {
	body, err := c(ctx, node, request.Encode())
	if err != nil {
		return Reply{}, err
	}
	return receiveLast(ctx, body)
}

// receive reads a reply, and closes the body unless the reply says that another follows.
func receive(ctx context.Context, body io.ReadCloser) (Reply, error) {
	r, err := ReadReply(&meter{ctx: ctx, from: body})
	if err != nil {
		body.Close()
		return Reply{}, cmp.Or(ctx.Err(), err)
	}
	if r.Follows = r.Follows && r.Refusal == nil; !r.Follows {
		_, _ = body.Read(make([]byte, 1)) // a carrier that sees the end can use its connection again
		body.Close()
	}
	if r.Refusal != nil {
		return r, r.Refusal
	} else if r.Room != nil {
		transport.Offered(ctx, *r.Room)
	}
	return r, nil
}

func receiveLast(ctx context.Context, body io.ReadCloser) (Reply, error) {
	r, err := receive(ctx, body)
	if r.Follows {
		body.Close()
	}
	return r, err
}

// A meter tells the client how a reply is coming.
type meter struct {
	ctx             context.Context
	from            io.Reader
	came, announced int
}

func (m *meter) Read(into []byte) (int, error) {
	n, err := m.from.Read(into)
	if m.came += n; n > 0 {
		transport.Receiving(m.ctx, m.came, max(m.came, m.announced))
	}
	return n, err
}

// expect notes the size of the frame that has just begun.
func (m *meter) expect(bytes int64) { m.announced = m.came + int(min(bytes, MaxReplyBytes)) }
