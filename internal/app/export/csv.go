// Package export writes the ledger's history for other programs: one account's as CSV, and all of it as an hledger journal.
package export

import (
	"cmp"
	"io"
	"iter"
	"time"

	"ferrowmere.coop/tallyline/internal/app/table"
	"ferrowmere.coop/tallyline/protocol"
)

// WriteCSV writes a header and a row for each line. An amount is negative if it left the account.
func WriteCSV(w io.Writer, account protocol.AccountID, lines iter.Seq2[protocol.Line, error]) error {
	out := table.NewWriter(w, "time", "kind", "from", "to", "amount", "reference", "device", "seq", "refund_of", "height", "confirmed")
	some := false
	for line, err := range lines {
		if err != nil && some {
			return cmp.Or(out.Flush(), err) // so that the caller can go on after the last line
		} else if some = true; err != nil {
			return err
		}
		out.Row(time.Unix(line.Time, 0), line.Kind, line.From, line.To, Change(account, line), line.Spelt().Ref, line.Device, line.Seq, line.Refund, line.Height, line.Confirmed.Std())
	}
	return out.Flush()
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
