package protocol

import (
	"cmp"
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/rand"
)

// A BoxSecret is an X25519 private key that opens what HPKE sealed to it. Each
// node has one of its own.
type BoxSecret [32]byte

// NewBoxSecret draws a secret at random.
func NewBoxSecret() (s BoxSecret) {
	rand.Read(s[:])
	return s
}

// Public returns the box key that seals to s.
func (s BoxSecret) Public() PublicKey { return PublicKey(s.private().PublicKey().Bytes()) }

func (s BoxSecret) private() *ecdh.PrivateKey {
	key, err := ecdh.X25519().NewPrivateKey(s[:])
	if err != nil {
		panic(err) // any 32 bytes are a key
	}
	return key
}

// A TailKey opens one sealed tail and no other: it is the X25519 agreement between that tail's own public key and the seal key.
// Blocks keep them, so that an archive can be replayed with no secret. It is zero for a tail that does not open.
type TailKey [32]byte

// tailKey returns the key that a sealed tail must have, if it has any. It may be shown only once it has opened the
// tail, which proves that the sealer knew it: a cheat could otherwise copy the public key of another's tail, and have that opened.
func tailKey(private *ecdh.PrivateKey, sealed []byte) (k TailKey) {
	if sender, err := ecdh.X25519().NewPublicKey(sealed[:min(len(sealed), len(PublicKey{}))]); err == nil {
		shared, _ := private.ECDH(sender) // none, for a key of low order
		copy(k[:], shared)
	}
	return k
}

func (k TailKey) open(sealKey PublicKey, info, sealed []byte) ([]byte, error) {
	key, err := hpke.NewDHKEMPrivateKey(agreed{sealKey, k})
	if err != nil || k == (TailKey{}) {
		return nil, cmp.Or[error](err, Errorf(BadTail, "the tail has no key"))
	}
	return hpke.Open(key, hpke.HKDFSHA256(), hpke.AES128GCM(), info, sealed)
}

// agreed stands in for a private key whose one agreement is already known.
type agreed struct {
	sealKey PublicKey
	tailKey TailKey
}

func (agreed) Curve() ecdh.Curve                      { return ecdh.X25519() }
func (a agreed) ECDH(*ecdh.PublicKey) ([]byte, error) { return a.tailKey[:], nil }

func (a agreed) PublicKey() *ecdh.PublicKey {
	key, _ := ecdh.X25519().NewPublicKey(a.sealKey[:]) // any 32 bytes are accepted here
	return key
}

func seal(to PublicKey, info, plain []byte) ([]byte, error) {
	key, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(to[:])
	if err != nil {
		return nil, err
	}
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES128GCM(), info, plain)
}

var wrapInfo = []byte("tallyline/1/seal-secret")

// Wrap seals s to another box key.
func (s BoxSecret) Wrap(boxKey PublicKey) ([]byte, error) { return seal(boxKey, wrapInfo, s[:]) }

// Unwrap opens what Wrap sealed to s, and checks that it is the private half of sealKey.
func (s BoxSecret) Unwrap(wrapped []byte, sealKey PublicKey) (BoxSecret, error) {
	plain, err := tailKey(s.private(), wrapped).open(s.Public(), wrapInfo, wrapped)
	if err != nil || len(plain) != len(s) || BoxSecret(plain).Public() != sealKey {
		return BoxSecret{}, Errorf(BadProof, "the secret was not wrapped for this key")
	}
	return BoxSecret(plain), nil
}
