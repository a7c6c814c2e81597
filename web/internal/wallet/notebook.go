package wallet

import (
	"context"
	"maps"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// A notebook is what the wallet knows beside its device.
type notebook struct {
	Joining *joining `json:"joining,omitzero"`
	// Sheet says that the account has a new recovery key, which the member must put on paper.
	Sheet   bool `json:"sheet,omitzero"`
	Retired bool `json:"retired,omitzero"`
	// Forgone is how many receipts still waited when the member retired it anyway.
	Forgone int `json:"forgone,omitzero"`

	Names   map[protocol.AccountID]string `json:"names,omitzero"`
	NamedIn map[protocol.AccountID]uint32 `json:"namedIn,omitzero"` // the epoch in which each was given, unless that is 0
	Counted []string                      `json:"counted,omitzero"` // unused, but a notebook that has it must still open
	// Strangers have been paid since the last sync, on requests that told of an unknown committee. See Draft.Stranger.
	Strangers []protocol.AccountID `json:"strangers,omitzero"`
	// Handshake is the last client.Options.Handshake, for a wallet that is opened with no signal and so cannot time one.
	Handshake time.Duration `json:"handshake,omitzero"`
}

// bookToShow returns the notebook without the nicknames of numbers that an accepted loss may have given to other members.
func (w *Wallet) bookToShow() (notebook, error) {
	book, err := w.notebook.Read()
	if book.Names = maps.Clone(book.Names); len(book.Names) > 0 && w.device.Roster().LossAcceptedSince(0) {
		book.Names, _ = device.FromTable(w.device, func(t *sales.Table) map[protocol.AccountID]string { // if that fails, none is shown
			maps.DeleteFunc(book.Names, func(account protocol.AccountID, _ string) bool { return !t.Unchanged(account, book.NamedIn[account]) })
			return book.Names
		})
	}
	for _, account := range book.Strangers {
		delete(book.Names, account)
	}
	return book, err
}

// strangers returns the accounts that are shown only by number.
func (w *Wallet) strangers() []protocol.AccountID {
	book, _ := w.notebook.Read() // View reports that
	return book.Strangers
}

// keepStranger notes that a draft's payee may not be the member whom the wallet knows by that number.
func (w *Wallet) keepStranger(d Draft) error {
	if !d.Stranger || slices.Contains(w.strangers(), d.Account) {
		return nil
	}
	return w.notebook.Set(func(b *notebook) { b.Strangers = append(b.Strangers, d.Account) })
}

// hideStrangers takes the strangers' names off some payments.
func (b notebook) hideStrangers(payments ...*Payment) {
	for _, p := range payments {
		if slices.Contains(b.Strangers, p.Other) {
			p.Name = ""
		}
	}
}

// nickname is the member's own name for the other side of a payment.
func (b notebook) nickname(p *Payment) string {
	if p.Unproven {
		return ""
	}
	return b.Names[p.Other]
}

// A Naming gives a name to another member's account. An empty one removes it.
type Naming struct {
	Account protocol.AccountID
	Name    string
}

// Rename notes what this member calls another.
func (w *Wallet) Rename(_ context.Context, n Naming) (None, error) {
	epoch := w.device.Roster().Epoch()
	return None{}, w.notebook.Set(func(b *notebook) {
		if epoch > 0 {
			if b.NamedIn == nil {
				b.NamedIn = map[protocol.AccountID]uint32{}
			}
			b.NamedIn[n.Account] = epoch
		}
		if b.Names == nil {
			b.Names = map[protocol.AccountID]string{}
		}
		if b.Names[n.Account] = client.Tidy(n.Name); b.Names[n.Account] == "" {
			delete(b.Names, n.Account)
			delete(b.NamedIn, n.Account)
		}
	})
}
