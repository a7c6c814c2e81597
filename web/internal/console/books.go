package console

import (
	"context"
	"strings"

	"ferrowmere.coop/tallyline/internal/app/export"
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

// Books returns the whole ledger as a signed hledger journal.
func (s Steward) Books(ctx context.Context, _ None) (string, error) {
	var text boundedText
	_, err := export.WriteJournal(ctx, &text, s.client, s.key, func() {})
	return text.built.String(), err
}

// VerifyBooks checks such a journal.
func (s Steward) VerifyBooks(_ context.Context, file File) (export.Books, error) {
	return export.VerifyJournal(strings.NewReader(file.Text), s.client.Roster())
}
