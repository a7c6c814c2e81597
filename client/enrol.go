package client

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// A NewDevice is what a member says of a device on adding it to an account.
type NewDevice struct {
	Name   string `json:"name"`   // gets a number if another device has it
	Online bool   `json:"online"` // see device.SetOnline
	// ReceiveOnly is for a till that staff use: the ledger never gives it a grant.
	ReceiveOnly bool `json:"receiveOnly,omitzero"`
	// Replaces are devices that are gone, and are reported lost. If one was the main device, the new one is.
	Replaces []protocol.DeviceID `json:"replaces,omitzero"`
}

// Enrol adds a new device to an account, on the authority of keys: the
// account's recovery key, or enough stewards'. It can be repeated if it is cut off.
func (c *Client) Enrol(ctx context.Context, d *device.Device, account protocol.AccountID, n NewDevice, keys ...ed25519.PrivateKey) error {
	if err := d.SetOnline(n.Online); err != nil {
		return err
	}
	add := protocol.Action{Kind: protocol.AddDevice, Account: account, Key: protocol.PublicKeyOf(d.Identity().Key), Name: n.Name, ReceiveOnly: n.ReceiveOnly, Replaces: n.Replaces}
	// The account may be too new to read. Only the name turns on it.
	if view, err := c.Reader(keys[0]).Account(ctx, account); err == nil {
		add.Name = distinctName(n.Name, view.Devices)
	}
	result, err := c.Order(ctx, add, keys...)
	switch {
	case protocol.CodeOf(err) == protocol.AlreadyEnrolled:
		return c.Join(ctx, d, account)
	case err != nil:
		return err
	}
	return d.Enrolled(account, result.Device)
}

// distinctName numbers a name that a device has which is in use, or still carries credit.
func distinctName(name string, devices []protocol.DeviceView) string {
	distinct := name
	taken := func(d protocol.DeviceView) bool {
		return (!d.Lost || d.Escrow > 0) && strings.EqualFold(d.Name, distinct)
	}
	for n := 2; name != "" && slices.ContainsFunc(devices, taken); n++ {
		number := fmt.Sprintf(" %d", n)
		distinct = strings.ToValidUTF8(name[:min(len(name), protocol.MaxNameBytes-len(number))], "") + number
	}
	return distinct
}

// Join tells a new device its number, once its key has been added to an account.
func (c *Client) Join(ctx context.Context, d *device.Device, account protocol.AccountID) error {
	key := d.Identity().Key
	view, err := c.Reader(key).Account(ctx, account)
	if err != nil {
		return err
	}
	for _, enrolled := range view.Devices {
		if enrolled.Key == protocol.PublicKeyOf(key) {
			return d.Enrolled(account, enrolled.Device)
		}
	}
	return protocol.UnknownDevice.Err()
}
