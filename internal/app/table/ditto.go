package table

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// A quotation mark that is typed for "the same again", or for inches, opens a cell that runs on to the next such mark
// and swallows the rows between. That is valid CSV, just as an address of several lines is.

// checkJoined refuses a record of several lines, unless it can only be one row. own is how many rows it should hold.
func (t *Table) checkJoined(cells []string, typed string, own int) error {
	if !strings.Contains(strings.Trim(typed, "\n"), "\n") {
		return nil
	}
	rows := 0
	for line := range strings.Lines(typed) {
		if t.isRow(line) {
			rows++
		}
	}
	if rows > own || slices.ContainsFunc(cells, t.hasLoneMark) {
		return errors.New(`a quotation mark joins it to the next line; write out what a ditto mark (") stands for, or put the cell on one line`)
	}
	return nil
}

// hasLoneMark reports whether a cell of several lines begins or ends at a quotation mark that could be a cell by itself.
func (t *Table) hasLoneMark(cell string) bool {
	cell, separator := strings.Trim(cell, " "), string(t.separator)
	return strings.Contains(cell, "\n") && strings.Contains(cell, separator) &&
		(cell[0] == '\n' || strings.HasPrefix(cell, separator) || strings.HasSuffix(cell, separator))
}

// isRow reports whether one line could be a row by itself, with its quotation marks or without them.
func (t *Table) isRow(line string) bool {
	if !strings.ContainsRune(line, t.separator) {
		return false
	}
	r := newReader(line, t.separator)
	r.LazyQuotes = true
	cells, _ := r.Read() // a line that cannot be read has no cells
	plain := strings.Split(line, string(t.separator))
	closes := slices.IndexFunc(plain, func(cell string) bool { return strings.HasSuffix(cell, `"`) })
	if len(plain) < len(t.Headings) && closes >= 0 && strings.Count(strings.Join(plain[:closes+1], ""), `"`) == 1 {
		return t.fills(plain[:closes+1], isFigure) // The rest are the cells after an address.
	}
	return t.fills(cells, isFigure) || t.fills(plain, isFigure) || t.isFaultyRow(plain)
}

// street matches a part of an address that follows a comma, such as " 14 Quay Rd".
var street = regexp.MustCompile(`^ \d+\pL? \p{Lu}\pL+ \p{Lu}`)

// isFaultyRow reports whether some cells are as many as a row's, with no plain words in place of an amount.
func (t *Table) isFaultyRow(cells []string) bool {
	for at, cell := range cells {
		if t.columnAt(at).Amount && (strings.ContainsFunc(cell, unicode.IsLetter) && !strings.ContainsFunc(cell, unicode.IsDigit) || street.MatchString(cell)) {
			return false
		}
	}
	return len(cells) == len(t.Headings)
}

// fills reports whether some cells have all that a row needs.
func (t *Table) fills(cells []string, isSum func(string) bool) bool {
	return !slices.ContainsFunc(t.columns, func(c Column) bool {
		at := t.places[c.Name]
		if !c.Needed || at >= len(cells) || strings.TrimSpace(cells[at]) == "" {
			return c.Needed
		}
		return c.Amount && !isSum(strings.Trim(cells[at], "\" \n"))
	})
}

// isDitto reports whether a cell says only "the same as above".
func isDitto(cell string) bool {
	if strings.ContainsFunc(cell, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }) {
		return slices.ContainsFunc([]string{"ditto", "ditto.", "dito", "do.", "-do-", "idem", "ídem", "same", "as above", "same as above"},
			func(word string) bool { return strings.EqualFold(word, cell) })
	}
	// Two marks side by side are read as one cell that holds the separator.
	return strings.ContainsAny(cell, "〃″′`´^,;|") || strings.ContainsFunc(cell, func(r rune) bool { return unicode.Is(unicode.Quotation_Mark, r) })
}

// checkDittos refuses a ditto mark in a column that is read, where it would become a name or a reference.
func (t *Table) checkDittos(cells []string) error {
	for _, c := range t.columns {
		if at, found := t.places[c.Name]; found && isDitto(cells[at]) {
			return fmt.Errorf("the column %.40q has a ditto mark (%.20s); write out what it stands for", t.Headings[at], cells[at])
		}
	}
	return nil
}
