package wallet

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// A SyncWish says why a sync is made, which matters in a rush. See client.ReconnectOptions.
type SyncWish struct {
	HandIn, Read, Returning bool
}

// Synced says whether the device got less than it asked for, and when to sync again for unsettled receipts.
type Synced struct {
	Short      bool   `json:"short"`
	ComeBackMS int64  `json:"comeBackMs,omitzero"`
	Near       string `json:"near"` // for Config.Near, next time
}

// Sync does all that needs signal: it finishes joining, hands over the log, gets a refill, settles
// receipts and reads the account.
func (w *Wallet) Sync(ctx context.Context, wish SyncWish) (result Synced, err error) {
	book, err := w.notebook.Read()
	if err != nil || book.Retired {
		return result, err
	}
	err = w.online(ctx, patience, func(ctx context.Context, c *client.Client) error {
		if book.Joining != nil {
			if err := w.finishJoining(ctx, c, *book.Joining); err != nil {
				return err
			}
		}
		r, err := w.refresh(ctx, c, wish)
		result = Synced{Short: r.Synced.Remaining < r.Synced.Want, ComeBackMS: r.ComeBack.Milliseconds(), Near: c.Served().Web}
		return err
	})
	return result, err
}

// refresh syncs the device, and keeps what it hears of the account.
func (w *Wallet) refresh(ctx context.Context, c *client.Client, wish SyncWish) (client.Reconnected, error) {
	heard, _ := w.history.Heard() // no sync fails for want of it
	o := client.ReconnectOptions{MaxNews: recent, HandIn: wish.HandIn, Read: wish.Read || heard.Account == nil, Returning: wish.Returning}
	// A new member may open a stall before the next sync, so every wallet counts as a till unless its history shows only payments out.
	known := w.history.Lines(device.NewestOnly)
	o.Till = len(known) == 0 || slices.ContainsFunc(known, func(line protocol.Line) bool { return line.To == w.account() })
	strangers := w.strangers()
	r, err := c.Refresh(ctx, w.device, w.history, o)
	if r.Refilled && len(strangers) > 0 { // it has now heard of any loss
		err = cmp.Or(err, w.notebook.Set(func(b *notebook) { b.Strangers = nil }))
	}
	if w.awaitsSheet(r.Account) {
		err = cmp.Or(err, w.notebook.Set(func(b *notebook) { b.Sheet = b.Sheet || w.awaitsSheet(r.Account) })) // another tab may have printed it
	}
	return r, err
}

// FillHistory fetches one page of what the wallet lacks of the statement, if it lacks any.
func (w *Wallet) FillHistory(ctx context.Context, _ None) (None, error) {
	return None{}, w.online(ctx, patience, func(ctx context.Context, c *client.Client) error { return c.Fill(ctx, w.device, w.history) })
}

// HasNews reports whether the balance has moved since the last sync, or that sync left out the news. A till asks this
// while it shows a request, since a read costs the committee far less than a sync.
func (w *Wallet) HasNews(ctx context.Context, _ None) (moved bool, err error) {
	heard, err := w.history.Heard()
	if err != nil || heard.Account == nil {
		return false, err
	}
	if w.history.Behind() { // the balance that it has may count a payment that it has not heard of
		return true, nil
	}
	account, err := w.readAccount(ctx)
	return err == nil && account.Height > heard.Account.Height && account.Balance != heard.Account.Balance, err
}

// A Carry is how much the device should carry from now on, as typed, or "auto".
type Carry struct{ Want string }

// SetWant needs no network, and takes effect at the next sync.
func (w *Wallet) SetWant(_ context.Context, c Carry) (None, error) {
	want, err := device.ParseWant(strings.Replace(c.Want, ",", ".", 1))
	if err != nil {
		return None{}, err
	}
	return None{}, w.device.SetWant(want)
}

// Signal is the member's word on whether the device nearly always has it when paying.
type Signal struct{ Online bool }

// SetOnline needs no network, and takes effect at the next sync.
func (w *Wallet) SetOnline(_ context.Context, s Signal) (None, error) {
	return None{}, w.device.SetOnline(s.Online)
}

// parseAmount also takes the decimal comma that many phones' keypads have, and a trailing point, as in "12.".
// It cannot misread "1,000": that has too many decimals, and is refused.
func parseAmount(typed string) (protocol.Amount, error) {
	return protocol.ParseAmount(strings.TrimSuffix(strings.Replace(typed, ",", ".", 1), "."))
}
