// Package protocol defines everything in Tallyline that is signed: its
// formats, its proofs and how they are verified.
//
// It does no I/O and reads no clock. Every value has exactly one encoding, and
// a decoder refuses any other. Every signature covers a purpose, the format's
// version and the ledger's id, so nothing signed for one use serves another.
// docs/protocol.md gives the bytes.
package protocol

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"
)

// Version is the version of the formats in this package.
const Version = 1

// Bounds on everything that one party can send to another.
const (
	MaxCommandBytes   = 256 << 10 // one encoded command
	MaxBlockCommands  = 4096      // keeps Merkle paths short enough for a receipt
	MaxBlockBytes     = 8 << 20   // of one block's commands, whoever made it
	MaxSegmentEntries = 1500      // two full segments fit in one accusation
	MaxTailEntries    = 500       // earlier entries that a receipt carries
	MaxRefBytes       = 32        // a spend's reference
	MaxNameBytes      = 64        // the name of a node or a steward; see longname.go for the others
	MaxOpenings       = 400       // accounts that one order opens
	MaxDevices        = 5         // devices in use on one account
	MaxNodes          = 64
	MaxStewards       = 32
)

// A Hash is a SHA-256 digest.
type Hash [sha256.Size]byte

// HashOf returns the hash of b.
func HashOf(b []byte) Hash { return sha256.Sum256(b) }

// A ShortHash is the first half of a hash. It is used where space is short and only
// a second preimage could do harm.
type ShortHash [16]byte

// ShortHash shortens h.
func (h Hash) ShortHash() ShortHash { return ShortHash(h[:16]) }

// A PublicKey is an Ed25519 key or, where it is called a box key, an X25519 key.
type PublicKey [32]byte

// PublicKeyOf returns the public half of key.
func PublicKeyOf(key ed25519.PrivateKey) PublicKey { return PublicKey(key[ed25519.SeedSize:]) }

// A Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

// A DeviceID numbers a device. The first is 1.
type DeviceID uint32

// A SpendID is a spend's identity: its place in its device's log.
type SpendID struct {
	Device DeviceID `json:"device"`
	Seq    uint64   `json:"seq"`
}

// Time is milliseconds since 1970, as the committee agrees them.
type Time int64

// Period is a length of time in milliseconds.
type Period int64

// TimeOf converts t.
func TimeOf(t time.Time) Time { return Time(t.UnixMilli()) }

// PeriodOf converts d.
func PeriodOf(d time.Duration) Period { return Period(d.Milliseconds()) }

// Std converts t back.
func (t Time) Std() time.Time { return time.UnixMilli(int64(t)).UTC() }

// Add returns the time p after t.
func (t Time) Add(p Period) Time { return t + Time(p) }

// Std converts p back.
func (p Period) Std() time.Duration { return time.Duration(p) * time.Millisecond }

// String gives whole days as days.
func (p Period) String() string {
	const day = Period(24 * time.Hour / time.Millisecond)
	if p > day && p%day == 0 {
		return fmt.Sprintf("%d days", p/day)
	}
	return p.Std().String()
}

// In JSON and in messages, byte strings of a fixed length are hexadecimal.

func (h Hash) String() string      { return hex.EncodeToString(h[:]) }
func (s ShortHash) String() string { return hex.EncodeToString(s[:]) }
func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

func (h Hash) MarshalText() ([]byte, error)      { return hex.AppendEncode(nil, h[:]), nil }
func (s ShortHash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

func (h *Hash) UnmarshalText(text []byte) error      { return fromHex(h[:], text) }
func (s *ShortHash) UnmarshalText(text []byte) error { return fromHex(s[:], text) }
func (k *PublicKey) UnmarshalText(text []byte) error { return fromHex(k[:], text) }
func (s *Signature) UnmarshalText(text []byte) error { return fromHex(s[:], text) }

func fromHex(dst, text []byte) error {
	if len(text) == hex.EncodedLen(len(dst)) {
		if _, err := hex.Decode(dst, text); err == nil {
			return nil
		}
	}
	return Errorf(Malformed, "expected %d hexadecimal digits", hex.EncodedLen(len(dst)))
}
