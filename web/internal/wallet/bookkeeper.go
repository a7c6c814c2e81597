package wallet

import (
	"context"

	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

// AppointBookkeeper takes the recovery key, and returns the file of a new key that reads the account. The wallet keeps no copy of it.
func (w *Wallet) AppointBookkeeper(ctx context.Context, k Key) (string, error) {
	bookkeeper := keyfile.NewBookkeeper(w.account())
	return string(bookkeeper.Text()), w.orderWithSheet(ctx, protocol.Action{Kind: protocol.AppointBookkeeper, Key: protocol.PublicKeyOf(bookkeeper.Key)}, k)
}

// DismissBookkeeper withdraws that key.
func (w *Wallet) DismissBookkeeper(ctx context.Context, _ None) (None, error) {
	return None{}, w.order(ctx, protocol.Action{Kind: protocol.DismissBookkeeper}, w.device.Identity().Key)
}
