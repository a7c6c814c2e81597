package wallet

import (
	"cmp"
	"context"
	"encoding/csv"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/app/export"
)

// A Span is the payments between two of their payers' dates, in milliseconds. A From or a To of 0 sets no bound.
type Span struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
	// Lacks is the note, in the member's language, of the row that says that payments are missing.
	Lacks string `json:"lacks,omitzero"`
}

// spanRows is about how many payments one Export holds in memory.
var spanRows = 50_000

// ExportSpans cuts the history into spans, oldest first, that are small enough to Export.
func (w *Wallet) ExportSpans(context.Context, None) ([]Span, error) {
	const hour = 60 * 60
	rows := map[int64]int{}
	for lines, err := range w.history.Pages(device.WholeHistory) {
		if err != nil {
			return nil, err
		}
		for i := range lines {
			rows[lines[i].Time/hour]++
		}
	}
	spans, count := []Span{{}}, 0
	for _, at := range slices.Sorted(maps.Keys(rows)) {
		if count > 0 && count+rows[at] > spanRows && at > 0 {
			spans[len(spans)-1].To = at * hour * 1000
			spans, count = append(spans, Span{From: at * hour * 1000}), 0
		}
		count += rows[at]
	}
	return spans, nil
}

// Export writes a span of the history as CSV, oldest first, with the names and notes that only this device has.
// Only the first span has the headings. It needs no network, so each row says whether it is confirmed.
// A history with a gap is still exported, since a device that has lost its place may never fill it, but a row says so.
func (w *Wallet) Export(_ context.Context, s Span) (string, error) {
	book, bookErr := w.bookToShow()
	lacks := func() bool { return w.history.Lacks() || w.history.Behind() }
	lacked := lacks() // a sync may close a gap, or open one, while the pages are read
	payments, err := w.gather(sieve{enough: math.MaxInt, from: s.From / 1000, keeps: func(p *Payment) bool {
		return (s.From == 0 || s.From <= p.PayersDate) && (s.To == 0 || p.PayersDate < s.To) // a receipt and its line have the same
	}})
	var text strings.Builder
	out := csv.NewWriter(&text) // a Builder never fails
	if s.From == 0 {
		out.Write([]string{"time", "kind", "status", "account", "name", "nickname", "amount", "note", "id", "refund_of"})
	}
	if lacked || lacks() {
		out.Write([]string{"", "incomplete", "", "", "", "", "", s.Lacks, "", ""})
	}
	for _, p := range slices.Backward(payments) {
		var refundOf string
		if p.Refund {
			refundOf = spendName(p.line.Refund)
		}
		out.Write([]string{
			time.UnixMilli(p.Time).UTC().Format(time.RFC3339), string(p.Kind), p.Status.String(), p.Other.String(),
			export.Inert(p.Name), export.Inert(book.nickname(p)), export.Change(w.account(), p.line).String(), export.Inert(p.Note), p.ID, refundOf,
		})
	}
	out.Flush()
	return text.String(), cmp.Or(bookErr, err)
}
