package wallet

import (
	"context"
	"strings"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/statement"
	"ferrowmere.coop/tallyline/protocol"
)

// StatementCSV fetches the account's whole history, which for a busy vendor is many pages.
func (w *Wallet) StatementCSV(ctx context.Context, _ None) (string, error) {
	var text strings.Builder
	err := w.online(ctx, 10*patience, func(ctx context.Context, c *client.Client) error {
		return statement.WriteCSV(&text, w.account(), w.reader(c).Statement(ctx, protocol.Query{Account: w.account()}))
	})
	return text.String(), err
}
