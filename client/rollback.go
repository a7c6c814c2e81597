package client

import (
	"cmp"
	"context"
	"slices"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

var errRolledBack = protocol.Errorf(protocol.RolledBack,
	"the committee has lost what it had confirmed to this device; tell the stewards")

// checkForRollback looks for the answers to an offer that suggest that the committee's history was rolled back. On such
// an answer it sends the nodes the newest certificate that the device holds. If that certificate proves a rollback,
// the nodes stop, and checkForRollback returns their reason.
func (c *Client) checkForRollback(ctx context.Context, held *protocol.Certificate, f *protocol.Confirmation, refusal error) error {
	verdict, epoch := verdictOf(f, refusal), c.Roster().Epoch()
	if f != nil {
		epoch = f.Outcome.Epoch
	}
	if verdict != protocol.Ahead && verdict != protocol.Gap && verdict != protocol.UnknownDevice {
		return nil
	}
	if held == nil || held.Outcome.Epoch > c.Roster().Epoch() {
		return nil
	} else if held.Outcome.Epoch > epoch {
		held = &c.Roster().HandoversSince(epoch)[0].Certificate
	}
	return c.showEvidence(ctx, held) // if that is nil, the caller reports the offer's own answer
}

// checkIfDropped follows up the answer that a device is unknown, and returns device.ErrDropped if an accepted loss has taken its enrolment.
// Its member is then told to retire it, so it asks again, and hears only nodes that have first shown a certificate of the newest epoch: after a
// recovery, others may be far behind. It takes a quorum's refusal, or a confirmation from that epoch.
func (c *Client) checkIfDropped(ctx context.Context, r Request, f *protocol.Confirmation, refusal error) error {
	if verdictOf(f, refusal) != protocol.UnknownDevice || !lossSince(c.Roster(), r.held) {
		return nil
	}
	f, err := ask(ctx, c, question[*protocol.Confirmation]{
		size:   len(r.Command),
		proven: true,
		call: func(ctx context.Context, node protocol.Node) (*protocol.Confirmation, string, error) {
			if _, t, err := c.statusOf(ctx, node); err != nil || t.Outcome.Epoch < c.Roster().Epoch() {
				return nil, "", errBehind
			}
			f, err := c.submitTo(ctx, node, r.Command)
			if err == nil && f.Outcome.Epoch < c.Roster().Epoch() {
				return nil, "", errBehind
			}
			return f, "", err
		},
	})
	if verdictOf(f, err) == protocol.UnknownDevice {
		return device.ErrDropped
	}
	return cmp.Or[error](err, errBehind)
}

// A history lasts until a client hears that a loss has been accepted.
type history struct {
	lasts context.Context // nil until it is asked for
	end   context.CancelFunc
}

// untilLoss returns a context that ends when the client next hears of a loss.
func (c *Client) untilLoss() context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.history.lasts == nil {
		c.history.lasts, c.history.end = context.WithCancel(context.Background())
	}
	return c.history.lasts
}

// noteLoss is told of each new roster. The caller holds c.mu.
func (c *Client) noteLoss(next *protocol.Roster) {
	if c.history.lasts != nil && next.LossAcceptedSince(c.roster.Epoch()) {
		c.history.end()
		c.history = history{}
	}
}

// lossSince reports whether a loss has been accepted since the certificate that a device holds, which may be nil.
func lossSince(roster *protocol.Roster, held *protocol.Certificate) bool {
	return roster.LossAcceptedSince(cmp.Or(held, new(protocol.Certificate)).Outcome.Epoch)
}

var errBehind = protocol.Errorf(protocol.Unavailable, "some nodes have not caught up since the recovery; nothing is lost, so try again later")

func verdictOf(f *protocol.Confirmation, refusal error) protocol.Code {
	if f != nil {
		return f.Result.Code
	}
	return protocol.CodeOf(refusal)
}

// showEvidence returns errRolledBack if the nodes find that a certificate contradicts their history, and nil if they do not, or give no verdict.
func (c *Client) showEvidence(ctx context.Context, held *protocol.Certificate) error {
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
	return reason
}

// showHandovers handles a confirmation that does not verify, whose node may be honest but in a history that was rolled back.
// It sends the node the handovers from before that confirmation, newest first, until it finds one that the node can check.
// It returns errRolledBack if the node accepts that handover as true, and otherwise errLie.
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
