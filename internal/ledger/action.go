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
)

// An effect is what one kind of action does to the ledger.
type effect struct {
	// on is what the action must name. act checks that it exists before it calls run.
	on target
	// run carries the action out, wholly or not at all.
	run func(*Ledger, allowedAction) protocol.Result
}

type target int

const (
	theLedger  target = iota
	anyNumber         // an account's, or a vacant one
	anyAccount        // a member's, or the reserve
	aMember
	aDevice // of the member's account that the action names
)

// An allowedAction is an action whose order is signed by those who may give it.
type allowedAction struct {
	*protocol.Action
	byStewards bool
}

// effects has a row for each of protocol.ActionSpecs. None touches a device's escrow, since the device may have spent all of it.
// Change rows only through editAccount, editDevice and credit, so that queries about earlier heights stay true: see past.go.
var effects = map[protocol.ActionKind]effect{
	protocol.OpenAccounts: {theLedger, (*Ledger).openAccounts},
	protocol.SetLimit:     {anyAccount, (*Ledger).setLimit},
	protocol.SetAdvanceCap: {aMember, always(func(l *Ledger, a allowedAction) {
		account := l.editAccount(a.Account)
		account.advanceCap, account.capSet = a.Amount, true
	})},
	protocol.Suspend:   {aMember, always(func(l *Ledger, a allowedAction) { l.editAccount(a.Account).suspended = true })},
	protocol.Reinstate: {aMember, always((*Ledger).reinstate)},
	protocol.Pause:     {aMember, always(func(l *Ledger, a allowedAction) { l.editAccount(a.Account).paused = true })},
	protocol.Resume:    {aMember, always(func(l *Ledger, a allowedAction) { l.editAccount(a.Account).paused = false })},
	protocol.Invite: {aMember, always(func(l *Ledger, a allowedAction) {
		l.replaceRecovery(a.Account, a.Key, a.byStewards)
		l.invite(a.Account, a.byStewards)
	})},
	protocol.AcceptInvitation: {aMember, (*Ledger).acceptInvitation},
	protocol.ReplaceRecovery:  {aMember, always(func(l *Ledger, a allowedAction) { l.replaceRecovery(a.Account, a.Key, a.byStewards) })},
	protocol.AddDevice:        {aMember, (*Ledger).addOrReplace},
	protocol.CapDevice:        {aDevice, always(func(l *Ledger, a allowedAction) { l.editDevice(a.Device).cap = a.Amount })},
	protocol.ReportLost:       {aDevice, always(func(l *Ledger, a allowedAction) { l.reportLost(a.Device) })},
	protocol.Honour:           {aDevice, (*Ledger).honour},
	protocol.SetMain:          {aDevice, (*Ledger).setMain},
	protocol.Propose:          {theLedger, (*Ledger).propose},
	protocol.Withdraw:         {theLedger, (*Ledger).withdraw},
	protocol.AppointClerk:     {theLedger, (*Ledger).appointClerk},
	protocol.DismissClerk:     {theLedger, always(func(l *Ledger, _ allowedAction) { l.setClerk(protocol.Clerk{}) })},
	protocol.ChangeCommittee:  {theLedger, (*Ledger).changeCommittee},
	protocol.KeepCommittee:    {theLedger, always(func(*Ledger, allowedAction) {})}, // It only decides a cell.
	protocol.Recover:          {theLedger, (*Ledger).changeCommittee},
	protocol.SetLimits:        {theLedger, (*Ledger).setLimits},
	protocol.SetLevy:          {theLedger, always((*Ledger).setLevy)},
	protocol.ChargeDues:       {theLedger, always((*Ledger).chargeDues)},
	protocol.CloseAccount:     {aMember, always((*Ledger).closeAccount)},
	protocol.WriteOff:         {aMember, (*Ledger).writeOff},
	protocol.PayOut:           {anyNumber, (*Ledger).payOut},
	protocol.MakeGood:         {theLedger, (*Ledger).makeGood},
	protocol.ChargePayer:      {aMember, (*Ledger).makeGood},
	protocol.ReopenAccount:    {theLedger, (*Ledger).reopenAccount},
	protocol.RegainDevice:     {aMember, (*Ledger).regainDevice},
	protocol.MoveIn:           {theLedger, (*Ledger).moveIn},
	protocol.MoveInMore:       {theLedger, (*Ledger).moveIn},
	protocol.UndoMove:         {theLedger, (*Ledger).undoMove},
	protocol.RenameAccount:    {aMember, always((*Ledger).rename)},

	protocol.RestoreSafeguards: {aMember, (*Ledger).restoreSafeguards},
	protocol.RetireCopy:        {aDevice, always(func(l *Ledger, a allowedAction) { l.reportLost(a.Device) })},
	protocol.AppointBookkeeper: {aMember, always((*Ledger).appointBookkeeper)},
	protocol.DismissBookkeeper: {aMember, always((*Ledger).dismissBookkeeper)},
}

// always makes the effect of a change that cannot be refused.
func always(change func(*Ledger, allowedAction)) func(*Ledger, allowedAction) protocol.Result {
	return func(l *Ledger, a allowedAction) protocol.Result {
		change(l, a)
		return protocol.Result{}
	}
}

// act carries out an action, or refuses it and changes nothing.
func (l *Ledger) act(a *protocol.Action, byStewards bool) protocol.Result {
	effect, known := effects[a.Kind]
	switch {
	case !known:
		return protocol.Result{Code: protocol.Malformed}
	case effect.on == theLedger:
	case a.Account >= l.accounts.len, effect.on != anyNumber && !l.hasAccount(a.Account):
		return protocol.Result{Code: protocol.UnknownAccount}
	case effect.on >= aMember && a.Account == protocol.Reserve:
		return protocol.Result{Code: protocol.NotAllowed}
	case effect.on == aDevice && !l.belongs(a.Device, a.Account):
		return protocol.Result{Code: protocol.UnknownDevice}
	}
	return effect.run(l, allowedAction{a, byStewards})
}

func (l *Ledger) openAccounts(a allowedAction) protocol.Result {
	limits, devices := l.limits, 0
	for _, o := range a.Openings {
		limits, devices = limits+o.Limit, devices+len(o.Devices)
		for i, e := range o.Devices {
			if slices.ContainsFunc(o.Devices[:i], func(f protocol.Enrolment) bool { return f.Key == e.Key }) {
				return protocol.Result{Code: protocol.AlreadyEnrolled}
			}
		}
	}
	if limits > maxLimits || !l.hasNumbersFor(len(a.Openings), devices) {
		return protocol.Result{Code: protocol.LedgerFull}
	}
	if !a.byStewards {
		l.clerk.Accounts -= uint32(len(a.Openings))
	}
	l.limits = limits
	result := protocol.Result{Account: l.accounts.len, Device: l.devices.len}
	for _, o := range a.Openings {
		id := l.addAccount(account{limit: o.Limit, setLimit: o.Limit, recovery: o.Recovery}, labelOf(o.Name, o.MemberNo))
		if o.Invited {
			l.invite(id, a.byStewards)
		}
		for _, e := range o.Devices {
			l.enrol(id, e.Key, e.Name)
		}
	}
	return result
}

// addOrReplace enrols a device, and reports those that it replaces lost. If one of them was the main device, the
// new one is.
func (l *Ledger) addOrReplace(a allowedAction) protocol.Result {
	if slices.ContainsFunc(a.Replaces, func(old protocol.DeviceID) bool { return !l.belongs(old, a.Account) }) {
		return protocol.Result{Code: protocol.UnknownDevice}
	}
	if code := l.roomFor(a); code != protocol.OK {
		return protocol.Result{Code: code}
	} else if !l.hasNumbersFor(0, 1) {
		return protocol.Result{Code: protocol.LedgerFull}
	}
	wasMain := slices.Contains(a.Replaces, l.mainOf(a.Account)) || slices.Contains(a.Replaces, l.accounts.at(a.Account).main)
	for _, old := range a.Replaces {
		l.reportLost(old)
	}
	id := l.enrol(a.Account, a.Key, a.Name)
	if l.setReceiveOnly(id, a.ReceiveOnly); wasMain {
		l.editAccount(a.Account).main = id
	}
	return protocol.Result{Account: a.Account, Device: id}
}

func (s *state) belongs(device protocol.DeviceID, to protocol.AccountID) bool {
	return s.hasDevice(device) && s.devices.at(device).account == to
}

func (l *Ledger) roomFor(a allowedAction) protocol.Code {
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
	case l.accounts.at(id).enrolments >= maxEnrolments && !a.byStewards:
		return protocol.TooManyEnrolments
	case inUse >= protocol.MaxDevices:
		return protocol.TooManyDevices
	}
	return protocol.OK
}

func (l *Ledger) enrol(id protocol.AccountID, key protocol.PublicKey, name string) protocol.DeviceID {
	a := l.editAccount(id)
	a.enrolments++
	a.newest = l.addDevice(newDevice(id, key, a.newest), name)
	return a.newest
}

func newDevice(account protocol.AccountID, key protocol.PublicKey, older protocol.DeviceID) device {
	return device{key: key, account: account, older: older, cap: protocol.MaxAmount, demand: firstDemand}
}

func (l *Ledger) setLimit(a allowedAction) protocol.Result {
	if l.accounts.at(a.Account).closed {
		return protocol.Result{Code: protocol.Closed}
	}
	if l.limits+a.Amount-l.accounts.at(a.Account).limit > maxLimits {
		return protocol.Result{Code: protocol.LedgerFull}
	}
	l.editAccount(a.Account).setLimit = a.Amount
	l.drainLimit(a.Account)
	l.assert(a.Account)
	return protocol.Result{}
}

// setLimits sets all of the members' limits, or none. It refuses to give a closed account a limit.
func (l *Ledger) setLimits(a allowedAction) protocol.Result {
	limits := l.limits
	for _, row := range a.Limits {
		if row.Account == protocol.Reserve || !l.hasAccount(row.Account) {
			return protocol.Result{Code: protocol.UnknownAccount}
		}
		if l.accounts.at(row.Account).closed && row.Limit > 0 {
			return protocol.Result{Code: protocol.Closed}
		}
		if limits += max(0, row.Limit-l.accounts.at(row.Account).setLimit); limits > maxLimits {
			return protocol.Result{Code: protocol.LedgerFull}
		}
	}
	for _, row := range a.Limits {
		if !l.accounts.at(row.Account).closed {
			l.editAccount(row.Account).setLimit = row.Limit
			l.drainLimit(row.Account)
		}
	}
	return protocol.Result{}
}

func (l *Ledger) setMain(a allowedAction) protocol.Result {
	switch d := l.devices.at(a.Device); {
	case d.barredAt > 0:
		return protocol.Result{Code: protocol.Barred}
	case d.lost:
		return protocol.Result{Code: protocol.Lost}
	case d.receiveOnly:
		return protocol.Result{Code: protocol.ReceiveOnly}
	}
	l.editAccount(a.Account).main = a.Device
	return protocol.Result{}
}

// replaceRecovery changes the recovery key, and resets its quotas of orders and enrolments, since a thief may have
// used them up. When a key replaces itself, they are reset only once until the stewards next replace it. Otherwise
// a member could reset them without end.
//
// A reset also takes back all that was honoured. A thief may have passed the account's credit through one device
// after another, and left each of them able to draw it.
func (l *Ledger) replaceRecovery(id protocol.AccountID, key protocol.PublicKey, byStewards bool) {
	a := l.editAccount(id)
	a.hasBookkeeper = false // whoever had the old key may have appointed one
	if a.recovery, a.invitedUntil = key, 0; byStewards || !a.selfReset {
		a.generation, a.enrolments, a.selfReset = a.generation+1, 0, !byStewards
		for n, d := range l.devicesOf(id) {
			if d.honoured > 0 {
				l.editDevice(n).honoured = 0
			}
		}
	}
}

// mayFollow reports whether a committee can be the next.
func (l *Ledger) mayFollow(next *protocol.Committee) bool {
	return next.Epoch == l.epoch+1 && l.present().AllowNext(&next.Bylaws) == nil
}

func (l *Ledger) changeCommittee(a allowedAction) protocol.Result {
	if !l.mayFollow(a.Committee) || l.block.Committee != nil {
		return protocol.Result{Code: protocol.BadCommittee}
	}
	l.block.Committee, l.block.lossAccepted = a.Committee, len(a.Archives) > 0
	if l.block.lossAccepted && a.Plan != nil && l.Rules() >= 2 {
		if l.skipLostNumbers(); l.Rules() >= 3 {
			l.endLentKeys()
		}
	}
	return protocol.Result{}
}

// endLentKeys ends every key that somebody else can give again, since the lost blocks may have withdrawn any of them.
// A member's own devices and recovery key stay, or nobody could pay or show whose an account is.
func (l *Ledger) endLentKeys() {
	l.setClerk(protocol.Clerk{})
	l.voidInvitations(false)
	l.dismissBookkeepers()
}
