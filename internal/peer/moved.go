package peer

// SetAddresses gives a peer that may have moved two addresses, until the next SetPeers. It is dialled at one until that fails,
// and then at the other.
func (m *Mesh) SetAddresses(id ID, old, moved string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	inUse, known := m.addresses[id]
	if !known {
		return
	} else if m.others == nil {
		m.others = map[ID]string{}
	}
	if inUse == moved {
		m.others[id] = old
	} else {
		m.addresses[id], m.others[id] = old, moved
	}
}
