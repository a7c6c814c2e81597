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

// stops are the refusals of a refill that the member must do something about.
var stops = []protocol.Code{protocol.Paused, protocol.Suspended, protocol.Barred}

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
		r, err := w.refresh(ctx, c, client.ReconnectOptions{MaxNews: recent, HandIn: wish.HandIn, Read: wish.Read || book.Account == nil, Returning: wish.Returning})
		result = Synced{Short: r.Synced.Remaining < r.Synced.Want, ComeBackMS: r.ComeBack.Milliseconds(), Near: c.Served().Web}
		return err
	})
	return result, err
}

// refresh syncs the device, and keeps what it hears of the account.
func (w *Wallet) refresh(ctx context.Context, c *client.Client, o client.ReconnectOptions) (client.Reconnected, error) {
	known, err := w.history.Read()
	if err != nil {
		return client.Reconnected{}, err
	}
	// A new member may open a stall before the next sync, so every wallet counts as a till unless its history shows only payments out.
	o.Till = len(known.Lines) == 0 || slices.ContainsFunc(known.Lines, func(line protocol.Line) bool { return line.To == w.account() })
	return c.Refresh(ctx, w.device, o, known.Lines, func(r client.Reconnected) error {
		return cmp.Or(w.keepAccount(r), w.keepNames(r.Names), w.keepNews(r.News))
	})
}

func (w *Wallet) keepAccount(r client.Reconnected) error {
	return w.notebook.Set(func(b *notebook) {
		if b.Stopped = protocol.OK; slices.Contains(stops, r.Synced.Refusal) {
			b.Stopped = r.Synced.Refusal
		}
		// While receipts wait, the balance may count some that would still be shown as arriving.
		if r.Synced.Balance != nil && r.Synced.Waiting == 0 {
			b.Told = &told{*r.Synced.Balance, r.Synced.Confirmed}
		}
		b.keepAccount(r.Account)
		b.Sheet = b.Sheet || w.awaitsSheet(r.Account)
	})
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
