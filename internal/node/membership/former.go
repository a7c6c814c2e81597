package membership

import (
	"reflect"

	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

// formerPeers is the committee that a node last took part in. It says only whom to ask: handovers are verified as ever.
type formerPeers struct {
	Epoch uint32       `json:"epoch"`
	Nodes []formerPeer `json:"nodes"`
}

type formerPeer struct {
	Key  protocol.PublicKey `json:"key"`
	Peer string             `json:"peer"`
}

// loadFormerPeers returns nil if the file is missing or damaged.
func loadFormerPeers(folder *home.Home) *formerPeers {
	former := new(formerPeers)
	if home.ReadJSON(folder.PeersFile(), former) != nil || len(former.Nodes) == 0 {
		return nil
	}
	return former
}

func (f *formerPeers) committee() *protocol.Committee {
	committee := new(protocol.Committee)
	for _, node := range f.Nodes {
		committee.Nodes = append(committee.Nodes, protocol.Node{Key: node.Key})
	}
	return committee
}

// addFormerPeers adds them to the node's peers. Until it has caught up, the later epoch's address counts.
func (m *Membership) addFormerPeers(addresses map[peer.ID]string, epoch uint32) {
	if former := m.former.Load(); former != nil {
		for _, node := range former.Nodes {
			if id := peer.ID(node.Key); former.Epoch > epoch && !m.caughtUp.Load() || addresses[id] == "" {
				addresses[id] = m.dialled(node.Peer)
			}
		}
	}
}

// NoteCaughtUp remembers the present committee, in place of the former one. If that was of a later epoch, its nodes
// stay peers: they may be the only ones who know that this epoch is over.
func (m *Membership) NoteCaughtUp() {
	m.following <- struct{}{}
	defer func() { <-m.following }()
	roster := m.Roster()
	present := &formerPeers{Epoch: roster.Epoch()}
	for _, node := range roster.Committee().Nodes {
		present.Nodes = append(present.Nodes, formerPeer{node.Key, node.Peer})
	}
	former, first := m.former.Load(), !m.caughtUp.Swap(true)
	later := former != nil && former.Epoch > present.Epoch
	if !later {
		m.former.Store(nil)
	}
	if former != nil && (first || !later) && !reflect.DeepEqual(former, present) {
		m.linkPeers()
	}
	if present.Epoch == 0 || reflect.DeepEqual(loadFormerPeers(m.home), present) { // The charter names the first.
		return
	}
	if err := home.WriteJSON(m.home.PeersFile(), present); err != nil {
		m.log.Warn("cannot note the node's peers; if its data is lost, it may need seeds", "error", err)
	}
}
