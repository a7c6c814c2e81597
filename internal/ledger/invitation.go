package ledger

import "ferrowmere.coop/tallyline/protocol"

// An invitation is a key that a steward has seen, and that may have been mailed. All that it can do is be
// accepted, once. So if somebody else uses it, the member finds out, because it no longer works.

// invite makes an account's recovery key an invitation.
func (l *Ledger) invite(id protocol.AccountID, byStewards bool) {
	a := l.editAccount(id)
	a.invitedUntil, a.invitedAfter, a.clerkInvited = l.now.Add(protocol.InvitationLife), l.voidings.count, !byStewards
}

// voidings count the calls of voidInvitations, which so need not walk the accounts.
type voidings struct{ count, lastOfAll uint32 }

func (v voidings) void(a *account) bool {
	return a.invitedAfter < v.lastOfAll || a.clerkInvited && a.invitedAfter < v.count
}

// voidInvitations makes the open invitations expire, or only the clerk's, when somebody who may have seen them leaves office.
// The ledger cannot tell which steward has seen which, since a drafter need not sign.
func (l *Ledger) voidInvitations(onlyClerks bool) {
	if l.voidings.count++; !onlyClerks {
		l.voidings.lastOfAll = l.voidings.count
	}
}

// mayAccept reports whether key is an invitation that has not expired. The recovery key that the acceptance
// brought in may also repeat the order, so that a member who never got the answer is not told that the invitation
// is void. A key that an earlier recovery key put in may not: that is the work of somebody who accepted first.
func (l *Ledger) mayAccept(a *protocol.Action, key protocol.PublicKey) bool {
	if isRecovery, _ := l.keyOf(a.Account, key); isRecovery {
		return key == a.Recovery && !l.accounts.at(a.Account).selfReset
	}
	if a.Account >= l.accounts.len {
		return false
	}
	invited := l.accounts.at(a.Account)
	return invited.recovery == key && l.now < invited.invitedUntil && !l.voidings.void(invited)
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
