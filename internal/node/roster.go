package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/protocol"
)

var handoversFormat = disk.Format{Magic: "TLYhands", Version: 1}

// Roster returns the charter with all the handovers that the node has learnt of.
func (n *Node) Roster() *protocol.Roster { return n.roster.Load() }

// Handovers returns the encoded handovers that lead on from an epoch.
func (n *Node) Handovers(epoch uint32) [][]byte { return encodeHandovers(n.Roster(), epoch) }

func encodeHandovers(roster *protocol.Roster, epoch uint32) (encoded [][]byte) {
	for _, handover := range roster.HandoversSince(epoch) {
		encoded = append(encoded, handover.Encode())
	}
	return encoded
}

// LoadRoster reads a folder's charter and saved handovers. If those are lost or
// damaged, the peers will supply them again.
func LoadRoster(folder *home.Home) (*protocol.Roster, error) {
	roster, err := folder.Roster()
	if err != nil {
		return nil, err
	}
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

// follow takes in handovers, durably, and links the node to its new peers.
func (n *Node) follow(handovers ...protocol.Confirmation) error {
	n.following <- struct{}{}
	defer func() { <-n.following }()
	known := n.Roster()
	roster, err := known.Follow(handovers...)
	if err != nil || roster.Epoch() == known.Epoch() {
		return err
	}
	if err := handoversFormat.WriteFile(disk.OS, n.home.HandoversFile(), catchup.Pack(encodeHandovers(roster, 0))); err != nil {
		return err
	}
	n.roster.Store(roster)
	n.linkPeers()
	n.server.Announce()
	n.log.Info("a new committee", "epoch", roster.Epoch(), "nodes", len(roster.Committee().Nodes))
	return nil
}

// certify takes a verified certificate, from wherever it came. Once it has one, the node
// votes no more for that block, so if the block ends an epoch it must have the handover
// first, on disk: nobody else need ever tell of it.
func (n *Node) certify(certificate *protocol.Certificate) error {
	if certificate == nil {
		return nil
	}
	if handover := n.books.handover(certificate); handover != nil {
		if err := n.follow(*handover); err != nil {
			return err
		}
	}
	defer n.server.Announce()
	return n.books.certify(certificate)
}

// archiveHandovers keeps the certificate of each handover whose block the node has. An audit
// needs them all, and a peer may have served a span that runs past one.
func (n *Node) archiveHandovers() (err error) {
	for _, handover := range n.Roster().HandoversSince(0) {
		if handover.Outcome.Height > n.books.certified() {
			err = n.certify(&handover.Certificate)
		} else if _, conflict := n.recovery.Compare(handover.Outcome); conflict {
			err = fmt.Errorf("the handover in block %d contradicts this node's archive. If the other nodes are at work, empty this one. "+
				"If not, %w", handover.Outcome.Height, recovery.ErrHandoverLost)
		} else {
			err = n.store.Certify(&handover.Certificate, true)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// linkPeers links the node to the newest committee, and to the one before: its
// nodes may hold the only copies of its last blocks, or not know that it ended.
func (n *Node) linkPeers() {
	roster, config := n.Roster(), n.home.Config
	addresses := map[peer.ID]string{}
	for epoch := max(roster.Epoch(), 1) - 1; epoch <= roster.Epoch(); epoch++ {
		for _, node := range roster.CommitteeOf(epoch).Nodes {
			addresses[peer.ID(node.Key)] = n.dialled(node.Peer)
		}
	}
	for key, address := range config.Seeds {
		addresses[peer.ID(key)] = address
	}
	n.mesh.SetPeers(addresses)
	n.mesh.SetCommittee(ChainOf(roster).Nodes)
}

// dialled returns where this node reaches an address that a committee names.
func (n *Node) dialled(address string) string { return cmp.Or(n.home.Config.Dial[address], address) }

// seated reports whether the node is in the newest committee.
func (n *Node) seated() bool { return n.Roster().Committee().Index(n.key) >= 0 }

// retired reports whether the node was in an earlier committee and is not in the newest.
func (n *Node) retired() bool {
	roster := n.Roster()
	seated := func(epoch uint32) bool { return roster.CommitteeOf(epoch).Index(n.key) >= 0 }
	for epoch := range roster.Epoch() {
		if seated(epoch) {
			return !seated(roster.Epoch())
		}
	}
	return false
}
