package client

import (
	"context"
	"slices"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

var errRolledBack = protocol.Errorf(protocol.RolledBack,
	"the committee has lost what it had confirmed to this device; tell the stewards")

// checkForRollback looks at what came of a device's offer. A committee that has kept its history
// gives none of these answers, so the device shows it the certificate that it holds. The nodes
// judge that for themselves; if it proves them rolled back, they stop, and this returns their reason.
func (c *Client) checkForRollback(ctx context.Context, d *device.Device, f *protocol.Confirmation, refusal error) error {
	verdict, epoch := protocol.CodeOf(refusal), c.Roster().Epoch()
	if f != nil {
		verdict, epoch = f.Result.Code, f.Outcome.Epoch
	}
	if verdict != protocol.Ahead && verdict != protocol.Gap && verdict != protocol.UnknownDevice {
		return nil
	}
	held := d.Certificate()
	if held == nil || held.Outcome.Epoch > c.Roster().Epoch() {
		return nil
	} else if held.Outcome.Epoch > epoch {
		held = &c.Roster().HandoversSince(epoch)[0].Certificate
	}
	reason, _ := ask(ctx, c, question[error]{
		call: func(ctx context.Context, node protocol.Node) (error, string, error) {
			_, err := c.transport.Submit(ctx, node, held.Evidence(c.Roster().Ledger), c.Roster().Epoch())
			switch code := protocol.CodeOf(err); code {
			case protocol.NoConflict:
				return nil, string(code), nil
			case protocol.RolledBack:
				return errRolledBack, string(code), nil
			case protocol.OK:
				return nil, "", errLie
			}
			return nil, "", err
		},
	})
	return reason // with no verdict on it, the answer itself says what is wrong
}

// showHandovers tells a node whose confirmation does not verify where its epoch ended, if it has signed past
// that, and how it began: the node may be in another history. It goes back to a handover that the node can check.
// It returns what the confirmation counts as: a lie, unless the node has taken that handover for a true one.
func (c *Client) showHandovers(ctx context.Context, node protocol.Node, signed protocol.Outcome) error {
	roster := c.Roster()
	for _, h := range slices.Backward(roster.HandoversSince(0)) {
		if h.Outcome.Epoch > signed.Epoch || h.Outcome.Epoch == signed.Epoch && h.Outcome.Height >= signed.Height {
			continue
		}
		_, err := c.transport.Submit(ctx, node, h.Evidence(roster.Ledger), roster.Epoch())
		if code := protocol.CodeOf(err); code == protocol.RolledBack || code == protocol.NoConflict {
			return errRolledBack
		} else if code != protocol.BadSignature && code != protocol.BadProof {
			break
		}
	}
	return errLie
}
