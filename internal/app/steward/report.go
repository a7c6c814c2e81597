package steward

import (
	"cmp"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/app/export"
	"ferrowmere.coop/tallyline/protocol"
)

// A ReportWish is the report that a steward asks for.
type ReportWish struct {
	Kind  protocol.ReportKind `json:"kind"`
	Sort  protocol.Sort       `json:"sort"`  // if not the report's own order
	Limit int                 `json:"limit"` // the most rows, or 0 for all
}

// A Report is a whole report, in order.
type Report struct {
	protocol.Report
	Spec protocol.ReportSpec `json:"report"`
}

// ReadReport joins a report's pages, and calls progressed for each. If only the first rows
// are wanted, the nodes pick those of each page, so that little is sent however many accounts are listed.
func ReadReport(ctx context.Context, reader client.Reader, wish ReportWish, progressed func()) (r Report, err error) {
	q := protocol.Query{Report: wish.Kind}
	if wish.Kind == protocol.TradeReport {
		r.Spec = protocol.ReportSpec{Kind: wish.Kind, Title: "Trade by month", About: "The payments confirmed in each month, refunds too."}
		r.Report, err = reader.Report(ctx, q, progressed)
		return r, err
	}
	if r.Spec, err = wish.Kind.Spec(); err != nil {
		return r, err
	}
	r.Spec.Sort = cmp.Or(wish.Sort, r.Spec.Sort)
	order, err := r.Spec.Sort.Order()
	if err != nil {
		return r, err
	}
	if 0 < wish.Limit && wish.Limit <= protocol.MaxPage {
		q.Sort, q.Limit = r.Spec.Sort, wish.Limit
	}
	r.Report, err = reader.Report(ctx, q, progressed)
	r.Keep(cmp.Or(max(0, wish.Limit), r.Count), order)
	return r, err
}

// WriteCSV writes the report for a spreadsheet. Dates are in UTC.
func (r Report) WriteCSV(w io.Writer) error {
	if r.Spec.Kind == protocol.TradeReport {
		lines := [][]string{{"month", "payments", "amount"}}
		for _, m := range r.Months {
			lines = append(lines, []string{m.Month, fmt.Sprint(m.Spends), m.Amount.String()})
		}
		return csv.NewWriter(w).WriteAll(lines)
	}
	lines := [][]string{{"account", "name", "balance", "limit", strings.ReplaceAll(strings.ToLower(r.Spec.Amount), " ", "_"), "last_used"}}
	for _, row := range r.Rows {
		used := ""
		if row.Used > 0 {
			used = row.Used.Std().UTC().Format(time.DateOnly)
		}
		lines = append(lines, []string{row.Account.String(), export.Inert(row.Name), row.Balance.String(), row.Limit.String(), row.Amount.String(), used})
	}
	return csv.NewWriter(w).WriteAll(lines)
}

// A Duplicate is a line of an import whose name an account, an earlier line or a waiting proposal has already.
type Duplicate struct {
	Line     int                `json:"line"`
	Name     string             `json:"name"`
	Account  protocol.AccountID `json:"account,omitzero"`
	Earlier  int                `json:"earlier,omitzero"`
	Proposal protocol.ShortHash `json:"proposal,omitzero"`
}

// Duplicates looks for them in a file of members. It calls progressed for each page of the ledger that it reads.
func (in Inbox) Duplicates(ctx context.Context, reader client.Reader, text []byte, progressed func()) ([]Duplicate, error) {
	found, rest, lines, waiting := []Duplicate{}, []Duplicate(nil), map[string]int{}, in.waitingNames()
	err := readCSV(text, []string{"name", "limit"}, func(line int, cell func(string) string) error {
		member, err := parseMember(cell)
		key := protocol.NameKey(member.Name)
		row := Duplicate{Line: line, Name: member.Name, Earlier: lines[key], Proposal: waiting[key]}
		if lines[key] = cmp.Or(row.Earlier, line); row.Earlier > 0 || row.Proposal != (protocol.ShortHash{}) {
			found = append(found, row)
		} else {
			rest = append(rest, row)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	open, err := withAccounts(ctx, reader, rest, progressed)
	found = append(found, open...)
	slices.SortFunc(found, func(a, b Duplicate) int { return a.Line - b.Line })
	return found, err
}

// waitingNames maps the NameKey of each member whose account is waiting to be opened to its proposal.
func (in Inbox) waitingNames() map[string]protocol.ShortHash {
	names := map[string]protocol.ShortHash{}
	for _, p := range in.Proposals {
		if p.State != Waiting && p.State != Ready {
			continue
		}
		for _, order := range p.pending {
			for _, opening := range order.Action.Openings {
				names[protocol.NameKey(opening.Name)] = p.ID
			}
		}
	}
	return names
}

// withAccounts returns the rows whose names have an account, with that account.
func withAccounts(ctx context.Context, reader client.Reader, rows []Duplicate, progressed func()) (found []Duplicate, _ error) {
	for some := range slices.Chunk(rows, protocol.MaxPage) {
		q, accounts := protocol.Query{Report: protocol.Namesakes}, map[string]protocol.AccountID{}
		for _, row := range some {
			q.Names = append(q.Names, row.Name)
		}
		open, err := reader.Report(ctx, q, progressed)
		if protocol.CodeOf(err) == protocol.NotAllowed {
			break // the clerk may not read accounts, and so is warned only of names that the file repeats
		} else if err != nil {
			return nil, err
		}
		for _, row := range slices.Backward(open.Rows) {
			accounts[protocol.NameKey(row.Name)] = row.Account
		}
		for _, row := range some {
			if row.Account = accounts[protocol.NameKey(row.Name)]; row.Account != 0 {
				found = append(found, row)
			}
		}
	}
	return found, nil
}

// Find yields the accounts that match a query, whose Search may also be an account's number.
func Find(ctx context.Context, reader client.Reader, q protocol.Query) iter.Seq2[protocol.AccountView, error] {
	id, err := protocol.ParseAccount(q.Search)
	if err != nil {
		return reader.Accounts(ctx, q)
	}
	return func(yield func(protocol.AccountView, error) bool) {
		if account, err := reader.Account(ctx, id); err == nil {
			yield(*account, nil)
		} else if protocol.CodeOf(err) != protocol.UnknownAccount {
			yield(protocol.AccountView{}, err)
		}
	}
}
