package wallet

import (
	"context"

	"ferrowmere.coop/tallyline/app/qr"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// A Proof is the committee's signed word on one payment.
type Proof struct {
	Text string `json:"text"`
	// Fits says that a code can hold it. It grows with each change of the committee.
	Fits bool `json:"fits"`
}

// Prove asks the committee for the proof of one of the account's payments, which need not be on the device.
func (w *Wallet) Prove(ctx context.Context, l Lookup) (p Proof, err error) {
	id, err := protocol.ParseSpend(l.ID)
	if err != nil {
		return p, err
	}
	err = w.online(ctx, patience, func(ctx context.Context, c *client.Client) (err error) {
		p.Text, err = c.ReaderOf(w.device).Prove(ctx, w.account(), id)
		return err
	})
	p.Fits = qr.Fits(p.Text)
	return p, err
}

// CheckProof verifies anybody's proof, with the handovers that the device knows. It needs no network, and no account.
// It gives only the payer's own words as the Ref.
func (w *Wallet) CheckProof(_ context.Context, p Proof) (protocol.Proven, error) {
	proven, err := w.device.Roster().CheckProof(p.Text)
	proven.Ref = sales.PurposeIn(&proven.Line).Note
	return proven, err
}
