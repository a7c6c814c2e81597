package protocol

import (
	"crypto/ed25519"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// After an outage a log reaches the nodes many times over: in its payees' receipts, and in its own sync. From version 4 of the rules
// a device signs only where its entries end. The hash chain binds all that come before, so the node that is handed them
// can leave out those that the ledger has, and each entry is ordered and stored once. See journal/one-visit.md.

// A Relay is the entries of a hand-in that the ledger lacks, with the signature that their payer sealed beside them. A node makes it,
// and chooses where it starts. So it can confirm entries and do nothing else: any other verdict takes the sealed hand-in.
type Relay struct {
	Key       PublicKey
	Segment   Segment
	Signature Signature
}

func (r *Relay) walk(c *codec.Codec) {
	c.Fixed(r.Key[:])
	r.Segment.walkPacked(c)
	c.Require(r.Segment.Count > 0 && r.Segment.Count <= StretchEntries, "a relay has the entries of one hand-in")
	c.Fixed(r.Signature[:])
}

func relayMessage(ledger Hash, last SpendID, head Hash) []byte {
	return purpose("relay").tagged(ledger, func(c *codec.Codec) {
		last.walk(c)
		c.Fixed(head[:])
	})
}

// A signedTail is what is sealed under a grant of version 4. It starts with a zero, where an earlier tail has its device's number.
type signedTail struct {
	signature Signature // of the relay
	segment   Segment
}

func (t *signedTail) walk(c *codec.Codec) {
	c.Fixed([]byte{0})
	c.Fixed(t.signature[:])
	t.segment.walkPacked(c)
}

// sealTail seals the entries that come before p's spend, or those of a stretch.
func (p *Payment) sealTail(r *Roster, key ed25519.PrivateKey, tail Segment) (err error) {
	var plain []byte
	if r.Committee().Rules < 4 {
		plain = encodeTail(tail)
	} else {
		head := tail.HeadAt(tail.Last())
		if !p.IsStretch() {
			head = Chain(head, &p.Entry)
		}
		plain = encode((&signedTail{sign(key, relayMessage(r.Ledger, p.ID(), head)), tail}).walk)
	}
	p.Sealed, err = seal(r.Committee().SealKey, p.sealInfo(r.Ledger), plain)
	return err
}

// readTail reads an unsealed tail of either form. The signature is nil for the earlier.
func readTail(plain []byte, rules int) (*Segment, *Signature, error) {
	if rules < 4 || len(plain) == 0 || plain[0] != 0 {
		s, err := decodeTail(plain)
		return s, nil, err
	}
	t := new(signedTail)
	err := decode(plain, t.walk)
	t.segment.Packed = nil // The spend is yet to be added.
	return &t.segment, &t.signature, err
}

// After returns a command that does what v does to a log which is confirmed up to tip, and that leaves out those entries.
// head is the ledger's at tip. It is nil if v has no such form or does not continue that log, and v must then be ordered as it is.
func (vr Verifier) After(v *Verified, tip uint64, head Hash) *Verified {
	s := v.Segment
	if s == nil || s.First > tip+1 || s.Last() < tip {
		return nil
	}
	var m Command
	switch {
	case v.Sync != nil && v.Sync.From > 0 && s.First <= tip:
		cut := *v.Sync
		cut.Segment, m.Sync, vr = s.after(tip, head), &cut, vr.ForArchive() // If its head is the same, so is what was signed.
	case v.relaySignature != nil && s.Last() > tip:
		m.Relay = &Relay{v.Key, s.after(tip, head), *v.relaySignature}
	default:
		return nil
	}
	if cut, err := vr.Verify(m.Encode(vr.Ledger)); err == nil && cut.Head == v.Head {
		return cut
	}
	return nil
}

// after returns the entries of a verified segment that follow entry tip, at which the log has a head.
func (s *Segment) after(tip uint64, head Hash) Segment {
	if tip < s.First {
		return *s
	}
	rest := Segment{Device: s.Device, First: tip + 1, Prev: head, Count: int(s.Last() - tip)}
	if rest.Count > 0 {
		var e Entry
		b := s.Data
		for seq := s.First; seq <= rest.First; seq++ {
			b, _ = PeekEntry(b, &e)
		}
		rest.Data = append(AppendEntry(make([]byte, 0, len(b)+128), &e, 0), b...)
	}
	return rest
}

// IsCut reports whether a node has left out some of the entries that the device sent.
func (s *Sync) IsCut() bool { return s.From > 0 && s.Segment.First > s.From }

// CommandName is what a command is known by: the hash of its bytes, but for a sync that may be cut.
// That goes by its key and signature, which are the same wherever it starts.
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
