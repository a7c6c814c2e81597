package protocol

import (
	"cmp"
	"crypto/ed25519"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// After an outage a log reaches the nodes many times over: in its payees' receipts, and in its own sync. From version 4 of the rules
// a device signs only where its entries end. The hash chain binds all that come before, so the node that is handed them
// can leave out those that the ledger has, and each entry is ordered and stored once. See journal/relays.md.

// A Relay is the entries of a hand-in that the ledger lacks, with the signature that their payer sealed beside them. A node makes it,
// and chooses where it starts. So it can confirm entries and do nothing else: any other verdict takes the sealed hand-in.
type Relay struct {
	Key     PublicKey
	Segment Segment
	// From is the first entry that the payer sealed. It is signed, or a liar could use up the payer's budget with earlier ones.
	From      uint64
	Signature Signature
}

func (r *Relay) walk(c *codec.Codec) {
	c.Fixed(r.Key[:])
	r.Segment.walkPacked(c)
	c.Require(r.Segment.Count > 0 && r.Segment.Count <= StretchEntries, "a relay has the entries of one hand-in")
	r.Segment.walkFrom(c, &r.From)
	c.Fixed(r.Signature[:])
}

// walkFrom is for the entry at which a device began a segment, before any node cut it.
func (s *Segment) walkFrom(c *codec.Codec, from *uint64) {
	codec.Number(c, from)
	c.Require(0 < *from && *from <= s.First, "the entries start before their device began them")
}

func relayMessage(ledger Hash, last SpendID, from uint64, head Hash) []byte {
	return purpose("relay").tagged(ledger, func(c *codec.Codec) {
		last.walk(c)
		codec.Number(c, &from)
		c.Fixed(head[:])
	})
}

// LongestUnsignedTail is the most entries that are sealed with no signature for a relay. That would take a usual receipt past
// what is quick to scan, and so short a tail has little to leave out.
const LongestUnsignedTail = 10

// A signedTail is a longer one, under a grant of version 4. It starts with a zero, where any other has its device's number.
// Its payment says whose entries they are, and where they end.
type signedTail struct {
	signature Signature // of the relay
	prev      Hash
	count     int
	packed    []byte
}

func (t *signedTail) walk(c *codec.Codec) {
	c.Fixed([]byte{0})
	c.Fixed(t.signature[:])
	c.Fixed(t.prev[:])
	codec.Number(c, &t.count)
	c.Require(t.count <= StretchEntries, "the tail has too many entries")
	c.Bytes(&t.packed, maxSealedBytes)
}

// sealTail seals the entries that come before p's spend, or those of a stretch.
func (p *Payment) sealTail(r *Roster, key ed25519.PrivateKey, tail Segment) (err error) {
	var plain []byte
	if r.Committee().Rules < 4 || tail.Count <= LongestUnsignedTail {
		plain = encodeTail(tail)
	} else {
		head := tail.HeadAt(tail.Last())
		if !p.IsStretch() {
			head = Chain(head, &p.Entry)
		}
		plain = encode((&signedTail{sign(key, relayMessage(r.Ledger, p.ID(), tail.First, head)), tail.Prev, tail.Count, packEntries(tail.Data)}).walk)
	}
	p.Sealed, err = seal(r.Committee().SealKey, p.sealInfo(r.Ledger), plain)
	return err
}

// readTail reads p's unsealed tail, of either form. The signature is nil unless it is a signedTail.
func (p *Payment) readTail(plain []byte, rules int) (*Segment, *Signature, error) {
	if rules < 4 || len(plain) == 0 || plain[0] != 0 {
		s, err := decodeTail(plain)
		return s, nil, err
	}
	t, last := new(signedTail), p.Seq
	if !p.IsStretch() {
		last--
	}
	if err := decode(plain, t.walk); err != nil || uint64(t.count) > last {
		return nil, nil, cmp.Or(err, errBadEntry)
	}
	data, err := UnpackEntries(make([]byte, 0, UnpackedSize(t.packed, t.count)), t.packed, t.count)
	return &Segment{Device: p.Device, First: last - uint64(t.count) + 1, Prev: t.prev, Count: t.count, Data: data}, &t.signature, err
}

// After returns a command that does what v does to a log which is confirmed up to tip, and that leaves out those entries.
// head is the ledger's at tip. It is nil if v has no such form or does not continue that log, and v must then be ordered as it is.
func (vr Verifier) After(v *Verified, tip uint64, head Hash) *Verified {
	s := v.Segment
	if s == nil || s.First > tip+1 || s.Last() < tip {
		return nil
	}
	if s.First <= tip && v.HeadAt(tip) != head {
		return nil
	}
	var m Command
	switch {
	case v.Sync != nil && v.Sync.From > 0 && s.First <= tip:
		cut := *v.Sync
		cut.Segment, m.Sync, vr = v.Entries(tip+1, s.Last()), &cut, vr.ForArchive() // If its head is the same, so is what was signed.
	case v.relaySignature != nil && s.Last() > tip:
		m.Relay = &Relay{v.Key, v.Entries(tip+1, s.Last()), s.First, *v.relaySignature}
	default:
		return nil
	}
	if cut, err := vr.Verify(m.Encode(vr.Ledger)); err == nil && cut.Head == v.Head {
		return cut
	}
	return nil
}

// IsCut reports whether a node has left out some of the entries that the device sent.
func (s *Sync) IsCut() bool { return s.From > 0 && s.Segment.First > s.From }

// CommandName is what a command is known by: the hash of its bytes, but for a sync that may be cut.
// That goes by its key and signature, which are the same wherever it starts. They cover all else, so any two that
// verify and have one name are cuts of one sync. Bytes that do not verify may have any name, and must never get a result.
func CommandName(raw []byte) Hash {
	const front = 6 + len(PublicKey{})
	if !isCuttable(raw) || len(raw) < front+len(Signature{}) {
		return HashOf(raw)
	}
	var b [1 + front + len(Signature{})]byte // No command starts with a zero.
	copy(b[1:], raw[:front])
	copy(b[1+front:], raw[len(raw)-len(Signature{}):])
	return HashOf(b[:])
}

// IsRelay reports whether some bytes are a relay, if they are any command.
func IsRelay(raw []byte) bool {
	const kindAt = 5
	return len(raw) > kindAt && raw[kindAt] == relayKind
}

func isCuttable(raw []byte) bool {
	const kindAt = 5
	return len(raw) > kindAt && raw[kindAt] == cuttableSyncKind
}
