package member

import (
	"context"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// Fates says what has become of some of the device's payments. Whoever has synced since it saved them must ask, before it calls them paid.
// It needs no network. If the device cannot be read it returns them as they were, since an error would invite paying again.
func (a Account) Fates(payments ...device.Payment) []device.Payment {
	if now, err := a.Device.Follow(payments); err == nil {
		return now
	}
	return payments
}

// HandOver has a payment confirmed at once, and fails only if that shows that it will not reach its payee. With no signal, the next sync hands it over.
// It reads no news, which the next sync must report.
func (a Account) HandOver(ctx context.Context, c *client.Client, paid *Paid) error {
	a.handOver(ctx, c, &paid.Remaining)
	return a.problemOf(paid)
}

func (a Account) problemOf(paid *Paid) error {
	return a.Fates(device.Payment{Seq: paid.Seq, Entry: protocol.Entry{To: paid.To, Amount: paid.Amount}})[0].Problem()
}

// HandOverBatch is HandOver for a batch, in which each payment has its own fate.
func (a Account) HandOverBatch(ctx context.Context, c *client.Client, b *Batch) {
	a.handOver(ctx, c, &b.Remaining)
	b.Payments = a.Fates(b.Payments...)
}

func (a Account) handOver(ctx context.Context, c *client.Client, remaining *protocol.Amount) {
	if synced, err := c.Sync(ctx, a.Device, 0); err == nil {
		*remaining = synced.Remaining
	}
}
