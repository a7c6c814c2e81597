package client

import (
	"context"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// heedOrders ends any exchange that has read the account, by cutting a grant that is above what the account now allows.
// The answer to a refill does that, but gives no advice while refills are stopped. If this fails, the next read tries again.
func (c *Client) heedOrders(ctx context.Context, x *exchange) {
	d, account := x.device, x.Account
	self, _ := DeviceIn(account, d.Identity().Device)
	if self.Escrow == 0 || x.dropped {
		return
	}
	stopped := account.Paused || account.Suspended || self.Barred != protocol.OK
	if !stopped && !(x.plan.ReceiptsOnly && self.CapPending()) {
		return
	} else if status, err := d.Status(); err != nil || status.Remaining == 0 {
		return
	} else if !stopped {
		if status.Remaining > self.Cap {
			_, _ = x.sync(0, nil)
		}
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
	if _, _, err := x.handOver(d.Report); err == nil { // or else the release goes with the next sync
		_, _ = x.update(nil, nil, true)
	}
}

// Heed cuts a grant that is above the cap in a view that was read between syncs, or that of a closed account.
// The account has the credit back at the next sync.
func (c *Client) Heed(ctx context.Context, d *device.Device, account *protocol.AccountView) (err error) {
	if self, found := DeviceIn(account, d.Identity().Device); found && (account.Closed || self.CapPending()) {
		most, why := c.mostToCarry(ctx, d, account, self)
		_, err = d.CutTo(self.Tip, most, why)
	}
	return err
}

// mostToCarry returns how much of a device's escrow its cap, the account's limit and its closing allow, and which of them allows least.
func (c *Client) mostToCarry(ctx context.Context, d *device.Device, account *protocol.AccountView, self protocol.DeviceView) (protocol.Amount, protocol.Code) {
	if account.Closed {
		return 0, protocol.Closed
	}
	most, why := max(0, self.Escrow-account.BeyondLimit()), protocol.ForCredit
	if self.Cap < protocol.MaxAmount {
		left, err := c.ReaderOf(d).CapLeft(ctx, account, self)
		if err != nil {
			left = self.Cap
		}
		if left < most {
			most, why = left, protocol.ForCap
		}
	}
	return most, protocol.Code(why.String())
}
