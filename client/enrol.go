package client

import (
	"cmp"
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
	// It is off since such a device cannot even refund. journal/market-day.md has what trying such tills showed.
	ReceiveOnly bool `json:"receiveOnly,omitzero"`
	// Replaces are devices that are gone, and are reported lost. If one was the main device, the new one is.
	Replaces []protocol.DeviceID `json:"replaces,omitzero"`
}

// Action returns the action that adds the device with this key to an account.
func (n NewDevice) Action(account protocol.AccountID, key protocol.PublicKey) protocol.Action {
	return protocol.Action{Kind: protocol.AddDevice, Account: account, Key: key, Name: n.Name, ReceiveOnly: n.ReceiveOnly, Replaces: n.Replaces}
}

// Undone says what an account lacks of all that n asks, given the device that an earlier order added. That order may have asked for something else.
func (n NewDevice) Undone(view *protocol.AccountView, added protocol.DeviceView) error {
	lacks := func(what string, args ...any) error {
		return protocol.Errorf(protocol.AlreadyEnrolled, "an earlier try added this as device %d, and nothing was done now: %s", added.Device, fmt.Sprintf(what, args...))
	}
	if added.ReceiveOnly && !n.ReceiveOnly {
		return lacks("it can never pay; report it lost, and add a new one")
	} else if n.ReceiveOnly && !added.ReceiveOnly {
		return lacks("it is not receive-only, and can pay; report it lost, and add a new one")
	}
	for _, v := range view.Devices {
		if !v.Lost && v.Device != added.Device && slices.Contains(n.Replaces, v.Device) {
			return lacks("device %d is still in use; report that lost, and then try this again", v.Device)
		}
	}
	return nil
}

// Enrol adds a new device to an account, on the authority of keys: the
// account's recovery key, or enough stewards'. It can be repeated if it is cut off.
// It also adds a dropped device again, even if its account has been opened anew, so give it no stewards' keys for that.
func (c *Client) Enrol(ctx context.Context, d *device.Device, account protocol.AccountID, n NewDevice, keys ...ed25519.PrivateKey) error {
	// The account may be too new to read. That is no failure, since only the name depends on it.
	if view, err := c.Reader(keys[0]).Account(ctx, account); err == nil {
		n.Name = distinctName(n.Name, view.Devices)
	}
	return c.enrol(ctx, d, n, n.Action(account, protocol.PublicKeyOf(d.Identity().Key)), keys...)
}

// InvitationVoid refuses an invitation that has expired, or that somebody has accepted.
const InvitationVoid protocol.Code = "invitation_void"

// ErrRecoveryKey refuses an invitation whose words are the account's recovery key.
var ErrRecoveryKey error = protocol.Errorf(InvitationVoid, "these words are the account's recovery key, and not an invitation; "+
	"if you wrote them down yourself, add a device with them; if they were sent to you, the sender can use your account, so tell a steward")

// Accept takes up an invitation: in one order, the account gets a recovery key that no steward has seen, and d
// as its only device. The caller must have saved that key. Accept can be repeated if it is cut off.
func (c *Client) Accept(ctx context.Context, d *device.Device, n NewDevice, invitation, recovery protocol.RecoveryKey) error {
	err := c.enrol(ctx, d, NewDevice{Online: n.Online}, protocol.Action{
		Kind: protocol.AcceptInvitation, Account: invitation.Account,
		Key: protocol.PublicKeyOf(d.Identity().Key), Name: n.Name, Recovery: recovery.Public(),
	}, invitation.Private(), recovery.Private())
	if protocol.CodeOf(err) == protocol.NotAllowed {
		if _, err := c.Reader(invitation.Private()).Account(ctx, invitation.Account); err == nil {
			return ErrRecoveryKey
		}
		return protocol.Errorf(InvitationVoid, "the invitation has expired or been used; if you did not use it, tell a steward, who can send another")
	}
	return err
}

// enrol orders an action that adds d to an account, and tells d its number.
func (c *Client) enrol(ctx context.Context, d *device.Device, n NewDevice, add protocol.Action, keys ...ed25519.PrivateKey) error {
	if err := d.SetOnline(n.Online); err != nil {
		return err
	}
	result, err := c.addOrRegain(ctx, d, add, keys...)
	if protocol.CodeOf(err) == protocol.AlreadyEnrolled { // an earlier try worked, and its answer was lost
		return c.join(ctx, d, add.Account, &n)
	} else if err != nil {
		return err
	}
	return c.added(d, add.Account, result.Device, result.Origin)
}

// added tells a device what came of an order to add it. Its holder had the keys for that, so the account is theirs.
func (c *Client) added(d *device.Device, account protocol.AccountID, id protocol.DeviceID, origin protocol.Origin) error {
	return cmp.Or(d.Rehome(account, origin), d.Enrolled(account, id, origin), d.Learn(c.Roster()))
}

// distinctName adds a number to a name if another device has it, unless that one is lost and carries no credit.
func distinctName(name string, devices []protocol.DeviceView) string {
	distinct := name
	taken := func(d protocol.DeviceView) bool {
		return (!d.Lost || d.Escrow > 0) && strings.EqualFold(d.Name, distinct)
	}
	for n := 2; name != "" && slices.ContainsFunc(devices, taken); n++ {
		number := fmt.Sprintf(" %d", n)
		if len(name) <= protocol.MaxNameBytes { // It must stay so, for the rules may allow no more.
			distinct = Clip(name, protocol.MaxNameBytes-len(number)) + number
		} else {
			distinct = strings.TrimPrefix(protocol.FitName(number+name, protocol.NewestRules), number) + number
		}
	}
	return distinct
}

// Join tells a new device its number, once its key has been added to an account.
func (c *Client) Join(ctx context.Context, d *device.Device, account protocol.AccountID) error {
	return c.join(ctx, d, account, nil)
}

// join is Join, but only if the device was added as asked, unless that is nil.
func (c *Client) join(ctx context.Context, d *device.Device, account protocol.AccountID, asked *NewDevice) error {
	key := d.Identity().Key
	view, err := c.ReaderOf(d).Account(ctx, account)
	if err != nil {
		return err
	}
	for _, enrolled := range view.Devices {
		if enrolled.Key != protocol.PublicKeyOf(key) {
			continue
		}
		if asked == nil {
			return cmp.Or(d.Enrolled(account, enrolled.Device, view.Origin), d.Learn(c.Roster()))
		} else if err := asked.Undone(view, enrolled); err != nil {
			return err
		}
		return c.added(d, account, enrolled.Device, view.Origin)
	}
	return protocol.UnknownDevice.Err() // the key could read only because it is a steward's
}
