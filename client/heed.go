package client

import (
	"cmp"
	"context"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// heedOrders has a device obey what a job has read of its account, unless a refill has just advised it. If this fails, the next read tries again.
func (c *Client) heedOrders(ctx context.Context, x *exchange) {
	d, account := x.device, cmp.Or(x.Account, x.glimpse)
	self, _ := DeviceIn(account, d.Identity().Device)
	if self.Escrow == 0 || x.dropped || !refillsStopped(account, self) && (x.Refilled || !self.CapPending()) {
		return
	}
	capLeft := self.Cap
	if self.Cap < protocol.MaxAmount {
		if read, err := c.ReaderOf(d).CapLeft(ctx, account, self); err == nil {
			capLeft = read
		}
	}
	if d.Obey(boundIn(account, self, x.epoch, capLeft)) != nil {
		return
	}
	status, err := d.Status()
	if err != nil || status.Unreleased == 0 {
		return
	}
	x.Synced.Remaining = min(x.Synced.Remaining, status.Remaining)
	if _, _, err := x.handOver(d.Report); err == nil && x.Account != nil { // or else the release goes with the next sync
		_, _ = x.update(nil, nil, true)
	}
}

// refillsStopped reports whether a device's requests are refused. Before version 5 of the rules, their answers then give no advice.
func refillsStopped(account *protocol.AccountView, self protocol.DeviceView) bool {
	return account.Paused || account.Suspended || account.Closed || self.Barred != protocol.OK
}

// boundIn returns how much of a device's escrow its cap, the account's limit and its closing allow, and which of them allows least.
func boundIn(account *protocol.AccountView, self protocol.DeviceView, epoch uint32, capLeft protocol.Amount) device.Bound {
	b := device.Bound{Stamp: protocol.Stamp{Epoch: epoch, Height: account.Height}, Tip: self.Tip}
	switch backed := max(0, self.Escrow-account.BeyondLimit()); {
	case account.Closed:
		b.Why = protocol.Closed
	case min(capLeft, backed) >= self.Escrow:
		b.Most = protocol.MaxAmount
	case capLeft < backed:
		b.Most, b.Why = capLeft, protocol.Code(protocol.ForCap.String())
	default:
		b.Most, b.Why = backed, protocol.Code(protocol.ForCredit.String())
	}
	return b
}
