package protocol

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"io"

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

// MostStretches is how many a receipt may carry. Every entry spends something, so the total, and through it the grant, bounds them.
func (p *Payment) MostStretches() int {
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
	if err = h.sealTail(r, key, entries); err != nil {
		return Stretch{}, err
	}
	h.Sign(r.Ledger, key)
	return Stretch{h.Sealed, h.Signature}, nil
}

// Whole reports whether a receipt has every entry since its grant, but for those that were Skipped.
func (r *Receipt) Whole() bool { return r.Skipped+uint64(len(r.Stretches)) == r.Payment.Stretches() }

// HandIns returns what settles a receipt, in order: its stretches, and then its payment.
func (r *Receipt) HandIns() (all []*Payment) {
	for i, s := range r.Stretches {
		all = append(all, r.Payment.stretchTo(r.Payment.StretchEnd(r.Skipped+uint64(i)), s))
	}
	return append(all, &r.Payment)
}

// SpendInFront returns a receipt's payment, unsigned, from as much of its front as reaches the spend's tail. It is nil if there is none.
func SpendInFront(front []byte) *Payment {
	r, c := new(Receipt), codec.Reader(front)
	if r.walkFront(c); c.Err() != nil {
		return nil
	}
	return &r.Payment
}

// room is about what it takes to keep a stretch. An empty one counts too, since it has a signature to be checked.
func (s *Stretch) room() int { return max(len(s.Sealed)+256, 1<<10) }

// Within returns the receipt with only as many of its first stretches as take some bytes to keep.
func (r Receipt) Within(room int) *Receipt {
	for i := range r.Stretches {
		if room -= r.Stretches[i].room(); room < 0 {
			r.Stretches = r.Stretches[:i]
			break
		}
	}
	return &r
}

// ReadReceipt is DecodeReceipt for one of any length. It skips the stretches that end by an entry which is known to be confirmed,
// and stops reading when those after them fill the room.
func ReadReceipt(source io.Reader, confirmed uint64, room int) (*Receipt, error) {
	const mostHead = 192 << 10 // well above a full tail and every handover
	r, in := new(Receipt), bufio.NewReaderSize(source, mostHead)
	// What walk reads may point into the buffer, unless it is to last.
	next := func(most int, last bool, walk func(*codec.Codec)) error {
		b, err := in.Peek(most)
		if err != nil && err != io.EOF {
			return err
		} else if last {
			b = bytes.Clone(b)
		}
		c := codec.Reader(b)
		if walk(c); c.Err() != nil {
			return withCode(c.Err())
		}
		_, err = in.Discard(len(b) - len(c.Buffer()))
		return err
	}
	var count uint64
	err := next(mostHead, true, func(c *codec.Codec) {
		if r.walkHead(c); r.Payment.Cut() {
			codec.Number(c, &count)
			c.Require(count == 0 || count == uint64(r.Payment.MostStretches()), "a receipt has all its stretches, or none")
		}
	})
	for i := uint64(0); i < count && err == nil; i++ {
		var s Stretch
		if err = next(MaxStretchBytes, false, s.walk); r.Payment.StretchEnd(i) <= confirmed {
			r.Skipped++
		} else if room -= s.room(); room < 0 && err == nil {
			return r, nil
		} else {
			r.Stretches = append(r.Stretches, Stretch{bytes.Clone(s.Sealed), s.Signature})
		}
	}
	if err == nil {
		err = next(1, false, func(c *codec.Codec) { c.Require(len(c.Buffer()) == 0, "there are bytes after the end") })
	}
	if err != nil {
		return nil, err
	}
	return r, nil
}
