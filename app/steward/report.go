package steward

import (
	"cmp"
	"context"
	"io"
	"iter"
	"strings"
	"unicode"

	"ferrowmere.coop/tallyline/app/table"
	"ferrowmere.coop/tallyline/client"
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
	Spec  protocol.ReportSpec `json:"report"`
	Trade []Column            `json:"columns,omitempty"`
}

// AboutTrade says what the report of trade by month shows.
const AboutTrade = "Each month's sales, less refunds, and what the cooperative collected and paid."

// A Column is one figure for each of a report's months. The first is the one to chart.
type Column struct {
	Title   string            `json:"title"`
	Amounts []protocol.Amount `json:"amounts"`
}

func (r Report) brokenDown() bool { return len(r.Months) > 0 && r.Months[0].Breakdown != nil }

func (r Report) columns() (columns []Column) {
	add := func(title string, figure func(protocol.Month) protocol.Amount) {
		column := Column{Title: title}
		for _, m := range r.Months {
			column.Amounts = append(column.Amounts, figure(m))
		}
		columns = append(columns, column)
	}
	if !r.brokenDown() {
		add("Amount", func(m protocol.Month) protocol.Amount { return m.Amount })
		return columns
	}
	add("Net sales", protocol.Month.Net)
	add("Sales", func(m protocol.Month) protocol.Amount { return m.Sales })
	add("Refunds", func(m protocol.Month) protocol.Amount { return m.Refunds })
	add("Dues", func(m protocol.Month) protocol.Amount { return m.Dues })
	add("Paid out", func(m protocol.Month) protocol.Amount { return m.PaidOut })
	add("Written off", func(m protocol.Month) protocol.Amount { return m.WrittenOff })
	add("Made good", func(m protocol.Month) protocol.Amount { return m.MadeGood })
	return columns
}

// heading is a title as a CSV file has it.
func heading(title string) string { return strings.ReplaceAll(strings.ToLower(title), " ", "_") }

// ReadReport joins a report's pages, and calls progressed for each. If only the first rows
// are wanted, the nodes pick those of each page, so that little is sent however many accounts are listed.
func ReadReport(ctx context.Context, reader client.Reader, wish ReportWish, progressed func()) (r Report, err error) {
	q := protocol.Query{Report: wish.Kind}
	if wish.Kind == protocol.TradeReport {
		r.Spec = protocol.ReportSpec{Kind: wish.Kind, Title: "Trade by month", About: AboutTrade}
		if r.Report, err = reader.Report(ctx, q, progressed); !r.brokenDown() {
			r.Spec.About = "All payments confirmed in each month, with refunds added in. They are told apart once the stewards move the ledger to version 2 of the rules."
		}
		r.Trade = r.columns()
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

// WriteCSV writes the report for a spreadsheet.
func (r Report) WriteCSV(w io.Writer) error {
	if r.Spec.Kind == protocol.TradeReport {
		headings := []string{"month", "payments"}
		for _, column := range r.Trade {
			headings = append(headings, heading(column.Title))
		}
		out := table.NewWriter(w, headings...)
		for i, m := range r.Months {
			cells := []any{m.Month, m.Spends}
			for _, column := range r.Trade {
				cells = append(cells, column.Amounts[i])
			}
			out.Row(cells...)
		}
		return out.Flush()
	}
	out := table.NewWriter(w, "account", "name", "balance", "limit", heading(r.Spec.Amount), "last_used")
	for _, row := range r.Rows {
		out.Row(row.Account, row.Name, row.Balance, row.Limit, row.Amount, table.Day(row.Used))
	}
	return out.Flush()
}

// Find yields the accounts that match a query, whose Search may also be an account's number. An old number may look like one.
func Find(ctx context.Context, reader client.Reader, q protocol.Query) iter.Seq2[protocol.AccountView, error] {
	id, err := protocol.ParseAccount(q.Search)
	if err != nil {
		joined := q // The old number A17 may be typed as A-17, which the nodes take for another.
		if joined.Search = strings.Join(strings.FieldsFunc(q.Search, isSeparator), ""); joined.Search == q.Search || !strings.ContainsAny(q.Search, "0123456789") {
			return reader.Accounts(ctx, q)
		}
		return union(reader.Accounts(ctx, q), reader.Accounts(ctx, joined))
	}
	return func(yield func(protocol.AccountView, error) bool) {
		if account, err := accountIf(ctx, reader, id, q.Only); account != nil && !yield(*account, nil) {
			return
		} else if err != nil && protocol.CodeOf(err) != protocol.UnknownAccount {
			yield(protocol.AccountView{}, err)
			return
		}
		for account, err := range reader.Accounts(ctx, q) {
			if (err != nil || account.Account != id) && !yield(account, err) {
				return
			}
		}
	}
}

// accountIf returns an account if it passes a filter, and otherwise nil.
func accountIf(ctx context.Context, reader client.Reader, id protocol.AccountID, only protocol.Filter) (*protocol.AccountView, error) {
	if only == "" {
		return reader.Account(ctx, id)
	}
	view, err := reader.Read(ctx, protocol.Query{Kind: protocol.QueryAccounts, Account: id, Only: only, Limit: 1})
	if err != nil || len(view.Accounts.Accounts) == 0 || view.Accounts.Accounts[0].Account != id {
		return nil, err
	}
	return &view.Accounts.Accounts[0], nil
}

func isSeparator(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) }

// union yields the accounts of two lists, which are in order, once each and in order. It ends at the first error.
func union(a, b iter.Seq2[protocol.AccountView, error]) iter.Seq2[protocol.AccountView, error] {
	return func(yield func(protocol.AccountView, error) bool) {
		next, stop := iter.Pull2(b)
		defer stop()
		other, otherErr, more := next()
		for account, err := range a {
			for ; err == nil && more && otherErr == nil && other.Account <= account.Account; other, otherErr, more = next() {
				if other.Account < account.Account && !yield(other, nil) {
					return
				}
			}
			if err = cmp.Or(err, otherErr); !yield(account, err) || err != nil {
				return
			}
		}
		for more && yield(other, otherErr) && otherErr == nil {
			other, otherErr, more = next()
		}
	}
}
