package wallet

import (
	"context"
	"errors"
	"maps"
	"slices"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// A notebook is what the wallet knows beside its device and its history.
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
}

// bookToShow returns the notebook without the nicknames of numbers that an accepted loss may have given to other members.
func (w *Wallet) bookToShow() (notebook, error) {
	book, err := w.notebook.Read()
	if roster := w.device.Roster(); roster.LossAcceptedSince(0) || len(book.Strangers) > 0 {
		names, _ := w.history.Names() // without them, no such nickname is shown
		book.Names = maps.Clone(book.Names)
		maps.DeleteFunc(book.Names, func(account protocol.AccountID, _ string) bool {
			return slices.Contains(book.Strangers, account) || !names.Unchanged(account, roster, book.NamedIn[account])
		})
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

// noteKey names the note of a payee's request. Anyone can copy a reference, so only the wallet's own stand alone.
func noteKey(own, payee protocol.AccountID, ref string) string {
	if ref = device.FirstRef(ref); ref == "" || payee == own {
		return ref
	}
	return payee.String() + "\n" + ref // no reference has a line break
}

// keepNote keeps what a request was for, under its noteKey. The ledger has only the request's reference.
func (w *Wallet) keepNote(key, text string) error {
	if key == "" || text == "" {
		return nil
	}
	return w.unlessDamage(w.notes.Set(key, text))
}

// unlessDamage lets the wallet go on without a list of notes or dates, and say so. It may hold payments that nobody else knows of.
func (w *Wallet) unlessDamage(err error) error {
	if errors.Is(err, device.ErrCorrupt) {
		w.device.NoteUnreadable()
		return nil
	}
	return err
}

func last[T any](list []T, n int) []T { return list[max(0, len(list)-n):] }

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
