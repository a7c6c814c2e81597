// Package client carries out a member's workflows, such as a sync, a payment or an enrolment, for the command line
// and the wallet alike. It sends commands and queries to the committee, and believes only what enough nodes have signed.
package client

import (
	"context"
	"time"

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

// A Reply is what a node says to a command, encoded and not yet verified.
type Reply struct {
	Confirmation []byte
	Handovers    [][]byte
	Crowded      bool // refills are waiting at the node, so reads should
	// Answer, if set, returns what Read would have for a visit's query. Its context is only for Receiving and Offered.
	Answer func(context.Context) ([]byte, error)
}

// A Status is what a node says of itself, encoded and not yet verified.
type Status struct {
	Certificate []byte // its highest; empty before the first
	Handovers   [][]byte
	Health      string // a JSON object, which nothing proves
}

// A Wait asks a node to say when the caller's statement has news.
type Wait struct {
	Query []byte        // a signed update query, which proves the caller's key and says what would be news to it
	For   time.Duration // how long the caller can wait; the node replies by then, or after LongestCall
}

// Advice is what a node says to a Wait. Nothing proves it.
type Advice struct{ Word Word }

// A Word is how a wait has ended.
type Word byte

const (
	NoSeat Word = iota // the node has no room for the caller to wait
	NotYet             // the time is up
	ReadNow
)
