package client

import (
	"cmp"
	"context"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// Synced is what came of a sync: all that the device had saved beforehand is
// confirmed, and it holds a grant or knows why not.
type Synced struct {
	device.Status
	// Refusal is why there was no refill, or protocol.OK. Its Err explains it.
	Refusal protocol.Code
}

// maxRequests bounds the requests of one sync. A second is needed now and then,
// and more only if another process keeps syncing the same device.
const maxRequests = 4

// Sync hands over a device's log, and asks for a refill: of want, or of what
// the ledger sees fit if that is 0. The device can pay all the while.
func (c *Client) Sync(ctx context.Context, d *device.Device, want protocol.Amount) (Synced, error) {
	for request := 1; ; request++ {
		synced, standing, err := c.handOver(ctx, d, func() (device.Offer, error) { return d.Ask(want) })
		if err != nil {
			return synced, err
		}
		// The device surrenders a grant that is held, or that expired on the way.
		again := synced.Refusal == protocol.Held || synced.Refusal == protocol.StaleRequest || synced.Expired
		if again && request < maxRequests {
			continue
		}
		if standing.Short {
			return c.relieveSibling(ctx, d, want, synced)
		}
		return synced, nil
	}
}

// relieveSibling gives back at once what the device can spare.
func (c *Client) relieveSibling(ctx context.Context, d *device.Device, want protocol.Amount, synced Synced) (Synced, error) {
	spare, err := d.GiveBackSpare(want)
	if err != nil || spare == 0 {
		return synced, err
	}
	// The sync itself is done. If signal is lost now, the give-back goes with the next.
	if _, _, err := c.handOver(ctx, d, d.Report); err != nil && ctx.Err() == nil {
		return synced, err
	}
	synced.Status, err = d.Status()
	return synced, err
}

// Surrender gives a device's grant back, and hands over its log.
func (c *Client) Surrender(ctx context.Context, d *device.Device) (Synced, error) {
	if err := d.Surrender(); err != nil {
		return Synced{}, err
	}
	synced, _, err := c.handOver(ctx, d, d.Report)
	return synced, err
}

// handOver submits the device's offers, a segment at a time, to the end of its log.
func (c *Client) handOver(ctx context.Context, d *device.Device, next func() (device.Offer, error)) (Synced, *protocol.Standing, error) {
	c.learn(d.Roster().HandoversSince(0)...)
	for {
		offer, err := next()
		if err != nil {
			return Synced{}, nil, err
		}
		f, err := c.Submit(ctx, offer.Command)
		// A new committee is worth keeping even if it has not answered yet.
		if err := cmp.Or(d.Learn(c.Roster()), err); err != nil {
			return Synced{}, nil, err
		}
		verdict := f.Result.Code
		if f.Result.Standing == nil && verdict != protocol.OK {
			return Synced{}, nil, verdict.Err()
		}
		status, err := d.Adopt(f)
		if err == nil && status.Confirmed < offer.Through {
			err = cmp.Or(verdict, protocol.Gap).Err()
		}
		if err != nil || !offer.More {
			return Synced{Status: status, Refusal: verdict}, f.Result.Standing, err
		}
	}
}
