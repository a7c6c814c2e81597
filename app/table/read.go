// Package table reads tables as spreadsheets save them, and writes CSV that spreadsheets open as it was meant.
package table

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"ferrowmere.coop/tallyline/protocol"
)

// BadCSV is the refusal of a table. Its message names the line.
const BadCSV protocol.Code = "bad_csv"

// Refuse returns the refusal of one line.
func Refuse(line int, format string, args ...any) error {
	return protocol.Errorf(BadCSV, "line %d: %s", line, fmt.Sprintf(format, args...))
}

// Text turns a file into text. A byte that cannot be read becomes the replacement character.
func Text(file []byte) string {
	text, _, _ := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), file) // these decoders replace, and never fail
	return string(text)
}

// A Table is a file whose headings have been found.
type Table struct {
	header
	columns []Column
	body    string // the text after the headings
	above   int    // how many lines come before body
	ofUnits []bool // for each column, whether it may name the unit of a row's amount
	beside  []bool // and whether it may begin a second list
	unit    string // the first currency that the headings, or the rows, name
	doubt   error  // the first thing that could be read in two ways

	otherDoubt error // the same, where the total would not show which
}

// A Row is one line of a table.
type Row struct {
	Line  int
	Cells []string // one for each heading
	table *Table
}

// Cell returns the row's value in the Column with a name, or nothing if the table lacks that column.
func (r Row) Cell(name string) string {
	if i, found := r.table.places[name]; found {
		return r.Cells[i]
	}
	return ""
}

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// maxTitleLines is how far down a file its headings may be.
const maxTitleLines = 100

// Open finds the line of a file that names the needed columns. That line decides the separator, and any title above it is passed over.
func Open(file []byte, columns ...Column) (*Table, error) {
	text := lineEnds.Replace(Text(file))
	if strings.Contains(text, "\x00") {
		return nil, protocol.Errorf(BadCSV, "it is not text; save it as CSV in UTF-8")
	}
	var nearest header
	for rest, line := text, 1; rest != "" && line <= maxTitleLines; line++ {
		h := bestHeader(rest, line, columns)
		if len(h.missing(columns)) == 0 {
			start := len(text) - len(rest)
			t := &Table{header: h, columns: columns, body: rest[h.size:], above: strings.Count(text[:start+h.size], "\n")}
			if h.twice != "" {
				return nil, Refuse(line, "two columns are called %s; rename one", h.twice)
			} else if err := t.checkHeadings(); err != nil {
				return nil, Refuse(line, "%v", err)
			} else if err := t.checkTitle(text[:start+h.size]); err != nil {
				return nil, err
			}
			return t, nil
		}
		if len(h.places) > len(nearest.places) {
			nearest = h
		}
		_, rest, _ = strings.Cut(rest, "\n")
	}
	missing := strings.Join(nearest.missing(columns), " and ")
	if nearest.line == 0 {
		return nil, protocol.Errorf(BadCSV, "the first line must name the columns %s, with commas, semicolons or tabs between them", missing)
	}
	return nil, Refuse(nearest.line, "no column is called %s; rename or add one", missing)
}

// Each calls take for every row that has something in it, but for those that are marked as totals. An error of take's comes back
// with the line's number. total is what the file's author says that its amounts add up to, or empty. Use no row unless Each returns nil.
func (t *Table) Each(total string, take func(Row) error) error {
	var sums sums
	for rows, rivals := newReader(t.body, t.separator), t.rivals(); ; {
		start := rows.InputOffset()
		cells, err := rows.Read()
		if garbled, is := errors.AsType[*csv.ParseError](err); is {
			return Refuse(t.above+garbled.StartLine, "a quotation mark is out of place; write out what a ditto mark stands for, or put the whole cell between quotation marks, and double those inside it")
		} else if err != nil {
			return t.checkSums(sums, total)
		}
		for i := range cells {
			cells[i] = strings.TrimSpace(cells[i])
		}
		if isBlank(cells) || slices.Equal(cells, t.Headings) { // Sheets that are joined repeat their headings.
			continue
		}
		line, _ := rows.FieldPos(0)
		row := Row{t.above + line, append(cells, make([]string, max(0, len(t.Headings)-len(cells)))...), t}
		switch {
		case !isBlank(row.Cells[len(t.Headings):]):
			err = fmt.Errorf("it has %d cells, and the headings name %d; put a cell that contains %q between quotation marks", len(cells), len(t.Headings), t.separator)
		case row.isTotal():
			err = sums.mark(row)
		case len(cells) < len(t.Headings):
			err = fmt.Errorf("it has %d of the %d cells that the headings name; fill it out, or remove it", len(cells), len(t.Headings))
		default:
			typed := t.body[start:rows.InputOffset()]
			row.Cells = row.Cells[:len(t.Headings)]
			t.doubtCommas(row, typed)
			t.doubtAccounts(row, typed)
			err = cmp.Or(t.checkCells(row), t.checkRivals(row, rivals), take(row))
			sums.add(row)
		}
		if err != nil {
			return Refuse(row.Line, "%v", err)
		}
	}
}

// checkCells refuses a ditto mark that would become a name or a reference, and a second currency.
func (t *Table) checkCells(row Row) error {
	for at, cell := range row.Cells {
		if t.columnAt(at).Name != "" && ditto.MatchString(cell) {
			return fmt.Errorf("the column %.40q has a ditto mark (%.20s); write out what it stands for", t.Headings[at], cell)
		} else if t.ofUnits[at] {
			if err := t.checkUnit(row.Line, at, cell); err != nil {
				return err
			}
		}
	}
	return nil
}

// ditto matches a cell that says only "the same as above". Two marks side by side are read as one cell that holds the separator.
var ditto = regexp.MustCompile(`(?i)^(-?[\p{Pi}\p{Pf}"'„〃″′´^,;|]+-?|ditto\.?|dito|do\.|-do-|[ií]dem|same|(same )?as above)$`)

func newReader(text string, separator rune) *csv.Reader {
	r := csv.NewReader(strings.NewReader(text))
	r.Comma, r.FieldsPerRecord, r.TrimLeadingSpace = separator, -1, separator != '\t' // trimming tabs would drop empty cells
	return r
}

func isBlank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return cell != "" })
}
