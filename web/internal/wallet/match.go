package wallet

import (
	"context"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// An Expected name is the one that a payer believes an account to have.
type Expected struct {
	Account protocol.AccountID
	Name    string
}

// CheckPayee asks the committee whether it does, for a member who is waiting.
func (w *Wallet) CheckPayee(ctx context.Context, e Expected) (None, error) {
	return None{}, w.online(ctx, client.FetchTimeout, func(ctx context.Context, c *client.Client) error {
		return w.own.CheckPayee(ctx, c, e.Account, e.Name)
	})
}
