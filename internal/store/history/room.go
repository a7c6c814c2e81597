package history

import (
	"unsafe"

	"ferrowmere.coop/tallyline/protocol"
)

// A Room is the memory that an answer's lines and their texts lie in. A node encodes each answer and
// then uses its room again, since they would otherwise be most of its garbage. The zero Room is empty.
type Room struct {
	told, page []protocol.Line
	bytes      []byte
}

// mostRoomBytes is enough for the texts of a sync's update.
const mostRoomBytes = 64 << 10

// Clear makes the room ready for another answer. Nothing of the last may be used afterwards, not even its strings.
func (m *Room) Clear() { m.bytes = m.bytes[:0] }

// spare returns an empty slice with space for size bytes, which stay the caller's once it has called keep.
func (m *Room) spare(size int) []byte {
	if cap(m.bytes)-len(m.bytes) < size {
		m.bytes = make([]byte, 0, max(size, min(2*cap(m.bytes), mostRoomBytes), 1<<10))
	}
	return m.bytes[len(m.bytes):]
}

// keep takes what was appended to the result of spare.
func (m *Room) keep(b []byte) { m.bytes = m.bytes[:min(len(m.bytes)+len(b), cap(m.bytes))] }

func (m *Room) clone(b []byte) []byte {
	b = append(m.spare(len(b)), b...)
	m.keep(b)
	return b
}

func (m *Room) text(b []byte) string {
	if len(b) == 0 {
		return ""
	}
	return unsafe.String(&m.clone(b)[0], len(b))
}
