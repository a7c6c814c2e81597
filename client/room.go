package client

import (
	"context"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// Room is one node's word on the hand-ins of the device that it has just answered. Nothing proves it.
type Room struct {
	PassedOver int           // how many of the query's hand-ins, from the last, the node had no room for
	Take       int           // how many it has room for now
	ComeBack   time.Duration // if that is none: when to ask again

	node protocol.Node // whose word it is
}

type roomKey struct{}

// Offered is for a Transport to pass on the Room that came with an answer.
func Offered(ctx context.Context, room Room) {
	if heard, ok := ctx.Value(roomKey{}).(**Room); ok {
		*heard = &room
	}
}

// denies reports whether the node has no room.
func (r *Room) denies() bool { return r != nil && (r.Take == 0 || r.PassedOver > 0) }

// leastTake keeps a liar from spinning a visit out, by asking for one hand-in at a time.
const leastTake = 4

// hearRoom notes what the node that has just answered said of its room, which may be nothing.
func (x *exchange) hearRoom(room *Room) {
	if x.room = room; room.denies() {
		x.deniers = append(x.deniers[max(0, len(x.deniers)-x.device.Roster().Committee().F()):], room.node)
	}
}

// isShortOfRoom reports whether the device has been denied room f+1 times. After each, it asks the nodes that did that last.
func (x *exchange) isShortOfRoom() bool { return len(x.deniers) > x.device.Roster().Committee().F() }

// mayTake is how many hand-ins the next query may carry. On a quiet day a liar could use its room to hold receipts up. So the room
// counts only if f+1 nodes have signed that there is a rush, or have each had none. Until then the device tries the next node.
func (x *exchange) mayTake() int {
	switch {
	case x.room == nil || x.plan.Why == Urgent || !x.rush && !x.isShortOfRoom():
		return protocol.MaxHandIns
	case x.room.denies():
		return 0
	}
	return min(max(x.room.Take, leastTake), protocol.MaxHandIns)
}
