package protocol

import (
	"crypto/ed25519"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// The ledger confirms a log only in order, so a payee can settle a receipt alone only if it has every entry since the
// grant. Those that do not fit in the tail go in stretches. Each is handed in by itself, and judged as any hand-in is,
// so it confirms its entries or proves something against its signer.

// StretchEntries is how many entries a stretch has, unless it is a receipt's first: as many as a hand-in with a full tail.
const StretchEntries = MaxTailEntries + 1

// MaxStretchBytes bounds an encoded Stretch.
const MaxStretchBytes = maxSealedBytes + 3 + len(Signature{})

// A Stretch is a Payment with no Entry: all of its entries are sealed, so the payee learns of no other sale.
// It has only the fields that the receipt's own payment does not give.
type Stretch struct {
	Sealed    []byte
	Signature Signature
}

func (s *Stretch) walk(c *codec.Codec) {
	c.Bytes(&s.Sealed, maxSealedBytes)
	c.Fixed(s.Signature[:])
}

// IsStretch reports whether a hand-in shows no spend, and only brings the entries up to Seq.
func (p *Payment) IsStretch() bool { return p.Entry == Entry{} }

// Stretches is how many it takes to fill the gap between the grant and the tail.
func (p *Payment) Stretches() uint64 {
	if !p.Cut() {
		return 0
	}
	return (p.Seq - p.Since - 1) / StretchEntries
}

// StretchEnd is the last entry of stretch i, from 0.
func (p *Payment) StretchEnd(i uint64) uint64 { return p.Seq - (p.Stretches()-i)*StretchEntries }

// mostStretches is how many a receipt may carry. Every entry spends something, so the total, and through it the grant, bounds them.
func (p *Payment) mostStretches() int {
	if p.Seq-p.Since > uint64(p.Total) {
		return 0
	}
	return int(p.Stretches())
}

// stretchTo returns the hand-in of the stretch that ends at an entry.
func (p *Payment) stretchTo(last uint64, s Stretch) *Payment {
	h := *p
	h.Seq, h.Entry, h.Sealed, h.Signature = last, Entry{}, s.Sealed, s.Signature
	if !h.Cut() {
		h.Meter = 0
	}
	return &h
}

// SignStretch seals and signs entries that come before p's tail. The roster's newest epoch must be p's.
func (p *Payment) SignStretch(r *Roster, key ed25519.PrivateKey, entries Segment) (_ Stretch, err error) {
	h := p.stretchTo(entries.Last(), Stretch{})
	if h.Sealed, err = seal(r.Committee().SealKey, h.sealInfo(r.Ledger), encodeTail(entries)); err != nil {
		return Stretch{}, err
	}
	h.Sign(r.Ledger, key)
	return Stretch{h.Sealed, h.Signature}, nil
}

// Whole reports whether a receipt has every entry since its grant.
func (r *Receipt) Whole() bool { return uint64(len(r.Stretches)) == r.Payment.Stretches() }

// HandIns returns what settles a receipt, in order: its stretches, and then its payment.
func (r *Receipt) HandIns() (all []*Payment) {
	for i, s := range r.Stretches {
		all = append(all, r.Payment.stretchTo(r.Payment.StretchEnd(uint64(i)), s))
	}
	return append(all, &r.Payment)
}

// StretchesAllowed says how many stretches a receipt may have, from as much of its front as reaches the spend's tail.
func StretchesAllowed(front []byte) int {
	r, c := new(Receipt), codec.Reader(front)
	if r.walkFront(c); c.Err() != nil {
		return 0
	}
	return r.Payment.mostStretches()
}
