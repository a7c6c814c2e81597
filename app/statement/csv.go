package statement

import (
	"io"
	"time"

	"ferrowmere.coop/tallyline/app/table/sheet"
	"ferrowmere.coop/tallyline/protocol"
)

// columns only ever grow at the end, since scripts may count them.
var columns = []string{"time", "kind", "from", "to", "amount", "reference", "device", "seq", "refund_of", "height", "confirmed", "name", "balance", "bill", "note"}

type csvWriter struct {
	out       *sheet.Writer
	noBalance bool
}

func (r *reading) writeCSV(w io.Writer) (err error) {
	var balance protocol.Amount
	switch {
	case r.account.SalesOnly: // A till for staff is told neither the balance nor all the lines.
	case r.part.Newest:
		balance, err = r.balanceAtEnd()
	default:
		balance, err = r.balanceAtStart()
	}
	if err != nil {
		return err
	}
	return r.copyTo(csvWriter{sheet.NewWriter(w, columns...), r.account.SalesOnly}, balance)
}

func (c csvWriter) write(r *row) {
	var balance any = r.balance
	if c.noBalance {
		balance = ""
	}
	c.out.Row(time.Unix(r.Time, 0), string(r.Kind), r.From, r.To, r.change, r.Ref, uint64(r.Device), r.Seq, r.Refund, r.Height, r.Confirmed.Std(), r.name, balance, r.Bill, r.Note)
}

func (c csvWriter) flush() error { return c.out.Flush() }

func (c csvWriter) hasBalances() bool { return !c.noBalance }
