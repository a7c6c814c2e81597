package protocol

import (
	"crypto/ed25519"
	"encoding/hex"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// An Outcome is what a node signs, once for each block.
type Outcome struct {
	Epoch   uint32 // which committee signs it; the charter's is 0
	Height  uint64 // the first block's is 1
	Time    Time
	Results Hash     // the Merkle root of the block's results
	Link    LinkHash // binds the previous outcome and the block's commands
	Roll    Roll
}

// A LinkHash is cut short to make room for the Roll, since every receipt has both. A collision still takes 2^96 tries.
type LinkHash [24]byte

// A Roll says whose the numbers of accounts and devices are. It changes in each block that gives one out.
// To forge it, a liar must hit a given value while its block is due.
type Roll [8]byte

func (r Roll) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, r[:]), nil }
func (r *Roll) UnmarshalText(text []byte) error { return fromHex(r[:], text) }

func (o *Outcome) walk(c *codec.Codec) {
	codec.Number(c, &o.Epoch)
	codec.Number(c, &o.Height)
	codec.Number(c, &o.Time)
	c.Fixed(o.Results[:])
	c.Fixed(o.Link[:])
	c.Fixed(o.Roll[:])
}

// Link returns an outcome's Link from the previous outcome's hash (the ledger's
// id, for the first), the block's Idle and TailKeys, and the hashes of its commands. Through
// it, a certificate vouches for every earlier block as well.
func Link(ledger, previous, idle Hash, tailKeys []TailKey, commands []Hash) LinkHash {
	link := HashOf(purpose("link").tagged(ledger, func(c *codec.Codec) {
		c.Fixed(previous[:])
		c.Fixed(idle[:])
		codec.List(c, &tailKeys, maxTailKeys, (*TailKey).walk)
		for i := range commands {
			c.Fixed(commands[i][:])
		}
	}))
	return LinkHash(link[:])
}

func (o *Outcome) message(ledger Hash) []byte { return purpose("outcome").tagged(ledger, o.walk) }

// Hash identifies the outcome.
func (o *Outcome) Hash(ledger Hash) Hash { return HashOf(o.message(ledger)) }

// Sign returns a node's signature of the outcome, given its epoch's id.
func (o *Outcome) Sign(epochID Hash, key ed25519.PrivateKey) Signature {
	return sign(key, o.message(epochID))
}

// SignedBy reports whether sig is key's signature of the outcome.
func (o *Outcome) SignedBy(epochID Hash, key PublicKey, sig Signature) bool {
	return key.signedAsNode(o.message(epochID), sig)
}

// A Vote is one node's signature of an outcome, or of an answer.
type Vote struct {
	Node      int // its place in the committee of the outcome's epoch
	Signature Signature
	// Path is only for an answer that its node signed together with others. See batch.go.
	Path *Path `json:"-"`
}

func (v *Vote) walk(c *codec.Codec) {
	codec.Number(c, &v.Node)
	c.Fixed(v.Signature[:])
}

// A Certificate is an outcome with votes, in rising order of node. It is only
// to be believed once Roster.VerifyCertificate has found 2f+1 good ones.
type Certificate struct {
	Outcome Outcome
	Votes   []Vote
}

func (t *Certificate) walk(c *codec.Codec) {
	walkVersion(c)
	t.Outcome.walk(c)
	codec.List(c, &t.Votes, MaxNodes, (*Vote).walk)
}

// Encode returns the certificate's bytes.
func (t *Certificate) Encode() []byte { return encode(t.walk) }

// DecodeCertificate reads a certificate without verifying it.
func DecodeCertificate(b []byte) (*Certificate, error) { return decodeAs(b, (*Certificate).walk) }

// A Confirmation is one result with the proof that 2f+1 nodes signed it.
type Confirmation struct {
	Certificate
	Result Result
	Path   Path
}

func (f *Confirmation) walk(c *codec.Codec) {
	f.Certificate.walk(c)
	f.Result.walk(c)
	f.Path.walk(c)
}

// Encode returns the confirmation's bytes.
func (f *Confirmation) Encode() []byte { return encode(f.walk) }

// DecodeConfirmation reads a confirmation without verifying it.
func DecodeConfirmation(b []byte) (*Confirmation, error) { return decodeAs(b, (*Confirmation).walk) }
