package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// A sync's request also carries the device's first question, and the node answers that as soon as it has sent the confirmation.
// The answer is a shortcut and no more. If it does not come, or does not fit what the device goes on to ask, it asks as usual.

// mostEarlyReceipts may be asked about with a sync. A longer question would hold up the refill.
const mostEarlyReceipts = 200

// An early is the answer to such a question, on its way.
type early struct {
	node      protocol.Node
	query     protocol.Query
	handshake time.Duration
	receive   func(context.Context) ([]byte, error)
	hangUp    func()
	taken     atomic.Bool
}

type handshakeKey struct{}

// A rider is a question that goes with a command to each node that is tried. It keeps the first answer that is promised.
type rider struct {
	query  protocol.Query
	key    ed25519.PrivateKey
	answer atomic.Pointer[early]
}

// riderOf returns a request's rider, or nil.
func riderOf(r Request) *rider {
	if r.then == nil {
		return nil
	}
	return &rider{query: *r.then, key: r.key}
}

// submit is Transport.Submit. Call keep once the reply has been verified, or has failed to be.
func (r *rider) submit(ctx context.Context, c *Client, node protocol.Node, command []byte) (reply Reply, keep func(verified bool), err error) {
	visitor, ok := c.transport.(Visitor)
	if r == nil || !ok {
		reply, err = c.transport.Submit(ctx, node, command, c.Roster().Epoch())
		return reply, func(bool) {}, err
	}
	e, roster := &early{node: node, query: r.query}, c.Roster()
	e.handshake, _ = ctx.Value(handshakeKey{}).(time.Duration)
	e.query.Key, e.query.LongTexts, e.query.Node = protocol.PublicKeyOf(r.key), roster.Committee().Rules >= 2, node.Key
	e.query.Time = cmp.Or(c.ledgerTime(), e.query.Time)
	salt(&e.query, roster)
	lasting, hangUp := context.WithCancel(context.WithoutCancel(ctx))
	outlast := context.AfterFunc(ctx, hangUp)
	reply, err = visitor.Visit(lasting, node, command, protocol.SignQuery(roster.Ledger, r.key, e.query), roster.Epoch())
	e.receive, e.hangUp = reply.Answer, hangUp
	return reply, func(verified bool) {
		if !outlast() || !verified || e.receive == nil || !r.answer.CompareAndSwap(nil, e) {
			hangUp()
		}
	}, err
}

// alight returns the answer that is on its way, or nil. Any that is promised later is hung up on.
func (r *rider) alight() *early {
	if r == nil {
		return nil
	}
	return r.answer.Swap(new(early))
}

// fits reports whether the answer is to a request's question. It may yet prove too old.
func (e *early) fits(r Request) bool {
	if e == nil || r.Kind != Query {
		return false
	}
	q, asked := r.Query, &e.query
	q.Height, q.Key, q.LongTexts, q.Node, q.Time, q.Salt = asked.Height, asked.Key, asked.LongTexts, asked.Node, asked.Time, asked.Salt
	return bytes.Equal(q.Encode(protocol.Hash{}), asked.Encode(protocol.Hash{}))
}

// awaits reports whether the answer is still to be taken, from a node.
func (e *early) awaits(node protocol.Node) bool {
	return e != nil && e.node.Key == node.Key && !e.taken.Load()
}

func (e *early) take(ctx context.Context) ([]byte, error) {
	defer e.hangUp()
	defer context.AfterFunc(ctx, e.hangUp)()
	return e.receive(ctx)
}

// skip waits briefly for an answer that is of no use, since its connection is.
func (e *early) skip(ctx context.Context) {
	if e != nil && !e.taken.Swap(true) {
		ctx, cancel := context.WithTimeout(ctx, min(e.handshake+DefaultPatience, readAllowance))
		defer cancel()
		_, _ = e.take(ctx)
	}
}

// drop lets go of an answer.
func (e *early) drop() {
	if e != nil {
		e.hangUp()
	}
}

// readFrom returns a node's answer to a query. If that has come early, it sets q to the query that was sent.
func (r Reader) readFrom(ctx context.Context, node protocol.Node, q *protocol.Query) ([]byte, error) {
	if e := r.early; e.awaits(node) && !e.taken.Swap(true) {
		if raw, err := e.take(ctx); !isRefusal(err) {
			*q = e.query
			return raw, err
		}
	}
	return r.client.transport.Read(ctx, node, protocol.SignQuery(r.client.Roster().Ledger, r.key, *q))
}

func isRefusal(err error) bool { return (&reply[struct{}]{err: err}).refusal() != nil }

// firstQuestion returns the update that will follow a refill, or nil if it is too long to go with it.
func (x *exchange) firstQuestion() *protocol.Query {
	status, err := x.device.Status()
	if err != nil || status.Waiting > mostEarlyReceipts || status.Stopped != protocol.OK {
		return nil
	}
	kept, err := x.device.Unsettled()
	if err != nil {
		return nil
	}
	trial := &exchange{device: x.device, plan: x.plan, last: x.last}
	trial.begin(status, true)
	q, err := trial.question(bySpend(kept), true)
	if err != nil {
		return nil
	}
	q.Time = x.device.LedgerTime() // if that is wrong, it costs a round trip
	return &q
}
