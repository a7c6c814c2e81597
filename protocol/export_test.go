package protocol

import "testing"

// Reseal puts any tail in the payment, as a tampered device could.
func (p *Payment) Reseal(r *Roster, tail Segment) {
	p.Sealed, _ = seal(r.Charter.SealKey, p.sealInfo(r.Ledger), encode(tail.walk))
}

// SealBytes is Reseal for bytes of any form.
func (p *Payment) SealBytes(r *Roster, plain []byte) {
	p.Sealed, _ = seal(r.Charter.SealKey, p.sealInfo(r.Ledger), plain)
}

// Unseal returns the bytes of a payment's tail.
func (vr Verifier) Unseal(p *Payment) []byte {
	plain, _ := vr.unseal(p)
	return plain
}

// KnowField has this build know a field of a later version of the rules, until the test ends.
func KnowField(t *testing.T, tag Tag, since int) {
	fieldsSince[tag] = since
	t.Cleanup(func() { delete(fieldsSince, tag) })
}

// NumberedCodes returns the ledger's codes, each at its number.
func NumberedCodes() (codes []Code) {
	for _, v := range verdicts {
		codes = append(codes, v.code)
	}
	return codes
}
