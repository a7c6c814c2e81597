package client

import (
	"context"
	"slices"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// witnessed is an update with its proof, unless that is too long to keep.
type witnessed struct {
	*protocol.Update
	witness protocol.Witness
	room    *Room
}

// restoreSafeguards shuts out again whoever an accepted loss has let back into the account.
// If it is cut off, the device keeps its witness, and tries again when it next has signal.
func (c *Client) restoreSafeguards(ctx context.Context, x *exchange, failure error) error {
	unread := x.Account == nil // so only the ledger knows what it lacks
	if unread && !(failure == nil && x.answered || isAboutOwnLog(failure)) || !c.Roster().LossAcceptedSince(0) {
		return nil
	}
	witness, err := x.device.LostWitness()
	if witness == nil {
		return err
	}
	if unread && !x.offered { // A pause would hold up the payees of a grant that was lost with it.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), FetchTimeout) // it may have to win that grant again
		defer cancel()
		if err := c.exchange(ctx, x.device).report(); protocol.CodeOf(err) == protocol.Unavailable {
			return err
		}
	}
	before, err := witness.Account()
	var undone []protocol.ActionKind
	if err == nil && x.Account != nil {
		undone = append(before.SafeguardsLacking(x.Account), x.wasUndone...)
	}
	if err != nil || len(undone) == 0 && !unread || !counts(witness, c.Roster()) {
		return x.device.DropWitness(nil)
	}
	if err := x.restore(witness); err != nil {
		return err
	} else if unread {
		return x.device.DropWitness(c.heldAgain(ctx, x.device, before))
	} else if _, err := x.update(nil, nil, true); err != nil {
		return err
	}
	left := before.SafeguardsLacking(x.Account)
	return x.device.DropWitness(slices.DeleteFunc(undone, func(kind protocol.ActionKind) bool { return slices.Contains(left, kind) }))
}

// heldAgain is for a device whose job has kept no view of the account. It reads the account, and returns the kinds of safeguard that are as they were before.
func (c *Client) heldAgain(ctx context.Context, d *device.Device, before *protocol.AccountView) []protocol.ActionKind {
	now, err := c.ReaderOf(d).Account(ctx, before.Account)
	if err != nil || now.Origin != before.Origin || d.KeepAccount(now) != nil { // A device that the ledger has dropped may not read it.
		return nil
	}
	lacking := before.SafeguardsLacking(now)
	return slices.DeleteFunc([]protocol.ActionKind{protocol.ReportLost, protocol.ReplaceRecovery, protocol.Pause}, func(kind protocol.ActionKind) bool { return slices.Contains(lacking, kind) })
}

// counts reports whether the ledger would believe a witness.
func counts(w protocol.Witness, roster *protocol.Roster) bool {
	return roster.Committee().Rules >= 3 && roster.VerifyWitness(w) == nil
}

// showWitness has the ledger restore what a device's witness shows, if anything is left of that.
func (c *Client) showWitness(ctx context.Context, d *device.Device, w protocol.Witness) error {
	before, err := w.Account()
	if err != nil {
		return err
	}
	_, err = c.Order(ctx, protocol.Action{Kind: protocol.RestoreSafeguards, Account: before.Account, Witness: w}, d.Identity().Key)
	if protocol.CodeOf(err) == protocol.NotAllowed {
		return nil
	}
	return err
}

// heedLostPause comes between an offer's answer and its adoption, since a device may learn of a loss only from that answer.
// One that saw a pause before the loss takes no more credit until it has shown its witness.
func (x *exchange) heedLostPause() error {
	roster := x.device.Roster()
	if x.restore == nil || x.pauseShown || !roster.LossAcceptedSince(0) {
		return nil
	}
	witness, err := x.device.LostWitness()
	if witness == nil {
		return err
	}
	before, err := witness.Account()
	if err != nil || !before.Paused || !counts(witness, roster) {
		return nil
	}
	x.lostPause = witness
	if heard, _ := device.FromTable(x.device, (*sales.Table).LastHeard); heard.Account != nil { // only for taking notices back
		x.wasUndone = before.SafeguardsLacking(heard.Account)
	}
	return x.device.Withdraw()
}

// lookForLoss fetches the handovers if a view lets somebody back into the account. Unlike the answer to a sync, an update
// does not say that a loss has been accepted, and this one would take the place of the device's witness.
func (x *exchange) lookForLoss(view *protocol.AccountView) error {
	heard, err := device.FromTable(x.device, (*sales.Table).LastHeard)
	if err == nil && heard.Account != nil && len(heard.Account.SafeguardsLacking(view)) > 0 {
		_, err = x.ask(Request{Kind: CatchUp})
	}
	return err
}
