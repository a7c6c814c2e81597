package peer

import "time"

const (
	// redialAfter is the least time between two attempts to reach a peer on one topic.
	redialAfter = 200 * time.Millisecond
	// reopenAfter is the same while there is nothing to send.
	reopenAfter = time.Second
)

// Open dials ahead of need those links for Send that do not stand. It sends nothing on them, and leaves alone a peer
// to which no link at all is connected. It may be called often.
func (m *Mesh) Open(to ID, topics ...Topic) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, topic := range topics {
		r := route{to, topic}
		if last := m.senders[r]; m.carrying[to] > 0 && (last == nil || last.Err() != nil && time.Since(last.opened) > reopenAfter) {
			m.senders[r] = m.dial(r, 0)
		}
	}
}

// Send queues a message for the peer's handler of topic, and never waits. Messages arrive in order,
// but are lost if the peer is away or far behind: whatever matters must be sent again.
func (m *Mesh) Send(to ID, topic Topic, message []byte) {
	m.sender(route{to, topic}).Send(message)
}

// SendAndWait is Send, but returns only once the message has left or is lost. It is for one goroutine at a time, for
// each peer and topic.
func (m *Mesh) SendAndWait(to ID, topic Topic, message []byte) {
	if link := m.sender(route{to, topic}); link.Send(message) {
		_ = link.Drain()
	}
}

// SendIfClear is Send, unless the link is behind with earlier messages. It reports whether it took this one.
func (m *Mesh) SendIfClear(to ID, topic Topic, message []byte) bool {
	link := m.sender(route{to, topic})
	return link.queued.Load() == 0 && link.Send(message)
}

// SetLinger sets how long senders of many small messages should gather them, so that they share a write.
func (m *Mesh) SetLinger(linger time.Duration) { m.linger.Store(int64(linger)) }

// Linger returns that time.
func (m *Mesh) Linger() time.Duration { return time.Duration(m.linger.Load()) }

// Broadcast sends a message to every peer.
func (m *Mesh) Broadcast(topic Topic, message []byte) {
	for _, id := range m.Peers() {
		m.Send(id, topic, message)
	}
}

// Handle passes each message on topic to handle, which may keep it. Different peers' messages are
// handled at the same time; a slow handler holds up only that peer on that topic.
func (m *Mesh) Handle(topic Topic, handle func(from ID, message []byte)) {
	m.Accept(topic, func(link *Link) {
		for {
			message, err := link.Receive(m.ctx)
			if err != nil {
				return
			}
			handle(link.Peer, message)
		}
	})
}

func (m *Mesh) sender(to route) *Link {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch last := m.senders[to]; {
	case last == nil:
		m.senders[to] = m.dial(to, 0)
	case last.Err() != nil && time.Since(last.opened) < 2*redialAfter:
		m.senders[to] = m.dial(to, redialAfter)
	case last.Err() != nil:
		m.senders[to] = m.dial(to, 0)
	}
	return m.senders[to]
}
