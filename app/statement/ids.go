package statement

import (
	"fmt"

	"ferrowmere.coop/tallyline/protocol"
)

// ids gives each line the id by which an accounting program knows that it has booked the line already.
// Users' books hold these ids, so the way in which they are made must never change.
//
// An id has a digest of what the line says, because numbers and heights are used again after an accepted loss.
// A payment's id has no height, so it is the same if the payment is confirmed again after one.
type ids struct {
	height uint64
	seen   map[string]int // the ids of the transfers at that height
}

// next must be given all the lines of a block, in order.
func (x *ids) next(line *protocol.Line) string {
	if line.Device != 0 {
		return fmt.Sprintf("%d-%d-%x", line.Device, line.Seq, digest(line, line.Time))
	}
	if line.Height != x.height || x.seen == nil {
		x.height, x.seen = line.Height, map[string]int{}
	}
	id := fmt.Sprintf("t%d-%x", line.Height, digest(line, int64(line.Confirmed)))
	if x.seen[id]++; x.seen[id] > 1 { // One block can make the very same transfer twice.
		return fmt.Sprintf("%s-%d", id, x.seen[id])
	}
	return id
}

// digest leaves out the texts, since a later release may show them otherwise.
func digest(line *protocol.Line, when int64) []byte {
	sum := protocol.HashOf(fmt.Appendf(nil, "%s %d %d %d %d", string(line.Kind), uint32(line.From), uint32(line.To), int64(line.Amount), when))
	return sum[:6]
}
