package ledger

import (
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// Decided is the settings that one of the stewards' orders has decided. It lets a reader of the inbox foresee a verdict.
type Decided map[cell]bool

// DecidedBy returns those of an action that was carried out.
func DecidedBy(a *protocol.Action) Decided {
	d := Decided{}
	for _, c := range settingsOf(a, Signer{}) {
		d[c] = true
	}
	return d
}

// Supersedes reports whether the stewards' order is void if it was drafted before they were decided.
func (d Decided) Supersedes(a *protocol.Action) bool {
	return len(d) > 0 && slices.ContainsFunc(restsOn(a, Signer{}), func(c cell) bool { return d[c] })
}
