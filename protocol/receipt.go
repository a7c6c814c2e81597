package protocol

import (
	"cmp"
	"crypto/ed25519"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A Payment is the part of a receipt that the payer's device signs. By itself
// it is the hand-in command.
//
// The signature covers the sealed tail, so whatever the tail opens to, or fails
// to, is the device's own doing: a payee cannot frame it.
type Payment struct {
	Key    PublicKey
	Device DeviceID
	Epoch  uint32 // of the grant's confirmation; the tail is sealed to that epoch's SealKey
	Since  uint64 // the Tip of the Standing that the spend draws on
	Seq    uint64
	Entry  Entry  // none in a Stretch, whose Sealed ends at Seq
	Total  Amount // spent in entries Since+1 to Seq
	// Meter is copied from the Standing. It is used only if the tail is Cut, and then lets the ledger check Total.
	Meter uint64
	// Sealed is the segment of unconfirmed entries that ends at Seq-1. Only
	// nodes can open it.
	Sealed    []byte
	Signature Signature
}

// ID returns the spend's identity.
func (p *Payment) ID() SpendID { return SpendID{p.Device, p.Seq} }

// Cut reports whether more entries lie between the grant and the spend than a tail can hold.
func (p *Payment) Cut() bool { return p.Seq > p.Since && p.Seq-p.Since-1 > MaxTailEntries }

// SignPayment signs for the spend e that follows tail in the device's log, under a grant of the roster's newest epoch.
// One that is Cut must then be given its Meter, and signed again.
func SignPayment(r *Roster, key ed25519.PrivateKey, tail Segment, e Entry, since uint64, total Amount) (*Payment, error) {
	p := &Payment{Key: PublicKeyOf(key), Device: tail.Device, Epoch: r.Epoch(), Since: since, Seq: tail.Last() + 1, Entry: e, Total: total}
	if err := p.sealTail(r, key, tail); err != nil {
		return nil, err
	}
	p.Sign(r.Ledger, key)
	return p, nil
}

// Sign signs p as it stands.
func (p *Payment) Sign(ledger Hash, key ed25519.PrivateKey) {
	p.Signature = sign(key, p.message(ledger))
}

func (p *Payment) sealInfo(ledger Hash) []byte {
	id := p.ID()
	return purpose("tail").tagged(ledger, id.walk)
}

// message keeps apart what a query names, so that a payee can show the signature without the tail.
func (p *Payment) message(ledger Hash) []byte {
	var entry ShortHash
	if !p.IsStretch() {
		entry = p.Entry.ShortHash()
	}
	return paymentMessage(ledger, p.ID(), p.Entry.To, entry, p.Shown().Digest)
}

func (p *Payment) walkMeter(c *codec.Codec) {
	if p.Cut() {
		codec.Number(c, &p.Meter)
	}
}

// maxSealedBytes is room for a full tail of the longest entries.
const maxSealedBytes = 44 << 10

func (p *Payment) walkSpend(c *codec.Codec) {
	codec.Number(c, &p.Seq)
	p.walkEntry(c)
	walkAmount(c, &p.Total)
	c.Bytes(&p.Sealed, maxSealedBytes)
	c.Require(p.Seq > 0, "a payment must be for a spend")
}

// walkEntry writes 0 for none, which no entry starts with.
func (p *Payment) walkEntry(c *codec.Codec) {
	none := p.IsStretch()
	if b := c.Buffer(); c.Reading() {
		none = len(b) > 0 && b[0] == 0
	}
	if none {
		codec.Number(c, new(uint8))
	} else {
		p.Entry.walk(c)
	}
}

func (p *Payment) walk(c *codec.Codec) {
	c.Fixed(p.Key[:])
	codec.Number(c, &p.Device)
	codec.Number(c, &p.Epoch)
	codec.Number(c, &p.Since)
	p.walkSpend(c)
	p.walkMeter(c)
	c.Fixed(p.Signature[:])
}

// unseal returns the tail's bytes and what opened them, or nothing.
func (vr Verifier) unseal(p *Payment) (plain []byte, k TailKey) {
	if vr.tailKeys != nil && len(*vr.tailKeys) > 0 {
		k, *vr.tailKeys = (*vr.tailKeys)[0], (*vr.tailKeys)[1:]
	}
	if uint64(p.Epoch) >= uint64(len(vr.sealKeys)) { // No grant is from an epoch that has not begun.
		return nil, TailKey{}
	}
	if vr.tailKeys == nil {
		k = tailKey(vr.seals[p.Epoch], p.Sealed)
	}
	plain, err := k.open(vr.sealKeys[p.Epoch], p.sealInfo(vr.Ledger), p.Sealed)
	if err != nil {
		return nil, TailKey{}
	}
	return plain, k
}

// segment returns an unsealed tail with the spend added, or nil if it is rubbish, and any signature that was sealed with it.
func (p *Payment) segment(plain []byte, rules int) (*Segment, *Signature) {
	s, signature, err := p.readTail(plain, rules)
	switch {
	case err != nil || s.Device != p.Device:
		return nil, nil
	case p.IsStretch() && s.Count > 0 && s.Count <= StretchEntries && s.Last() == p.Seq:
		return s, signature
	case p.IsStretch() || s.Count > MaxTailEntries || s.Last()+1 != p.Seq:
		return nil, nil
	}
	// The tail must be whole by itself, or its last bytes could swallow the spend's.
	var e Entry
	b := s.Data
	for n := 0; n < s.Count && err == nil; n++ {
		if b, err = PeekEntry(b, &e); err == nil {
			err = e.Check()
		}
	}
	if err != nil || len(b) > 0 {
		return nil, nil
	}
	s.Data = AppendEntry(slices.Clip(s.Data), &p.Entry, e.Time)
	s.Count++
	return s, signature
}

// A Receipt is what a payer shows a payee, who can check it with no network.
type Receipt struct {
	Grant   Confirmation // its result is the payer's Standing
	Payment Payment
	// Handovers let a payee who has not heard of a new committee check the grant.
	Handovers []Confirmation
	// Stretches has all the entries between the grant and the tail, or none of them. A payee may hold only a run of them: see ReadReceipt.
	Stretches []Stretch
	// Skipped is how many come before that run, and are confirmed. It is not encoded.
	Skipped uint64
}

// MaxReceiptHandovers bounds Receipt.Handovers.
const MaxReceiptHandovers = 8

func (r *Receipt) walk(c *codec.Codec) {
	if r.walkHead(c); r.Payment.Cut() {
		codec.List(c, &r.Stretches, min(r.Payment.MostStretches(), len(c.Buffer())/len(Signature{})), (*Stretch).walk)
		c.Require(len(r.Stretches) == 0 || r.Whole(), "a receipt has all its stretches, or none")
	}
}

func (r *Receipt) walkHead(c *codec.Codec) {
	r.walkFront(c)
	c.Fixed(r.Payment.Signature[:])
	codec.List(c, &r.Handovers, MaxReceiptHandovers, (*Confirmation).walk)
}

// walkFront leaves out the fields of the payment that the grant already has.
func (r *Receipt) walkFront(c *codec.Codec) {
	r.Grant.walk(c)
	r.Payment.walkSpend(c)
	c.Require(!r.Payment.IsStretch(), "a receipt must be for a spend")

	s := r.Grant.Result.Standing
	refuseUnless(c, s != nil, BadReceipt, "the receipt carries no grant")
	if c.Reading() && s != nil {
		r.Payment.Key, r.Payment.Device, r.Payment.Epoch, r.Payment.Since = s.Key, s.Device, r.Grant.Outcome.Epoch, s.Tip
		if r.Payment.Cut() {
			r.Payment.Meter = s.Meter
		}
	}
}

// Encode returns the receipt's bytes.
func (r *Receipt) Encode() []byte {
	size := 1<<10 + len(r.Payment.Sealed)
	for i := range r.Stretches {
		size += r.Stretches[i].room()
	}
	return codec.Append(make([]byte, 0, size), r.walk)
}

// DecodeReceipt reads a receipt without verifying it.
func DecodeReceipt(b []byte) (*Receipt, error) { return decodeAs(b, (*Receipt).walk) }

// VerifyReceipt checks all that does not depend on the payee: the device's
// signature, the running total, and the grant's confirmation. It returns the
// payer's account and when the grant expires. The payee must still check that
// the receipt is addressed to it, has not expired and was not seen before.
//
// It fails with UnknownCommittee, RolledBackGrant or ErrNewer only if all that it could check is good.
func (r *Roster) VerifyReceipt(receipt *Receipt) (from AccountID, expires Time, err error) {
	s, p := receipt.Grant.Result.Standing, &receipt.Payment
	switch {
	case s == nil || s.Key != p.Key || s.Device != p.Device || receipt.Grant.Outcome.Epoch != p.Epoch,
		s.Tip != p.Since || p.Seq <= s.Tip || p.Cut() && p.Meter != s.Meter:
		return 0, 0, Errorf(BadReceipt, "the receipt's grant does not cover its spend; do not accept it")
	case slices.ContainsFunc(receipt.HandIns(), func(h *Payment) bool { return !p.Key.signed(h.message(r.Ledger), h.Signature) }):
		return 0, 0, Errorf(BadSignature, "the receipt was altered or forged; do not accept it")
	case p.Total < p.Entry.Amount || p.Total > s.Allowance:
		return 0, 0, Errorf(OverGrant, "the payer's device has spent beyond its grant; do not accept the receipt")
	}
	later, err := r.verifyGrant(receipt)
	if err != nil {
		return 0, 0, err
	}
	// A payer makes only such entries as its grant's own rules have, so any other is a cheat's, and would never settle.
	if needs := p.Entry.Extension.rules(); needs > later.CommitteeOf(p.Epoch).Rules {
		return 0, 0, Errorf(BadReceipt, "the receipt is of a kind that the ledger does not have; do not accept it")
	} else if needs > NewestRules {
		return 0, 0, ErrNewer
	}
	expires = s.Expires
	// A former committee's keys could sign a grant with any expiry. A true grant of theirs was made before their
	// handover, which bounds its expiry.
	if epoch := receipt.Grant.Outcome.Epoch; epoch < later.Epoch() {
		expires = min(expires, later.Until(epoch).LastExpiry(later.handovers[epoch].Outcome.Time))
	}
	return s.Account, expires, nil
}

// verifyGrant returns the roster that a receipt's handovers lead to, if its grant is good by that.
func (r *Roster) verifyGrant(receipt *Receipt) (*Roster, error) {
	later, err := r.Follow(receipt.Handovers...)
	if err != nil {
		return nil, err
	}
	// After a rollback the ledger may have been cut at any height, so every grant from before it is in doubt.
	if o := receipt.Grant.Outcome; later.LossAcceptedSince(o.Epoch) || later.OutOfOffice(o) {
		return nil, cmp.Or[error](later.Until(o.Epoch).Verify(&receipt.Grant), Errorf(RolledBackGrant, "the committee may have gone on without the payer's grant"))
	}
	return later, later.Verify(&receipt.Grant)
}
