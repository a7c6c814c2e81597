package table

import (
	"fmt"
	"regexp"
	"strings"
)

// A comma that is typed inside an amount cuts it in two, and moves every later cell one column on. If the writer also
// left the last cell out, the row has the right width, and only its numbers show what happened.

// Numbers are those that a column holds.
type Numbers int

const (
	NoNumbers Numbers = iota
	WholeNumbers
	AnyNumbers
)

// These match what goes before and after a comma in an amount, whether it marks thousands or decimals. Each captures what may be a unit.
var (
	beforeComma = regexp.MustCompile(`^[-+(\x{2212}]?([\pL\p{Sc}]*)\.?[ \x{a0}]?-?\d(?:[\d '\x{2019}\x{a0}\x{2009}\x{202f}]|\.\d{3})*$`)
	afterComma  = regexp.MustCompile(`^(?:(?:[1-9]|\d{2,3})[ \x{a0}]?([\pL\p{Sc}]*)[-.)/=]*|\d{3}\.\d*(?:\D.*)?)$`)
	thousands   = regexp.MustCompile(`^[1-9],\d{3}\b`)
	// Nobody groups the digits of one amount as in 0,500 or 2027,500.
	misgrouped = regexp.MustCompile(`^-?(0|\d{4,}),\d{3}`)
)

// checkPlaces refuses a row whose cells may have slipped into other columns. Empty cells at its end do no harm by themselves.
func (t *Table) checkPlaces(cells []string, typed string) error {
	width := len(t.Headings)
	if len(cells) < width {
		return fmt.Errorf("it has %d of the %d cells that the headings name; fill it out, or remove it", len(cells), width)
	}
	switch at := t.findCut(cells, typed); {
	case len(cells) > width && (at >= 0 || !isBlank(cells[width:])):
		return fmt.Errorf("it has %d cells, and the headings name %d; put a cell that contains %q between quotation marks", len(cells), width, t.separator)
	case at >= 0:
		return fmt.Errorf(`%[1]s,%.40[2]s could be one amount or two cells; if it is one, write "%[1]s,%.40[2]s" with the quotation marks; `+
			`if it is two, save the column %.40[3]q with two decimals, as in %[1]s.00, or save the file with tabs`, cells[at], cells[at+1], t.Headings[at])
	}
	return nil
}

// findCut returns the place of a cell that may be only the start of an amount, if that would change any amount that is read. Otherwise it returns -1.
func (t *Table) findCut(cells []string, typed string) int {
	if t.separator != ',' {
		return -1
	}
	for at := range min(len(t.Headings), len(cells)-1) {
		head, tail, own, next := cells[at], cells[at+1], t.columnAt(at), t.columnAt(at+1)
		if own.Name != "" && !own.Amount || !isPart(beforeComma, head) || !isPart(afterComma, tail) || !areUnquoted(head, tail, typed) {
			continue
		}
		switch {
		case own.Amount && (len(cells) > len(t.Headings) || next.cannotHold(tail)):
			return at
		case own.Needed && !next.Amount && next.Expects != NoNumbers && thousands.MatchString(head+","+tail): // nobody has a limit of 1.00
			return at
		case misgrouped.MatchString(head + "," + tail), next.Expects == AnyNumbers, next.Expects == WholeNumbers && !strings.Contains(tail, "."):
		case own.Amount && !next.Amount, t.amountsFitOneOn(cells, at):
			return at
		}
	}
	return -1
}

// isPart reports whether a cell could be one side of an amount, with no word beside it but a currency.
func isPart(side *regexp.Regexp, cell string) bool {
	found := side.FindStringSubmatch(cell)
	return found != nil && (found[1] == "" || IsCurrency(found[1]))
}

// cannotHold reports whether a number has zeros in front that only the end of an amount would have, as in 1,000.
func (c Column) cannotHold(number string) bool {
	if c.Expects == WholeNumbers && !c.Amount { // An old number may be 007.
		return strings.Trim(number, "0") == ""
	}
	return number[0] == '0'
}

// amountsFitOneOn reports whether there are amounts after a place, and each could as well be in the cell after its own.
func (t *Table) amountsFitOneOn(cells []string, after int) (fit bool) {
	for at := after + 1; at < len(t.Headings); at++ {
		if !t.columnAt(at).Amount {
			continue
		} else if fit = at+1 < len(cells) && isAmount(cells[at+1]); !fit {
			return false
		}
	}
	return fit
}

func areUnquoted(head, tail, typed string) bool {
	return strings.Contains(strings.ReplaceAll(typed, " ", ""), strings.ReplaceAll(head+","+tail, " ", ""))
}

// columnAt returns the zero Column for one that is left out.
func (t *Table) columnAt(place int) Column {
	for _, c := range t.columns {
		if at, found := t.places[c.Name]; found && at == place {
			return c
		}
	}
	return Column{}
}
