package peer

import (
	"maps"
	"slices"
)

// SetMirrors names machines that can be called, and that may call on some topics only. They are not peers: nothing is
// broadcast to them, and SetPeers leaves them as they are.
func (m *Mesh) SetMirrors(addresses map[ID]string, topics ...Topic) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.mirrors, m.mirrorTopics = addresses, topics
}

// Mirrors lists them, in no particular order.
func (m *Mesh) Mirrors() []ID {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(m.mirrors)), func(id ID) bool { return !m.isMirror(id) })
}

// isMirror needs the lock held.
func (m *Mesh) isMirror(id ID) bool {
	_, named := m.mirrors[id]
	_, isPeer := m.addresses[id]
	return named && !isPeer
}
