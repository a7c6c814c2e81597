package recovery

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// topicNomination carries a nomination with the signatures that its sender has gathered.
const topicNomination peer.Topic = "nomination"

// nominations gathers signatures for the histories that this node has voted for. It keeps no others
// unless they are complete, so that a liar cannot fill it.
type nominations struct {
	roster *protocol.Roster

	mu        sync.Mutex
	own       map[protocol.Hash]*protocol.Nomination
	complete  []byte        // the first complete nomination, encoded
	completed chan struct{} // closed once there is one
}

func newNominations(roster *protocol.Roster) *nominations {
	return &nominations{roster: roster, own: map[protocol.Hash]*protocol.Nomination{}, completed: make(chan struct{})}
}

// begin starts to gather signatures for a nomination, and reports whether it is new.
func (n *nominations) begin(m *protocol.Nomination) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	id := m.ID(n.roster.Ledger)
	if n.own[id] != nil {
		return false
	}
	n.own[id] = &protocol.Nomination{Handover: m.Handover, Archives: m.Archives}
	return true
}

// add takes a verified nomination.
func (n *nominations) add(m *protocol.Nomination) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if own := n.own[m.ID(n.roster.Ledger)]; own != nil {
		for _, signature := range m.Signatures {
			if !own.SignedBy(signature.Key) {
				own.Signatures = append(own.Signatures, signature)
			}
		}
		m = own
	}
	if n.complete == nil && m.Complete(n.roster.Committee()) {
		n.complete = m.Encode()
		close(n.completed)
	}
}

func (n *nominations) hear(_ peer.ID, message []byte) {
	if m, err := n.roster.VerifyNomination(message); err == nil {
		n.add(m)
	}
}

// gossip tells the peers what the node has, again and again, since they may have restarted.
func (n *nominations) gossip(ctx context.Context, mesh *peer.Mesh) error {
	mesh.Handle(topicNomination, n.hear)
	for throttle.Sleep(ctx, askEvery) == nil {
		for _, message := range n.messages() {
			mesh.Broadcast(topicNomination, message)
		}
	}
	return ctx.Err()
}

func (n *nominations) messages() (messages [][]byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.complete != nil {
		return [][]byte{n.complete}
	}
	for _, m := range n.own {
		messages = append(messages, m.Encode())
	}
	slices.SortFunc(messages, bytes.Compare) // so that a simulation repeats
	return messages
}
