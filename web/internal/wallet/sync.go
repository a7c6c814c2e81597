package wallet

import (
	"context"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// A SyncWish is what the member asks of a sync. A sync that the wallet starts by itself has neither.
type SyncWish struct {
	Want   string // how much to carry, as typed
	HandIn bool   // hand receipts in at once, without waiting for their payers
}

// Synced says whether the device got less than it asked for.
type Synced struct {
	Short bool `json:"short"`
}

// stops are the refusals of a refill that the member must do something about.
var stops = []protocol.Code{protocol.Paused, protocol.Suspended, protocol.Lost, protocol.Barred}

// Sync does all that needs signal: it finishes joining, hands over the log, gets a refill, settles
// receipts and reads the account. It runs while the wallet is locked too, but only as a routine sync.
func (w *Wallet) Sync(ctx context.Context, wish SyncWish) (result Synced, err error) {
	book, err := w.notebook.Read()
	if err != nil || book.Retired {
		return result, err
	}
	var want protocol.Amount
	if wish.Want != "" && !w.isLocked(book) {
		if want, err = parseAmount(wish.Want); err != nil {
			return result, err
		}
	}
	err = w.online(ctx, patience, func(ctx context.Context, c *client.Client) error {
		if book.Joining != nil {
			if err := w.finishJoining(ctx, c, *book.Joining); err != nil {
				return err
			}
		}
		synced, err := w.refill(ctx, c, want)
		if err != nil {
			return err
		}
		result.Short = synced.Remaining < want
		if err = w.catchUp(ctx, c, wish.HandIn); synced.Refusal == protocol.Lost {
			return nil // a lost device may no longer read its account
		}
		return err
	})
	return result, err
}

func (w *Wallet) refill(ctx context.Context, c *client.Client, want protocol.Amount) (client.Synced, error) {
	synced, err := c.Sync(ctx, w.device, want)
	if err != nil {
		return synced, err
	}
	return synced, w.notebook.Set(func(b *notebook) {
		if b.Stopped = protocol.OK; slices.Contains(stops, synced.Refusal) {
			b.Stopped = synced.Refusal
		}
	})
}

func (w *Wallet) catchUp(ctx context.Context, c *client.Client, handIn bool) error {
	settled, err := c.Settle(ctx, w.device, handIn)
	if err == nil && settled.HandedIn > 0 {
		_, err = w.refill(ctx, c, 0) // that income was not there for the first refill
	}
	if err != nil {
		return err
	}
	if err := w.fetchAccount(ctx, c); err != nil {
		return err
	}
	return w.fetchHistory(ctx, c)
}

func (w *Wallet) fetchAccount(ctx context.Context, c *client.Client) error {
	account, err := w.reader(c).Account(ctx, w.account())
	if err != nil {
		return err
	}
	return w.notebook.Set(func(b *notebook) {
		if b.Account == nil || b.Account.Height <= account.Height { // another tab may have been quicker
			b.Account = account
		}
	})
}

// parseAmount also takes the decimal comma that many phones' keypads have.
// It cannot misread "1,000": that has too many decimals, and is refused.
func parseAmount(typed string) (protocol.Amount, error) {
	return protocol.ParseAmount(strings.Replace(typed, ",", ".", 1))
}
