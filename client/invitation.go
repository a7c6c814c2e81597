package client

import (
	"context"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// InvitationVoid refuses an invitation that has expired, or that somebody has accepted.
const InvitationVoid protocol.Code = "invitation_void"

// Accept takes up an invitation: in one order, the account gets a recovery key that no steward has seen, and d
// as its only device. The caller must have saved that key. Accept can be repeated if it is cut off.
func (c *Client) Accept(ctx context.Context, d *device.Device, n NewDevice, invitation, recovery protocol.RecoveryKey) error {
	if err := d.SetOnline(n.Online); err != nil {
		return err
	}
	result, err := c.Order(ctx, protocol.Action{
		Kind: protocol.AcceptInvitation, Account: invitation.Account,
		Key: protocol.PublicKeyOf(d.Identity().Key), Name: n.Name, Recovery: recovery.Public(),
	}, invitation.Private(), recovery.Private())
	switch protocol.CodeOf(err) {
	case protocol.OK:
		return d.Enrolled(invitation.Account, result.Device)
	case protocol.AlreadyEnrolled: // an earlier try worked, and its answer was lost
		return c.Join(ctx, d, invitation.Account)
	case protocol.NotAllowed:
		return protocol.Errorf(InvitationVoid, "the invitation has expired or been used; if you did not use it, tell a steward, who can send another")
	}
	return err
}
