package wallet

import (
	"cmp"
	"context"
	"encoding/csv"
	"math"
	"slices"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/internal/app/export"
)

// Export writes the whole history as CSV, oldest first, with the names and notes that only this device has.
// It needs no network, so each row says whether it is confirmed.
func (w *Wallet) Export(context.Context, None) (string, error) {
	book, bookErr := w.notebook.Read()
	payments, err := w.gather(sieve{enough: math.MaxInt})
	var text strings.Builder
	out := csv.NewWriter(&text) // a Builder never fails
	out.Write([]string{"time", "kind", "status", "account", "name", "nickname", "amount", "note", "id", "refund_of"})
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
