package table

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"ferrowmere.coop/tallyline/protocol"
)

// A survey says what the columns of a whole table hold, so that a doubtful row can be compared with the others.
type survey struct {
	rows    int
	widths  map[int]int // how many rows have each number of cells
	columns []contents
}

// contents are what one column holds.
type contents struct {
	holds    Numbers // by its heading
	isAmount bool    // it is read as amounts
	// These are of every row, of those that can be read in only one way, and of those whose other reading is unlikely.
	all, sure, likely shapes
	texts             map[string]bool // its cells, if it follows an amount

	// These count its cells.
	numbers, ones, zeros, years int
	zeroLed                     int // like 007
	steps, last                 int // one more than the last number above them

	// These are only for amounts.
	decimalCommas, decimalPoints int  // how many have two decimals after each mark
	odd, oddBeforeCents          int  // how many are no multiple of 5, and how many of those stand before what could be their decimals
	padded                       bool // one has a last decimal of 0, so they are written to a fixed length
	pointed                      bool // one has a decimal point
	magnitudes                   float64
}

// A shape is how a cell that begins with a number looks.
type shape struct {
	kind   kind
	digits int // before any other sign
}

type kind int

const (
	whole kind = iota
	fractional
	worded
)

// shapes counts the cells of each shape.
type shapes map[shape]int

// like counts the cells of the same kind, and about the same length.
func (all shapes) like(s shape) int {
	return all[shape{s.kind, s.digits - 1}] + all[s] + all[shape{s.kind, s.digits + 1}]
}

func shapeOf(cell string) shape {
	cell = strings.TrimPrefix(cell, "-")
	switch digits := leadingDigits(cell); {
	case digits == 0, digits == len(cell):
		return shape{whole, digits}
	case figureIn(cell) != "":
		return shape{fractional, digits}
	default:
		return shape{worded, digits}
	}
}

func leadingDigits(text string) int { return len(text) - len(strings.TrimLeft(text, "0123456789")) }

func magnitude(cell string) float64 {
	amount, _ := protocol.ParseAmount(cell) // its reader refuses a bad one
	return math.Log1p(float64(amount))
}

// isSerial reports whether a column numbers the rows, as 101, 102 and 103 do.
func (s *survey) isSerial(at int) bool { return s.rows > 1 && s.columns[at].steps == s.rows-1 }

// isFull reports whether there are several rows, and each has a number in a column.
func (s *survey) isFull(at int) bool { return s.rows > 1 && s.columns[at].numbers == s.rows }

// holdsTicks reports whether a column's only numbers are 1 for yes and 0 for no.
func (s *survey) holdsTicks(at int) bool {
	return s.columns[at].ones > 0 && s.columns[at].ones+s.columns[at].zeros == s.columns[at].numbers
}

func (s *survey) holdsYears(at int) bool {
	return s.columns[at].years == s.columns[at].numbers && s.columns[at].years > 0
}

// counts reports whether a column's heading says that it counts or numbers something.
func (s *survey) counts(at int) bool {
	return s.columns[at].holds == WholeNumbers && !s.columns[at].isAmount
}

// survey reads the whole table the first time that it is called.
func (t *Table) survey() *survey {
	if t.surveyed != nil {
		return t.surveyed
	}
	s := &survey{widths: map[int]int{}}
	for at, heading := range t.Headings {
		c := contents{holds: t.columnAt(at).Expects, isAmount: t.columnAt(at).Amount, all: shapes{}, sure: shapes{}, likely: shapes{}}
		isForNotes := HasWord(heading, noteWords...) && !HasWord(heading, "no", "number")
		if c.holds == NoNumbers && !isForNotes {
			c.holds = numbersUnder(heading)
		}
		if t.columnAt(at - 1).Amount {
			c.texts = map[string]bool{}
		}
		s.columns = append(s.columns, c)
	}
	for r, err := range t.records() {
		if err != nil || t.isGap(r.cells) || len(r.cells) < len(t.Headings) {
			continue // Each refuses what is wrong, in the order of the lines
		}
		s.rows++
		s.widths[len(r.cells)]++
		cuts := t.cutsIn(r.cells, r.quoted)
		likely := !slices.ContainsFunc(cuts, func(c cut) bool { return !c.isUnlikely() })
		for at := range s.columns {
			s.columns[at].add(r.cells[at], len(cuts) == 0, likely)
		}
		for _, c := range cuts {
			if c.isRoundCents() && !isRound(c.before) {
				s.columns[c.at].oddBeforeCents++
			}
		}
	}
	t.surveyed = s
	return s
}

func (c *contents) add(cell string, sure, likely bool) {
	s := shapeOf(cell)
	if s.digits == 0 {
		if c.texts != nil {
			c.texts[cell] = true
		}
		return
	}
	if c.all[s]++; sure {
		c.sure[s]++
	}
	if likely {
		c.likely[s]++
	}
	if s.digits > 1 && cell[0] == '0' {
		c.zeroLed++
	}
	if s.kind != worded {
		c.numbers++
	}
	if year.MatchString(cell) {
		c.years++
	}
	if n, err := strconv.Atoi(cell); err == nil {
		if c.numbers > 1 && n == c.last+1 {
			c.steps++
		}
		if c.last = n; n == 1 {
			c.ones++
		} else if n == 0 {
			c.zeros++
		}
	}
	if !c.isAmount {
		return
	}
	c.magnitudes += magnitude(cell)
	if amount, _ := protocol.ParseAmount(cell); amount%5_00 != 0 {
		c.odd++
	}
	if mark := strings.LastIndexAny(cell, ".,"); mark >= 0 {
		c.pointed = c.pointed || cell[mark] == '.'
		if len(cell)-mark != len(".00") {
			return
		}
		if c.padded = c.padded || strings.HasSuffix(cell, "0"); cell[mark] == '.' {
			c.decimalPoints++
		} else {
			c.decimalCommas++
		}
	}
}

// numbersUnder says which numbers a heading leads one to expect.
func numbersUnder(heading string) Numbers {
	switch {
	case HasWord(heading, sumWords...):
		return AnyNumbers
	case HasWord(heading, measureWords...), HasWord(heading, codeWords...), strings.ContainsAny(heading, "#№"):
		return WholeNumbers
	}
	return NoNumbers
}
