// Package sheet writes CSV for a spreadsheet. It is apart from package table so that the wallet need not carry the code that reads one.
package sheet

import (
	"bufio"
	"encoding/csv"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode"

	"ferrowmere.coop/tallyline/protocol"
)

// A Writer writes CSV for a spreadsheet. It keeps its first error for Flush.
type Writer struct {
	out   *csv.Writer
	cells []string
}

// A Day is a time that is written as its date alone. The zero Day is an empty cell.
type Day protocol.Time

// NewWriter begins a file, with the mark that tells a spreadsheet that it is UTF-8.
// With no headings, it goes on with a file that another Writer began.
func NewWriter(w io.Writer, headings ...string) *Writer {
	buffered := bufio.NewWriter(w) // which csv uses as it is
	t := &Writer{out: csv.NewWriter(buffered)}
	if len(headings) > 0 {
		buffered.WriteString("\ufeff")
		t.out.Write(headings)
	}
	return t
}

// Row writes each cell as its type asks. A time is in the reader's own zone, and text can never be a formula.
func (t *Writer) Row(cells ...any) {
	t.cells = t.cells[:0]
	for _, cell := range cells {
		t.cells = append(t.cells, format(cell))
	}
	t.out.Write(t.cells)
}

// Flush ends the writing.
func (t *Writer) Flush() error {
	t.out.Flush()
	return t.out.Error()
}

func format(cell any) string {
	switch cell := cell.(type) {
	case string:
		return inert(cell)
	case protocol.AccountID:
		return cell.String()
	case uint64:
		return strconv.FormatUint(cell, 10)
	case protocol.Amount:
		return cell.String()
	case time.Time:
		return Local(cell).Format(time.RFC3339)
	case Day:
		if cell == 0 {
			return ""
		}
		return Local(protocol.Time(cell).Std()).Format(time.DateOnly)
	case protocol.SpendID:
		if cell.Seq == 0 {
			return ""
		}
		return fmt.Sprintf("#%d:%d", cell.Device, cell.Seq) // a spreadsheet would take 4:1 for a time
	}
	return inert(fmt.Sprint(cell))
}

// inert stops a spreadsheet from running a stranger's text as a formula. Where
// numbers have a decimal comma, a spreadsheet starts a new cell at a semicolon.
func inert(text string) string {
	if !strings.Contains(text, ";") && (text == "" || '0' <= text[0] && text[0] <= '9' || 'A' <= text[0] && text[0] <= 'z') { // as nearly all are
		return text
	}
	cells := strings.Split(text, ";")
	for i, cell := range cells {
		start := strings.TrimLeftFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || r == '"' })
		if strings.IndexAny(start, "=+-@") == 0 {
			cells[i] = "'" + cell
		}
	}
	return strings.Join(cells, ";")
}
