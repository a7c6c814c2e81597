package protocol

import (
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

func (s BoxSecret) open(info, sealed []byte) ([]byte, error) {
	key, err := hpke.NewDHKEMPrivateKey(s.private())
	if err != nil {
		return nil, err
	}
	return hpke.Open(key, hpke.HKDFSHA256(), hpke.AES128GCM(), info, sealed)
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
	plain, err := s.open(wrapInfo, wrapped)
	if err != nil || len(plain) != len(s) || BoxSecret(plain).Public() != sealKey {
		return BoxSecret{}, Errorf(BadProof, "the secret was not wrapped for this key")
	}
	return BoxSecret(plain), nil
}
