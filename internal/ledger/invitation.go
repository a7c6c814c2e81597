package ledger

import "ferrowmere.coop/tallyline/protocol"

// An invitation is a key that a steward has seen, and that may have been mailed. All that it can do is be
// accepted, once. So if somebody else uses it, the member finds out, because it no longer works.

// invite makes an account's recovery key an invitation.
func (l *Ledger) invite(id protocol.AccountID, byStewards bool) {
	a := l.editAccount(id)
	a.invitedUntil, a.clerkInvited = l.now.Add(protocol.InvitationLife), !byStewards
}

// voidInvitations makes the open invitations expire, or only the clerk's, when somebody who may have seen them leaves office.
// The ledger cannot tell which steward has seen which, since a drafter need not sign.
func (l *Ledger) voidInvitations(onlyClerks bool) {
	for id := range l.accountsFrom(protocol.Reserve) {
		if a := l.accounts.at(id); a.invitedUntil > l.now && (a.clerkInvited || !onlyClerks) {
			l.editAccount(id).invitedUntil = l.now
		}
	}
}

// mayAccept reports whether key is an invitation that has not expired. The recovery key that the acceptance
// brought in may also repeat the order, so that a member who never got the answer is not told that the invitation
// is void. A key that an earlier recovery key put in may not: that is the work of somebody who accepted first.
func (l *Ledger) mayAccept(a *protocol.Action, key protocol.PublicKey) bool {
	if isRecovery, _ := l.keyOf(a.Account, key); isRecovery {
		return key == a.Recovery && !l.accounts.at(a.Account).selfReset
	}
	return a.Account < l.accounts.len && l.accounts.at(a.Account).recovery == key && l.now < l.accounts.at(a.Account).invitedUntil
}

// acceptInvitation gives an account the member's own recovery key, and one device. That device may be enrolled
// already, if the member has mislaid only the recovery sheet. Every other device is reported lost, since a second
// invitation must shut out whoever took the first.
func (l *Ledger) acceptInvitation(a allowedAction) protocol.Result {
	invited := l.accounts.at(a.Account).invitedUntil != 0
	var kept protocol.DeviceID
	for id, d := range l.devicesOf(a.Account) {
		if d.key == a.Key && (d.lost || !invited) {
			return protocol.Result{Code: protocol.AlreadyEnrolled}
		} else if d.key == a.Key {
			kept = id
		}
	}
	if !invited {
		return protocol.Result{Code: protocol.NotAllowed}
	}
	if !l.hasNumbersFor(0, 1) {
		return protocol.Result{Code: protocol.LedgerFull}
	}
	for id := range l.devicesOf(a.Account) {
		if id != kept {
			l.reportLost(id)
		}
	}
	if l.replaceRecovery(a.Account, a.Recovery, true); kept == 0 {
		kept = l.enrol(a.Account, a.Key, a.Name)
	}
	return protocol.Result{Account: a.Account, Device: kept}
}
