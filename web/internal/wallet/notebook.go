package wallet

import (
	"context"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// A notebook is what the wallet knows beside its device.
type notebook struct {
	Joining *joining `json:"joining,omitzero"`
	// Sheet says that the account has a new recovery key, which the member must put on paper.
	Sheet   bool `json:"sheet,omitzero"`
	Retired bool `json:"retired,omitzero"`

	// As of the last sync.
	Account *protocol.AccountView `json:"account,omitzero"`
	Told    *told                 `json:"told,omitzero"`    // set if it is newer than Account
	Stopped protocol.Code         `json:"stopped,omitzero"` // why the device gets no refills

	Names   map[protocol.AccountID]string `json:"names,omitzero"`
	Counted []string                      `json:"counted,omitzero"` // see Wallet.Counted
}

// told is the balance that came with a confirmation, and how far the device's log was confirmed then.
type told struct {
	Balance protocol.Amount `json:"balance"`
	Tip     uint64          `json:"tip"`
}

// keepNote keeps what a request was for. The ledger has only the request's reference.
func (w *Wallet) keepNote(ref, text string) error {
	if ref == "" || text == "" {
		return nil
	}
	return w.notes.Set(map[string]string{device.FirstRef(ref): text})
}

// keepAccount takes a view of the account, unless another tab has been quicker.
func (b *notebook) keepAccount(view *protocol.AccountView) {
	if view != nil && (b.Account == nil || b.Account.Height <= view.Height) {
		b.Account, b.Told = view, nil
	}
}

func (b *notebook) setName(account protocol.AccountID, name string) {
	if b.Names == nil {
		b.Names = map[protocol.AccountID]string{}
	}
	if b.Names[account] = client.Tidy(name); b.Names[account] == "" {
		delete(b.Names, account)
	}
}

func last[T any](list []T, n int) []T { return list[max(0, len(list)-n):] }

// A Naming gives a name to another member's account. An empty one removes it.
type Naming struct {
	Account protocol.AccountID
	Name    string
}

// Rename notes what this member calls another.
func (w *Wallet) Rename(_ context.Context, n Naming) (None, error) {
	return None{}, w.notebook.Set(func(b *notebook) { b.setName(n.Account, n.Name) })
}
