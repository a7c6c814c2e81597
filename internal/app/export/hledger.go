package export

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// undeliverable is the hledger account that takes a spend to no account, and gives it straight back.
const undeliverable = "bounced"

// WriteJournal writes the ledger, as of one recent block, for hledger, the plain-text accounting program. It calls
// progressed for each item that it reads. The journal ends by asserting every balance that the committee reports,
// so hledger refuses to read it unless its own sums agree with the committee's.
func WriteJournal(ctx context.Context, w io.Writer, steward client.Reader, roster *protocol.Roster, at protocol.Outcome, progressed func()) error {
	out, assertions := bufio.NewWriter(w), new(strings.Builder)
	fmt.Fprintf(out, "; %s\n; ledger %s, as of block %d\n\ndecimal-mark .\ncommodity 1000.00\naccount %s\n",
		plain(roster.Charter.Name), roster.Ledger, at.Height, undeliverable)
	// The balances are read first, because nodes keep them only for recent heights.
	for account, err := range steward.Accounts(ctx, protocol.Query{Height: at.Height}) {
		if err != nil {
			return err
		}
		if progressed(); account.Height != at.Height {
			return protocol.Errorf(protocol.StaleHeight, "the ledger moved on too far while its balances were read; try again when it is quieter")
		}
		fmt.Fprintf(out, "account %s  ; name: %s\n", name(account.Account), plain(account.Name))
		fmt.Fprintf(assertions, "    %s  0 = %s\n", name(account.Account), account.Balance)
	}
	for posting, err := range steward.Journal(ctx, at.Height) {
		if progressed(); err == nil {
			err = writePosting(out, &posting)
		}
		if err != nil {
			return err
		}
	}
	fmt.Fprintf(out, "\n%s the committee's balances\n    %s  0 = 0\n%s", at.Time.Std().Format(time.DateOnly), undeliverable, assertions)
	return out.Flush()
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
