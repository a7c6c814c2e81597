package ledger

import (
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

const (
	// maxLimits bounds the sum of all limits, and so every balance: a balance
	// plus a limit then fits an int64.
	maxLimits protocol.Amount = 4e18
	maxRows                   = 1 << 31 // accounts, or devices
	// maxEnrolments bounds the devices, lost ones included, that a recovery key
	// can add. The stewards can add more.
	maxEnrolments = 64
	// maxOrders bounds the unexpired orders that are remembered for one of a member's keys.
	maxOrders  = 256
	sweepEvery = protocol.Period(60 * 60 * 1000)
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
// recovery key if Device is 0. The zero Signer is the stewards.
type Signer struct {
	Account    protocol.AccountID
	Device     protocol.DeviceID
	generation uint32 // of the recovery key
}

func (l *Ledger) order(o *protocol.Order) (result protocol.Result, changed bool) {
	id := o.ID(l.id)
	if i, ok := l.orderIndex[id]; ok {
		done := l.orders[i]
		return protocol.Result{Code: done.code, Account: done.account, Device: done.device}, false
	}
	by, allowed := l.SignerOf(o)
	tooFarAhead := o.Expires > l.now.Add(protocol.MaxOrderLife)
	switch {
	case !allowed:
		return protocol.Result{Code: protocol.NotAllowed}, false
	case o.Action.Kind == protocol.Recover:
		// It never expires, for a stopped ledger's time may be anything. It names its epoch, so it works once.
		code := l.changeCommittee(&o.Action)
		if code == protocol.OK { // so that a retry is not told that it failed
			l.rememberOrder(doneOrder{id: id, expires: l.now.Add(protocol.MaxOrderLife)})
		}
		return protocol.Result{Code: code}, code == protocol.OK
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
		result = l.act(&o.Action, by == Signer{})
	}
	l.rememberOrder(doneOrder{id, o.Expires, result.Code, result.Account, result.Device, by})
	return result, true
}

func (l *Ledger) rememberOrder(done doneOrder) {
	l.orderIndex[done.id] = len(l.orders)
	l.orders = append(l.orders, done)
	l.ordersBy[done.by]++
}

// canRemember keeps a member from filling every node's memory. An order that
// expires too far ahead may stay for ever, so those get only half of the room.
func (l *Ledger) canRemember(by Signer, a *protocol.Action, tooFarAhead bool) bool {
	room := maxOrders
	if tooFarAhead {
		room /= 2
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
	l.orders = slices.DeleteFunc(slices.Clone(l.orders), func(o doneOrder) bool { return o.expires < l.now })
	l.indexOrders()
}

func (l *Ledger) indexOrders() {
	l.orderIndex = make(map[protocol.Hash]int, len(l.orders))
	l.ordersBy = map[Signer]int{}
	for i, o := range l.orders {
		l.orderIndex[o.id] = i
		l.ordersBy[o.by]++
	}
}

// SignerOf is the table of who may do what. It returns the highest authority
// that allows an order.
func (l *Ledger) SignerOf(o *protocol.Order) (by Signer, allowed bool) {
	a := &o.Action
	if l.charter.StewardsAmong(o.Signatures) >= l.charter.Threshold {
		return Signer{}, true
	}
	for _, e := range o.Signatures {
		recovery, device := l.keyOf(a.Account, e.Key)
		switch a.Kind {
		case protocol.AcceptInvitation:
			if l.mayAccept(a, e.Key) {
				return Signer{Account: a.Account, generation: l.accounts.at(a.Account).generation}, true
			}
		case protocol.Pause, protocol.SetMain, protocol.ReportLost: // A device retires by reporting itself lost.
			retires := a.Kind == protocol.ReportLost
			if device != 0 && (retires && device == a.Device || !retires && !l.devices.at(device).receiveOnly) {
				by, allowed = Signer{Account: a.Account, Device: device}, true
			}
			fallthrough
		case protocol.AddDevice, protocol.CapDevice, protocol.Resume, protocol.ReplaceRecovery:
			if recovery {
				return Signer{Account: a.Account, generation: l.accounts.at(a.Account).generation}, true
			}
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

// act carries out an action, wholly or not at all.
func (l *Ledger) act(a *protocol.Action, byStewards bool) (result protocol.Result) {
	switch {
	case a.Kind == protocol.OpenAccounts:
		return l.openAccounts(a.Openings)
	case a.Kind == protocol.ChangeCommittee:
		result.Code = l.changeCommittee(a)
	case a.Account >= l.accounts.len:
		result.Code = protocol.UnknownAccount
	case a.Kind == protocol.SetLimit:
		result.Code = l.setLimit(a.Account, a.Amount)
	case a.Account == protocol.Reserve: // it has a limit, and nothing else to set
		result.Code = protocol.NotAllowed
	case a.Kind == protocol.AddDevice:
		return l.addOrReplace(a, byStewards)
	case a.Kind == protocol.CapDevice || a.Kind == protocol.ReportLost || a.Kind == protocol.SetMain:
		result.Code = l.markDevice(a)
	case a.Kind == protocol.ReplaceRecovery:
		l.replaceRecovery(a.Account, a.Key, byStewards)
	case a.Kind == protocol.Invite:
		l.replaceRecovery(a.Account, a.Key, byStewards)
		l.invite(a.Account)
	case a.Kind == protocol.AcceptInvitation:
		return l.acceptInvitation(a)
	default:
		l.markAccount(a)
	}
	return result
}

func (l *Ledger) openAccounts(openings []protocol.Opening) protocol.Result {
	limits := l.limits
	for _, o := range openings {
		limits += o.Limit
		for i, e := range o.Devices {
			if slices.ContainsFunc(o.Devices[:i], func(f protocol.Enrolment) bool { return f.Key == e.Key }) {
				return protocol.Result{Code: protocol.AlreadyEnrolled}
			}
		}
	}
	if limits > maxLimits || l.accounts.len > maxRows || l.devices.len > maxRows {
		return protocol.Result{Code: protocol.LedgerFull}
	}
	l.limits = limits
	result := protocol.Result{Account: l.accounts.len, Device: l.devices.len}
	for _, o := range openings {
		id := l.addAccount(account{limit: o.Limit, setLimit: o.Limit, recovery: o.Recovery}, o.Name)
		if o.Invited {
			l.invite(id)
		}
		for _, e := range o.Devices {
			l.enrol(id, e.Key, e.Name)
		}
	}
	return result
}

// addOrReplace enrols a device. Those that it replaces are lost from then on, and hand down being the main device.
func (l *Ledger) addOrReplace(a *protocol.Action, byStewards bool) protocol.Result {
	if slices.ContainsFunc(a.Replaces, func(old protocol.DeviceID) bool { return !l.belongs(old, a.Account) }) {
		return protocol.Result{Code: protocol.UnknownDevice}
	}
	if code := l.roomFor(a, byStewards); code != protocol.OK {
		return protocol.Result{Code: code}
	}
	wasMain := slices.Contains(a.Replaces, l.mainOf(a.Account)) || slices.Contains(a.Replaces, l.accounts.at(a.Account).main)
	for _, old := range a.Replaces {
		l.reportLost(old)
	}
	id := l.enrol(a.Account, a.Key, a.Name)
	if l.editDevice(id).receiveOnly = a.ReceiveOnly; wasMain {
		l.editAccount(a.Account).main = id
	}
	return protocol.Result{Account: a.Account, Device: id}
}

func (s *state) belongs(device protocol.DeviceID, to protocol.AccountID) bool {
	return s.hasDevice(device) && s.devices.at(device).account == to
}

func (l *Ledger) roomFor(a *protocol.Action, byStewards bool) protocol.Code {
	id, inUse := a.Account, 0
	for n, d := range l.devicesOf(id) {
		if d.key == a.Key {
			return protocol.AlreadyEnrolled
		}
		if !d.lost && !slices.Contains(a.Replaces, n) {
			inUse++
		}
	}
	switch {
	case inUse >= protocol.MaxDevices, l.accounts.at(id).enrolments >= maxEnrolments && !byStewards:
		return protocol.TooManyDevices
	case l.devices.len > maxRows:
		return protocol.LedgerFull
	}
	return protocol.OK
}

func (l *Ledger) enrol(id protocol.AccountID, key protocol.PublicKey, name string) protocol.DeviceID {
	a := l.editAccount(id)
	a.enrolments++
	a.newest = l.addDevice(device{key: key, account: id, older: a.newest, cap: protocol.MaxAmount, claim: firstClaim}, name)
	return a.newest
}

func (l *Ledger) setLimit(id protocol.AccountID, limit protocol.Amount) protocol.Code {
	if l.limits+limit-l.accounts.at(id).limit > maxLimits {
		return protocol.LedgerFull
	}
	l.editAccount(id).setLimit = limit
	l.drainLimit(id)
	l.assert(id)
	return protocol.OK
}

// markDevice never touches the device's escrow: it may have spent all of it.
func (l *Ledger) markDevice(a *protocol.Action) protocol.Code {
	if !l.belongs(a.Device, a.Account) {
		return protocol.UnknownDevice
	}
	switch d := l.editDevice(a.Device); {
	case a.Kind == protocol.ReportLost:
		l.reportLost(a.Device)
	case a.Kind == protocol.CapDevice:
		l.setCap(d, a.Amount)
	case d.barredAt > 0:
		return protocol.Barred
	case d.lost:
		return protocol.Lost
	case d.receiveOnly:
		return protocol.ReceiveOnly
	default:
		l.editAccount(a.Account).main = a.Device
	}
	return protocol.OK
}

// replaceRecovery gives the new key quotas of its own, since a thief may have
// used up the old one's. A key that replaces itself gets them only once until
// the stewards next replace it, or the quotas would bound nothing.
func (l *Ledger) replaceRecovery(id protocol.AccountID, key protocol.PublicKey, byStewards bool) {
	a := l.editAccount(id)
	if a.recovery, a.invitedUntil = key, 0; byStewards || !a.selfReset {
		a.generation, a.enrolments, a.selfReset = a.generation+1, 0, !byStewards
	}
}

func (l *Ledger) markAccount(a *protocol.Action) {
	switch account := l.editAccount(a.Account); a.Kind {
	case protocol.Pause, protocol.Resume:
		account.paused = a.Kind == protocol.Pause
	case protocol.Suspend, protocol.Reinstate:
		account.suspended = a.Kind == protocol.Suspend
	case protocol.SetAdvanceCap:
		account.advanceCap, account.capSet = a.Amount, true
	}
}

func (l *Ledger) changeCommittee(a *protocol.Action) protocol.Code {
	if a.Committee.Epoch != l.epoch+1 || l.block.Committee != nil {
		return protocol.BadCommittee
	}
	l.block.Committee, l.block.lossAccepted = a.Committee, len(a.Archives) > 0
	return protocol.OK
}
