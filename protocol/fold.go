package protocol

import (
	"crypto/sha512"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// An Ed25519 signature is a point R and a scalar s. A receipt is read by a camera, so it keeps each vote's R
// and only a weighted sum of the scalars. This is the half-aggregation of Chalkias, Garillot, Kondi and Nikolaenko
// (2021). Each weight is a hash of all that the votes say, so a good sum takes a good signature from every voter.

const halfSignature = len(Signature{}) / 2

// Fold returns a good confirmation with its votes folded, which only a Receipt can encode.
func (r *Roster) Fold(f Confirmation) Confirmation {
	keys, err := r.voters(&f.Certificate)
	if err != nil {
		return f // it is from a committee that r does not know, and its votes are as good unfolded
	}
	sum, whole := scalar.New(), f.Votes
	message := r.foldedMessage(&f.Certificate, keys)
	f.Votes, f.sum = make([]Vote, len(whole)), new([halfSignature]byte)
	for i, weight := range weights(message, len(keys)) {
		s, _ := scalar.NewFromBytesModOrder(whole[i].Signature[halfSignature:]) // it refuses only a wrong length
		sum.Add(sum, s.Mul(s, weight))
		f.Votes[i].Node = whole[i].Node
		copy(f.Votes[i].Signature[:halfSignature], whole[i].Signature[:])
	}
	sum.ToBytes(f.sum[:])
	return f
}

// foldedMessage is all that the votes say but their scalars.
func (r *Roster) foldedMessage(t *Certificate, keys []PublicKey) []byte {
	return purpose("fold").tagged(r.EpochID(t.Outcome.Epoch), func(c *codec) {
		t.Outcome.walk(c)
		for i := range keys {
			c.fixed(keys[i][:])
			c.fixed(t.Votes[i].Signature[:halfSignature])
		}
	})
}

func weights(message []byte, count int) (all []*scalar.Scalar) {
	for i := range count {
		all = append(all, hashToScalar(message, []byte{byte(i)}))
	}
	return all
}

func hashToScalar(parts ...[]byte) *scalar.Scalar {
	hash := sha512.Sum512(slices.Concat(parts...))
	s, _ := scalar.NewFromBytesModOrderWide(hash[:]) // it refuses only a wrong length
	return s
}

// foldedVotesHold checks the weighted sum of the votes' equations, by the same rule as for one signature.
func (r *Roster) foldedVotesHold(t *Certificate, keys []PublicKey) bool {
	sum, err := scalar.NewFromCanonicalBytes(t.sum[:])
	if err != nil {
		return false
	}
	scalars, points := []*scalar.Scalar{sum.Neg(sum)}, []*curve.EdwardsPoint{curve.ED25519_BASEPOINT_POINT}
	message := t.Outcome.message(r.EpochID(t.Outcome.Epoch))
	for i, weight := range weights(r.foldedMessage(t, keys), len(keys)) {
		half := t.Votes[i].Signature[:halfSignature]
		nonce, key := pointOf(half), pointOf(keys[i][:])
		if nonce == nil || key == nil || key.IsSmallOrder() {
			return false
		}
		challenge := hashToScalar(half, keys[i][:], message)
		scalars, points = append(scalars, weight, challenge.Mul(challenge, weight)), append(points, nonce, key)
	}
	return curve.NewEdwardsPoint().MultiscalarMulVartime(scalars, points).IsSmallOrder()
}

// pointOf returns nil unless b is the canonical encoding of a point.
func pointOf(b []byte) *curve.EdwardsPoint {
	compressed := curve.CompressedEdwardsY(b)
	point, err := curve.NewEdwardsPoint().SetCompressedY(&compressed)
	if err != nil || !compressed.IsCanonicalVartime() {
		return nil
	}
	return point
}

// walkFolded is walk for a confirmation whose votes may be folded.
func (f *Confirmation) walkFolded(c *codec) {
	c.version()
	f.Outcome.walk(c)
	kept := len(Signature{})
	if optional(c, &f.sum, func(sum *[halfSignature]byte, c *codec) { c.fixed(sum[:]) }); f.sum != nil {
		kept = halfSignature
	}
	list(c, &f.Votes, MaxNodes, func(v *Vote, c *codec) {
		number(c, &v.Node)
		c.fixed(v.Signature[:kept])
	})
	f.Result.walk(c)
	f.Path.walk(c)
}
