package protocol

import (
	"crypto/ed25519"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A Nomination is what nodes sign, during a recovery, to back a history that ends in a handover. Each signer has
// that history on disk, has replayed it, and has found every block of its own archive in it. It promises to sign
// no outcome in the old epoch but the one that the recovery decides. Only nodes use it.
type Nomination struct {
	Handover Confirmation // with no votes
	// Archives is copied from the stewards' order to recover. If it is empty, the signers' archives are intact.
	Archives   []int
	Signatures []Endorsement
}

func walkNode(place *int, c *codec.Codec) { codec.Number(c, place) }

func (m *Nomination) walkSigned(c *codec.Codec) {
	m.Handover.walk(c)
	codec.List(c, &m.Archives, MaxNodes, walkNode)
}

func (m *Nomination) walk(c *codec.Codec) {
	m.walkSigned(c)
	codec.List(c, &m.Signatures, MaxNodes, (*Endorsement).walk)
}

func (m *Nomination) message(epochID Hash) []byte {
	return purpose("nomination").tagged(epochID, m.walkSigned)
}

// ID identifies the nomination, whoever has signed it.
func (m *Nomination) ID(epochID Hash) Hash { return HashOf(m.message(epochID)) }

// Sign adds a node's signature.
func (m *Nomination) Sign(epochID Hash, key ed25519.PrivateKey) {
	m.Signatures = endorse(m.Signatures, key, m.message(epochID))
}

// Encode returns the nomination's bytes.
func (m *Nomination) Encode() []byte { return encode(m.walk) }

// SignedBy reports whether key is among the signatures.
func (m *Nomination) SignedBy(key PublicKey) bool {
	return slices.ContainsFunc(m.Signatures, func(e Endorsement) bool { return e.Key == key })
}

// Complete reports whether a verified nomination has 2f+1 signatures, including one from every node in Archives.
func (m *Nomination) Complete(committee *Committee) bool {
	missing := func(place int) bool { return place >= len(committee.Nodes) || !m.SignedBy(committee.Nodes[place].Key) }
	return len(m.Signatures) >= committee.Quorum() && !slices.ContainsFunc(m.Archives, missing)
}

// VerifyNomination reads a nomination, and checks that nodes of the newest committee signed it for their own epoch.
func (r *Roster) VerifyNomination(raw []byte) (*Nomination, error) {
	m, err := decodeAs(raw, (*Nomination).walk)
	if err != nil {
		return nil, err
	}
	stranger := func(e Endorsement) bool { return r.Committee().Index(e.Key) < 0 }
	if m.Handover.Outcome.Epoch != r.Epoch() || slices.ContainsFunc(m.Signatures, stranger) {
		return nil, Errorf(BadProof, "the nomination is not this committee's")
	}
	return m, verifyEndorsements(m.Signatures, m.message(r.EpochID(r.Epoch())))
}

// isQuorum reports whether places are those of 2f+1 or more nodes, in rising order.
func (m *Committee) isQuorum(places []int) bool {
	distinct := len(slices.Compact(slices.Clone(places)))
	return distinct == len(places) && distinct >= m.Quorum() && slices.IsSorted(places) && places[distinct-1] < len(m.Nodes)
}

// evidenceKind is the kind of what is submitted like a command, but never goes into a block.
const evidenceKind = 0

func walkEvidence(c *codec.Codec, ledger Hash, t *Certificate) {
	walkHeader(c, ledger)
	c.Fixed([]byte{evidenceKind})
	t.walk(c)
}

// Evidence returns the message by which a client shows a node a certificate that its ledger seems to lack.
func (t *Certificate) Evidence(ledger Hash) []byte {
	return encode(func(c *codec.Codec) { walkEvidence(c, ledger, t) })
}

// DecodeEvidence reads such a message without verifying it. It returns nil for any other.
func DecodeEvidence(ledger Hash, raw []byte) *Certificate {
	const headerBytes = 5
	if len(raw) <= headerBytes || raw[headerBytes] != evidenceKind {
		return nil
	}
	t, _ := decodeAs(raw, func(t *Certificate, c *codec.Codec) { walkEvidence(c, ledger, t) })
	return t
}

// Underway is a node's word that it is still recovering from an epoch, in answer to whoever drew the nonce.
type Underway struct {
	Epoch  uint32
	Nonce  [16]byte
	Intact bool // its archive is
}

func (u Underway) message(ledger Hash) []byte {
	return purpose("underway").tagged(ledger, func(c *codec.Codec) {
		codec.Number(c, &u.Epoch)
		c.Fixed(u.Nonce[:])
		c.Flag(&u.Intact)
	})
}

// Sign returns a node's signature of it.
func (u Underway) Sign(ledger Hash, key ed25519.PrivateKey) Signature {
	return sign(key, u.message(ledger))
}

// SignedBy reports whether sig is a node's signature of it.
func (u Underway) SignedBy(ledger Hash, key PublicKey, sig Signature) bool {
	return key.signed(u.message(ledger), sig)
}
