package member

import (
	"context"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// A Batch is payments that are saved together.
type Batch struct {
	device.Batch
	Fetched bool // as in Paid
}

// TotalOf adds up a batch. A sum that no account could pay is given as just over the largest amount.
func TotalOf(bills []device.Bill) (total protocol.Amount) {
	for _, bill := range bills {
		total = min(total+bill.Amount, protocol.MaxAmount+1)
	}
	return total
}

// PayBatch makes all of some payments or none, once under a name. It uses a client as Pay does.
func (a Account) PayBatch(ctx context.Context, c *client.Client, name string, bills []device.Bill) (b Batch, err error) {
	pay := func() (err error) {
		b.Batch, err = a.Device.PayBatch(name, bills)
		return err
	}
	if c == nil {
		err = pay()
	} else {
		b.Fetched, err = c.WithCredit(ctx, ctx, a.Device, TotalOf(bills), pay)
	}
	return b, err
}
