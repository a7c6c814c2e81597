package client

import "ferrowmere.coop/tallyline/protocol"

// leastTake keeps a liar from spinning a visit out, by asking for one hand-in at a time.
const leastTake = 4

// hearRoom notes what the node that has just answered said of its room, which may be nothing.
func (x *exchange) hearRoom(room *Room) {
	if x.room = room; room.Denies() {
		x.deniers = append(x.deniers[max(0, len(x.deniers)-x.device.Roster().Committee().F()):], room.From)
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
	case x.room.Denies():
		return 0
	}
	return min(max(x.room.Take, leastTake), protocol.MaxHandIns)
}
