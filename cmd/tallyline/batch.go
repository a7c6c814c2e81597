package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"
	"unicode"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/app/steward"
	sheet "ferrowmere.coop/tallyline/app/table"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// maxBatchBytes is far more than the largest batch takes, and stops an endless input.
const maxBatchBytes = 32 << 20

var batchColumns = []sheet.Column{
	{Name: "account", Also: []string{"account number", "account no", "cuenta"}, Needed: true, Account: true},
	{Name: "amount", Also: []string{"importe"}, Needed: true, Amount: true, Results: []string{"pay", "payable", "due", "owed", "total", "home", "pagar"}},
	{Name: "ref", Also: []string{"reference", "referencia", "concepto"}},
}

type batch struct {
	Payments  []batchRow      `json:"payments"`
	Total     protocol.Amount `json:"total"`
	Remaining protocol.Amount `json:"remaining"`
	Repeated  time.Time       `json:"repeated,omitzero"`
	Preview   bool            `json:"preview,omitzero"`
	Unused    []string        `json:"unused_columns,omitempty"`
	notices
}

type batchRow struct {
	Line   int                `json:"line"`
	Seq    uint64             `json:"seq,omitzero"`
	To     protocol.AccountID `json:"to"`
	Amount protocol.Amount    `json:"amount"`
	Ref    string             `json:"ref,omitzero"`
	Why    protocol.Code      `json:"why,omitzero"`     // it will not reach its payee
	Same   int                `json:"same_as,omitzero"` // an earlier line that says the same
}

func readBatch(path, total string) (b batch, err error) {
	file, err := os.Open(path)
	if err != nil {
		return b, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxBatchBytes+1))
	if err != nil {
		return b, err
	} else if len(text) > maxBatchBytes {
		return b, cli.Errorf(protocol.TooLarge, "it is over %d MiB; split it into batches of at most %d rows", maxBatchBytes>>20, device.MaxBatch)
	}
	return withFigures(steward.Figures{Total: total}, func(stated steward.Figures) (batch, error) { return parseBatch(text, stated.Total) })
}

func parseBatch(text []byte, total string) (b batch, err error) {
	source, err := sheet.Open(text, batchColumns...)
	if err != nil {
		return b, err
	}
	b.Unused = source.Unused()
	firstLines := map[batchRow]int{}
	err = source.Each(total, func(given sheet.Row) (err error) {
		row := batchRow{Ref: given.Cell("ref")}
		if len(b.Payments) == device.MaxBatch {
			return fmt.Errorf("a batch has at most %d rows; put the rest in another, with its own --id", device.MaxBatch)
		} else if row.To, err = protocol.ParseAccount(given.Cell("account")); err != nil {
			return err
		} else if row.Amount, err = protocol.ParseAmount(given.Cell("amount")); err != nil {
			return err
		} else if row.Amount == 0 {
			return errors.New("its amount is 0; remove the row")
		} else if strings.ContainsRune(row.Ref, unicode.ReplacementChar) {
			return errors.New("a letter of its ref cannot be read; save the file as CSV in UTF-8")
		}
		first := firstLines[row]
		if first == 0 {
			firstLines[row] = given.Line
		}
		row.Line, row.Same = given.Line, first
		b.Payments = append(b.Payments, row)
		return nil
	})
	return b, err
}

// payBatch pays every row of a file, or none.
func (p *payer) payBatch(d *device.Device, path string, preview bool) (cli.Result, error) {
	b, err := readBatch(path, p.cmd.Flag("total").Value.String())
	if err != nil {
		return nil, fmt.Errorf("nothing was paid: %s: %w", path, err)
	}
	bills := make([]device.Bill, len(b.Payments))
	for i, row := range b.Payments {
		bills[i] = device.Bill{To: row.To, Amount: row.Amount, Ref: row.Ref, OnlyNote: true}
	}
	var saved member.Batch
	b.Total, b.Preview = member.TotalOf(bills), preview
	err = p.withCredit(d, b.Total, func(s *session) (fetched bool, err error) {
		if preview {
			saved.Batch, err = p.previewBatch(s, bills)
			return false, err
		}
		own := member.Account{Device: d}
		if saved, err = own.PayBatch(s.ctx, s.Client, p.id, bills); err == nil && saved.Fetched {
			own.HandOverBatch(s.ctx, s.Client, &saved)
		}
		return saved.Fetched, err
	})
	if bad, is := errors.AsType[*device.BadRow](err); is {
		return nil, fmt.Errorf("nothing was paid: %s: %w", path, sheet.Refuse(b.Payments[bad.Index].Line, "%v", bad.Cause))
	} else if client.DoesNotFit(err) {
		return nil, fmt.Errorf("nothing was paid: %w", err)
	} else if err != nil {
		return nil, err
	}
	for i, made := range saved.Payments {
		b.Payments[i].Seq, b.Payments[i].Why = made.Seq, made.Why
	}
	b.Remaining, b.Repeated, b.notices = saved.Remaining, saved.Repeated, noticesOf(d)
	return b, nil
}

// previewBatch refuses what paying would. It asks for no credit, and so judges from the account whether --fetch could get
// enough. A preview with no --id does not say how it will be paid, so it allows for --fetch too.
func (p *payer) previewBatch(s *session, bills []device.Bill) (device.Batch, error) {
	b, refusal := s.device.CheckBatch(p.id, bills)
	if !client.DoesNotFit(refusal) || !p.fetch && p.id != "" {
		return b, refusal
	} else if p.fetch {
		if _, err := s.readAccount(); err != nil {
			return b, refusal // as in paying, when no node answers
		}
	}
	status, err := s.device.Status()
	if err != nil {
		return b, err
	}
	heard, err := s.device.LastHeard()
	if b.Remaining = status.Remaining; err != nil || heard.Account == nil {
		return b, err
	}
	if most, err := mostWithFetch(s, status, heard.Account); err != nil || member.TotalOf(bills) <= most {
		return b, err
	}
	return b, refusal
}

// mostWithFetch is what a device could pay once it had asked for credit.
func mostWithFetch(s *session, status device.Status, account *protocol.AccountView) (protocol.Amount, error) {
	self, _ := client.DeviceIn(account, status.Device)
	if account.Paused || account.Suspended || self.ReceiveOnly {
		return 0, nil
	}
	payments, err := s.device.Payments()
	var unconfirmed protocol.Amount
	for _, payment := range payments {
		if payment.Seq > self.Tip {
			unconfirmed += payment.Amount
		}
	}
	capLeft := self.Cap
	if err == nil && s.Client != nil && self.Cap != protocol.MaxAmount {
		capLeft, err = s.reader().CapLeft(s.ctx, account, self)
	}
	own := status.Remaining
	if status.Expired {
		own = self.Escrow - unconfirmed // a sync renews what it has not spent
	}
	return min(capLeft-unconfirmed, own+client.GapOf(status, account, 0, time.Now()).Free), err
}

func (b batch) Text(w io.Writer) {
	count, first, last := counted(len(b.Payments), "payment"), b.Payments[0].Seq, b.Payments[len(b.Payments)-1].Seq
	switch {
	case b.Preview && !b.Repeated.IsZero():
		fmt.Fprintf(w, "This batch was paid at %s: %s for %s in all. Paying it again would pay nothing.\n", when(b.Repeated), count, b.Total)
	case b.Preview:
		table(w, func(row row) {
			row("LINE", "ACCOUNT", "    AMOUNT", "REFERENCE")
			for _, r := range b.Payments {
				row(r.Line, accountName(r.To), money(r.Amount), fmt.Sprintf("%q", r.Ref))
			}
		})
		fmt.Fprintf(w, "That is %s, for %s in all. This device can pay %s. Nothing was paid.\n", count, b.Total, b.Remaining)
		if b.Total > b.Remaining {
			fmt.Fprintln(w, "Paying it needs --fetch, to get the rest of the credit from the account.")
		}
	case !b.Repeated.IsZero():
		fmt.Fprintf(w, "This batch was paid at %s: %s for %s in all, as entries %d to %d. Nothing more was paid now.\n", when(b.Repeated), count, b.Total, first, last)
	default:
		fmt.Fprintf(w, "Paid %s in %s, as entries %d to %d. This device can pay %s more.\n", b.Total, count, first, last, b.Remaining)
		fmt.Fprintln(w, "The payees get their money once this device has synced.")
	}
	var twins []batchRow
	for _, r := range b.Payments {
		if problem := (device.Payment{Seq: r.Seq, Entry: protocol.Entry{To: r.To, Amount: r.Amount}, Why: r.Why}).Problem(); problem != nil {
			fmt.Fprintf(w, "Line %d was not paid: %v.\n", r.Line, problem)
		}
		if r.Same != 0 {
			twins = append(twins, r)
		}
	}
	if len(twins) > 0 {
		fmt.Fprintf(w, "Warning: line %d is the same as line %d, and each is a payment. The file has %s.\n", twins[0].Line, twins[0].Same, counted(len(twins), "such repeat"))
	}
	if len(b.Unused) > 0 {
		fmt.Fprintf(w, "These columns were left out: %q.\n", strings.Join(b.Unused, ", "))
	}
}
