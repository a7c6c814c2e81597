package table

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/protocol"
)

// A comma that is typed inside a number cuts it in two, and moves every later cell one column on. If the writer also
// left the last cell out, the row has the right width, and can be read in two ways. Such a row is read as it stands
// only if the headings or the other rows show that its numbers belong where they are.

// Numbers are those that a column holds.
type Numbers int

const (
	NoNumbers Numbers = iota
	WholeNumbers
	AnyNumbers
)

var (
	// beforeComma captures what may be a unit, and the digits.
	beforeComma = regexp.MustCompile(`^[-+(\x{2212}]?([\pL\p{Sc}]*)\.?[ \x{a0}]?-?(\d(?:[\d '\x{2019}\x{a0}\x{2009}\x{202f}]|\.\d{3})*)$`)
	// afterComma captures thousands or decimals, and whatever was typed after them.
	afterComma = regexp.MustCompile(`(?s)^(\d{3}(?:\.\d+)?|\d\d|[1-9])(\D.*)?$`)
	// restOfCode matches how a date, a time or a telephone number goes on after its first digits.
	restOfCode = regexp.MustCompile(`^([-/.:]\d|( \d+){2,}$| \d{4,}$)`)
	// codeLetters does so for 3rd or 12B.
	codeLetters = regexp.MustCompile(`^([A-Za-z]|st|nd|rd|th)(\PL|$)`)
)

// A cut is a comma that could stand inside one number.
type cut struct {
	at            int    // the place of the cell before it
	before, after string // the digits on each side
	words         string // what follows the number, unless that is only a currency
}

func (c cut) marksThousands() bool { return len(c.after) >= 3 }

// isUnlikely reports whether people hardly write an amount so. They write 12,5 and 400,500, but seldom 12,7 or 400,117.
func (c cut) isUnlikely() bool {
	return !isRound(c.after) && (len(c.after) == 1 || len(c.after) == 3 && len(c.before) == 3)
}

func (c cut) isRoundCents() bool { return c.words == "" && !c.marksThousands() && isRound(c.after) }

// isMeasure reports whether the words make sense only after a number, as kg does.
func (c cut) isMeasure() bool {
	return startsWith(c.words, measureWords) || strings.HasPrefix(c.words, "%") || strings.HasPrefix(c.words, "x ")
}

func isRound(digits string) bool {
	return strings.HasSuffix(digits, "0") || strings.HasSuffix(digits, "5")
}

// cutsIn returns the cuts of a row that would change an amount that is read.
func (t *Table) cutsIn(cells []string, quoted func(at int) bool) (cuts []cut) {
	if t.separator != ',' {
		return nil
	}
	for at := range min(len(t.Headings), len(cells)-1) {
		if own := t.columnAt(at); own.Name != "" && !own.Amount || leadingDigits(cells[at+1]) == 0 || quoted(at) || quoted(at+1) {
			continue
		}
		head, tail := beforeComma.FindStringSubmatch(cells[at]), afterComma.FindStringSubmatch(cells[at+1])
		if head == nil || tail == nil || head[1] != "" && !IsCurrency(head[1]) {
			continue
		}
		c := cut{at, head[2], tail[1], strings.Trim(tail[2], " \u00a0\t-.()/=;|:")}
		if IsCurrency(c.words) || strings.EqualFold(c.words, "tallies") || strings.EqualFold(c.words, "credits") {
			c.words = ""
		} else if !strings.Contains(c.after, ".") && restOfCode.MatchString(tail[2]) || !c.marksThousands() && codeLetters.MatchString(tail[2]) {
			continue
		}
		misgrouped := c.marksThousands() && (c.before[0] == '0' || leadingDigits(c.before) > 3) // as in 0,500 or 2027,500
		if !misgrouped && t.isRowIfJoined(cells, at) {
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

// checkPlaces refuses a row whose cells may have slipped into other columns. Empty cells at its end do no harm by themselves.
func (t *Table) checkPlaces(cells []string, quoted func(at int) bool) error {
	width := len(t.Headings)
	if len(cells) < width {
		return fmt.Errorf("it has %d of the %d cells that the headings name; fill it out, or remove it", len(cells), width)
	}
	switch at := t.findDoubt(cells, t.cutsIn(cells, quoted)); {
	case len(cells) > width && (at >= 0 || !isBlank(cells[width:])):
		return fmt.Errorf("it has %d cells, and the headings name %d; put a cell that contains %q between quotation marks", len(cells), width, t.separator)
	case at >= 0:
		return fmt.Errorf(`%[1]s,%.40[2]s could be one amount or two cells; if it is one, put the amount between quotation marks, and fill out the row; `+
			`if it is two, save the column %.40[3]q with two decimals, as in %[1]s.00, or save the file with tabs`, cells[at], cells[at+1], t.Headings[at])
	}
	return nil
}

// findDoubt returns the place of a cut that the rest of the file does not rule out, or -1.
func (t *Table) findDoubt(cells []string, cuts []cut) int {
	for i, c := range cuts {
		if t.columnAt(c.at).Amount && t.isLikelierJoined(cells, c) {
			return c.at
		}
		end := len(t.Headings)
		if i+1 < len(cuts) {
			end = cuts[i+1].at + 1
		}
		for at := c.at + 1; at < end && shapeOf(cells[at]).digits > 0; at++ {
			if !t.belongs(cells, at, c) {
				return c.at
			}
		}
	}
	return -1
}

// isLikelierJoined reports whether an amount itself looks cut, whatever the next column holds.
func (t *Table) isLikelierJoined(cells []string, c cut) bool {
	own, next, all := t.columnAt(c.at), t.columnAt(c.at+1), t.survey()
	amounts, others := all.columns[c.at], all.rows-1
	if c.at+1 == len(t.Headings) || len(cells) > len(t.Headings) && c.words == "" {
		return true
	}
	isCode := all.counts(c.at+1) && (next.Name != "" || all.columns[c.at+1].zeroLed > 1) || all.isSerial(c.at+1) // which may be 007
	switch {
	case c.after[0] == '0' && (!isCode || strings.Trim(c.after, "0") == "") && !startsWithDate(cells[c.at+1]):
		return true
	case c.words == "" && !next.Amount && amounts.pointed && amounts.padded: // others are written as 380.00
		return true
	case c.isMeasure() && !(len(c.before) == 1 && c.marksThousands()):
		return false
	case c.words != "" && (all.columns[c.at+1].texts[c.words] || !c.isUnlikely() && startsWith(c.words, payWords)): // the words need no number
		return true
	case c.isRoundCents() && !next.Amount && next.Expects != NoNumbers && !isRound(c.before) && amounts.odd == amounts.oddBeforeCents:
		return true // every limit is a round one but those that could have decimals
	case !c.marksThousands():
		return c.words == "" && amounts.padded && amounts.decimalCommas == others
	case next.Amount || !own.Needed:
		return false
	case strings.Contains(c.after, ".") && amounts.padded && amounts.decimalPoints == others:
		return true
	}
	// Nobody has a wage of 1, or a limit that is a hundredth of the usual one.
	size := magnitude(cells[c.at])
	return len(c.before) == 1 || others > 0 && (amounts.magnitudes-size)/float64(others) > size+math.Log(100)
}

// belongs reports whether a cell that begins with a number is known to be in its own column, and not pushed there by a cut.
func (t *Table) belongs(cells []string, at int, c cut) bool {
	all, s := t.survey(), shapeOf(cells[at])
	column, isTail := all.columns[at], at == c.at+1 && t.columnAt(c.at).Amount
	switch {
	case len(cells) > len(t.Headings) && all.widths[len(cells)] < all.rows:
		return false
	case s.kind == worded && isTail:
		if IsWhen(c.words) && len(c.after) == 2 && c.after > "31" { // no day of a month
			return false
		}
		isDate := IsWhen(cells[at]) || startsWithDate(cells[at]) && column.all.like(s) > 1
		if isKnown := HasWord(t.Headings[at], addressWords...) || isDate || c.isMeasure() || c.isUnlikely(); isKnown || c.marksThousands() {
			return isKnown
		}
		isCount := !isRound(c.after) && strings.HasSuffix(c.words, "s") || len(c.after) == 1
		return isCount || column.sure.like(s) > 0 || all.columns[c.at].pointed && strings.HasSuffix(c.words, "s") || street.MatchString(" "+cells[at])
	case isTail && !t.columnAt(at).Amount && column.holds == NoNumbers && all.columns[c.at].pointed && column.all[s] == 1: // no other has its length
		return false
	case t.columnAt(at).Amount, column.sure.like(s) > 0, all.isFull(at) && 2*column.likely.like(s) >= all.rows, all.holdsTicks(at), all.isSerial(at):
		return true
	case !isTail: // It would have come from the column before.
		return s.kind == worded || column.holds != NoNumbers || all.columns[at-1].all.like(s) == 0 && !t.columnAt(at-1).Amount ||
			all.isFull(at) && (all.counts(c.at) || all.counts(c.at+1))
	case column.holds == AnyNumbers:
		return column.numbers > 1 || all.rows == 1 && (s.kind == whole || t.columnAt(at).Name != "")
	case column.holds == WholeNumbers && s.kind == whole:
		return all.rows == 1 || column.all.like(s) > 1 || t.columnAt(at).Name != "" && column.numbers == 1 && isRound(c.before) && !isRound(c.after)
	}
	return false
}

func startsWith(text string, words []string) bool {
	all := protocol.Words(text)
	return len(all) > 0 && slices.Contains(words, all[0])
}
