package client

import (
	"context"
	"slices"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// witnessed is an update with its proof, unless that is too long to keep.
type witnessed struct {
	*protocol.Update
	witness protocol.Witness
}

// restoreSafeguards ends an exchange by shutting out again whoever an accepted loss has let back into the account.
// If it is cut off, the device keeps its witness, and the next exchange tries again.
func (c *Client) restoreSafeguards(ctx context.Context, x *exchange, failure error) error {
	stranded := protocol.CodeOf(failure) == device.Stranded // so it has not read what the ledger lacks
	if x.Account == nil && !stranded || !c.Roster().LossAcceptedSince(0) {
		return nil
	}
	witness, err := x.device.LostWitness()
	if witness == nil {
		return err
	}
	before, err := witness.Account()
	var undone []protocol.ActionKind
	if err == nil && x.Account != nil {
		undone = before.SafeguardsLacking(x.Account)
	}
	if err != nil || len(undone) == 0 && !stranded || c.Roster().Committee().Rules < 3 || c.Roster().VerifyWitness(witness) != nil {
		return x.device.DropWitness(nil)
	}
	_, err = c.Order(ctx, protocol.Action{Kind: protocol.RestoreSafeguards, Account: before.Account, Witness: witness}, x.device.Identity().Key)
	if err != nil && protocol.CodeOf(err) != protocol.NotAllowed { // which says that nothing is left to restore
		return err
	} else if stranded {
		return x.device.DropWitness(nil)
	} else if _, err := x.update(nil, nil, true); err != nil {
		return err
	}
	left := before.SafeguardsLacking(x.Account)
	return x.device.DropWitness(slices.DeleteFunc(undone, func(kind protocol.ActionKind) bool { return slices.Contains(left, kind) }))
}
