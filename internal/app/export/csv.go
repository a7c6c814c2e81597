// Package export writes the ledger's history for other programs: one account's as CSV, and all of it as an hledger journal.
package export

import (
	"encoding/csv"
	"fmt"
	"io"
	"iter"
	"strings"
	"time"
	"unicode"

	"ferrowmere.coop/tallyline/protocol"
)

// WriteCSV writes a header and a row for each line. An amount is negative if it left the account.
func WriteCSV(w io.Writer, account protocol.AccountID, lines iter.Seq2[protocol.Line, error]) error {
	out := csv.NewWriter(w) // it keeps its first error for the end
	out.Write([]string{"time", "kind", "from", "to", "amount", "reference", "device", "seq", "refund_of", "height"})
	for line, err := range lines {
		if err != nil {
			return err
		}
		out.Write(row(account, line))
	}
	out.Flush()
	return out.Error()
}

// Change returns what a line did to an account's balance.
func Change(account protocol.AccountID, line protocol.Line) (change protocol.Amount) {
	if line.To == account {
		change += line.Amount
	}
	if line.From == account {
		change -= line.Amount
	}
	return change
}

func row(account protocol.AccountID, line protocol.Line) []string {
	var refund string
	if line.Refund.Seq != 0 {
		refund = fmt.Sprintf("%d:%d", line.Refund.Device, line.Refund.Seq)
	}
	return []string{
		time.Unix(line.Time, 0).UTC().Format(time.RFC3339), string(line.Kind), line.From.String(), line.To.String(),
		Change(account, line).String(), Inert(line.Ref), fmt.Sprint(line.Device), fmt.Sprint(line.Seq), refund, fmt.Sprint(line.Height),
	}
}

// Inert stops a spreadsheet from running a stranger's text as a formula. Where
// numbers have a decimal comma, a spreadsheet starts a new cell at a semicolon.
func Inert(text string) string {
	cells := strings.Split(text, ";")
	for i, cell := range cells {
		start := strings.TrimLeftFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || r == '"' })
		if strings.IndexAny(start, "=+-@") == 0 {
			cells[i] = "'" + cell
		}
	}
	return strings.Join(cells, ";")
}
