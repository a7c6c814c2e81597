package client

import (
	"context"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// Pledge sends a device's pledge, or its withdrawal, if there is signal. It returns the ledger's verdict, with any refusal as the Code.
func (c *Client) Pledge(ctx context.Context, d *device.Device, p protocol.Pledge) (verdict protocol.Result) {
	id := d.Identity()
	p.Device, verdict.Code = id.Device, protocol.Unavailable
	_ = c.IfSignal(ctx, func(ctx context.Context, own *Client) error {
		_, err := own.withSignal(ctx, d, func(x *exchange) error {
			a, err := x.ask(Request{Kind: Report, Command: p.Sign(d.Roster().Ledger, id.Key)})
			if verdict.Code = protocol.CodeOf(err); a.Confirmation != nil {
				verdict = a.Confirmation.Result
			}
			return err
		})
		return err
	})
	return verdict
}
