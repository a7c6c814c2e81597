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
	// Read sends a signed query, and returns the encoded answer.
	Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error)
	// Status asks how far the node has got.
	Status(ctx context.Context, node protocol.Node, epoch uint32) (Status, error)
}

// A Reply is what a node says to a command, encoded and not yet verified.
type Reply struct {
	Confirmation []byte
	Handovers    [][]byte
}

// A Status is what a node says of itself, encoded and not yet verified.
type Status struct {
	Certificate []byte // its highest; empty before the first
	Handovers   [][]byte
	Health      string // a JSON object, which nothing proves
}
