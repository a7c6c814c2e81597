package table

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"ferrowmere.coop/tallyline/protocol"
)

// checkTitle refuses a row that is above the headings, as after sorting a whole sheet. It would be left out without a word.
// It also refuses a title that gives the amounts another scale.
func (t *Table) checkTitle(title string) error {
	for i, line := range strings.Split(title, "\n") {
		if t.isStrayRow(line) {
			return Refuse(i+1, "it looks like a row, but the headings are below it, on line %d; move them up, or remove this line", t.line)
		} else if namesScale(line) {
			return Refuse(i+1, "%.60q may change what the numbers below it mean; write them as plain amounts like 12.50, and remove this line", line)
		}
	}
	return nil
}

var (
	year          = regexp.MustCompile(`^20[1-4]\d$`)
	accountNumber = regexp.MustCompile(`^\d{8,9}$`) // even a mistyped one
	// spacedRow matches a name and a sum with decimals, or with a wide gap between them.
	spacedRow = regexp.MustCompile(`^(\D+?)(?: (\d[\d.,]*[.,]\d\d)|  +(\d[\d.,]*))$`)
)

// isStrayRow reports whether a line gives somebody an amount. It may have been typed or pasted with any separator.
func (t *Table) isStrayRow(line string) bool {
	byAccount := slices.ContainsFunc(t.columns, func(c Column) bool { return c.Account })
	cells, _ := newReader(line, t.separator).Read() // a line that cannot be read has no cells
	mayHaveYear := startsWith(line, labelWords) || followsLabel(cells, max(len(cells)-1, 0)) || len(period.FindAllString(line, 2)) == 2
	if byAccount {
		mayHaveYear = !t.columnAt(slices.IndexFunc(cells, func(cell string) bool { return isAccount(strings.TrimSpace(cell)) })).Account
	}
	if t.fills(cells, isAmount) && (!mayHaveYear || t.fills(cells, isSum)) {
		return true
	}
	for _, separator := range separators {
		if cells := split(line, separator); byAccount && paysAccount(cells) || !byAccount && t.paysName(cells) {
			return true
		}
	}
	if !byAccount {
		found := spacedRow.FindStringSubmatch(strings.Trim(line, separators+" "))
		return found != nil && t.paysName([]string{found[1], found[2] + found[3]})
	}
	// In prose, only a sum just after an account is taken to go with it.
	words := strings.FieldsFunc(line, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(separators+`:="-`, r) })
	at := slices.IndexFunc(words, isAccount)
	return at >= 0 && at+1 < len(words) && !followsLabel(words, at) && paysAccount(words[at:at+2])
}

func isSum(cell string) bool { return isFigure(cell) && !year.MatchString(cell) }

// followsLabel reports whether a number is said to be something else, such as a week or the payer's own account.
func followsLabel(cells []string, at int) bool {
	words := protocol.Words(strings.Join(cells[max(0, at-2):at], " "))
	words = slices.DeleteFunc(words, func(word string) bool { return word == "account" || word == "no" })
	return len(words) > 0 && slices.Contains(labelWords, words[len(words)-1]) && (len(words) == 1 || words[len(words)-1] != "page") // Tom Page is a member
}

// paysAccount reports whether some cells have an account and a sum, in any order.
func paysAccount(cells []string) bool {
	if len(cells) > 1 && accountNumber.MatchString(cells[0]) && isFigure(cells[1]) {
		return true
	}
	if at := slices.IndexFunc(cells, isAccount); at >= 0 && !followsLabel(cells, at) {
		for i, cell := range cells {
			if i != at && isSum(cell) && !followsLabel(cells, i) {
				return true
			}
		}
	}
	return false
}

// paysName reports whether some cells have a name and a sum, in their columns or with nothing else.
func (t *Table) paysName(cells []string) bool {
	at := slices.IndexFunc(cells, isSum)
	if at > 0 && (followsLabel(cells, at) || strings.HasSuffix(cells[at-1], ":")) {
		return false
	}
	return t.fills(cells, isSum) || len(cells) == 2 && at == 1 && cells[0] != "" && !strings.ContainsAny(cells[0], separators+"0123456789")
}

// split reads one line by itself, whatever its quotation marks. A spreadsheet saves a line with another separator as one cell.
func split(line string, separator rune) []string {
	if inner := strings.TrimRight(line, separators); strings.Count(inner, `"`) == 2 && inner[0] == '"' && inner[len(inner)-1] == '"' {
		line = inner[1 : len(inner)-1]
	}
	r := newReader(strings.TrimRight(line, separators), separator)
	r.LazyQuotes = true
	cells, _ := r.Read() // a line that cannot be read has no cells
	for i := range cells {
		cells[i] = strings.TrimSpace(cells[i])
	}
	return cells
}
