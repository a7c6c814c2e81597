package protocol

import (
	"iter"
	"strings"
	"unicode"
)

// Version 1 gives a name MaxNameBytes, which is only 21 letters of Thai. From version 2 the name of an account or a device
// may be longer. A build of version 1 can decode no such text, so wherever one may be reading, it gets the ShortName.

const (
	// MaxNameLetters is what people may type. The ledger counts only bytes, since Unicode's tables change from build to build.
	MaxNameLetters = 64
	// MaxLongNameBytes is room for that many letters of three bytes, each with two marks.
	MaxLongNameBytes = 9 * MaxNameLetters

	// tagRestOfName is the field of a result with what its standing's ShortName leaves out.
	tagRestOfName Tag = 5
	cutMark           = "…"
)

// ShortName returns a name that fits MaxNameBytes. If it had to be cut, it shows that.
func ShortName(name string) string {
	if len(name) <= MaxNameBytes {
		return name
	}
	return strings.ToValidUTF8(name[:MaxNameBytes-len(cutMark)], "") + cutMark
}

// Readable returns a name as the query's asker can read it.
func (q *Query) Readable(name string) string {
	if q.LongTexts {
		return name
	}
	return ShortName(name)
}

// WithShortName moves what does not fit the name in a result's standing to its extension.
func (r Result) WithShortName() Result {
	if s := r.Standing; s != nil && len(s.Name) > MaxNameBytes {
		whole := s.Name
		s.Name = ShortName(whole)
		r.Extension = r.Extension.With(tagRestOfName, []byte(whole[len(s.Name)-len(cutMark):]))
	}
	return r
}

// Name returns the whole name of the account in a result's standing.
func (r *Result) Name() string {
	for tag, rest := range r.Extension.Fields() {
		if tag == tagRestOfName && len(rest) < MaxLongNameBytes && printable(string(rest)) {
			return strings.TrimSuffix(r.Standing.Name, cutMark) + string(rest)
		}
	}
	return r.Standing.Name
}

// FitName returns as much of an account's or a device's name as a version of the rules has room for. It parts no letter from its marks.
func FitName(name string, rules int) string {
	room, letters, start := MaxLongNameBytes, 0, 0
	if rules < 2 {
		room = MaxNameBytes
	}
	for i, r := range name {
		if r <= unicode.MaxASCII || !unicode.In(r, unicode.Mark, unicode.Join_Control) {
			letters, start = letters+1, i
		}
		if letters > MaxNameLetters || i+len(string(r)) > room {
			return name[:start]
		}
	}
	return name
}

// CheckName says why an account or a device cannot have a name under a version of the rules, or returns nil.
func CheckName(name string, rules int) error {
	switch fits := FitName(name, rules); {
	case !printable(name):
		return Errorf(Malformed, "the name %.80q has a line break, a tab or another control character; remove it", name)
	case fits == name:
		return nil
	case FitName(name, NewestRules) == name:
		return Errorf(TooLarge, "the name is too long for version 1 of the ledger's rules, which has room for %q; "+
			"shorten it, or have the stewards run `tallyline rules change --to 2`", fits)
	default:
		return Errorf(TooLarge, "the name is too long; there is room for %q", fits)
	}
}

// CheckShortName is CheckName for a steward, a clerk, a node or the cooperative. Every build must read those, so they stay short.
func CheckShortName(name string) error {
	if len(name) > MaxNameBytes {
		return Errorf(TooLarge, "the name is too long; there is room for %q", FitName(name, 1))
	}
	return CheckName(name, 1)
}

// names yields those that the action gives to accounts and devices.
func (a *Action) names() iter.Seq[string] {
	return func(yield func(string) bool) {
		more := yield(a.Name)
		for _, o := range a.Openings {
			more = more && yield(o.Name)
			for _, e := range o.Devices {
				more = more && yield(e.Name)
			}
		}
	}
}

// CheckNames is CheckName for each that the action gives.
func (a *Action) CheckNames(rules int) error {
	for name := range a.names() {
		if err := CheckName(name, rules); err != nil {
			return err
		}
	}
	return nil
}

// rules returns the first version of the rules that has the action.
func (a *Action) rules() int {
	spec, _ := a.Kind.Spec()
	if a.Kind.MakesGood() && a.Proof != nil {
		return 4
	}
	for name := range a.names() {
		if len(name) > MaxNameBytes {
			return max(spec.Since, 2)
		}
	}
	return spec.Since
}
