package client

import (
	"cmp"
	"context"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// heedOrders cuts a grant that is above what the account now allows, if a job has read that. The answer to a refill
// does so too, but gives no advice while refills are stopped. If this fails, the next read tries again.
func (c *Client) heedOrders(ctx context.Context, x *exchange) {
	d, account := x.device, cmp.Or(x.Account, x.glimpse)
	self, _ := DeviceIn(account, d.Identity().Device)
	if self.Escrow == 0 || x.dropped {
		return
	}
	stopped := account.Paused || account.Suspended || account.Closed || self.Barred != protocol.OK
	if !stopped && (x.Refilled || !self.CapPending()) {
		return
	} else if status, err := d.Status(); err != nil || status.Remaining == 0 {
		return
	}
	most, why := c.mostToCarry(ctx, d, account, self)
	if most >= self.Escrow {
		return
	}
	spare, err := d.CutTo(self.Tip, most, why)
	if err != nil || spare == 0 {
		return
	}
	x.Synced.Remaining = max(0, x.Synced.Remaining-spare)
	if _, _, err := x.handOver(d.Report); err == nil && x.Account != nil { // or else the release goes with the next sync
		_, _ = x.update(nil, nil, true)
	}
}

// mostToCarry returns how much of a device's escrow its cap, the account's limit and its closing allow, and which of them allows least.
func (c *Client) mostToCarry(ctx context.Context, d *device.Device, account *protocol.AccountView, self protocol.DeviceView) (protocol.Amount, protocol.Code) {
	if account.Closed {
		return 0, protocol.Closed
	}
	most, why := max(0, self.Escrow-account.BeyondLimit()), protocol.ForCredit
	if self.Cap < protocol.MaxAmount {
		left := self.Cap
		if c != nil { // as it is for a parcel
			if read, err := c.ReaderOf(d).CapLeft(ctx, account, self); err == nil {
				left = read
			}
		}
		if left < most {
			most, why = left, protocol.ForCap
		}
	}
	return most, protocol.Code(why.String())
}
