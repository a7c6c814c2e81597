package peer

import (
	"slices"
	"time"
)

// KeepSpares dials ahead of need one link for calls on each of some topics to each far peer, and closes the spares of
// other topics. A call that must dial takes three round trips, where one would do, and a call that is given up ends
// its link. It leaves alone a peer to which no link at all is connected. Call it often, to replace those that are used.
func (m *Mesh) KeepSpares(topics ...Topic) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for r, link := range m.spares {
		if !slices.Contains(topics, r.topic) || link.Err() != nil && time.Since(link.opened) > reopenAfter {
			link.Close()
			delete(m.spares, r)
		}
	}
	for id := range m.addresses {
		for _, topic := range topics {
			if r := (route{id, topic}); m.spares[r] == nil && m.carrying[id] > 0 && m.dials[id].trip > nearTrip {
				m.spares[r] = m.dial(r, 0)
			}
		}
	}
}
