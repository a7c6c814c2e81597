package table

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"ferrowmere.coop/tallyline/protocol"
)

// This file tells which numbers a column holds.

var (
	sums = regexp.MustCompile(`^\D*(0(\D|$)|[1-9])`)
	// knownNumbers are the words by which a heading says that its column holds numbers, and how those look. The first that fits counts.
	knownNumbers = []struct {
		words []string
		form  *regexp.Regexp
	}{
		{sumWords, sums},
		{timeWords, regexp.MustCompile(`^(0|[1-9]\d{0,2}|\d{1,3}[.,]\d\d?)$`)},
		{measureWords, regexp.MustCompile(`^(0|[1-9]\d*|\d+\.\d+|\d+,[\d.]+)$`)},
		{protocol.Words("phone tel telephone mobile zip postcode year teléfono telefon"), regexp.MustCompile(`^\+?\d[\d ]{3,}$`)},
		{protocol.Words("week wk month period semana woche semaine"), regexp.MustCompile(`^([0-4]?\d|5[0-3])$`)},
		{codeWords, regexp.MustCompile(`^\d+[A-Z]?$`)},
		{protocol.Words("approved active new paid"), regexp.MustCompile(`^[01]$`)},
	}
)

// numbersUnder returns the form of the numbers that a heading names, or nil.
func (t *Table) numbersUnder(at int) *regexp.Regexp {
	heading := strings.NewReplacer("#", " no ", "№", " no ").Replace(t.Headings[at])
	if t.columnAt(at).Sums {
		return sums
	} else if HasWord(heading, noteWords...) && !HasWord(heading, "no", "number") {
		return nil
	}
	for _, known := range knownNumbers {
		if HasWord(heading, known.words...) {
			return known.form
		}
	}
	return nil
}

// holds reports whether the file shows that a column has numbers such as the one with which a cell begins.
func (t *Table) holds(cells []string, at int) bool {
	if t.columnAt(at).Amount || isCount(cells[at]) {
		return true
	}
	s, column := t.shapeAt(cells, at), t.survey().columns[at]
	isNamed := s.kind == dated || s.kind != worded && t.numbers[at] != nil && t.numbers[at].MatchString(cells[at])
	// Cut amounts in every row would also fill a column, but mostly with two digits or round ones.
	if rows := t.survey().rows; rows > 1 && column.numbers == rows && 2*column.plain > rows && !HasWord(t.Headings[at], noteWords...) && t.Headings[at] != "" {
		isNamed = true
	}
	alike := column.lengths[s.digits-1] + column.lengths[s.digits] + column.lengths[s.digits+1]
	return isNamed && (s.digits > 3 || cells[at][0] == '+' || alike >= min(2, t.survey().rows)) || s.kind == whole && column.numbersRows || column.certain[s.class()]
}

// fewPieces matches a number up to a dozen, but for the 5 and the 10 with which prices end.
var fewPieces = regexp.MustCompile(`^([2346-9]|1[12]) `)

// isCount reports whether a cell begins like "2 goats".
func isCount(cell string) bool {
	number := fewPieces.FindString(cell)
	return number != "" && startsWith(cell[len(number):], countedWords)
}

// A shape is how a cell that begins with a number looks.
type shape struct {
	kind    kind
	digits  int // before any other sign
	zeroLed bool
}

type kind int

const (
	whole    kind = iota // 117
	numeric              // 117.5, 555 0142 or 12B
	labelled             // 40 hours, 3rd, 8 Jan or an address: its words make sense only with the number
	dated                // 8 Jan wages
	worded               // 12 eggs
)

// class is the same for numbers that could be decimals, for those that could be thousands, and for all longer ones.
func (s shape) class() shape { return shape{s.kind, min(max(s.digits, 2), 4), s.zeroLed} }

var (
	code = regexp.MustCompile(`^[\d ]*\d[A-Z]?$`)
	// label matches a number with an ordinal's ending or a short measure. A capital might be somebody's initial.
	label = regexp.MustCompile(`^\d+((st|nd|rd|th)\b| ?(%|[gh]\b|x[ \d]))`)
)

func (t *Table) shapeAt(cells []string, at int) shape {
	cell := strings.TrimPrefix(cells[at], "-")
	s := shape{kind: worded, digits: leadingDigits(cell)}
	s.zeroLed = s.digits > 1 && cell[0] == '0'
	switch words := cell[s.digits:]; {
	case words == "":
		s.kind = whole
	case code.MatchString(cell):
		s.kind, s.digits = numeric, leadingDigits(strings.ReplaceAll(cell, " ", ""))
	case isFigure(cell):
		s.kind = numeric
	case s.digits == 0:
	case startsWithDate(cell) && !IsWhen(cell):
		s.kind = dated
	case startsWithDate(cell), !s.zeroLed && (label.MatchString(cell) || startsWith(words, timeWords) || startsWith(words, measureWords) || HasWord(t.Headings[at], addressWords...)):
		s.kind = labelled
	}
	return s
}

func leadingDigits(text string) int { return len(text) - len(strings.TrimLeft(text, "0123456789")) }

// A survey says what the columns of a whole table hold.
type survey struct {
	rows    int
	columns []*contents
}

// contents are what one column holds.
type contents struct {
	lengths        map[int]int    // how many of its numbers have each count of digits
	certain        map[shape]bool // the classes that it has in rows which can be read in only one way
	numbers, plain int            // how many cells are numbers, and how many of those are unlike cents and round thousands
	wholes         []int          // in order of size
	numbersRows    bool           // those are all different, and fill most of their range
	stray          string         // the one that interrupts a count, like the 50 in 1, 2, 50, 4

	// These are only for a column that is read as amounts.
	amounts []protocol.Amount // in order of size
	padded  bool              // one is like 380.00 or 412.50, so a whole one would have been written with decimals
	hasOdd  bool              // one is no multiple of 5, and does not stand before what could be a round end of it
}

func (c *contents) median() protocol.Amount { return c.amounts[len(c.amounts)/2] }

// survey reads the whole table the first time that it is called.
func (t *Table) survey() *survey {
	if t.surveyed != nil {
		return t.surveyed
	}
	s := &survey{}
	for range t.Headings {
		s.columns = append(s.columns, &contents{lengths: map[int]int{}, certain: map[shape]bool{}})
	}
	for r, err := range t.records() {
		if err != nil || t.isGap(r.cells) || len(r.cells) < len(t.Headings) {
			continue // Each refuses what is wrong, in the order of the lines
		}
		s.rows++
		isCertain := len(t.cutsIn(r)) == 0
		for at, c := range s.columns {
			if t.columnAt(at).Amount {
				c.addAmount(r.cells[at:])
			} else {
				c.add(r.cells[at], t.shapeAt(r.cells, at), isCertain)
			}
		}
	}
	for _, c := range s.columns {
		c.stray = strayIn(c.wholes)
		slices.Sort(c.amounts)
		slices.Sort(c.wholes)
		last := len(c.wholes) - 1
		c.numbersRows = last > 0 && c.wholes[last]-c.wholes[0] < 2*last && len(slices.Compact(slices.Clone(c.wholes))) == last+1
	}
	t.surveyed = s
	return s
}

// strayIn returns the number that is far from all the others, if four or more count up by one on both sides of it.
func strayIn(numbers []int) string {
	counted := func(run []int) (n int) {
		for n < len(run) && run[n] == run[0]+n {
			n++
		}
		return n
	}
	at, last := counted(numbers), len(numbers)-1
	if last < 4 || at >= last || counted(numbers[at+1:]) != last-at {
		return ""
	}
	const near = 10 // as a latecomer's number is
	if step := numbers[at+1] - numbers[at-1]; step != 1 && step != 2 || numbers[0]-near <= numbers[at] && numbers[at] <= numbers[last]+near {
		return ""
	}
	return strconv.Itoa(numbers[at])
}

func (c *contents) add(cell string, s shape, isCertain bool) {
	if s.digits == 0 && s.kind != numeric {
		return
	}
	if s.kind != worded {
		c.lengths[s.digits]++
	}
	if s.kind <= numeric {
		if c.numbers++; s.digits > 6 || s.kind == whole && s.digits != 2 && !isRound(cell) {
			c.plain++
		}
	}
	if isCertain && (s.kind != worded || !restOfCode.MatchString(cell[s.digits:])) {
		c.certain[s.class()] = true
	}
	if n, err := strconv.ParseUint(cell, 10, 31); err == nil {
		c.wholes = append(c.wholes, int(n))
	}
}

var paddedAmount = regexp.MustCompile(`[.,]\d0\D?$`)

// addAmount takes a row from this column on.
func (c *contents) addAmount(cells []string) {
	amount, _ := protocol.ParseAmount(cells[0]) // its reader refuses a bad one
	c.amounts = append(c.amounts, amount)
	c.padded = c.padded || paddedAmount.MatchString(cells[0])
	c.hasOdd = c.hasOdd || amount%5_00 != 0 && (len(cells) == 1 || !isRound(cells[1]))
}

// isWithin reports whether a cell, and every other whole number in its column, is in a range.
func (c *contents) isWithin(cell string, least, most int) bool {
	return leadingDigits(cell) == len(cell) && len(c.wholes) > 0 && c.wholes[0] >= least && c.wholes[len(c.wholes)-1] <= most && c.wholes[len(c.wholes)-1] > 0
}
