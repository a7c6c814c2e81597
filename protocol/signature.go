package protocol

import (
	"crypto/ed25519"

	"github.com/oasisprotocol/curve25519-voi/curve"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Ed25519 libraries agree on every honest signature, but a signer can craft one
// that some take and others refuse, which would split the committee. So the rule
// is spelt out, and is the same for nodes and devices, singly or in a batch: the
// cofactored equation, canonical encodings, and no key of small order. The
// standard library's equation has no cofactor, and cannot be checked in batches.
var rule = &voi.Options{Verify: &voi.VerifyOptions{AllowSmallOrderR: true}}

func sign(key ed25519.PrivateKey, message []byte) Signature {
	return Signature(voi.Sign(voi.PrivateKey(key), message))
}

func (k PublicKey) signed(message []byte, sig Signature) bool {
	return voi.VerifyWithOptions(k[:], message, sig[:], rule)
}

// canSign reports whether any signature by k could verify. TLS has the standard library's rule, under which anybody
// can sign for a key of small order.
func (k PublicKey) canSign() bool {
	encoded := curve.CompressedEdwardsY(k)
	point, err := new(curve.EdwardsPoint).SetCompressedY(&encoded)
	return err == nil && encoded.IsCanonicalVartime() && !point.IsSmallOrder()
}

// A batch is signatures that are checked together. If any is bad, all are then
// checked singly, so a forger can at most undo the saving.
type batch struct {
	verifier *voi.BatchVerifier
	labels   []int
}

func newBatch(capacity int) *batch {
	// A device's key is seen once, so tables for it would not pay.
	return &batch{verifier: voi.NewBatchVerifierWithCapacity(capacity).ForceNoPublicKeyExpansion()}
}

func (b *batch) add(label int, key PublicKey, message []byte, sig *Signature) {
	b.verifier.AddWithOptions(key[:], message, sig[:], rule)
	b.labels = append(b.labels, label)
}

// forged returns the labels of the signatures that are not valid.
func (b *batch) forged() (labels []int) {
	_, valid := b.verifier.Verify(nil)
	for i, good := range valid {
		if !good {
			labels = append(labels, b.labels[i])
		}
	}
	return labels
}
