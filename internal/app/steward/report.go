package steward

import (
	"cmp"
	"context"
	"encoding/csv"
	"fmt"
	"io"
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

// A Duplicate is a line of an import whose name an account or an earlier line has already.
type Duplicate struct {
	Line    int                `json:"line"`
	Name    string             `json:"name"`
	Account protocol.AccountID `json:"account,omitzero"`
	Earlier int                `json:"earlier,omitzero"`
}

// Duplicates looks for them in a file of members. It calls progressed for each page of the ledger that it reads.
func Duplicates(ctx context.Context, reader client.Reader, text []byte, progressed func()) ([]Duplicate, error) {
	found, names, firsts := []Duplicate{}, []string(nil), map[string]Duplicate{}
	err := readCSV(text, []string{"name", "limit"}, func(line int, cell func(string) string) error {
		member, err := parseMember(cell)
		if key := protocol.NameKey(member.Name); firsts[key].Line > 0 {
			found = append(found, Duplicate{Line: line, Name: member.Name, Earlier: firsts[key].Line})
		} else {
			names, firsts[key] = append(names, member.Name), Duplicate{Line: line, Name: member.Name}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for some := range slices.Chunk(names, protocol.MaxPage) {
		open, err := reader.Report(ctx, protocol.Query{Report: protocol.Namesakes, Names: some}, progressed)
		if protocol.CodeOf(err) == protocol.NotAllowed {
			break // the clerk may not read accounts, and so is warned only of names that the file repeats
		} else if err != nil {
			return nil, err
		}
		for _, row := range open.Rows {
			key := protocol.NameKey(row.Name)
			if first, ok := firsts[key]; ok {
				found = append(found, Duplicate{Line: first.Line, Name: first.Name, Account: row.Account})
				delete(firsts, key)
			}
		}
	}
	slices.SortFunc(found, func(a, b Duplicate) int { return a.Line - b.Line })
	return found, nil
}
