package ledger

import (
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// safeguards are what a witness shows to have shut somebody out of an account, and the ledger lacks.
//
// A witness does not say which history it is from, and need not. If it is later than the ledger's last decision
// of something and yet differs from that, it can only be from blocks that were lost.
type safeguards struct {
	view     *protocol.AccountView
	lost     []protocol.DeviceID
	recovery bool
	firstKey bool // the present recovery key is the one that the loss revived
	pause    bool
}

// lostSafeguards reports false if the action's witness shows none.
func (l *Ledger) lostSafeguards(a *protocol.Action) (s safeguards, found bool) {
	view, err := a.Witness.Account()
	if err != nil || view.Account != a.Account || !l.hasAccount(a.Account) || view.Origin != l.accounts.at(a.Account).origin {
		return s, false
	}
	// Whatever has been decided since the loss stands.
	isLastWord := func(of setting) bool {
		decided := l.markOf(of.of(uint32(a.Account))).at
		return decided.Epoch < l.markOf(lossSetting.of()).at.Epoch && decided.Time < view.Time
	}
	now := l.accounts.at(a.Account)
	s = safeguards{view: view, firstKey: isLastWord(recoverySetting), pause: view.Paused && !now.paused && isLastWord(pauseSetting)}
	s.recovery = view.Recovery != now.recovery && (s.firstKey || l.outranks(view))
	for _, d := range view.Devices {
		if _, id := l.keyOf(a.Account, d.Key); d.Lost && id == d.Device {
			s.lost = append(s.lost, id)
		}
	}
	return s, s.recovery || s.pause || len(s.lost) > 0
}

// outranks reports whether a view is from later lost blocks than the witness that has restored the recovery key. That key
// had then been replaced, so nothing that it has done since stands in the way. A key that the stewards have given does.
//
// A view from since the loss shows the revived key, or else is no older than that key's end.
func (l *Ledger) outranks(view *protocol.AccountView) bool {
	markOf := func(of setting) mark { return l.markOf(of.of(uint32(view.Account))) }
	revived, loss := markOf(revivedKeySetting), l.markOf(lossSetting.of()).at
	isLost := revived.at.Epoch >= loss.Epoch && view.Time < revived.at.Time && protocol.HashOf(view.Recovery[:]).ShortHash() != revived.terms
	return isLost && view.Time > markOf(witnessSetting).at.Time && markOf(givenKeySetting).at.Epoch < loss.Epoch
}

// witnessOf returns the device that a key is in the action's witness, if it may show that. The ledger need not know
// the device, since a stolen phone's successor is lost along with the report of the theft.
func (l *Ledger) witnessOf(a *protocol.Action, key protocol.PublicKey) protocol.DeviceID {
	s, found := l.lostSafeguards(a)
	if !found {
		return 0
	}
	for _, d := range l.devicesOf(a.Account) {
		if d.key == key && d.lost {
			return 0
		}
	}
	if i := slices.IndexFunc(s.view.Devices, func(d protocol.DeviceView) bool { return d.Key == key && !d.Lost }); i >= 0 {
		return s.view.Devices[i].Device
	}
	return 0
}

func (l *Ledger) restoreSafeguards(a allowedAction) protocol.Result {
	s, found := l.lostSafeguards(a.Action)
	if !found {
		return protocol.Result{Code: protocol.NotAllowed}
	}
	for _, id := range s.lost {
		l.reportLost(id)
		l.mark(honourSetting.of(uint32(a.Account), uint32(id)))
	}
	if s.recovery {
		if s.firstKey {
			l.mark(revivedKeySetting.of(uint32(a.Account))).terms = protocol.HashOf(l.accounts.at(a.Account).recovery[:]).ShortHash()
		}
		l.mark(witnessSetting.of(uint32(a.Account))).at.Time = s.view.Time
		l.replaceRecovery(a.Account, s.view.Recovery, false)
		if l.mark(recoverySetting.of(uint32(a.Account))); s.view.Invited {
			l.editAccount(a.Account).invitedUntil = l.now // The loss has voided every invitation.
		}
	}
	if s.pause {
		l.editAccount(a.Account).paused = true
		l.mark(pauseSetting.of(uint32(a.Account)))
	}
	return protocol.Result{}
}
