// Package clienttest connects a client to the real ledger in the same process,
// with no sockets, no disk and no consensus.
package clienttest

import (
	"context"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// Nodes is a client.Transport to a committee's nodes. With only Committee set,
// they are honest and answer at once.
type Nodes struct {
	Committee *ledgertest.Committee

	// Link, if set, carries each call. It may take its time, and lose the
	// message before it calls deliver, or the reply after.
	Link func(ctx context.Context, node protocol.Node, message []byte, deliver func()) error
	// Overhear, if set, is shown each command that is sent, whether or not it arrives.
	Overhear func(command []byte)
	// Faulty, if set, picks the nodes that the Fault applies to. Otherwise all have it.
	Faulty func(protocol.Node) bool
	Fault
}

// A Fault is how a node fails or lies. The zero Fault is none.
// Set a field to test a client against that fault.
type Fault struct {
	Down    error                        // what it says to everything
	Lenient bool                         // it passes over a fork below the tip
	Idle    bool                         // it passes over the hand-ins that come with a query
	Crowded bool                         // it says that refills are waiting
	Room    *client.Room                 // what it says of its room, if some receipts are open; it passes over the hand-ins beyond Take
	Alone   bool                         // it signs an answer with its accomplices only
	Confirm func(*protocol.Confirmation) // alters what it confirms
	Answer  func(*protocol.View)         // alters what it then signs
	Show    *protocol.Certificate        // what it shows as its newest
}

// carry takes one call to a node, and brings back what serve makes of it.
func carry[T any](ctx context.Context, n Nodes, node protocol.Node, message []byte, serve func(Nodes) (T, error)) (reply T, err error) {
	if n.Faulty != nil && !n.Faulty(node) {
		n.Fault = Fault{}
	}
	if n.Link == nil {
		return serve(n)
	}
	if lost := n.Link(ctx, node, message, func() { reply, err = serve(n) }); lost != nil {
		return *new(T), lost
	}
	return reply, err
}

// Connect implements client.Transport. It returns at once, as if a connection over a middling link were open.
func (Nodes) Connect(context.Context, protocol.Node) (time.Duration, error) {
	return 300 * time.Millisecond, nil
}

// Submit implements client.Transport.
func (n Nodes) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (client.Reply, error) {
	if n.Overhear != nil {
		n.Overhear(command)
	}
	return carry(ctx, n, node, command, func(n Nodes) (client.Reply, error) { return n.submit(node, command, epoch) })
}

// Read implements client.Transport.
func (n Nodes) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	if protocol.IsDelivery(query) {
		return carry(ctx, n, node, query, func(n Nodes) ([]byte, error) { return n.deliver(ctx, node, query) })
	}
	q, err := protocol.VerifyQuery(n.Committee.Founding.Ledger, query)
	if err != nil {
		return nil, err
	}
	for _, command := range q.HandIns {
		if n.Overhear != nil {
			n.Overhear(command)
		}
	}
	return carry(ctx, n, node, query, func(n Nodes) ([]byte, error) { return n.read(ctx, node, q) })
}

// Status implements client.Transport.
func (n Nodes) Status(ctx context.Context, node protocol.Node, epoch uint32) (client.Status, error) {
	return carry(ctx, n, node, nil, func(n Nodes) (client.Status, error) {
		if n.Show == nil {
			n.Show = new(n.Committee.Latest())
		}
		return client.Status{Certificate: n.Show.Encode(), Handovers: n.handovers(epoch)}, n.reach(node)
	})
}

// Wait implements client.Transport. The node looks once a second whether the wait is over.
func (n Nodes) Wait(ctx context.Context, node protocol.Node, wait client.Wait) (client.Advice, error) {
	q, err := protocol.VerifyQuery(n.Committee.Founding.Ledger, wait.Query)
	if err != nil {
		return client.Advice{}, err
	}
	return carry(ctx, n, node, wait.Query, func(n Nodes) (advice client.Advice, _ error) {
		if err := n.reach(node); err != nil {
			return advice, err
		}
		advice.Word = client.ReadNow
		for began := time.Now(); !n.hasNews(*q); {
			if left := min(wait.For, client.LongestCall) - time.Since(began); left <= 0 || throttle.Sleep(ctx, min(left, time.Second)) != nil {
				advice.Word = client.NotYet
				break
			}
		}
		return advice, ctx.Err()
	})
}

func (n Nodes) hasNews(q protocol.Query) bool {
	q.Height = n.Committee.Height()
	view, err := n.Committee.View(&q)
	return err == nil && view.Statement != nil && len(view.Statement.Entries) > 0
}

func (n Nodes) reach(node protocol.Node) error {
	if n.Committee.Key(node) == nil {
		return protocol.Errorf(protocol.Unavailable, "this node has retired")
	}
	return n.Down
}

func (n Nodes) handovers(epoch uint32) (list [][]byte) {
	for _, h := range n.Committee.Roster().HandoversSince(epoch) {
		list = append(list, h.Encode())
	}
	return list
}

func (n Nodes) submit(node protocol.Node, command []byte, epoch uint32) (client.Reply, error) {
	if err := n.reach(node); err != nil {
		return client.Reply{Handovers: n.handovers(epoch)}, err
	}
	f, err := n.Committee.Submit(command)
	if err != nil {
		return client.Reply{}, err
	}
	if !n.Lenient {
		n.Committee.Accuse(command)
	}
	if n.Confirm != nil {
		if f, err = protocol.DecodeConfirmation(f.Encode()); err != nil { // a copy, to alter
			return client.Reply{}, err
		}
		n.Confirm(f)
	}
	return client.Reply{Confirmation: f.Encode(), Handovers: n.handovers(epoch), Crowded: n.Crowded}, nil
}

func (n Nodes) read(ctx context.Context, node protocol.Node, q *protocol.Query) ([]byte, error) {
	if err := n.reach(node); err != nil {
		return nil, err
	}
	taken := q.HandIns
	if n.Room != nil {
		taken = taken[:min(len(taken), n.Room.Take)]
	}
	for _, command := range taken {
		if !n.Idle {
			n.Committee.HandIn(command)
		}
	}
	view, err := n.Committee.View(q)
	if err != nil {
		return nil, err
	}
	if n.Room != nil && slices.ContainsFunc(view.Spends, func(s protocol.SpendView) bool { return !s.Confirmed }) {
		client.Offered(ctx, client.Room{PassedOver: len(q.HandIns) - len(taken), Take: n.Room.Take, ComeBack: n.Room.ComeBack})
	}
	truth := q.Body(view)
	if n.Answer != nil {
		n.Answer(view)
	}
	return n.Sign(q, truth, q.Body(view)), nil
}

// Sign returns an answer with as many signatures as the query needs. Faulty nodes sign what is said, and the others only the truth.
func (n Nodes) Sign(q *protocol.Query, truth, said []byte) []byte {
	roster, answer := n.Committee.Roster(), protocol.Answer{Body: said}
	for i, node := range roster.Committee().Nodes {
		if q.Alone && node.Key != q.Node || !q.Alone && i > roster.Committee().F() {
			continue
		}
		body := truth
		if n.Faulty == nil || n.Faulty(node) {
			body = said
		} else if n.Alone {
			continue
		}
		if key := n.Committee.Key(node); key != nil { // A call that its client has given up may outlast a handover.
			answer.Votes = append(answer.Votes, protocol.Vote{Node: i, Signature: roster.AnswerMessage(q, body).Sign(key)})
		}
	}
	return answer.Encode()
}
