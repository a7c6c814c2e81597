package wallet

import (
	"cmp"
	"context"
	"strings"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// A SyncWish says why a sync is made, which matters in a rush. See client.Reason.
type SyncWish struct {
	HandIn, Read, Returning bool

	keeps *client.Appointment
}

func (w SyncWish) reason() client.Reason {
	switch {
	case w.HandIn:
		return client.Urgent
	case w.Read:
		return client.ForNews
	case w.Returning:
		return client.Returning
	}
	return client.Routine
}

// Synced says whether the device got less than it asked for, and what the page should do next.
type Synced struct {
	Short     bool   `json:"short"`
	ComesBack bool   `json:"comesBack"` // call AwaitReturn, for the receipts that are unsettled
	GaveWay   bool   `json:"gaveWay"`   // to refills, at a node's door, so that it has read nothing
	Quiet     bool   `json:"quiet"`     // see client.Exchanged
	Near      string `json:"near"`      // for Config.Near, next time
}

// Sync does all that needs signal: it finishes joining, hands over the log, gets a refill, settles
// receipts and reads the account.
func (w *Wallet) Sync(ctx context.Context, wish SyncWish) (result Synced, err error) {
	book, err := w.notebook.Read()
	if err != nil || book.Retired {
		return result, err
	} else if err := w.deliverFirst(ctx); err != nil {
		return result, err
	}
	err = w.online(ctx, patience, func(ctx context.Context, c *client.Client) error {
		if w.syncing.Store(c); book.Joining != nil {
			if err := w.finishJoining(ctx, c, *book.Joining); err != nil {
				return err
			}
		}
		if last := w.diary.replace(nil, nil); wish.Returning {
			wish.keeps = last
		}
		r, err := w.refresh(ctx, c, wish)
		w.filling.Store(nil)
		w.diary.replace(r.Appointment, nil)
		w.noteHandshake(book.Handshake)
		result = Synced{Short: r.Synced.Remaining < r.Synced.Want, ComesBack: r.Appointment != nil, Quiet: r.Quiet && !r.Crowded, Near: c.Served().Web}
		result.GaveWay = result.ComesBack && !r.Refilled
		return err
	})
	return result, err
}

// refresh syncs the device, and keeps what it hears of the account.
func (w *Wallet) refresh(ctx context.Context, c *client.Client, wish SyncWish) (client.Exchanged, error) {
	plan := client.PlanSync(w.device, wish.reason())
	plan.Keeps, plan.Awaited = wish.keeps, c.Hurried
	strangers := w.strangers()
	r, err := w.own.Exchange(ctx, c, plan)
	w.own.AfterSync(ctx, c, &r)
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
	return None{}, w.online(ctx, patience, func(ctx context.Context, c *client.Client) error {
		if last := cmp.Or(w.filling.Load(), w.syncing.Load()); last != nil {
			c.GoOnFrom(last)
		}
		_, err := c.Fill(ctx, w.device)
		w.filling.Store(c)
		return err
	})
}

// HasNews reports whether the balance has moved since the last sync, or that sync left out the news. A till asks this
// while it shows a request, since a read costs the committee far less than a sync.
func (w *Wallet) HasNews(ctx context.Context, _ None) (moved bool, err error) {
	summary, err := w.own.Summary()
	heard := summary.Heard
	if err != nil || heard.Account == nil {
		return false, err
	}
	if summary.Behind { // the balance that it has may count a payment that it has not heard of
		return true, nil
	}
	if heard.Account.SalesOnly {
		return w.hasSaleSince(ctx, heard.Account.Height)
	}
	account, err := w.readAccount(ctx)
	return err == nil && account.Height > heard.Account.Height && account.Balance != heard.Account.Balance, err
}

// hasSaleSince is HasNews for a till for staff, which is not told the balance.
func (w *Wallet) hasSaleSince(ctx context.Context, height uint64) (found bool, err error) {
	err = w.online(ctx, patience, func(ctx context.Context, c *client.Client) error {
		view, err := c.ReaderOf(w.device).Read(ctx, protocol.Query{Kind: protocol.QueryStatement, Account: w.account(), Newest: true, Since: height, Limit: 1})
		found = err == nil && view.Statement != nil && len(view.Statement.Entries) > 0
		return err
	})
	return found, err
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
