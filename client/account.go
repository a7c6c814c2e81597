package client

import (
	"context"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// ReadAccount reads a device's own account between syncs, as of a height, or of a recent one if that is 0.
// The device heeds the view, but does not keep it, since only a sync knows which receipts a balance includes.
func (c *Client) ReadAccount(ctx context.Context, d *device.Device, height uint64) (*protocol.AccountView, error) {
	return c.glimpsing(ctx, d, func(x *exchange) error { return x.look(height) })
}

// KeepAccount is ReadAccount for a device that also keeps the view. If that shows other safeguards
// than the device has a witness of, it fetches one too, since only an update will do.
func (c *Client) KeepAccount(ctx context.Context, d *device.Device) (*protocol.AccountView, error) {
	return c.glimpsing(ctx, d, func(x *exchange) error {
		if err := x.look(0); err != nil {
			return err
		} else if err := d.KeepAccount(x.glimpse); err != nil {
			return err
		} else if wanted, err := device.FromTable(d, func(t *sales.Table) bool { return t.WantsWitness(x.glimpse) }); !wanted {
			return err
		}
		a, err := x.ask(Request{Kind: Query, Query: protocol.Query{Kind: protocol.QueryUpdate, Account: x.glimpse.Account, Height: x.glimpse.Height}})
		if err != nil {
			return err
		}
		return d.Keep(nil, func(t *sales.Table) { t.KeepWitness(&a.Update.Account, a.Witness) })
	})
}

// glimpsing returns the view that a job has read, whatever failed afterwards: a full disk must not hide it, and the next sync does the rest.
func (c *Client) glimpsing(ctx context.Context, d *device.Device, job func(*exchange) error) (*protocol.AccountView, error) {
	x, err := c.withSignal(ctx, d, job)
	if x.glimpse == nil {
		return nil, err
	}
	return x.glimpse, nil
}

// look reads the account by itself. It reads again if it hears of a loss meanwhile.
func (x *exchange) look(height uint64) error {
	for ; ; height = 0 {
		x.epoch = x.device.Roster().Epoch()
		view, err := x.view(protocol.Query{Kind: protocol.QueryAccount, Height: height})
		if err == device.ErrOvertaken && x.device.Roster().Epoch() > x.epoch {
			continue
		} else if view == nil {
			return err
		}
		x.glimpse = view.Account
		return nil
	}
}
