package ledger

import (
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// The stewards can undo a move until its last part is in, since the reserve still has all that it must give back.

// undoMove leaves the books' reference used up, so no part of them that was held back can come afterwards.
func (l *Ledger) undoMove(allowedAction) protocol.Result {
	i := slices.IndexFunc(l.arrivals, arrival.isPartlyIn)
	if i < 0 {
		return protocol.Result{Code: protocol.NotWaiting}
	}
	r := &l.arrivals[i]
	if uint64(len(r.unsettled)) < r.opened { // Version 2 kept no list of its debts.
		return protocol.Result{Code: protocol.Unbalanced}
	}
	r.undone, l.mark(cell(r.UndoneName())).terms = true, r.ID
	return protocol.Result{}
}

// undoOpening closes an account like any leaver's, so whatever it has paid or been paid meanwhile stands.
func (l *Ledger) undoOpening(r *arrival, b openingBalance) {
	if b.amount < 0 {
		l.payFromHeld(r, protocol.MovedByUndoing, b.account, -b.amount)
	}
	l.closeAccount(allowedAction{Action: &protocol.Action{Account: b.account}})
	l.editAccount(b.account).undone = true
	_, memberNo := splitLabel(*l.accountNames.at(b.account))
	delete(l.memberNos, memberNoHash(memberNo))
}

// isUndone is false again once the stewards have reopened the account.
func (a *account) isUndone() bool { return a.undone && a.closed }
