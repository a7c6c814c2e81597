package protocol

import (
	"encoding/base64"
	"fmt"
	"strings"
)

// A spend that is made good may never have been in a block. So from version 3 of the rules, its receipt number tells the ledger
// which sale it is and whether tills for staff may know of it, and the lines that make it good or recoup it pass that on.

// An Audience says whether tills for staff may read those lines.
type Audience byte

const (
	Unsaid      Audience = 'u' // the stewards gave no receipt number, or one from an earlier release or version
	ForStaff    Audience = 's'
	NotForStaff Audience = 'n'
)

// For returns an entry's hash as a receipt number has it: two zeros and the audience take the place of its last three bytes.
// So an earlier release's program can still order it.
func (h ShortHash) For(a Audience) ShortHash {
	if a != Unsaid {
		h[13], h[14], h[15] = 0, 0, byte(a)
	}
	return h
}

// Audience returns what For was given.
func (h ShortHash) Audience() Audience {
	if h == h.For(ForStaff) || h == h.For(NotForStaff) {
		return Audience(h[15])
	}
	return Unsaid
}

// tagClaim is the field of a transfer's line that has what follows the number in a ClaimRef.
// The line's own reference is just the number, by which earlier releases and scripts find the spend.
const tagClaim Tag = 7

// tagSaleRef is the field of a line that has the reference of the sale which the payer's account has made good.
const tagSaleRef Tag = 11

// ForPayer returns the field by which the payer's other devices know which bill the sale paid. A refund pays none.
func (p *SaleProof) ForPayer() Extension {
	if p.Entry.Refund != (SpendID{}) {
		return Extension("").With(tagSaleRef, nil)
	}
	return Extension("").With(tagSaleRef, []byte(p.Entry.Ref))
}

// SaleRef returns the reference in that field, and whether a line has the field.
func (x Extension) SaleRef() (ref string, said bool) {
	for tag, value := range x.Fields() {
		if tag == tagSaleRef {
			return string(value), true
		}
	}
	return "", false
}

// ClaimRef is the reference of a posting that makes a sale good or recoups it. sale is zero if the stewards named none.
func ClaimRef(id SpendID, sale ShortHash, rules int) string {
	ref := fmt.Sprintf("%d:%d", id.Device, id.Seq)
	if rules >= 3 && sale != (ShortHash{}) {
		ref += " " + string(rune(sale.Audience())) + spellSale(sale)
	}
	return ref[:min(len(ref), MaxRefBytes)]
}

func spellSale(sale ShortHash) string { return base64.RawURLEncoding.EncodeToString(sale[:12]) }

// note returns the reference and the extension of a transfer's line.
func (p *Posting) note() (string, Extension) {
	if number, claim, named := strings.Cut(p.Ref, " "); named && (p.Kind == MovedByMakingGood || p.Kind == MovedByRecouping) {
		return number, Extension("").With(tagClaim, []byte(claim)) + p.More
	}
	return p.Ref, p.More
}

func (x Extension) claim() (a Audience, sale string) {
	for tag, value := range x.Fields() {
		if tag == tagClaim && len(value) > 0 {
			return Audience(value[0]), string(value[1:])
		}
	}
	return Unsaid, ""
}

// Audience is for the extension of a line that makes a sale good or recoups it.
func (x Extension) Audience() Audience {
	a, _ := x.claim()
	return a
}

// Claims reports whether such a line may be for an entry under its number, and whether it names any one entry.
func (x Extension) Claims(e *Entry) (may, named bool) {
	_, sale := x.claim()
	return strings.HasPrefix(spellSale(e.ShortHash()), sale), sale != ""
}
