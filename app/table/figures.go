package table

import (
	"math"
	"regexp"
	"slices"
	"strings"
	"sync"

	"ferrowmere.coop/tallyline/protocol"
)

// The reader never chooses between two readings of a file. It takes each cell as it stands, and if anything could have
// been meant otherwise, it asks for the total. Only the file's author knows that, so no refusal gives it away.
// A total cannot vouch for a unit, since it may be in that unit too. So a file that names another unit is always refused.

// TotalNeeded is the refusal of a file that is read only with its total. Its message says why.
const TotalNeeded protocol.Code = "total_needed"

func (t *Table) doubtf(line int, format string, args ...any) {
	if t.doubt == nil {
		t.doubt = Refuse(line, format, args...)
	}
}

// doubtCommas notes a whole amount before a cell that begins with a digit. A comma that is typed inside a number cuts it in two,
// and if the row's last cell is left out too, it has the right width. A cut in an earlier column moves the amount one place on.
func (t *Table) doubtCommas(row Row, typed string) {
	if t.separator != ',' {
		return
	}
	bare := sync.OnceValue(func() string { return withoutSpaces(typed) })
	for _, c := range t.columns {
		place, found := t.places[c.Name]
		first, doubt := 0, &t.doubt
		if !c.Needed { // The total shows a cut as far as its own column, and no further.
			first, doubt = t.places[t.columns[1].Name]+1, &t.otherDoubt
		}
		if !found || !c.Amount {
			continue
		}
		moves := place+1 < len(row.Cells) && isAmount(row.Cells[place+1])
		// A comma in a note has a space after it, as no spreadsheet's separator does.
		if moves && place > 0 && *doubt == nil && strings.Contains(typed, row.Cells[place-1]+", "+row.Cells[place]+","+row.Cells[place+1]) {
			*doubt = Refuse(row.Line, "%.40s, %s could be one cell or two", row.Cells[place-1], row.Cells[place])
		}
		for at := first; at <= place && at+1 < len(row.Cells) && *doubt == nil; at++ {
			own, cell, next := t.columnAt(at), row.Cells[at], row.Cells[at+1]
			if c := t.columnAt(at + 1); c.Account || c.Keys { // The end of an amount is neither, and is refused there.
				continue
			} else if (own.Amount || own.Name == "" && moves) && startsWithDigit(next) && wholeNumber.MatchString(cell) &&
				strings.Contains(bare(), withoutSpaces(cell)+","+next[:1]) { // or else a quotation mark stands between them
				*doubt = Refuse(row.Line, "%s,%.40s could be one amount or two cells", cell, next)
			}
		}
	}
}

// OtherDoubt is for after Each. It says what could be read in two ways among the amounts that the total does not add up, or is nil.
func (t *Table) OtherDoubt() error { return t.otherDoubt }

func withoutSpaces(text string) string { return strings.Join(strings.Fields(text), "") }

var wholeNumber = regexp.MustCompile(`^[^\d.,]*\d(\d|[\pZ'’.]\d{3}|[\pZ'’]\d\d)*$`)

func startsWithDigit(cell string) bool { return cell != "" && '0' <= cell[0] && cell[0] <= '9' }

func isAmount(cell string) bool {
	_, err := protocol.ParseSignedAmount(cell)
	return err == nil
}

var number = regexp.MustCompile(`\d+`)

// checkTitle refuses a title that names another unit, and notes one that may be a row, as after sorting a whole sheet. It is given the headings too.
func (t *Table) checkTitle(top string) error {
	for i, line := range strings.Split(top, "\n") {
		if t.hasAccount(line) && len(number.FindAllString(line, 2)) == 2 {
			t.doubtf(i+1, "it looks like a row, but the rows begin below line %d", t.above)
		} else if i+1 >= t.line {
			continue
		}
		if namesOtherUnit(line) {
			return Refuse(i+1, "%.60q gives the amounts another unit than the ledger's; write them as plain amounts like 12.50, and remove those words", line)
		} else if HasWord(line, scaleWords...) || unlistedUnit(line) != "" || factor.MatchString(line) {
			t.doubtScale(i+1, "%.60q may change what the numbers below it mean", line)
		}
	}
	return nil
}

// doubtScale is doubtf for something that bears on every column of amounts, and so also on those that the total does not add up.
func (t *Table) doubtScale(line int, format string, args ...any) {
	t.doubtf(line, format, args...)
	if t.otherDoubt == nil && slices.ContainsFunc(t.columns, func(c Column) bool { return c.Amount && !c.Needed && t.Heading(c.Name) != "" }) {
		t.otherDoubt = Refuse(line, format, args...)
	}
}

// doubtAccounts notes an account that would be left out: in a second list beside the first, or in rows that two ditto marks have joined.
func (t *Table) doubtAccounts(row Row, typed string) {
	hasLines := strings.Contains(strings.Trim(typed, "\n"), "\n")
	for at, cell := range row.Cells {
		paired := t.columnAt(at).Name == "" && isAccount(cell) && slices.ContainsFunc(row.Cells[at+1:], isAmount) && t.places[t.columns[1].Name] < at
		if (t.beside[at] || paired || hasLines && !t.columnAt(at).Account) && t.hasAccount(cell) {
			t.doubtf(row.Line, "the account in %.40q may belong to a row of its own", cell)
		}
	}
}

// hasAccount reports whether a text has an account number, even one that is mistyped or written in groups.
// It is false in a list of members, whose number shows any row that is left out.
func (t *Table) hasAccount(text string) bool {
	if !t.columns[0].Account {
		return false
	}
	const leastDigits, mostGroups = 8, 4
	groups := number.FindAllStringIndex(text, -1)
	for i, first := range groups {
		for _, last := range groups[i:min(i+mostGroups, len(groups))] {
			if first[1]-first[0] >= leastDigits || last[1]-first[0] < 2*leastDigits+mostGroups && isAccount(text[first[0]:last[1]]) {
				return true
			}
		}
	}
	return false
}

func isAccount(cell string) bool {
	_, err := protocol.ParseAccount(cell)
	return err == nil
}

// isTotal reports whether a row is marked as a total, in place of a name or an account.
func (r Row) isTotal() bool {
	key := r.table.columns[0]
	who := r.Cell(key.Name)
	if who == "" {
		return slices.ContainsFunc(r.Cells, marksTotal)
	}
	return marksTotal(who) || key.Account && marksTotal(r.Cells[0]) && !isAccount(who) // A spreadsheet may add up the accounts too.
}

func marksTotal(cell string) bool {
	words := slices.DeleteFunc(protocol.Words(cell), func(word string) bool { return slices.Contains(totalledWords, word) })
	return len(words) == 1 && slices.Contains(totalWords, words[0])
}

// sums are what the rows so far add up to.
type sums struct {
	rows       int
	all, group protocol.Amount // the second since the last marked total
	// others are the marked totals that were neither, and so must be of the whole file.
	others []Row
}

func (r Row) amount() (protocol.Amount, error) {
	return protocol.ParseAmount(r.Cell(r.table.columns[1].Name))
}

func (s *sums) add(row Row) {
	const most = math.MaxInt64 - protocol.MaxAmount
	amount, _ := row.amount() // its reader refuses a bad one
	s.rows, s.all, s.group = s.rows+1, min(s.all+amount, most), min(s.group+amount, most)
}

func (s *sums) mark(row Row) error {
	if row.Cell(row.table.columns[1].Name) == "" {
		return nil
	}
	t, isMarked := row.table, func(c Column) bool { return marksTotal(row.Cell(c.Name)) }
	if key := t.columns[0]; key.Account && (t.hasAccount(row.Cell(key.Name)) || slices.ContainsFunc(t.columns[1:], isMarked)) {
		t.doubtf(row.Line, "it is marked as a total, but may be a row whose account is missing or mistyped")
	}
	amount, err := row.amount()
	if amount != s.all && amount != s.group {
		s.others = append(s.others, row)
	}
	s.group = 0
	return err
}

func (t *Table) checkSums(s sums, total string) error {
	what := t.columns[1].Name + "s"
	stated, err := protocol.ParseAmount(total)
	switch given := strings.TrimSpace(total) != ""; {
	case s.rows == 0:
		return protocol.Errorf(BadCSV, "it has no rows below its headings")
	case !given && t.doubt != nil:
		return protocol.Errorf(TotalNeeded, "%v, so the file is read only with the total of its %s", t.doubt, what)
	case given && err != nil:
		return protocol.Errorf(BadCSV, "the total %v", err)
	case given && stated != s.all && t.doubt != nil:
		return protocol.Errorf(BadCSV, "%v, and the %s do not add up to the %s that you stated; write each like 12.50, on a row of its own", t.doubt, what, stated)
	case given && stated != s.all:
		return protocol.Errorf(BadCSV, "its %s add up to %s, and not to the %s that you stated", what, s.all, stated)
	}
	for _, row := range s.others {
		if amount, _ := row.amount(); amount != s.all {
			return Refuse(row.Line, "it is marked as a total, but the other rows do not add up to its %s; a row may be missing or mistyped", amount)
		}
	}
	return nil
}
