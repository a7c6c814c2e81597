package catchup

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"maps"
	"sync"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// TopicCheckpoints: a height; the checkpoints above it that the peer holds, with the signatures that it has.
	TopicCheckpoints peer.Topic = "checkpoints"
	// TopicChunk: a checkpoint's height and the number of a chunk; that chunk.
	TopicChunk peer.Topic = "chunk"
)

// maxOffers bounds the checkpoints that are considered from one peer.
const maxOffers = 4

// A Notary gathers 2f+1 signatures for each of a node's checkpoints, and offers
// them to peers. It does so ahead of need: when a node joins, it and f liars may
// leave only 2f who would sign.
type Notary struct {
	peers *Peers
	store *store.Store
	key   ed25519.PrivateKey

	mu     sync.Mutex
	offers map[uint64]protocol.Checkpoint
}

// NewNotary starts answering peers about the checkpoints in a store.
func NewNotary(peers *Peers, s *store.Store, key ed25519.PrivateKey) *Notary {
	n := &Notary{peers: peers, store: s, key: key}
	serve(peers.mesh, TopicCheckpoints, 1, func(args []uint64) (reply [][]byte, _ error) {
		for height, offer := range n.current() {
			if height > args[0] {
				reply = append(reply, offer.Encode())
			}
		}
		return reply, nil
	})
	serve(peers.mesh, TopicChunk, 2, func(args []uint64) ([][]byte, error) {
		chunk, err := n.chunk(args[0], args[1])
		return [][]byte{chunk}, err
	})
	return n
}

func (n *Notary) current() map[uint64]protocol.Checkpoint {
	n.mu.Lock()
	defer n.mu.Unlock()
	return maps.Clone(n.offers)
}

// Signed returns the height of the newest checkpoint that 2f+1 have signed, or 0.
func (n *Notary) Signed(committee *protocol.Committee) (newest uint64) {
	for height, offer := range n.current() {
		if len(offer.Signatures) >= committee.Quorum() {
			newest = max(newest, height)
		}
	}
	return newest
}

// Refresh signs the store's new checkpoints, and asks the peers for signatures
// if any has too few. One may run at a time.
func (n *Notary) Refresh(ctx context.Context, roster *protocol.Roster) error {
	heights, err := n.store.Checkpoints()
	if err != nil {
		return err
	}
	known, offers := n.current(), map[uint64]protocol.Checkpoint{}
	short := false
	for _, height := range heights {
		offer, ok := known[height]
		if !ok {
			if offer, err = n.describe(height); err != nil {
				continue // replaced by a newer one meanwhile
			}
			offer.Sign(roster.Ledger, n.key)
		}
		short = !offer.Gather(roster, nil) || short
		offers[height] = offer
	}
	n.publish(offers)
	if short {
		for theirs := range n.peers.checkpoints(ctx, 0) {
			if offer, ok := offers[theirs.Height]; ok {
				offer.Gather(roster, theirs.Signatures)
				offers[theirs.Height] = offer
				n.publish(offers)
			}
		}
	}
	return nil
}

func (n *Notary) publish(offers map[uint64]protocol.Checkpoint) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.offers = maps.Clone(offers)
}

func (n *Notary) describe(height uint64) (protocol.Checkpoint, error) {
	checkpoint := protocol.Checkpoint{Height: height}
	for {
		chunk, err := n.chunk(height, uint64(len(checkpoint.Chunks)))
		if err != nil || len(chunk) == 0 {
			return checkpoint, err
		}
		checkpoint.Chunks = append(checkpoint.Chunks, protocol.HashOf(chunk))
	}
}

func (n *Notary) chunk(height, index uint64) ([]byte, error) {
	file, err := n.store.OpenCheckpoint(height)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readChunk(file, int(uint32(index)))
}

func readChunk(file io.ReaderAt, index int) ([]byte, error) {
	chunk := make([]byte, protocol.CheckpointChunkBytes)
	n, err := file.ReadAt(chunk, int64(index)*protocol.CheckpointChunkBytes)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return chunk[:n], err
}

// checkpoints yields what the peers offer, with the signatures not yet verified.
func (p *Peers) checkpoints(ctx context.Context, above uint64) func(func(*protocol.Checkpoint) bool) {
	return func(yield func(*protocol.Checkpoint) bool) {
		for _, reply := range p.askAll(ctx, TopicCheckpoints, above) {
			for _, raw := range reply[:min(len(reply), maxOffers)] {
				if checkpoint, err := protocol.DecodeCheckpoint(raw); err != nil {
					p.lies()
				} else if !yield(checkpoint) {
					return
				}
			}
		}
	}
}
