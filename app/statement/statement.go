// Package statement writes one account's confirmed history for a spreadsheet or an accounting program.
//
// The command line, the wallet and the console all use it. It holds one page of lines at a time, however long the history is.
package statement

import (
	"cmp"
	"context"
	"io"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// A Format is a kind of file.
type Format string

const (
	CSV Format = "csv"
	OFX Format = "ofx"
)

// NoBalance refuses OFX to a till for staff, since that format must state a balance.
const NoBalance protocol.Code = "no_balance"

// A Source is where a statement comes from.
type Source struct {
	Client *client.Client
	Reader client.Reader
	// Device, if set, adds the ids and notes of the bills that it knows.
	Device *device.Device
	// Progress, if set, is told from time to time how many lines have been read, and when the last of them was confirmed.
	Progress func(lines int, reached protocol.Time)
}

// A row is a line of the statement, with all that is known about it.
type row struct {
	protocol.Line // as Spelt gives it
	sales.Purpose
	change  protocol.Amount
	other   protocol.AccountID
	name    string          // the other's, if the committee tells it
	balance protocol.Amount // just after the line
}

// A writer writes rows in one format. It keeps its first error for flush.
type writer interface {
	write(*row)
	flush() error
	// hasBalances reports whether it is given the true balance to begin with, and so that of each row.
	hasBalances() bool
}

// Write writes a part of an account's statement, as of one block. It moves part.After past each line that it has read,
// and writes all of those even if it then fails, so that a CSV can go on from there. It writes nothing if it fails before the first line.
func (s Source) Write(ctx context.Context, w io.Writer, format Format, part *client.Extract) error {
	switch {
	case format != CSV && format != OFX:
		return protocol.Errorf(protocol.Malformed, "a statement is written as csv or ofx, and not as %q", format)
	case part.Until != 0 && part.Until <= part.From:
		return protocol.Errorf(BadPeriod, "the last day is before the first")
	case format == OFX && (part.Newest || part.Limit != 0 || part.After != client.Bookmark{}):
		return protocol.Errorf(protocol.Malformed, "OFX has all the lines of a period, oldest first")
	}
	if err := s.Client.AwaitClose(ctx, part.Until); err != nil {
		return err
	}
	account, err := s.Reader.Account(ctx, part.Account)
	if err != nil {
		return err
	}
	part.Through = account.Height
	r := &reading{Source: s, ctx: ctx, account: account, part: part}
	if format == OFX {
		return r.writeOFX(w)
	}
	return r.writeCSV(w)
}

// A reading is the work on one statement.
type reading struct {
	Source
	ctx     context.Context
	account *protocol.AccountView
	part    *client.Extract
	lines   int // read so far, in all passes
}

// batchRows is how many rows share one look at the device's table.
const batchRows = 1000

// copyTo gives each line of the part to a writer. balance is the account's at the end of the part where the lines begin.
func (r *reading) copyTo(out writer, balance protocol.Amount) error {
	var names protocol.Names
	batch := make([]row, 0, batchRows)
	deliver := func() error {
		err := r.addPurposes(batch)
		for i := range batch {
			out.write(&batch[i])
		}
		batch = batch[:0]
		return cmp.Or(out.flush(), err)
	}
	for line, err := range r.Reader.NamedExtract(r.ctx, r.part, &names) {
		if err != nil && len(batch) > 0 {
			return cmp.Or(deliver(), err)
		} else if err != nil {
			return err
		}
		next := row{Line: line.Spelt(), change: Change(r.part.Account, line), other: Other(r.part.Account, line), balance: balance}
		if r.part.Newest {
			balance -= next.change
		} else {
			balance += next.change
			next.balance = balance
		}
		if out.hasBalances() && !r.part.Newest {
			r.part.After.Balance = client.LineBalance{Amount: balance, Confirmed: line.Confirmed}
		}
		next.name = names[next.other]
		if r.count(&line); len(batch) == batchRows {
			if err := deliver(); err != nil {
				return err
			}
		}
		batch = append(batch, next)
	}
	return deliver()
}

func (r *reading) count(line *protocol.Line) {
	if r.lines++; r.Progress != nil && r.lines%batchRows == 0 {
		r.Progress(r.lines, line.Confirmed)
	}
}

func (r *reading) addPurposes(rows []row) error {
	for i := range rows {
		rows[i].Purpose = sales.PurposeIn(&rows[i].Line)
	}
	if r.Device == nil || len(rows) == 0 || r.Device.Identity().Account != r.part.Account {
		return nil
	}
	_, err := device.Peek(r.Device, func(t *sales.Table) bool {
		for i := range rows {
			rows[i].Purpose = t.PurposeOf(&rows[i].Line)
		}
		return true
	})
	return err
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

// Other returns the other party to one of an account's lines.
func Other(account protocol.AccountID, line protocol.Line) protocol.AccountID {
	if line.From == account {
		return line.To
	}
	return line.From
}
