package export

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// undeliverable is the hledger account that takes a spend to no account, and gives it straight back.
const undeliverable = "bounced"

// Books say which state of the ledger a journal shows.
type Books struct {
	Height   uint64        `json:"height"`
	Time     protocol.Time `json:"time"`
	Outcome  protocol.Hash `json:"outcome"`
	Accounts int           `json:"accounts"` // the reserve is not counted
}

// render writes the ledger, as of one block, for hledger, the plain-text accounting program. The journal ends by asserting
// every balance that the committee reports, so hledger refuses to read it unless its own sums agree with the committee's.
//
// VerifyJournal renders a journal again to compare it, so if a released version's text changes, its exports no longer pass.
func render(w io.Writer, roster *protocol.Roster, at protocol.Outcome, page func(protocol.Query) (*protocol.View, error)) (Books, error) {
	books := Books{Height: at.Height, Time: at.Time, Outcome: at.Hash(roster.Ledger)}
	out, assertions := bufio.NewWriter(w), new(strings.Builder)
	read := func(q protocol.Query) (*protocol.View, error) {
		if err := out.Flush(); err != nil {
			return nil, err
		}
		view, err := page(q)
		if err == nil && (q.Kind == protocol.QueryBalances && view.Balances == nil || q.Kind == protocol.QueryJournal && view.Journal == nil) {
			err = protocol.Errorf(protocol.Malformed, "the answer does not fit the query")
		}
		return view, err
	}
	fmt.Fprintf(out, "; %s\n; ledger %s, as of block %d\n\ndecimal-mark .\ncommodity 1000.00\naccount %s\n",
		plain(roster.Charter.Name), roster.Ledger, at.Height, undeliverable)
	// The balances are read first, because nodes keep them only for recent heights.
	for q, more := (protocol.Query{Kind: protocol.QueryBalances, Height: at.Height}), true; more; more = q.Account != 0 {
		view, err := read(q)
		if err != nil {
			return books, err
		}
		for i, row := range view.Balances.Rows {
			account := q.Account + protocol.AccountID(i)
			fmt.Fprintf(out, "account %s  ; name: %s\n", name(account), plain(row.Name))
			fmt.Fprintf(assertions, "    %s  0 = %s\n", name(account), row.Balance)
			books.Accounts += min(int(account), 1)
		}
		q.Account = view.Balances.Next
	}
	for q, more := (protocol.Query{Kind: protocol.QueryJournal, Height: at.Height}), true; more; more = len(q.Cursor) > 0 {
		out.WriteString("\n")
		view, err := read(q)
		if err != nil {
			return books, err
		}
		for posting, err := range view.Journal.All() {
			if err == nil {
				err = writePosting(out, &posting)
			}
			if err != nil {
				return books, err
			}
		}
		q.Cursor = view.Journal.Next
	}
	fmt.Fprintf(out, "\n%s the committee's balances\n    %s  0 = 0\n%s", at.Time.Std().Format(time.DateOnly), undeliverable, assertions)
	return books, out.Flush()
}

// writePosting dates a posting's movements by their block, whose time is agreed, and not by the payer's clock.
func writePosting(out io.Writer, p *protocol.Posting) error {
	date := p.Time.Std().Format(time.DateOnly)
	for line := range p.Lines() {
		from, to := name(line.From), name(line.To)
		if line.Kind == protocol.MovedByBounce {
			from = undeliverable
		} else if line.Kind == protocol.MovedBySpend && line.To >= p.Accounts {
			to = undeliverable
		}
		_, err := fmt.Fprintf(out, "\n%s %s  ; height: %d\n    %s  %s\n    %s  %s\n",
			date, describe(&line), line.Height, to, line.Amount, from, -line.Amount)
		if err != nil {
			return err
		}
	}
	return nil
}

func name(account protocol.AccountID) string {
	if account == protocol.Reserve {
		return "reserve"
	}
	return "members:" + account.String()
}

func describe(line *protocol.Line) string {
	if line.Device == 0 {
		return strings.TrimSpace(string(line.Kind) + " " + plain(line.Ref))
	}
	return strings.TrimSpace(fmt.Sprintf("(%d:%d) %s %s", line.Device, line.Seq, line.Kind, plain(line.Ref)))
}

// plain keeps a member's text from being read as a comment, a tag or a new line.
var plain = strings.NewReplacer(";", " ", ":", " ", ",", " ", "\u2028", " ", "\u2029", " ").Replace
