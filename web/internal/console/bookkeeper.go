package console

import (
	"context"
	"strings"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/app/export"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

// signInBookkeeper lets a member's bookkeeper use the methods that read one account. The nodes refuse that key all else.
func (c *Console) signInBookkeeper(ctx context.Context, b keyfile.Bookkeeper) (Session, error) {
	ctx, cancel := client.Patiently(ctx, patience)
	defer cancel()
	account, err := c.client.Reader(b.Key).Account(ctx, b.Account)
	if protocol.CodeOf(err) == protocol.NotAllowed {
		return Session{}, protocol.Errorf("key_replaced", "this bookkeeper's key has been withdrawn")
	} else if err != nil {
		return Session{}, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.key = b.Key
	return Session{Ledger: c.client.Roster().Charter.Name, Steward: account.Name, Books: b.Account}, nil
}

// A Period is a part of one account's history, as in client.Extract.
type Period struct {
	Account     protocol.AccountID
	From, Until protocol.Time
}

// StatementCSV returns the lines of a period as the text of a file.
func (s Steward) StatementCSV(ctx context.Context, p Period) (string, error) {
	var text strings.Builder
	err := export.WriteCSV(&text, p.Account, s.reader().Extract(ctx, &client.Extract{Account: p.Account, From: p.From, Until: p.Until}))
	return text.String(), err
}
