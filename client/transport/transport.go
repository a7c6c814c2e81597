// Package transport has what passes between a client and a node in one call. It decides nothing, so both can import it.
// Package client gives the same things under the same names.
package transport

import (
	"context"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

const (
	// LongestCall keeps a call to wait shorter than the minute after which proxies and some browsers give up.
	LongestCall = 50 * time.Second
	// LongestRushWait is the longest that a node can ask a device to stay away.
	LongestRushWait = 48 * time.Second
)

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

// Room is one node's word on the hand-ins of the device that it has just answered. Nothing proves it.
type Room struct {
	PassedOver int           // how many of the query's hand-ins, from the last, the node had no room for
	Take       int           // how many it has room for now
	ComeBack   time.Duration // if that is none: when to ask again

	From protocol.Node // whose word it is, as the client notes; it is not sent
}

// Denies reports whether the node has no room.
func (r *Room) Denies() bool { return r != nil && (r.Take == 0 || r.PassedOver > 0) }

type (
	roomKey      struct{}
	receivingKey struct{}
)

// WithRoom returns a context under which Offered sets *heard.
func WithRoom(ctx context.Context, heard **Room) context.Context {
	return context.WithValue(ctx, roomKey{}, heard)
}

// Offered passes on the Room that came with an answer.
func Offered(ctx context.Context, room Room) {
	if heard, ok := ctx.Value(roomKey{}).(**Room); ok {
		*heard = &room
	}
}

// WithReceiving returns a context under which Receiving calls tell.
func WithReceiving(ctx context.Context, tell func(came, announced int)) context.Context {
	return context.WithValue(ctx, receivingKey{}, tell)
}

// Receiving tells how many bytes of a call's reply have come, and how many it is known to have.
func Receiving(ctx context.Context, came, announced int) {
	if tell, ok := ctx.Value(receivingKey{}).(func(came, announced int)); ok {
		tell(came, announced)
	}
}
