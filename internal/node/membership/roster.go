// Package membership knows which nodes make up the committee, and carries out changes to it.
//
//	roster.go     the handovers that a node has followed, and its links to the peers that they name
//	former.go     a node that has lost its data still knows whom to ask
//	rival.go      a node gives up a handover that was lost in a rollback
//	clearance.go  2f+1 present nodes must clear an order to change the committee
//	probe.go      each of them first checks that the new nodes are ready
package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/replica"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/protocol"
)

var handoversFormat = disk.Format{Magic: "TLYhands", Version: 1}

// A Membership holds the roster as one node knows it, and keeps the node linked to the peers that it names.
type Membership struct {
	home    *home.Home
	key     protocol.PublicKey
	replica *replica.Replica
	log     *slog.Logger

	roster    atomic.Pointer[protocol.Roster]
	former    atomic.Pointer[formerPeers] // nil once the node has caught up with their epoch
	caughtUp  atomic.Bool
	following chan struct{} // one goroutine at a time changes the roster

	// term ends when the node has turned to a later roster's peers. It is used while following is held.
	term    context.Context
	endTerm context.CancelFunc

	// Set by Connect.
	mesh   *peer.Mesh
	peers  *catchup.Peers
	server *catchup.Server
}

// New starts from the roster that LoadRoster read.
func New(folder *home.Home, roster *protocol.Roster, r *replica.Replica, log *slog.Logger) *Membership {
	m := &Membership{home: folder, key: folder.PublicKey(), replica: r, log: log, following: make(chan struct{}, 1)}
	m.term, m.endTerm = context.WithCancel(context.Background())
	m.roster.Store(roster)
	m.former.Store(loadFormerPeers(folder))
	return m
}

// Connect links the node to its peers. It must come before Follow, Certify and Hear.
func (m *Membership) Connect(mesh *peer.Mesh, peers *catchup.Peers, server *catchup.Server) {
	m.mesh, m.peers, m.server = mesh, peers, server
	m.linkPeers()
}

// Roster returns the charter with all the handovers that the node has learnt of.
func (m *Membership) Roster() *protocol.Roster { return m.roster.Load() }

// Verifier returns the verifier for an epoch's new commands. It fails if the node does not know
// that epoch yet, lacks one of its secrets, or is a build that does not support its rules.
func (m *Membership) Verifier(epoch uint32) (protocol.Verifier, error) {
	roster := m.Roster()
	return roster.Verifiers(roster.Secrets(m.home.BoxSecret()))(epoch)
}

// Handovers returns the encoded handovers that lead on from an epoch.
func (m *Membership) Handovers(epoch uint32) [][]byte { return encodeHandovers(m.Roster(), epoch) }

func encodeHandovers(roster *protocol.Roster, epoch uint32) (encoded [][]byte) {
	for _, handover := range roster.HandoversSince(epoch) {
		encoded = append(encoded, handover.Encode())
	}
	return encoded
}

// LoadRoster reads a folder's charter and saved handovers. If the handovers are missing or
// damaged, the peers will supply them again.
func LoadRoster(folder *home.Home) (*protocol.Roster, error) {
	roster, err := folder.Roster()
	if err != nil {
		return nil, err
	}
	return FollowSaved(roster, folder)
}

// FollowSaved is LoadRoster for one who has a charter from elsewhere.
func FollowSaved(roster *protocol.Roster, folder *home.Home) (*protocol.Roster, error) {
	packed, err := handoversFormat.ReadFile(disk.OS, folder.HandoversFile())
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrDamaged) {
		return roster, nil
	} else if err != nil {
		return nil, err
	}
	handovers, err := catchup.Unpack(packed)
	if err != nil {
		return nil, err
	}
	return catchup.Follow(roster, handovers)
}

// SaveHandovers durably replaces those in a folder.
func SaveHandovers(folder *home.Home, roster *protocol.Roster) error {
	return handoversFormat.WriteFile(disk.OS, folder.HandoversFile(), catchup.Pack(encodeHandovers(roster, 0)))
}

// CopyHandovers adds to a copy of a node's folder the handovers that it lacks, and never takes any away.
// Together the two must have those that lead to an epoch.
func CopyHandovers(source, target *home.Home, epoch uint32) error {
	theirs, err := LoadRoster(source)
	if err != nil {
		return err
	}
	ours, err := LoadRoster(target)
	if err != nil {
		return err
	}
	if shared := min(ours.Epoch(), theirs.Epoch()); ours.EpochID(shared) != theirs.EpochID(shared) {
		return protocol.Errorf("file_exists", "%s has the handovers of another history, so it is left as it is; choose a new folder", target.Dir)
	} else if max(ours.Epoch(), theirs.Epoch()) < epoch {
		return fmt.Errorf("%s is damaged or missing; start the node again, so that it fetches the handovers from its peers", source.HandoversFile())
	} else if theirs.Epoch() == shared {
		return nil
	}
	return SaveHandovers(target, theirs)
}

// Follow takes in handovers, durably, and links the node to its new peers.
func (m *Membership) Follow(handovers ...protocol.Confirmation) error {
	m.following <- struct{}{}
	defer func() { <-m.following }()
	known := m.Roster()
	roster, err := known.Follow(handovers...)
	if err != nil || roster.Epoch() == known.Epoch() {
		return err
	}
	if err := SaveHandovers(m.home, roster); err != nil {
		return err
	}
	m.roster.Store(roster)
	m.linkPeers()
	m.endTerm()
	m.term, m.endTerm = context.WithCancel(context.Background())
	m.server.Announce()
	m.log.Info("a new committee", "epoch", roster.Epoch(), "nodes", len(roster.Committee().Nodes), "rules", roster.Committee().Rules)
	return nil
}

// Certify takes a verified certificate, from wherever it came. A node stops voting for a block once
// it has the certificate, so if the block ends an epoch, the handover is saved first: there
// may be no other node that can tell of it.
func (m *Membership) Certify(certificate *protocol.Certificate) error {
	if certificate == nil {
		return nil
	}
	if handover := m.replica.Handover(certificate); handover != nil {
		if err := m.Follow(*handover); err != nil {
			return err
		}
	}
	defer m.server.Announce()
	return m.replica.Certify(certificate)
}

// linkPeers links the node to the newest committee, and to the one before: its
// nodes may hold the only copies of its last blocks, or not know that it ended.
func (m *Membership) linkPeers() {
	roster, config := m.Roster(), m.home.Config
	addresses := map[peer.ID]string{}
	for epoch := max(roster.Epoch(), 1) - 1; epoch <= roster.Epoch(); epoch++ {
		for _, node := range roster.CommitteeOf(epoch).Nodes {
			addresses[peer.ID(node.Key)] = m.dialled(node.Peer)
		}
	}
	m.addFormerPeers(addresses, roster.Epoch())
	seeds := map[peer.ID]string{}
	for key, address := range config.Seeds {
		seeds[peer.ID(key)] = address
	}
	m.mesh.SetPeersAndSeeds(addresses, seeds)
	m.mesh.SetCommittee(ChainOf(roster).Nodes)
}

// invite lets the nodes of a proposed committee fetch the archive, until the next handover at the latest. A session
// outlasts its handover for a moment, in which a node that has just been removed could show an earlier order that names it.
// A present node that the committee moves is called at its new address too, since the handover may need its vote.
func (m *Membership) invite(next *protocol.Committee, duration time.Duration) {
	m.following <- struct{}{}
	defer func() { <-m.following }()
	if present := m.Roster().Committee(); next.Epoch > present.Epoch {
		for _, node := range next.Nodes {
			m.mesh.Invite(peer.ID(node.Key), duration)
			if i := present.Index(node.Key); i >= 0 && present.Nodes[i].Peer != node.Peer {
				m.mesh.SetAddresses(peer.ID(node.Key), m.dialled(present.Nodes[i].Peer), m.dialled(node.Peer))
			}
		}
	}
}

// dialled returns where this node reaches an address that a committee names.
func (m *Membership) dialled(address string) string {
	return cmp.Or(m.home.Config.Dial[address], address)
}

// Seated reports whether the node is in the newest committee.
func (m *Membership) Seated() bool { return m.Roster().Committee().Index(m.key) >= 0 }

// Outside reports whether the node has retired, or has yet to be given a seat. One that was emptied
// may have forgotten the handover that seated it, but it remembers its peers.
func (m *Membership) Outside() bool { return m.Retired() || !m.Seated() && m.former.Load() == nil }

// Retired reports whether the node was in an earlier committee and is not in the newest.
func (m *Membership) Retired() bool {
	roster := m.Roster()
	seated := func(epoch uint32) bool { return roster.CommitteeOf(epoch).Index(m.key) >= 0 }
	for epoch := range roster.Epoch() {
		if seated(epoch) {
			return !seated(roster.Epoch())
		}
	}
	return false
}

// Hear listens to the peers until done is satisfied, or until there is a handover that known lacks, which it follows.
// The node may learn of that elsewhere, as from a mirror, and the peers that known names may all be gone.
func (m *Membership) Hear(ctx context.Context, known *protocol.Roster, done func(catchup.News) bool) (catchup.News, error) {
	listening, stop := context.WithCancel(ctx)
	defer stop()
	m.following <- struct{}{}
	defer context.AfterFunc(m.term, stop)()
	if m.Roster().Epoch() > known.Epoch() {
		stop()
	}
	<-m.following
	news := m.peers.Listen(listening, known, done)
	if latest := m.Roster(); news.Roster.Epoch() == known.Epoch() && latest.Epoch() > known.Epoch() {
		news.Roster, news.Enough = latest, false
	}
	return news, cmp.Or(m.Follow(news.Roster.HandoversSince(known.Epoch())...), ctx.Err())
}

// NameOf is a node's name in the last committee that it was in.
func (m *Membership) NameOf(id peer.ID) string {
	if id == (peer.ID{}) {
		return "unknown"
	}
	roster, name := m.Roster(), id.String()
	for epoch := range roster.Epoch() + 1 {
		if i := roster.CommitteeOf(epoch).Index(protocol.PublicKey(id)); i >= 0 {
			name = roster.CommitteeOf(epoch).Nodes[i].Name
		}
	}
	return name
}

// PeersWho names the other nodes of the committee for which something holds.
func (m *Membership) PeersWho(holds func(peer.ID) bool) (names []string) {
	for _, node := range m.Roster().Committee().Nodes {
		if node.Key != m.key && holds(peer.ID(node.Key)) {
			names = append(names, node.Name)
		}
	}
	return names
}

// ChainOf describes a roster's newest committee to the engine.
func ChainOf(roster *protocol.Roster) consensus.Chain {
	chain := consensus.Chain{ID: roster.EpochID(roster.Epoch()), Epoch: uint64(roster.Epoch()), First: 1, Start: roster.Charter.Founded.Std()}
	if handovers := roster.HandoversSince(0); len(handovers) > 0 {
		last := handovers[len(handovers)-1].Outcome
		chain.First, chain.Start = last.Height+1, last.Time.Std()
	}
	for _, node := range roster.Committee().Nodes {
		chain.Nodes = append(chain.Nodes, peer.ID(node.Key))
	}
	return chain
}
