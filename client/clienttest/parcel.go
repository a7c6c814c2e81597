package clienttest

import (
	"context"

	"ferrowmere.coop/tallyline/internal/node/depot"
	"ferrowmere.coop/tallyline/protocol"
)

// deliver takes one step with a parcel, by the nodes' own code. A node that is Idle only says that it has taken any but the last two.
func (n Nodes) deliver(ctx context.Context, node protocol.Node, raw []byte) ([]byte, error) {
	if err := n.reach(node); err != nil {
		return nil, err
	}
	d, err := protocol.DecodeDelivery(n.Committee.Founding.Ledger, raw)
	if err != nil {
		return nil, err
	}
	p, err := n.Committee.OpenParcel(&d.Envelope)
	if err != nil {
		return nil, err
	} else if n.Idle && d.Step < protocol.StepReply || d.Step == protocol.StepCheck && (n.Answer != nil || n.Confirm != nil) {
		return []byte(protocol.StepDone), nil
	}
	return depot.Take(ctx, counter{n, node}, d, p)
}

// A counter is one of the nodes, as a depot.Node.
type counter struct {
	nodes Nodes
	node  protocol.Node
}

func (n counter) Roster() *protocol.Roster { return n.nodes.Committee.Roster() }

func (n counter) Here() (protocol.PublicKey, protocol.Time) {
	return n.node.Key, n.nodes.Committee.Latest().Outcome.Time
}

func (n counter) Position(id protocol.DeviceID, key protocol.PublicKey) (tip, request uint64, known bool) {
	return n.nodes.Committee.Position(id, key)
}

func (n counter) overhear(command []byte) {
	if n.nodes.Overhear != nil {
		n.nodes.Overhear(command)
	}
}

func (n counter) Submit(_ context.Context, command []byte) ([]byte, error) {
	n.overhear(command)
	reply, err := n.nodes.submit(n.node, command, 0)
	return reply.Confirmation, err
}

func (n counter) HandIn(_ context.Context, commands [][]byte) error {
	for _, command := range commands {
		n.overhear(command)
		n.nodes.Committee.HandIn(command)
	}
	return nil
}

func (n counter) Compare(_ context.Context, command []byte) {
	n.overhear(command)
	n.nodes.Committee.Compare(command)
}

func (n counter) Answer(ctx context.Context, q *protocol.Query) ([]byte, error) {
	return n.nodes.read(ctx, n.node, q)
}
