package protocol

import (
	"crypto/sha512"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// A node checks its few peers' signatures of every answer and block. With a table of a key's multiples, that takes half the time.
const (
	// familiarAfter is how many good signatures earn a key its table, which takes as long to make as some twenty checks.
	familiarAfter = 100
	// maxFamiliar bounds the tables, of 40 KB each. When it is reached they are all forgotten.
	maxFamiliar = 2 * MaxNodes
)

// familiarKeys remembers the nodes' keys that this process has met. It changes no verdict.
var familiarKeys = struct {
	sync.Mutex
	all map[PublicKey]familiarKey
}{all: map[PublicKey]familiarKey{}}

type familiarKey struct {
	signatures int
	multiples  *curve.EdwardsBasepointTable
}

// signedAsNode is signed for a key that is likely to come again.
func (k PublicKey) signedAsNode(message []byte, sig Signature) bool {
	familiarKeys.Lock()
	multiples := familiarKeys.all[k].multiples
	familiarKeys.Unlock()
	if multiples != nil {
		return k.signedPlainly(multiples, message, sig) || k.signed(message, sig)
	}
	good := k.signed(message, sig)
	if good {
		k.meet()
	}
	return good
}

// meet counts a good signature, which also shows that the key itself keeps the rule.
func (k PublicKey) meet() {
	familiarKeys.Lock()
	defer familiarKeys.Unlock()
	if len(familiarKeys.all) >= maxFamiliar {
		clear(familiarKeys.all)
	}
	known := familiarKeys.all[k]
	if known.signatures++; known.signatures == familiarAfter {
		point, _ := new(curve.EdwardsPoint).SetCompressedY(new(curve.CompressedEdwardsY(k))) // it has signed, so it is a point
		known.multiples = curve.NewEdwardsBasepointTable(point)
	}
	familiarKeys.all[k] = known
}

// signedPlainly reports whether R is exactly [S]B - [k]A, as in every honest signature. Whatever passes this passes the rule.
func (k PublicKey) signedPlainly(multiples *curve.EdwardsBasepointTable, message []byte, sig Signature) bool {
	s, err := scalar.NewFromCanonicalBytes(sig[32:])
	if err != nil {
		return false
	}
	digest := sha512.Sum512(slices.Concat(sig[:32], k[:], message))
	challenge, _ := scalar.NewFromBytesModOrderWide(digest[:]) // its length is right
	var r, ofKey curve.EdwardsPoint
	r.Sub(r.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, s), ofKey.MulBasepoint(multiples, challenge))
	return *new(curve.CompressedEdwardsY).SetEdwardsPoint(&r) == curve.CompressedEdwardsY(sig[:32])
}
