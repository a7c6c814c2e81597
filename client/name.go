package client

import (
	"context"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// FetchName gets the name card that a device's requests carry. It uses the network only
// for a new device, and once after a change of committee, so it is no part of Reconnect.
func (c *Client) FetchName(ctx context.Context, d *device.Device) error {
	if needed, err := d.NeedsName(); err != nil || !needed {
		return err
	}
	id := d.Identity()
	q := protocol.Query{Kind: protocol.QueryName, Account: id.Account, Height: c.Newest().Height}
	card, err := read(ctx, c.Reader(id.Key), q, (*protocol.Roster).VerifyName)
	if err != nil {
		return err
	}
	return d.KeepName(card)
}
