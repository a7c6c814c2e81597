package ledger

import (
	"iter"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// Members go on paying a number after the blocks that gave it out are lost, so it must never go to anybody else.
// Nobody knows how many numbers those blocks gave out. But a recovery never goes back past a handover, so each epoch
// begins with ceilings on its numbers, and an accepted loss skips to them. The numbers between are vacant: their rows
// are zero, and take no memory. A payment to a vacant account is held there.

// ceilings are the first numbers that the present epoch may not give out.
type ceilings struct {
	accounts protocol.AccountID
	devices  protocol.DeviceID
}

// These are how many numbers an epoch may give out. The first has more, since whole memberships are imported then.
const (
	foundingAccounts, foundingDevices = 4_000_000, 16_000_000
	epochAccounts, epochDevices       = 1_000_000, 4_000_000
)

func (c *ceilings) walk(to *codec.Codec) {
	codec.Signed(to, &c.accounts)
	codec.Signed(to, &c.devices)
}

// raiseCeilings makes room for the epoch that begins. They never fall, since a rollback may be noticed only after a handover.
func (s *state) raiseCeilings() {
	s.ceilings.accounts = min(max(s.ceilings.accounts, s.accounts.len+epochAccounts), maxRows)
	s.ceilings.devices = min(max(s.ceilings.devices, s.devices.len+epochDevices), maxRows)
}

// hasNumbersFor reports whether so many more accounts and devices can be numbered.
func (s *state) hasNumbersFor(accounts, devices int) bool {
	if s.Rules() < 2 {
		return s.devices.len <= maxRows && (accounts == 0 || s.accounts.len <= maxRows)
	}
	return s.accounts.len+protocol.AccountID(accounts) <= s.ceilings.accounts && s.devices.len+protocol.DeviceID(devices) <= s.ceilings.devices
}

// skipLostNumbers leaves vacant every number that lost blocks can have given out.
func (s *state) skipLostNumbers() {
	s.vacantAccounts += s.accounts.skipTo(s.ceilings.accounts)
	s.balances.skipTo(s.ceilings.accounts)
	s.accountNames.skipTo(s.ceilings.accounts)
	s.vacantDevices += s.devices.skipTo(s.ceilings.devices)
	s.deviceNames.skipTo(nameRowsFor(s.ceilings.devices))
}

// isVacant reports whether the row is no account's. Every account has an origin, even the reserve.
func (a *account) isVacant() bool { return a.opened == 0 && a.origin == protocol.Origin{} }

func (s *state) hasAccount(id protocol.AccountID) bool {
	return id < s.accounts.len && !s.accounts.at(id).isVacant()
}

func (s *state) hasDevice(id protocol.DeviceID) bool {
	return id < s.devices.len && s.devices.at(id).account != protocol.Reserve
}

// accountsFrom yields the accounts from a number on, with the vacant numbers that have ever been paid.
func (s *state) accountsFrom(first protocol.AccountID) iter.Seq[protocol.AccountID] {
	return s.usedFrom(first, s.accounts.at, s.balance)
}

func (s *state) usedFrom(first protocol.AccountID, row func(protocol.AccountID) *account, balance func(protocol.AccountID) protocol.Amount) iter.Seq[protocol.AccountID] {
	return func(yield func(protocol.AccountID) bool) {
		for id := first; id < s.accounts.len; id++ {
			if s.vacantAccounts > 0 && s.accounts.isBlank(id) && s.balances.isBlank(id) {
				id = s.pastBlankAccounts(id) - 1
			} else if (s.vacantAccounts == 0 || *row(id) != account{} || balance(id) != 0) && !yield(id) {
				return
			}
		}
	}
}

func (s *state) pastBlankAccounts(id protocol.AccountID) protocol.AccountID {
	return min(s.accounts.pastBlank(id), s.balances.pastBlank(id))
}

// reopenAccount opens an account under a vacant number, with whatever is held there.
func (l *Ledger) reopenAccount(a allowedAction) protocol.Result {
	switch {
	case a.Account >= l.accounts.len || l.hasAccount(a.Account):
		return protocol.Result{Code: protocol.UnknownAccount}
	case l.limits+a.Amount > maxLimits:
		return protocol.Result{Code: protocol.LedgerFull}
	}
	row := l.newAccount(account{limit: a.Amount, setLimit: a.Amount, recovery: a.Key}, a.Name)
	row.sales.without = l.balance(a.Account)
	*l.editAccount(a.Account), *l.accountNames.edit(a.Account) = row, a.Name
	l.limits += a.Amount
	l.vacantAccounts--
	return protocol.Result{Account: a.Account}
}

// regainDevice adds a device under the vacant number that its standing, which the verifier has checked, shows it to have had.
// The standing alone would not do, since lost blocks may have reported the device stolen.
func (l *Ledger) regainDevice(a allowedAction) protocol.Result {
	if code := l.roomFor(a); code != protocol.OK {
		return protocol.Result{Code: code}
	} else if a.Device == 0 || a.Device >= l.devices.len || l.hasDevice(a.Device) {
		return protocol.Result{Code: protocol.UnknownDevice}
	}
	owner := l.editAccount(a.Account)
	owner.enrolments++
	link := &owner.newest
	for *link > a.Device { // The list is in order of number.
		link = &l.editDevice(*link).older
	}
	*l.editDevice(a.Device) = newDevice(a.Account, a.Key, *link)
	l.nameDevice(a.Device, a.Name)
	*link = a.Device
	l.setReceiveOnly(a.Device, a.ReceiveOnly)
	l.vacantDevices--
	return protocol.Result{Account: a.Account, Device: a.Device}
}
