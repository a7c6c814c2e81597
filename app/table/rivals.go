package table

import (
	"fmt"
	"strings"

	"ferrowmere.coop/tallyline/protocol"
)

// A rival is a column that is left out, but may hold what the author meant to be read, as "New limit" does beside "Limit".
type rival struct {
	Column
	own, other int // their places
}

func (t *Table) rivals() (rivals []rival) {
	for _, c := range t.columns {
		own, found := t.places[c.Name]
		for _, other := range t.LeftOut() {
			heading := strings.ReplaceAll(strings.ToLower(t.Headings[other]), "new"+c.Name, "new "+c.Name) // NewLimit
			akin, later := HasWord(heading, c.Name) || HasWord(heading, c.Also...), HasWord(heading, laterWords...)
			isRival := c.Needed && akin && later
			if c.Amount && c.Needed {
				// A sum is worked out from left to right, so net and VAT come before an amount.
				isRival = later || other > own && HasWord(heading, "net", "neto", "change") || (akin || HasWord(heading, c.Results...)) && (other > own || nameIn(t.Headings[own]) != c.Name)
			} else if c.Amount { // a balance
				isRival = akin || HasWord(heading, "closing", "ending", "final", "forward", "revised", "corrected", "adjusted")
			}
			if found && isRival && (later || !HasWord(nameIn(heading), earlierWords...)) {
				rivals = append(rivals, rival{c, own, other})
			}
		}
	}
	return rivals
}

// checkRivals looks for two different values, either of which could be the one to read. The total tells which, if it is of that column.
func (t *Table) checkRivals(row Row, rivals []rival) error {
	for _, r := range rivals {
		own, other := row.Cells[r.own], row.Cells[r.other]
		read, _ := protocol.ParseSignedAmount(own) // its reader refuses a bad one
		amount, err := protocol.ParseSignedAmount(other)
		if other == "" || other == own || r.Amount && (err == nil && amount == read || !number.MatchString(other) || IsWhen(other)) {
			continue
		}
		doubt := fmt.Sprintf("the %s could be %.40q under %.40q, or %.40q under %.40q", r.Name, own, t.Headings[r.own], other, t.Headings[r.other])
		if !r.Amount || !r.Needed {
			return fmt.Errorf("%s; call the right column %q, and remove the other", doubt, r.Name)
		}
		t.doubtf(row.Line, "%s", doubt)
	}
	return nil
}
