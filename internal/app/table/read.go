// Package table reads tables as spreadsheets save them, and writes CSV that spreadsheets open as it was meant.
package table

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"iter"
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
	columns  []Column
	body     string           // the text after the headings
	above    int              // how many lines come before body
	numbers  []*regexp.Regexp // what each heading says of its column
	surveyed *survey
}

// A Row is one line of a table.
type Row struct {
	Line  int
	Cells []string // one for each heading
	// AfterGap says that an empty line, or the headings again, stand just above it.
	AfterGap bool
	table    *Table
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
			for at := range h.Headings {
				t.numbers = append(t.numbers, t.numbersUnder(at))
			}
			if h.twice != "" {
				return nil, Refuse(line, "two columns are called %s; rename one", h.twice)
			}
			if err := cmp.Or(t.checkJoined(h.Headings, rest[:h.size], 0), t.checkUnits()); err != nil {
				return nil, Refuse(line, "%v", err)
			}
			return t, t.checkTitle(text[:start])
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

// A rowCheck says why a row of full width cannot be read with certainty.
type rowCheck func(cells []string) error

// A record is a row as it was typed.
type record struct {
	line   int
	typed  string
	raw    []string // its cells, with their spaces
	cells  []string
	quoted func(at int) bool
}

// records yields what is below the headings. It ends with the first that cannot be read.
func (t *Table) records() iter.Seq2[record, error] {
	return func(yield func(record, error) bool) {
		for rows := newReader(t.body, t.separator); ; {
			start := rows.InputOffset()
			raw, err := rows.Read()
			if garbled, is := errors.AsType[*csv.ParseError](err); is {
				yield(record{}, Refuse(t.above+garbled.StartLine, "a quotation mark is out of place; write out what a ditto mark stands for, or put the whole cell between quotation marks, and double those inside it"))
			}
			if err != nil {
				return
			}
			first, _ := rows.FieldPos(0)
			r := record{line: t.above + first, typed: t.body[start:rows.InputOffset()], raw: raw, cells: make([]string, len(raw))}
			for i := range raw {
				r.cells[i] = strings.TrimSpace(raw[i])
			}
			lines := strings.Split(strings.TrimLeft(r.typed, "\n"), "\n")
			r.quoted = func(at int) bool {
				line, column := rows.FieldPos(at)
				return column <= len(lines[line-first]) && lines[line-first][column-1] == '"'
			}
			if !yield(r, nil) {
				return
			}
		}
	}
}

// isGap reports whether a row is empty, or repeats the headings, as sheets that are joined do.
func (t *Table) isGap(cells []string) bool { return isBlank(cells) || slices.Equal(cells, t.Headings) }

// Each calls take for every row that has something in it. An error of take's comes back with the line's number.
func (t *Table) Each(take func(Row) error) error {
	checks, gap, found := slices.Concat([]rowCheck{t.checkDittos}, t.unitChecks(), t.sideChecks(), t.rivalChecks()), false, false
	for r, err := range t.records() {
		if err != nil {
			return err
		} else if err := t.checkJoined(r.raw, r.typed, 1); err != nil {
			return Refuse(r.line, "%v", err)
		} else if t.isGap(r.cells) {
			gap = true
			continue
		}
		found, err = true, t.checkPlaces(r)
		for i := 0; err == nil && i < len(checks); i++ {
			err = checks[i](r.cells)
		}
		if err == nil {
			err, gap = take(Row{r.line, r.cells[:len(t.Headings)], gap || r.typed[0] == '\n', t}), false
		}
		if err != nil {
			return Refuse(r.line, "%v", err)
		}
	}
	if !found {
		return protocol.Errorf(BadCSV, "it has no rows below its headings")
	}
	return nil
}

func newReader(text string, separator rune) *csv.Reader {
	r := csv.NewReader(strings.NewReader(text))
	r.Comma, r.FieldsPerRecord, r.TrimLeadingSpace = separator, -1, separator != '\t' // trimming tabs would drop empty cells
	return r
}

func isBlank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return cell != "" })
}
