package protocol

import "strings"

// This file has the queries by which the stewards' programs learn what an order would meet, and so need no copy of the rules.

// Verdicts answers a QueryVerdicts.
type Verdicts struct {
	// Orders has the query's own Order, or else those of one page of the inbox that are undecided and whose Code is not OK.
	Orders []Verdict `json:"orders,omitempty"`
	Next   uint64    `json:"next,omitzero"` // the Since of the inbox's next page, or 0
}

// A Verdict is what an order would be told with the stewards' signatures, before the ledger looks at any amount.
type Verdict struct {
	ID Hash `json:"id"`
	// Code is Repeated, NameUsed, Superseded, BadCommittee or OK.
	Code Code `json:"code,omitzero"`
	// Used is when the order's name was used, with Repeated or NameUsed.
	Used Time `json:"used,omitzero"`
	// Unsettled says that the order would write off or reinstate an account of an import that can still be undone, or is being settled.
	Unsettled bool `json:"unsettled,omitzero"`
}

// IsVoid reports whether the order can never be carried out.
func (v Verdict) IsVoid() bool { return v.Code == Superseded || v.Code == BadCommittee }

// OldNumbers answers a QueryOldNumbers. It does not say whose they are.
type OldNumbers struct {
	InUse []string `json:"in_use,omitempty"` // sorted
	Next  uint64   `json:"next,omitzero"`    // the Since of the next page, or 0
}

// DigitsOf returns the digits 1 to 9 of an old number, which no label, mark, decimal or leading zero changes.
func DigitsOf(memberNo string) string {
	return strings.Map(func(r rune) rune {
		if r < '1' || r > '9' {
			return -1
		}
		return r
	}, memberNo)
}
