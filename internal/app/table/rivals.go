package table

import (
	"fmt"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/protocol"
)

// A column that is left out may hold what the author meant to be read: a revised amount, or a second list of people.

var (
	// otherWords say that a column's amounts come before those of another, or are a part of them.
	otherWords = strings.Fields("old previous prior opening beginning starting initial gross anterior inicial bruto used unused left remaining available " +
		"last ytd daily tax vat iva bonus requested")
	// laterWords say that they take the place of another's.
	laterWords = strings.Fields("new net final closing ending end carried revised corrected adjusted updated proposed approved agreed amended payable nuevo neto")
	// workedWords say that they are worked out from another's, and pastWords that they are of another time.
	workedWords = strings.Fields("after inc incl including incluido with plus less con")
	pastWords   = strings.Fields("ytd previous prior last old")
)

// isRival reports whether a column that is left out may be the one that was meant, in place of c under its heading.
// A sum is worked out from left to right, so it matters whether the other column follows: net and VAT come before an amount.
func (c Column) isRival(heading, other string, follows bool) bool {
	other = strings.ReplaceAll(strings.ToLower(other), "new"+c.Name, "new "+c.Name) // NewLimit
	akin, name := HasWord(other, c.Name) || HasWord(other, c.Also...), nameIn(other)
	rest := slices.DeleteFunc(protocol.Words(period.ReplaceAllString(other, " ")), func(word string) bool {
		return word == c.Name || word == "to" || slices.Contains(c.Also, word) || IsCurrency(word)
	})
	if !c.Amount {
		return akin && len(rest) == 1 && slices.Contains(laterWords, rest[0])
	}
	later := HasWord(other, laterWords...) && (akin || slices.Contains(laterWords, name) && name != "end" || HasWord(other, "pay", "forward")) || name == "change to"
	if _, remark, _ := strings.Cut(other, "("); HasWord(name, pastWords...) && !startsWith(name, []string{"new"}) && !HasWord(name, workedWords...) || startsWith(remark, pastWords) {
		return false
	} else if follows {
		worked := (akin || HasWord(other, c.Results...)) && (HasWord(other, workedWords...) || strings.Contains(other, "+"))
		later = later || akin && len(rest) == 0 || worked || slices.Contains(c.Results, strings.Join(rest, " "))
	} else if slices.Equal(rest, []string{"net"}) {
		later = false
	}
	if nameIn(heading) == c.Name {
		return later && (follows || !HasWord(heading, laterWords...))
	}
	return later || akin && !HasWord(other, otherWords...)
}

// rivalChecks refuse a row that has two different figures, either of which could be the one to read.
func (t *Table) rivalChecks() (checks []rowCheck) {
	for _, c := range t.columns {
		own, found := t.places[c.Name]
		if !found || !c.Amount && !c.Needed {
			continue
		}
		for _, other := range t.LeftOut() {
			if !c.isRival(t.Headings[own], t.Headings[other], other > own) {
				continue
			}
			var sum protocol.Amount // of the rows so far, which a running total has
			mayBeTick := c.Amount && slices.Contains([]string{"new", "approved", "payable", "final", "updated", "revised"}, nameIn(t.Headings[other]))
			checks = append(checks, func(cells []string) error {
				read, _ := protocol.ParseSignedAmount(cells[own]) // its reader refuses a bad one
				figure := figureIn(cells[other])
				sum += read
				if rival, err := protocol.ParseSignedAmount(figure); figure == "" || figure == cells[own] || err == nil && (rival == read || rival == sum && nameIn(t.Headings[other]) == "total") {
					return nil
				} else if mayBeTick && (t.survey().columns[other].isWithin(figure, 0, 1) || t.survey().columns[other].isWithin(figure, 2010, 2049)) { // ticks, or years
					return nil
				}
				return fmt.Errorf("the %s could be %.40q under %.40q, or %.40q under %.40q; call the right column %[1]q, and remove the other",
					c.Name, cells[own], t.Headings[own], cells[other], t.Headings[other])
			})
		}
	}
	return checks
}

// sideChecks refuse a second list that stands beside the first, under the same headings or none.
func (t *Table) sideChecks() (checks []rowCheck) {
	for shift := 1 - len(t.Headings); shift < len(t.Headings); shift++ {
		if slices.ContainsFunc(t.columns, func(c Column) bool { return c.Needed && !t.couldRepeat(c, t.places[c.Name]+shift) }) {
			continue
		}
		checks = append(checks, func(cells []string) error {
			var second []string
			for _, c := range t.columns {
				if !c.Needed {
					continue
				}
				own, cell := cells[t.places[c.Name]], cells[t.places[c.Name]+shift]
				if c.Amount && figureIn(cell) == "" || !c.Amount && !areOfAKind(own, cell) {
					return nil
				}
				second = append(second, cell)
			}
			return fmt.Errorf("it seems to have a second row beside the first, with %.40q; put that on a line of its own, or remove it", second)
		})
	}
	return checks
}

// couldRepeat reports whether the column at a place is left out, and has no heading or one for c.
func (t *Table) couldRepeat(c Column, at int) bool {
	if at < 0 || at >= len(t.Headings) || t.columnAt(at).Name != "" {
		return false
	}
	name := strings.TrimRight(nameIn(t.Headings[at]), " 0123456789")
	return t.Headings[at] == "" || name == c.Name || slices.Contains(c.Also, name)
}

// areOfAKind reports whether two cells are both account numbers, or could both be names.
func areOfAKind(own, other string) bool {
	if isAccount(own) {
		return isAccount(other)
	}
	return figureIn(other) == "" && !IsWhen(other) && len(protocol.Words(other)) > 0
}
