// Package hledger writes the ledger as a journal for hledger, the plain-text accounting program.
//
// The journal ends by asserting every balance that the committee reports, so hledger refuses to
// read it unless its own sums agree with the committee's.
package hledger

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// undeliverable takes a spend to no account, and gives it straight back.
const undeliverable = "bounced"

// A Writer writes one journal: Declare for each account, Post for each posting in order, then Close.
type Writer struct {
	out      *bufio.Writer
	balances []balance
}

type balance struct {
	account protocol.AccountID
	amount  protocol.Amount
}

// NewWriter begins the journal of a ledger as of one height.
func NewWriter(w io.Writer, roster *protocol.Roster, height uint64) *Writer {
	out := bufio.NewWriter(w)
	fmt.Fprintf(out, "; %s\n; ledger %s, as of block %d\n\ndecimal-mark .\ncommodity 1000.00\naccount %s\n",
		plain(roster.Charter.Name), roster.Ledger, height, undeliverable)
	return &Writer{out: out}
}

// Declare names an account, and notes the balance that it must end with.
func (w *Writer) Declare(account *protocol.AccountView) {
	fmt.Fprintf(w.out, "account %s  ; name: %s\n", name(account.Account), plain(account.Name))
	w.balances = append(w.balances, balance{account.Account, account.Balance})
}

// Post writes a posting's movements, dated by their block: unlike a device's clock, it is agreed.
func (w *Writer) Post(p *protocol.Posting) error {
	date := p.Time.Std().Format(time.DateOnly)
	for line := range p.Lines() {
		from, to := name(line.From), name(line.To)
		if line.Kind == protocol.MovedByBounce {
			from = undeliverable
		} else if line.Kind == protocol.MovedBySpend && line.To >= p.Accounts {
			to = undeliverable
		}
		_, err := fmt.Fprintf(w.out, "\n%s %s  ; height: %d\n    %s  %s\n    %s  %s\n",
			date, describe(&line), line.Height, to, line.Amount, from, -line.Amount)
		if err != nil {
			return err
		}
	}
	return nil
}

// Close asserts the balances, at the time of the journal's height.
func (w *Writer) Close(at protocol.Time) error {
	fmt.Fprintf(w.out, "\n%s the committee's balances\n    %s  0 = 0\n", at.Std().Format(time.DateOnly), undeliverable)
	for _, b := range w.balances {
		fmt.Fprintf(w.out, "    %s  0 = %s\n", name(b.account), b.amount)
	}
	return w.out.Flush()
}

func name(account protocol.AccountID) string {
	if account == protocol.Reserve {
		return "reserve"
	}
	return "members:" + account.String()
}

func describe(line *protocol.Line) string {
	if line.Device == 0 {
		return string(line.Kind)
	}
	return strings.TrimSpace(fmt.Sprintf("(%d:%d) %s %s", line.Device, line.Seq, line.Kind, plain(line.Ref)))
}

// plain keeps a member's text from being read as a comment, a tag or a new line.
var plain = strings.NewReplacer(";", " ", ":", " ", ",", " ", "\u2028", " ", "\u2029", " ").Replace
