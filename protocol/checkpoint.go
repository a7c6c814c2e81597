package protocol

import (
	"crypto/ed25519"
	"slices"
)

// A checkpoint is sent in chunks, so that a false one costs one chunk to find out.
const (
	CheckpointChunkBytes = 4 << 20
	maxCheckpointChunks  = 1 << 14
)

// A Checkpoint names the file that holds the ledger's whole state at one height,
// with the signatures of nodes that wrote those very bytes. Only nodes use it.
type Checkpoint struct {
	Height     uint64
	Chunks     []Hash
	Signatures []Endorsement
}

func (k *Checkpoint) walkDigest(c *codec) {
	number(c, &k.Height)
	list(c, &k.Chunks, maxCheckpointChunks, func(h *Hash, c *codec) { c.fixed(h[:]) })
}

func (k *Checkpoint) walk(c *codec) {
	c.version()
	k.walkDigest(c)
	list(c, &k.Signatures, MaxNodes, (*Endorsement).walk)
}

func (k *Checkpoint) message(ledger Hash) []byte {
	return purpose("checkpoint").tagged(ledger, k.walkDigest)
}

// Digest identifies the checkpoint, whoever has signed it.
func (k *Checkpoint) Digest(ledger Hash) Hash { return HashOf(k.message(ledger)) }

// Sign adds a node's signature.
func (k *Checkpoint) Sign(ledger Hash, key ed25519.PrivateKey) {
	k.Signatures = endorse(k.Signatures, key, k.message(ledger))
}

// Gather adds those of some signatures that are good for this checkpoint, and
// drops any that are not by a node of the roster's newest committee. It
// reports whether 2f+1 have now signed.
func (k *Checkpoint) Gather(r *Roster, signatures []Endorsement) bool {
	committee, message := r.Committee(), k.message(r.Ledger)
	stranger := func(e Endorsement) bool { return committee.Index(e.Key) < 0 }
	k.Signatures = slices.DeleteFunc(slices.Clone(k.Signatures), stranger)
	for _, e := range signatures {
		known := slices.ContainsFunc(k.Signatures, func(f Endorsement) bool { return f.Key == e.Key })
		if !known && !stranger(e) && e.Key.signed(message, e.Signature) {
			k.Signatures = append(k.Signatures, e)
		}
	}
	return len(k.Signatures) >= committee.Quorum()
}

// Encode returns the checkpoint's bytes.
func (k *Checkpoint) Encode() []byte { return encode(k.walk) }

// DecodeCheckpoint reads a checkpoint without verifying its signatures.
func DecodeCheckpoint(b []byte) (*Checkpoint, error) { return decodeAs(b, (*Checkpoint).walk) }
