package export

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"strings"

	"ferrowmere.coop/tallyline/protocol"
)

// undeliverable is the hledger account that takes a spend to no account, and gives it straight back.
const undeliverable = "bounced"

// Books say which state of the ledger a journal shows.
type Books struct {
	protocol.Days `json:"period,omitzero"`
	Height        uint64        `json:"height"`
	Time          protocol.Time `json:"time"`
	Outcome       protocol.Hash `json:"outcome"`
	Accounts      int           `json:"accounts"` // the reserve and vacant numbers are not counted
}

// A renderer writes some days of the ledger, as of one block, for hledger, the plain-text accounting program. The journal ends
// by asserting every balance that the committee reports, so hledger refuses to read it unless its own sums agree with the committee's.
//
// VerifyJournal renders a journal again to compare it, so if a released version's text changes, its exports no longer pass.
type renderer struct {
	Books
	out     *bufio.Writer
	page    func(protocol.Query) (*protocol.View, error)
	closing []protocol.PastBalance // of every account, in order

	form   int       // as in its heading
	copied *comparer // the journal that is being made again, if any
}

// writeEither writes some text that release 1.0.0 worded otherwise, since it knew no old numbers or long notes.
func (r *renderer) writeEither(text, firstRelease string) {
	if text != firstRelease && r.copied != nil && r.out.Flush() == nil && r.copied.isOfFirstRelease(firstRelease) {
		text = firstRelease
	}
	r.out.WriteString(text)
}

func render(w io.Writer, roster *protocol.Roster, at protocol.Outcome, days protocol.Days, form int, page func(protocol.Query) (*protocol.View, error)) (Books, error) {
	r := &renderer{Books: Books{Days: days, Height: at.Height, Time: at.Time, Outcome: at.Hash(roster.Ledger)}, out: bufio.NewWriterSize(w, 64<<10), page: page, form: form}
	r.copied, _ = w.(*comparer)
	fmt.Fprintf(r.out, "; %s\n; ledger %s, as of block %d\n", plain(roster.Charter.Name), roster.Ledger, at.Height)
	if days != (protocol.Days{}) {
		fmt.Fprintf(r.out, "; only the days %s, in UTC\n", days)
	}
	fmt.Fprintf(r.out, "\ndecimal-mark .\ncommodity 1000.00\naccount %s\n", undeliverable)
	err := r.write()
	return r.Books, cmp.Or(err, r.out.Flush())
}

func (r *renderer) write() (err error) {
	// The accounts are read first, because nodes keep them only for recent heights.
	if err := r.writeAccounts(); err != nil {
		return err
	}
	q, end := protocol.Query{Kind: protocol.QueryJournal, Height: r.Height}, r.Time
	if r.Until != 0 {
		if q.Height, err = r.readClosing(); err != nil {
			return err
		}
		end = r.Until - 1
	}
	if r.From != 0 {
		if q.Cursor, err = r.writeOpening(); err != nil {
			return err
		}
	}
	if err := r.writePostings(q); err != nil {
		return err
	}
	fmt.Fprintf(r.out, "\n%s the committee's balances\n    %s  0 = 0\n", end.Day(), undeliverable)
	for _, row := range r.closing {
		fmt.Fprintf(r.out, "    %s  0 = %s\n", name(row.Account), row.Balance)
	}
	return nil
}

func (r *renderer) read(q protocol.Query) (*protocol.View, error) {
	if err := r.out.Flush(); err != nil {
		return nil, err
	}
	view, err := r.page(q)
	if err == nil && (q.Kind == protocol.QueryBalances && view.Balances == nil || q.Kind == protocol.QueryJournal && view.Journal == nil ||
		q.Kind == protocol.QueryPastBalances && view.Past == nil) {
		err = protocol.Errorf(protocol.Malformed, "the answer does not fit the query")
	}
	return view, err
}

func (r *renderer) writeAccounts() error {
	q := protocol.Query{Kind: protocol.QueryBalances, Height: r.Height}
	if r.form == secondForm {
		q.Since = protocol.AcrossGaps
	}
	for more := true; more; more = q.Account != 0 {
		view, err := r.read(q)
		if err != nil {
			return err
		}
		for account, row := range view.Balances.From(q.Account) {
			end := "\n"
			if fmt.Fprintf(r.out, "account %s  ; name: %s", name(account), plain(row.Name)); row.MemberNo != "" {
				end = fmt.Sprintf(", member_no: %s\n", plain(row.MemberNo))
			}
			r.writeEither(end, "\n")
			if r.closing = append(r.closing, protocol.PastBalance{Account: account, Balance: row.Balance}); account != protocol.Reserve && !row.Vacant {
				r.Accounts++
			}
		}
		q.Account = view.Balances.Next
	}
	return nil
}

// balancesBefore joins the pages of the balances at a time.
func (r *renderer) balancesBefore(t protocol.Time) (all protocol.PastBalances, _ error) {
	for q, more := (protocol.Query{Kind: protocol.QueryPastBalances, Height: r.Height, Since: uint64(t)}), true; more; more = q.Account != 0 {
		view, err := r.read(q)
		if err != nil {
			return all, err
		}
		all.Height, all.Rows, q.Account = view.Past.Height, append(all.Rows, view.Past.Rows...), view.Past.Next
	}
	return all, nil
}

// readClosing replaces the present balances with those at the end of the days, and returns their last height.
func (r *renderer) readClosing() (uint64, error) {
	past, err := r.balancesBefore(r.Until)
	for i := range r.closing {
		if r.closing[i].Balance = 0; len(past.Rows) > 0 && past.Rows[0].Account == r.closing[i].Account {
			r.closing[i], past.Rows = past.Rows[0], past.Rows[1:]
		}
	}
	return past.Height, err
}

// writeOpening returns where the days' postings begin. The balances sum to zero, so they need no other account.
func (r *renderer) writeOpening() (cursor []byte, _ error) {
	past, err := r.balancesBefore(r.From)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(r.out, "\n%s opening balances\n", r.From.Day())
	form := "    %s  = %s\n" // This sets a balance, and so adds nothing if the period before has been read.
	if r.form != secondForm {
		form = "    %s  %s\n"
	}
	for _, row := range past.Rows {
		fmt.Fprintf(r.out, form, name(row.Account), row.Balance)
	}
	return protocol.CursorAt(past.Height + 1), nil
}

func (r *renderer) writePostings(q protocol.Query) error {
	for more := q.Height > 0; more; more = len(q.Cursor) > 0 {
		r.out.WriteString("\n")
		view, err := r.read(q)
		if err != nil {
			return err
		}
		for posting, err := range view.Journal.All() {
			if err == nil {
				err = r.writePosting(&posting)
			}
			if err != nil {
				return err
			}
		}
		q.Cursor = view.Journal.Next
	}
	return nil
}

// writePosting dates a posting's movements by their block, whose time is agreed, and not by the payer's clock.
func (r *renderer) writePosting(p *protocol.Posting) error {
	date := p.Time.Day()
	for line := range p.Lines() {
		from, to := name(line.From), name(line.To)
		if line.Kind == protocol.MovedByBounce {
			from = undeliverable
		} else if line.Kind == protocol.MovedBySpend && line.To >= p.Accounts {
			to = undeliverable
		}
		fmt.Fprintf(r.out, "\n%s ", date)
		if line.Device == 0 { // Its line may have only part of the reference, and every release must write the same.
			r.out.WriteString(describe(&line, p.Ref))
		} else if line.Refund != (protocol.SpendID{}) && line.Kind == protocol.MovedBySpend && r.form == secondForm {
			fmt.Fprintf(r.out, "(%d:%d) refund of %d:%d  ;", line.Device, line.Seq, line.Refund.Device, line.Refund.Seq)
		} else if spelt := line.Spelt().Ref; spelt == line.Ref {
			r.out.WriteString(describe(&line, line.Ref))
		} else {
			r.writeEither(describe(&line, spelt), describe(&line, line.Ref))
		}
		_, err := fmt.Fprintf(r.out, " height: %d\n    %s  %s\n    %s  %s\n", line.Height, to, line.Amount, from, -line.Amount)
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

// describe ends with the mark that begins a comment.
func describe(line *protocol.Line, ref string) string {
	text := strings.TrimSpace(string(line.Kind)+" "+plain(ref)) + "  ;"
	if line.Device == 0 {
		return text
	}
	return fmt.Sprintf("(%d:%d) %s", line.Device, line.Seq, text)
}

// plain keeps a member's text from being read as a comment, a tag or a new line.
var plain = strings.NewReplacer(";", " ", ":", " ", ",", " ", "\u2028", " ", "\u2029", " ").Replace
