package protocol

import (
	"crypto/ed25519"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

const (
	// PieceSize is the length of each piece of a checkpoint but the last.
	PieceSize = 1 << 20
	// maxPieces allows for some thirty million members.
	maxPieces = 1 << 14
)

// A Manifest names one checkpoint file: the ledger's state after a block. Nodes whose builds have the same format write the same file.
type Manifest struct {
	Format   uint32
	Outcome  Outcome // of that block
	Previous Hash    // of the outcome before it
	Size     int64
	Pieces   []Hash
}

func (m *Manifest) walk(c *codec.Codec) {
	codec.Number(c, &m.Format)
	m.Outcome.walk(c)
	c.Fixed(m.Previous[:])
	codec.Number(c, &m.Size)
	codec.List(c, &m.Pieces, maxPieces, func(h *Hash, c *codec.Codec) { c.Fixed(h[:]) })
	c.Require(m.Size > 0 && (m.Size-1)/PieceSize+1 == int64(len(m.Pieces)), "the pieces do not make up the size")
}

// Extent says where in the file a piece lies.
func (m *Manifest) Extent(piece int) (offset, size int64) {
	offset = int64(piece) * PieceSize
	return offset, min(PieceSize, m.Size-offset)
}

func (m *Manifest) message(epochID Hash) []byte { return purpose("manifest").tagged(epochID, m.walk) }

// Hash identifies the manifest.
func (m *Manifest) Hash(ledger Hash) Hash { return HashOf(m.message(ledger)) }

// A Snapshot is a manifest with the votes of one epoch's nodes, in rising order. That may be a later epoch than its outcome's.
// It is only to be believed once Roster.VerifySnapshot has passed it.
//
// In the notation of docs/protocol.md, each vote signs T("manifest", manifest) under the id of the snapshot's epoch:
//
//	manifest = n format, outcome, [32] previous outcome's hash, n size, list([32]) the H of each piece
//	snapshot = n version, manifest, n epoch, list(vote)
type Snapshot struct {
	Manifest
	Epoch uint32
	Votes []Vote
}

// Vouch returns a snapshot with one vote, or nil if the key has no seat in the roster's newest committee.
func (m *Manifest) Vouch(r *Roster, key ed25519.PrivateKey) *Snapshot {
	place := r.Committee().Index(PublicKeyOf(key))
	if place < 0 {
		return nil
	}
	return &Snapshot{Manifest: *m, Epoch: r.Epoch(), Votes: []Vote{{Node: place, Signature: sign(key, m.message(r.EpochID(r.Epoch())))}}}
}

func (s *Snapshot) walk(c *codec.Codec) {
	walkVersion(c)
	s.Manifest.walk(c)
	codec.Number(c, &s.Epoch)
	codec.List(c, &s.Votes, MaxNodes, (*Vote).walk)
}

// Encode returns the snapshot's bytes.
func (s *Snapshot) Encode() []byte { return encode(s.walk) }

// DecodeSnapshot reads a snapshot without verifying it.
func DecodeSnapshot(b []byte) (*Snapshot, error) { return decodeAs(b, (*Snapshot).walk) }

// VerifySnapshot checks that f+1 nodes have signed a manifest. One of them is honest, and an honest node has a checkpoint only of a certified block.
func (r *Roster) VerifySnapshot(s *Snapshot) error {
	if committee := r.CommitteeOf(s.Epoch); committee != nil && len(s.Votes) <= committee.F() {
		return Errorf(BadProof, "%d nodes have signed the snapshot, and it takes %d", len(s.Votes), committee.F()+1)
	} else if s.Outcome.Epoch > s.Epoch || r.OutOfOffice(s.Outcome) {
		return Errorf(BadProof, "the snapshot is of another history than the handovers")
	}
	return r.VerifySnapshotVotes(s)
}

// VerifySnapshotVotes checks a snapshot's votes, however few they are.
func (r *Roster) VerifySnapshotVotes(s *Snapshot) error {
	committee := r.CommitteeOf(s.Epoch)
	if committee == nil {
		return Errorf(UnknownCommittee, "the snapshot is signed by a committee that is not known here yet")
	}
	return r.verifyEach(committee, s.message(r.EpochID(s.Epoch)), s.Votes)
}
