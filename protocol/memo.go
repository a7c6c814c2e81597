package protocol

import (
	"crypto/ed25519"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// MaxMemoBytes bounds a memo's body.
const MaxMemoBytes = 16 << 10

// A Memo replaces the bytes that the ledger keeps for a device, so that they outlive it. Devices list
// their standing orders there. The ledger never reads them. It takes version 4 of the rules.
type Memo struct {
	Key    PublicKey
	Device DeviceID

	Of     DeviceID // Device itself, or a lost device of the same account
	Number uint64   // one more than that of the memo which it replaces
	Body   []byte

	Signature Signature
}

// Sign returns the encoded command.
func (m Memo) Sign(ledger Hash, key ed25519.PrivateKey) []byte {
	m.Key = PublicKeyOf(key)
	m.Signature = sign(key, m.message(ledger))
	return Command{Memo: &m}.Encode(ledger)
}

func (m *Memo) message(ledger Hash) []byte { return purpose("memo").tagged(ledger, m.walkSigned) }

func (m *Memo) walkSigned(c *codec.Codec) {
	codec.Number(c, &m.Device)
	codec.Number(c, &m.Of)
	codec.Number(c, &m.Number)
	c.Bytes(&m.Body, MaxMemoBytes)
}

func (m *Memo) walk(c *codec.Codec) {
	c.Fixed(m.Key[:])
	m.walkSigned(c)
	c.Fixed(m.Signature[:])
}

// A MemoMark tells a device whether the memo that it knows is the one that stands.
type MemoMark struct {
	Number uint64    `json:"number"`
	Hash   ShortHash `json:"hash,omitzero"` // the MemoHash of its body
}

// MemoHash returns the hash of a memo's body, or zeros for an empty one.
func MemoHash(body []byte) ShortHash {
	if len(body) == 0 {
		return ShortHash{}
	}
	return HashOf(body).ShortHash()
}

// A MemoView is one device's memo, in the answer to a QueryMemos.
type MemoView struct {
	Device DeviceID `json:"device"`
	Number uint64   `json:"number"`
	Body   []byte   `json:"body"`
}
