package client

import (
	"context"

	"ferrowmere.coop/tallyline/device"
)

// FetchName takes only that step of an exchange.
func (c *Client) FetchName(ctx context.Context, d *device.Device) error {
	return c.exchange(ctx, d).fetchName()
}
