package table

import (
	"fmt"
	"regexp"
	"strings"

	"ferrowmere.coop/tallyline/protocol"
)

// A comma that is typed inside a number cuts it in two, and moves every later cell one column on. If the writer also
// left the last cell out, the row has the right width, and can be read in two ways. Such a row is refused, unless each
// number after the comma is in a column that holds such numbers, and the amount before it is like the file's others.

var (
	// beforeComma captures what may be a unit, and the digits.
	beforeComma = regexp.MustCompile(`^[-+(\x{2212}]?([\pL\p{Sc}]*)\.?[ \x{a0}]?-?(\d(?:[\d '\x{2019}\x{a0}\x{2009}\x{202f}]|\.\d{3})*)$`)
	// afterComma captures thousands or decimals, and whatever was typed after them.
	afterComma = regexp.MustCompile(`(?s)^(\d{3}(?:\.\d+)?|\d\d|[1-9])(\D.*)?$`)
	// restOfCode matches how a date, a time, a telephone number, a key or an address for mail goes on after its first digits.
	restOfCode = regexp.MustCompile(`^([-/.:]\d|( \d+){2,}$|[[:xdigit:]-]{12}|[\w.+-]*@\w)`)
)

// A cut is a comma that could stand inside one number.
type cut struct {
	at            int    // the place of the cell before it
	before, after string // the digits on each side
}

func (c cut) marksThousands() bool { return len(c.after) >= 3 }

// cutsIn returns the cuts of a row that would change an amount that is read.
func (t *Table) cutsIn(r record) (cuts []cut) {
	if t.separator != ',' {
		return nil
	}
	for at := range min(len(t.Headings), len(r.cells)-1) {
		if own := t.columnAt(at); own.Name != "" && !own.Amount || leadingDigits(r.cells[at+1]) == 0 || r.quoted(at) || r.quoted(at+1) {
			continue
		}
		head, tail := beforeComma.FindStringSubmatch(r.cells[at]), afterComma.FindStringSubmatch(r.cells[at+1])
		if head == nil || tail == nil || head[1] != "" && !IsCurrency(head[1]) || !strings.Contains(tail[1], ".") && restOfCode.MatchString(tail[2]) {
			continue
		}
		c := cut{at, head[2], tail[1]}
		misgrouped := c.marksThousands() && (c.before[0] == '0' || leadingDigits(c.before) > 3) // as in 0,500 or 2027,500
		if !misgrouped && t.isRowIfJoined(r.cells, at) {
			cuts = append(cuts, c)
		}
	}
	return cuts
}

// isRowIfJoined reports whether some cells would still be a row, with other amounts, if the one at a place were joined to the next.
func (t *Table) isRowIfJoined(cells []string, at int) bool {
	changes := t.columnAt(at).Amount
	for _, c := range t.columns {
		place, found := t.places[c.Name]
		if !found || place <= at {
			continue
		}
		moved := ""
		if place+1 < len(cells) {
			moved = cells[place+1]
		}
		if c.Amount && isAmount(moved) {
			changes = true
		} else if c.Amount && moved != "" || c.Needed && (c.Amount || !areOfAKind(cells[place], moved)) {
			return false
		}
	}
	return changes
}

// mayHold is false if a heading rules a number out, as "hours" does 40,380.
func (t *Table) mayHold(at int, cell string) bool {
	return t.columnAt(at).Amount || t.numbers[at] == nil || t.numbers[at] == sums || t.numbers[at].MatchString(cell)
}

// checkPlaces refuses a row whose cells may have slipped into other columns. Empty cells at its end do no harm by themselves.
func (t *Table) checkPlaces(r record) error {
	width, cells := len(t.Headings), r.cells
	if len(cells) < width {
		return fmt.Errorf("it has %d of the %d cells that the headings name; fill it out, or remove it", len(cells), width)
	}
	isWide := !isBlank(cells[width:])
	for _, c := range t.cutsIn(r) {
		if c.at+1 < width && t.shapeAt(cells, c.at+1).kind == labelled && !t.looksCut(cells, c) {
			continue
		} else if len(cells) > width {
			isWide = true
		} else if t.looksCut(cells, c) || !t.staysInPlace(cells, c) {
			return fmt.Errorf(`%[1]s,%.40[2]s could be one amount or two cells; if it is one, put the amount between quotation marks, and fill out the row; `+
				`if it is two, save the column %.40[3]q with two decimals, as in %[1]s.00, or save the file with tabs`, cells[c.at], cells[c.at+1], t.Headings[c.at])
		}
	}
	if isWide {
		return fmt.Errorf("it has %d cells, and the headings name %d; put a cell that contains %q between quotation marks", len(cells), width, t.separator)
	}
	return nil
}

// staysInPlace reports whether every number that a cut would have moved is in a column that holds such numbers.
func (t *Table) staysInPlace(cells []string, c cut) bool {
	passedAmount := false
	for at := c.at + 1; at < len(cells); at++ {
		passedAmount = passedAmount || t.columnAt(at-1).Amount
		isFull := t.survey().columns[at].numbers == max(t.survey().rows, 2)
		switch mayHaveMoved := at == c.at+1 || isFigure(cells[at]) && t.mayHold(at-1, cells[at]); {
		case !mayHaveMoved && passedAmount:
			return true
		case !mayHaveMoved, isFull && (!passedAmount || !t.mayHold(c.at, c.before+","+c.after)):
		case !t.holds(cells, at):
			return false
		}
	}
	return true
}

// looksCut reports whether an amount is to be refused whatever the next column holds.
func (t *Table) looksCut(cells []string, c cut) bool {
	own := t.columnAt(c.at)
	switch {
	case !own.Amount:
		return false
	case strings.Trim(c.after, "0.") == "":
		return true
	case t.columnAt(c.at + 1).Amount: // One of the two is a balance, and a wrong one shows in their sum.
		return c.after[0] == '0'
	case own.Needed && len(c.before) == 1 && c.marksThousands():
		return true
	case t.shapeAt(cells, c.at+1).kind == labelled:
		return false
	case isRound(c.after) && c.after == t.survey().columns[c.at+1].stray:
		return true
	case len(cells[c.at+1]) == 2 && c.after > "14" && protocol.Fold(t.Headings[c.at+1]) == "month": // Some pay a 13th and a 14th.
		return true
	}
	others := t.survey().columns[c.at]
	amount, _ := protocol.ParseAmount(c.before) // its reader refuses a bad one
	return others.padded || len(c.after) == len("250.75") && len(c.before) == 2 && t.numbers[c.at+1] != sums || own.Needed && c.marksThousands() && amount < others.median()/100 ||
		own.Round && !others.hasOdd && !isRound(c.before) && isRound(cells[c.at+1])
}

func isRound(digits string) bool {
	return strings.HasSuffix(digits, "0") || strings.HasSuffix(digits, "5")
}
