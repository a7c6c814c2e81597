package ledger

import (
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

const (
	// maxOrders bounds the unexpired orders that are remembered for one of a member's keys.
	maxOrders        = 256
	maxFarOrders     = maxOrders / 2 // see canRemember
	maxOfficerOrders = 4096          // for the clerk, or one steward alone
	sweepEvery       = protocol.Period(60 * 60 * 1000)
)

// A doneOrder is remembered until it expires, so that it takes effect once and
// a copy of it gets the same answer.
type doneOrder struct {
	id      protocol.Hash
	expires protocol.Time
	code    protocol.Code
	account protocol.AccountID
	device  protocol.DeviceID
	by      Signer
}

// A Signer is on whose authority an order is given: a device, or an account's
// recovery key if Device is 0. The zero Signer is the stewards together.
type Signer struct {
	Account    protocol.AccountID
	Device     protocol.DeviceID
	generation uint32             // of the recovery key
	officer    protocol.ShortHash // of the key, if it is the clerk's or one steward's
}

func (l *Ledger) order(id protocol.Hash, o *protocol.Order, size int) (result protocol.Result, changed bool) {
	if done, ok := l.answered(id, o); ok {
		return done.result(), false
	}
	by, allowed := l.SignerOf(o)
	tooFarAhead := o.Expires > l.now.Add(protocol.MaxOrderLife)
	switch {
	case !allowed:
		return protocol.Result{Code: protocol.NotAllowed}, false
	case o.Action.Kind == protocol.Recover:
		// An order to recover never expires, since a stopped ledger's time may be anything. It names its epoch, so it
		// works only once.
		result = l.act(&o.Action, true)
		if result.Code == protocol.OK {
			l.block.recovery = id.ShortHash()
			l.rememberOrder(doneOrder{id: id, expires: l.now.Add(protocol.MaxOrderLife)}) // so that a retry is not told that it failed
		}
		return result, result.Code == protocol.OK
	case (o.Expires < l.now || !l.canRemember(by, &o.Action, tooFarAhead)) && l.wasDone(&o.Action):
		return l.repeated(&o.Action), false
	case o.Expires < l.now:
		return protocol.Result{Code: protocol.OrderExpired}, false
	case !l.canRemember(by, &o.Action, tooFarAhead):
		return protocol.Result{Code: protocol.TooManyOrders}, false
	}
	// From here on a refusal is remembered too, or a node could bring the order
	// back when it would succeed, long after its signers were told that it failed.
	if tooFarAhead {
		result.Code = protocol.OrderExpired
	} else {
		result = l.carryOut(o, by)
	}
	if o.Action.Kind == protocol.ReportLost && by.Device != 0 && result.Code == protocol.OK && l.Rules() >= 2 {
		l.editDevice(by.Device).turnEnds = l.now // It has retired, and gave up its turn before it signed.
	}
	done := doneOrder{id, o.Expires, result.Code, result.Account, result.Device, by}
	if by.officer != (protocol.ShortHash{}) { // It may be large, so it keeps its place in the quota for a second a byte.
		done.expires = max(done.expires, l.now.Add(protocol.Period(size)*1000))
	}
	if l.rememberOrder(done); done.bindsStewards(o.Action.Kind) {
		l.decide(id, o, result)
	}
	return result, true
}

// answered returns the answer that an order has had, unless this copy is the stewards' and that answer does not bind them.
func (l *Ledger) answered(id protocol.Hash, o *protocol.Order) (done doneOrder, ok bool) {
	if done, ok = l.remembered(id); !ok || done.bindsStewards(o.Action.Kind) {
		return done, ok
	}
	by, allowed := l.SignerOf(o)
	return done, !allowed || by != Signer{}
}

// isTooEarly reports whether an order's sender would not believe the next block's answer. See protocol.Roster.Answers.
func (l *Ledger) isTooEarly(o *protocol.Order) bool {
	next := protocol.Point{Epoch: l.epoch, Height: l.height + 1, Time: l.now}
	return !next.After(o.Seen) && !l.present().Authorize(o)
}

func (done doneOrder) result() protocol.Result {
	return protocol.Result{Code: done.code, Account: done.account, Device: done.device}
}

// RecallOf returns a recall that gets the answer which an order would, or nil if there is none that its sender would believe.
func (l *Ledger) RecallOf(v *protocol.Verified) *protocol.Recall {
	for r := range v.Order.Recalls(v.OrderID, l.present()) {
		if _, ok := l.recall(r); ok && !l.isTooEarly(v.Order) {
			return r
		}
	}
	return nil
}

// GiverOf returns whose order it is. Anyone can make a copy that nobody may give, so that is its first signer's.
func (l *Ledger) GiverOf(v *protocol.Verified) Signer {
	by, allowed := l.SignerOf(v.Order)
	if done, remembered := l.remembered(v.OrderID); remembered && !allowed {
		return done.by
	}
	return by
}

// recall answers as order does for one that is remembered or has expired. Any other recall is passed over, with no result.
func (l *Ledger) recall(r *protocol.Recall) (result protocol.Result, ok bool) {
	if done, ok := l.remembered(r.Order); ok && (!r.Stewards || done.bindsStewards(r.Kind)) {
		return done.result(), true
	}
	switch o := r.Lapsed; {
	case o == nil || o.Expires >= l.now:
		return result, false
	case o.Terms != protocol.ShortHash{} && l.isDone(r.Kind, o.Name, o.Terms, o.Levy):
		return l.repeatedUnder(o.Name), true
	}
	return protocol.Result{Code: protocol.OrderExpired}, true
}

// bindsStewards is false if a single key signed the order first, and got less than the stewards would: a refusal,
// a new recovery key whose quotas a thief has used up, or an acceptance or a repeat of the dues that voids less than theirs.
func (done doneOrder) bindsStewards(kind protocol.ActionKind) bool {
	return done.by == Signer{} || done.code.Err() == nil && !kind.JudgedAfresh()
}

func (l *Ledger) rememberOrder(done doneOrder) {
	l.orders = append(l.orders, &done)
	l.indexOrder(&done)
}

func (l *Ledger) indexOrder(done *doneOrder) {
	l.orderIndex[done.id] = append(l.orderIndex[done.id], done)
	l.ordersBy[done.by]++
}

// remembered returns an order's latest answer. The stewards' copy of it may have had a second one.
func (l *Ledger) remembered(id protocol.Hash) (done doneOrder, ok bool) {
	if answers := l.orderIndex[id]; len(answers) > 0 {
		return *answers[len(answers)-1], true
	}
	return done, false
}

// canRemember applies a key's quota of remembered orders, which keeps a member from filling every node's memory.
// An order that expires too far ahead is refused but remembered, perhaps for ever, so those get only half of the
// quota.
func (l *Ledger) canRemember(by Signer, a *protocol.Action, tooFarAhead bool) bool {
	room := maxOrders
	if tooFarAhead {
		room = maxFarOrders
	} else if by.officer != (protocol.ShortHash{}) {
		room = maxOfficerOrders
	} else if a.Kind == protocol.ReplaceRecovery && by != (Signer{}) && !l.accounts.at(by.Account).selfReset {
		room++ // a thief who has used up the key's quota must not keep it from being replaced
	}
	return by == Signer{} || l.ordersBy[by] < room
}

func (l *Ledger) forgetOrders() {
	if l.now < l.sweepAt {
		return
	}
	l.sweepAt = l.now.Add(sweepEvery)
	for _, o := range l.orders {
		// A key that may have been refused for its quota is about to have room. Those refusals must stay final.
		if o.expires >= l.now {
			continue
		}
		if l.ordersBy[o.by] >= maxFarOrders && o.by != (Signer{}) {
			l.mark(o.by.farCell())
		}
		if !l.canRemember(o.by, &protocol.Action{}, false) {
			l.mark(o.by.cell())
		}
	}
	kept := make([]*doneOrder, 0, len(l.orders)) // A snapshot may share the old list.
	for _, o := range l.orders {
		if o.expires >= l.now {
			kept = append(kept, o)
		} else {
			l.unindexOrder(o)
		}
	}
	l.orders = kept
	l.sweepInbox()
}

func (l *Ledger) unindexOrder(done *doneOrder) {
	l.orderIndex[done.id] = slices.DeleteFunc(l.orderIndex[done.id], func(o *doneOrder) bool { return o == done })
	if len(l.orderIndex[done.id]) == 0 {
		delete(l.orderIndex, done.id)
	}
	if l.ordersBy[done.by]--; l.ordersBy[done.by] == 0 {
		delete(l.ordersBy, done.by)
	}
}

func (l *Ledger) indexOrders() {
	l.orderIndex = make(map[protocol.Hash][]*doneOrder, len(l.orders))
	l.ordersBy = map[Signer]int{}
	for _, o := range l.orders {
		l.indexOrder(o)
	}
}

// isWithdrawn reports whether too few stewards still stand by an order. A large order's id is costly, and the inbox is usually empty.
func (l *Ledger) isWithdrawn(o *protocol.Order) bool {
	return len(l.standings) > 0 && !l.present().Authorize(o.Without(l.standings[o.ID(l.id)].withdrawn))
}

// SignerOf returns the highest authority that has signed an order and may give it, by protocol.ActionSpecs.
func (l *Ledger) SignerOf(o *protocol.Order) (by Signer, allowed bool) {
	if l.present().Authorize(o) && !l.isWithdrawn(o) {
		return Signer{}, true
	}
	a := &o.Action
	spec, _ := a.Kind.Spec()
	may := func(who protocol.Authority) bool { return spec.By&who != 0 }
	if len(o.Signatures) > maxLoneSignatures {
		return by, false
	}
	for _, e := range o.Signatures {
		recovery, device := l.keyOf(a.Account, e.Key)
		switch {
		case may(protocol.ByWitness):
			device = l.witnessOf(a, e.Key)
			return Signer{Account: a.Account, Device: device}, device != 0
		case may(protocol.ByRecoveryKey) && recovery, may(protocol.ByInvitation) && l.mayAccept(a, e.Key):
			return Signer{Account: a.Account, generation: l.accounts.at(a.Account).generation}, true
		case may(protocol.ByNamedSteward) && e.Key == a.Key && l.present().IsSteward(e.Key),
			may(protocol.ByClerk) && l.clerk.Is(e.Key) && (l.clerk.Allow(a.Openings) == nil && a.Books == protocol.Books{} || l.wasDone(a)),
			l.present().IsSteward(e.Key) && l.wasDone(a): // only to be told so
			return Signer{officer: protocol.HashOf(e.Key[:]).ShortHash()}, true
		case device == 0:
		case may(protocol.ByNamedDevice) && device == a.Device, may(protocol.ByPayingDevice) && !l.devices.at(device).receiveOnly:
			by, allowed = Signer{Account: a.Account, Device: device}, true
		}
	}
	return by, allowed
}

// keyOf says what key is to an account: its recovery key, a device in use, or
// nothing. The zero key stands for none, and anyone can sign with it.
func (l *Ledger) keyOf(id protocol.AccountID, key protocol.PublicKey) (recovery bool, device protocol.DeviceID) {
	if id >= l.accounts.len || key == (protocol.PublicKey{}) {
		return false, 0
	}
	for n, d := range l.devicesOf(id) {
		if d.key == key && !d.lost {
			device = n
		}
	}
	return l.accounts.at(id).recovery == key && l.accounts.at(id).invitedUntil == 0, device
}
