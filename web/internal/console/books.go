package console

import (
	"context"
	"strings"

	"ferrowmere.coop/tallyline/app/export"
	"ferrowmere.coop/tallyline/protocol"
)

// maxBooksBytes is what a browser can be asked to hold, several times over: 300,000 accounts and half a million spends.
const maxBooksBytes = 128 << 20

type boundedText struct{ built strings.Builder }

func (b *boundedText) Write(p []byte) (int, error) {
	if b.built.Len()+len(p) > maxBooksBytes {
		return 0, protocol.Errorf("long_books", "the books are too large for a browser")
	}
	return b.built.Write(p)
}

// Dates are the first day and the last, as protocol.ParseDays takes them.
type Dates struct{ From, To string }

// Books returns some days of the ledger as a signed hledger journal.
func (s Steward) Books(ctx context.Context, dates Dates) (string, error) {
	days, err := protocol.ParseDays(dates.From, dates.To)
	if err == nil {
		err = s.client.AwaitClose(ctx, days.Until)
	}
	if err != nil {
		return "", err
	}
	var text boundedText
	_, err = export.WriteJournal(ctx, &text, s.client, s.key, days, func(string, int64, int64) {})
	return text.built.String(), err
}

// VerifyBooks checks such a journal.
func (s Steward) VerifyBooks(_ context.Context, file File) (export.Books, error) {
	return export.VerifyJournal(strings.NewReader(file.Text), s.client.Roster())
}
