package catchup

import (
	"context"
	"errors"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

// callTimeout is for a call with a small reply.
const callTimeout = 5 * time.Second

// Peers asks a node's peers for what it has missed.
type Peers struct {
	mesh  *peer.Mesh
	lies  func()
	speed speeds
}

// NewPeers asks over mesh, and tells lies of each reply that is found false.
func NewPeers(mesh *peer.Mesh, lies func()) *Peers { return &Peers{mesh: mesh, lies: lies} }

// News is what the peers have proved.
type News struct {
	Roster *protocol.Roster
	// Certificate is the highest shown, or nil if none is above the height asked about.
	Certificate *protocol.Certificate
	// Enough says that 2f other nodes of the committee asked about have answered.
	Enough bool
}

// Height is the certificate's, or 0.
func (n *News) Height() uint64 {
	if n.Certificate == nil {
		return 0
	}
	return n.Certificate.Outcome.Height
}

// Survey asks all peers for handovers that roster lacks and for certificates
// above a height. It returns once enough have answered, or no more will.
func (p *Peers) Survey(ctx context.Context, roster *protocol.Roster, above uint64) News {
	news := News{Roster: roster}
	committee := roster.Committee()
	missing := 2 * committee.F()
	for from, reply := range p.askAll(ctx, TopicNews, uint64(roster.Epoch())) {
		if news.learn(reply, above) != nil {
			p.lies()
		} else if committee.Index(protocol.PublicKey(from)) >= 0 {
			missing--
		}
		if missing <= 0 {
			break
		}
	}
	news.Enough = missing <= 0
	return news
}

func (n *News) learn(reply [][]byte, above uint64) error {
	if len(reply) == 0 {
		return errMalformed
	}
	roster, err := Follow(n.Roster, reply[1:])
	if err != nil {
		return err
	}
	n.Roster = roster
	if len(reply[0]) == 0 {
		return nil
	}
	certificate, err := protocol.DecodeCertificate(reply[0])
	if err != nil || certificate.Outcome.Height <= max(above, n.Height()) {
		return err
	}
	if err := roster.VerifyCertificate(certificate); err != nil {
		return err
	}
	n.Certificate = certificate
	return nil
}

// Follow decodes and verifies handovers, and returns the roster that they lead to.
func Follow(roster *protocol.Roster, handovers [][]byte) (*protocol.Roster, error) {
	for _, raw := range handovers {
		handover, err := protocol.DecodeConfirmation(raw)
		if err == nil {
			roster, err = roster.Follow(*handover)
		}
		if err != nil {
			return nil, err
		}
	}
	return roster, nil
}

// Block fetches one encoded block that f+1 nodes of a committee agree on. It
// is for mending a hole in the archive, where there is no outcome to chain from.
func (p *Peers) Block(ctx context.Context, committee *protocol.Committee, height uint64) ([]byte, error) {
	copies := map[protocol.Hash]int{}
	for from, reply := range p.askAll(ctx, TopicBlock, height) {
		if len(reply) != 1 || committee.Index(protocol.PublicKey(from)) < 0 {
			continue
		}
		hash := protocol.HashOf(reply[0])
		if copies[hash]++; copies[hash] > committee.F() {
			return reply[0], nil
		}
	}
	return nil, errors.New("too few peers have the same copy of the block")
}

// askAll calls every peer at once, and yields the replies as they come.
func (p *Peers) askAll(ctx context.Context, topic peer.Topic, args ...uint64) func(func(peer.ID, [][]byte) bool) {
	return func(yield func(peer.ID, [][]byte) bool) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		peers := p.mesh.Peers()
		replies := make(chan reply, len(peers))
		for _, id := range peers {
			go func() { replies <- p.ask(ctx, id, topic, args...) }()
		}
		for range peers {
			if r := <-replies; r.err == nil && !yield(r.from, r.parts) {
				return
			}
		}
	}
}

type reply struct {
	from  peer.ID
	parts [][]byte
	err   error
}

func (p *Peers) ask(ctx context.Context, id peer.ID, topic peer.Topic, args ...uint64) reply {
	parts, err := call(ctx, p.mesh, id, topic, args)
	if errors.Is(err, errMalformed) {
		p.lies()
	}
	return reply{id, parts, err}
}
