package main

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// row writes one line of a table.
type row func(cells ...any)

// table aligns the rows that fill writes.
func table(w io.Writer, fill func(row)) {
	var aligned strings.Builder
	columns := tabwriter.NewWriter(&aligned, 0, 0, 2, ' ', 0)
	fill(func(cells ...any) {
		for _, cell := range cells {
			fmt.Fprint(columns, cell, "\t")
		}
		fmt.Fprintln(columns)
	})
	columns.Flush()
	for line := range strings.Lines(aligned.String()) {
		fmt.Fprintln(w, strings.TrimRight(line, " \n"))
	}
}

// money sets an amount to the right of its column.
func money(amount protocol.Amount) string { return fmt.Sprintf("%10s", amount) }

func when(t time.Time) string { return t.Local().Format("2006-01-02 15:04") }

func counted[N int | uint64](n N, noun string) string { return cli.Counted(n, noun) }

func accountName(account protocol.AccountID) string {
	if account == protocol.Reserve {
		return "cooperative"
	}
	return account.String()
}

// spendName is how people name a spend: DEVICE:SEQ.
func spendName(id protocol.SpendID) string {
	if id.Device == 0 {
		return ""
	}
	return fmt.Sprintf("%d:%d", id.Device, id.Seq)
}

// note gives a spend's reference, and what it refunds.
func note(ref string, refund protocol.SpendID) string {
	if refund.Device != 0 {
		return strings.TrimSpace("refund of " + spendName(refund) + " " + ref)
	}
	return ref
}

// spelt puts each receipt's whole note in its reference.
func spelt(receipts []device.Received) []device.Received {
	for i := range receipts {
		receipts[i].Entry = receipts[i].Spelt()
	}
	return receipts
}

func parseSpend(text string) (protocol.SpendID, error) {
	id, err := protocol.ParseSpend(text)
	if err != nil {
		return id, cli.Usagef("%v", err)
	}
	return id, nil
}

func parseDevice(text string) (protocol.DeviceID, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil || id == 0 {
		return 0, cli.Usagef("%q is not a device's number; `tallyline balance` lists them", text)
	}
	return protocol.DeviceID(id), nil
}

// named gives an account's number, and its name if the committee has attested one.
func named(name string, account protocol.AccountID) string {
	if name == "" {
		return accountName(account)
	}
	return fmt.Sprintf("%s (%s)", account, name)
}
