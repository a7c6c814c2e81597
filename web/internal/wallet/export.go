package wallet

import (
	"cmp"
	"context"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/app/table/sheet"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// exportRows is how many payments one step of an export holds in memory.
var exportRows = 5000

// Exporting asks for one step of an export.
type Exporting struct {
	// Words are the screens' own for each kind and status, and for the notes of the rows that are no payments.
	Words map[string]string
	After *Progress
}

// Progress is how far an export has come.
type Progress struct {
	Cursor *member.Cursor
	// Balance and Incomplete are as of its first step, and Sum adds up the changes to the balance in its rows.
	Balance, Sum protocol.Amount
	Incomplete   bool
}

// Exported is some rows of the file. The last step has no Next, and gives the Head, which goes before the rows of every step.
type Exported struct {
	Head string    `json:"head"`
	Rows string    `json:"rows"`
	Next *Progress `json:"next,omitzero"`
}

// Export writes the payments that the device has as CSV, oldest first, with the names and notes that only it knows. It needs no network.
// A history with a gap is still exported, since a device that has lost its place may never fill it, but a row says so.
func (w *Wallet) Export(ctx context.Context, e Exporting) (Exported, error) {
	book, bookErr := w.bookToShow()
	before, err := w.own.Summary()
	at := *cmp.Or(e.After, &Progress{Balance: before.Balance, Incomplete: before.Lacks || before.Behind})
	found, searchErr := w.search(ctx, book, member.Search{Oldest: true, Limit: exportRows, After: at.Cursor})
	if err := cmp.Or(bookErr, err, searchErr); err != nil {
		return Exported{}, err
	}
	var rows strings.Builder
	out := sheet.NewWriter(&rows)
	for _, p := range found.Payments {
		var id any = p.ID
		if spend, err := protocol.ParseSpend(p.ID); err == nil {
			id = spend
		}
		at.Sum += p.Change
		out.Row(time.UnixMilli(p.Time), e.word(kindOf(p)), e.word(p.Status.String()), p.Other, p.Name, book.nickname(p), p.Signed(), p.Note, id, p.RefundOf, p.Change)
	}
	if err := out.Flush(); found.Next != nil || err != nil {
		at.Cursor = found.Next
		return Exported{Rows: rows.String(), Next: &at}, err
	}
	head, err := w.head(e, at)
	return Exported{Head: head, Rows: rows.String()}, err
}

// head has the headings, and a row for whatever keeps the payments from adding up to the balance.
func (w *Wallet) head(e Exporting, at Progress) (string, error) {
	now, err := w.own.Summary()
	var head strings.Builder
	out := sheet.NewWriter(&head, "time", "kind", "status", "account", "name", "nickname", "amount", "note", "id", "refund_of", "balance_change")
	if at.Incomplete || now.Lacks || now.Behind || now.Balance != at.Balance { // another tab may have synced or paid meanwhile
		out.Row("", "incomplete", "", "", "", "", "", e.Words["incomplete"], "", "", "")
	}
	if now.Since != 0 {
		var sum any = at.Balance - at.Sum
		if account := now.Heard.Account; account == nil || account.SalesOnly { // it is not told the balance
			sum = ""
		}
		out.Row("", "earlier", "", "", "", "", "", e.Words["earlier"], "", "", sum)
	}
	err = cmp.Or(err, out.Flush())
	return head.String(), err
}

func (e Exporting) word(key string) string { return cmp.Or(e.Words[key], key) }

func kindOf(p *sales.Payment) string {
	switch {
	case p.Kind != protocol.MovedBySpend:
		return string(p.Kind)
	case p.Refund:
		return "refund"
	case p.Incoming:
		return "received"
	}
	return "paid"
}
