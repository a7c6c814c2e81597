// Package client carries out a member's workflows, such as a sync, a payment or an enrolment, for the command line
// and the wallet alike. It sends commands and queries to the committee, and believes only what enough nodes have signed.
package client

import (
	"context"
	"time"

	"ferrowmere.coop/tallyline/client/transport"
	"ferrowmere.coop/tallyline/protocol"
)

// A Transport carries one call to one node. It verifies nothing and never
// retries. It must be safe for concurrent use, and return soon after ctx ends.
//
// A node's refusal comes back as a *protocol.Error. Any other error means that
// the node could not be reached. epoch is the newest that the caller knows.
type Transport interface {
	// Connect returns once a call to the node could leave at once, and says how
	// long that connection's handshake took. Other calls connect if they need to.
	Connect(ctx context.Context, node protocol.Node) (handshake time.Duration, err error)
	// Submit sends a command. With a refusal, it still returns the handovers
	// that came with it: that is how a retired node points to its successors.
	Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (Reply, error)
	// Read sends a signed query, and returns the encoded answer. If the node says what room it has, that goes to Offered.
	Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error)
	// Status asks how far the node has got.
	Status(ctx context.Context, node protocol.Node, epoch uint32) (Status, error)
	// Wait asks the node to say when the caller should read. It may take as long as wait.For.
	Wait(ctx context.Context, node protocol.Node, wait Wait) (Advice, error)
}

// A Visitor is a Transport that can send a signed query with a command, which saves a round trip.
type Visitor interface {
	// Visit is Submit. If the node goes on to answer the query, the reply has an Answer, and the call lasts until that returns or ctx ends.
	Visit(ctx context.Context, node protocol.Node, command, query []byte, epoch uint32) (Reply, error)
}

// Visit uses a transport's Visit if it has one, and otherwise its Submit.
func Visit(ctx context.Context, t Transport, node protocol.Node, command, query []byte, epoch uint32) (Reply, error) {
	if v, ok := t.(Visitor); ok {
		return v.Visit(ctx, node, command, query, epoch)
	}
	return t.Submit(ctx, node, command, epoch)
}

// What a Transport takes and returns.
type (
	Reply  = transport.Reply
	Status = transport.Status
	Wait   = transport.Wait
	Advice = transport.Advice
	Word   = transport.Word
	Room   = transport.Room
)

// How a wait ends, and how long a node may keep a device waiting or away.
const (
	NoSeat, NotYet, ReadNow      = transport.NoSeat, transport.NotYet, transport.ReadNow
	LongestCall, LongestRushWait = transport.LongestCall, transport.LongestRushWait
)

// Offered is for a Transport to pass on the Room that came with an answer.
func Offered(ctx context.Context, room Room) { transport.Offered(ctx, room) }

// Receiving is for a Transport to tell how many bytes of a call's reply have come, and how many it is known to have.
func Receiving(ctx context.Context, came, announced int) { transport.Receiving(ctx, came, announced) }
