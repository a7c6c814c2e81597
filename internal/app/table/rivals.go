package table

import (
	"fmt"
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// These words say that a column's amounts come before, or take the place of, those of another.
var (
	earlierWords = []string{"old", "previous", "prior", "opening", "beginning", "starting", "initial", "gross", "anterior", "inicial", "bruto"}
	laterWords   = []string{"new", "net", "final", "closing", "ending", "end", "carried", "revised", "corrected", "adjusted", "updated", "proposed", "approved", "payable", "nuevo", "neto"}
)

// isRival reports whether a column that is left out may be the one that was meant, in place of c under its heading.
func (c Column) isRival(heading, other string) bool {
	akin := HasWord(other, c.Name) || HasWord(other, c.Also...)
	later := HasWord(other, laterWords...) && (akin || slices.Contains(laterWords, nameIn(other)) || HasWord(other, "pay", "forward"))
	if nameIn(heading) == c.Name {
		return later && !HasWord(heading, laterWords...)
	}
	return later || akin && !HasWord(other, earlierWords...)
}

// rivalChecks refuse a row that has two different amounts, either of which could be the one to read.
func (t *Table) rivalChecks() (checks []rowCheck) {
	for _, c := range t.columns {
		own, found := t.places[c.Name]
		if !found || !c.Amount {
			continue
		}
		for _, other := range t.LeftOut() {
			if !c.isRival(t.Headings[own], t.Headings[other]) {
				continue
			}
			checks = append(checks, func(cells []string) error {
				read, _ := protocol.ParseSignedAmount(cells[own]) // its reader refuses a bad one
				if rival, err := protocol.ParseSignedAmount(cells[other]); err != nil || rival == read {
					return nil
				}
				return fmt.Errorf("the %s could be %.40q under %.40q, or %q under %.40q; call the right column %[1]q, and remove the other",
					c.Name, cells[own], t.Headings[own], cells[other], t.Headings[other])
			})
		}
	}
	return checks
}
