package console

import (
	"context"

	"ferrowmere.coop/tallyline/app/statement"
	"ferrowmere.coop/tallyline/client"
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

// A Period is a part of one account's history. Its days are the browser's own.
type Period struct {
	Account protocol.AccountID
	Dates
	Format statement.Format
}

// Statement returns the lines of a period as the text of a file.
func (s Steward) Statement(ctx context.Context, p Period) (string, error) {
	part, err := statement.Period(p.Account, p.From, p.To)
	if err != nil {
		return "", err
	}
	var text boundedText
	err = statement.Source{Client: s.client, Reader: s.reader()}.Write(ctx, &text, p.Format, part)
	return text.built.String(), err
}
