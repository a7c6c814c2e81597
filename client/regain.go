package client

import (
	"cmp"
	"context"
	"crypto/ed25519"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// addOrRegain orders an action that adds d to an account. A device that an accepted loss has dropped first asks for its
// old number, since its payments can be confirmed only under that.
func (c *Client) addOrRegain(ctx context.Context, d *device.Device, add protocol.Action, keys ...ed25519.PrivateKey) (protocol.Result, error) {
	id, standing := d.Identity(), d.Standing()
	if add.Kind == protocol.AddDevice && len(add.Replaces) == 0 && id.Account == add.Account && len(standing) > 0 && c.Roster().Committee().Rules >= 2 && lossSince(c.Roster(), d.Certificate()) {
		regain := add
		regain.Kind, regain.Device, regain.Standing = protocol.RegainDevice, id.Device, standing
		if result, err := c.Order(ctx, regain, keys...); protocol.CodeOf(err) != protocol.UnknownDevice { // which says that the number is not vacant
			return result, err
		}
	}
	return c.Order(ctx, add, keys...)
}

// AsBefore returns the name and the kind that a dropped device had. A till for staff must not come back able to pay,
// and a device that has neither paid nor read its account may be such a till.
func AsBefore(d *device.Device) (NewDevice, error) {
	status, err := d.Status()
	heard, heardErr := d.LastHeard()
	as := NewDevice{Online: status.Online, ReceiveOnly: status.Saved == 0}
	if heard.Account != nil {
		self, _ := DeviceIn(heard.Account, status.Device)
		as.Name, as.ReceiveOnly = self.Name, self.ReceiveOnly
	}
	return as, cmp.Or(err, heardErr)
}
