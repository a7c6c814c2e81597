package ledger

import "ferrowmere.coop/tallyline/protocol"

// This file has what a grant depends on: holds, the reserve's advances, and the account's other devices.

// meets reports whether there is credit for the whole payment that a request fetches, if it fetches one.
func (l *Ledger) meets(id protocol.DeviceID, request protocol.Request) bool {
	d := l.devices.at(id)
	if request.Fetch <= d.escrow {
		return true
	}
	h := l.household(id, request)
	return h.fetches(h.free + max(0, l.advanceable(d)))
}

// renewable reports whether a held grant can be renewed as it is, now that its device has synced. It cannot if the
// account has an advance, which may rest on the hold, or if a lowered cap or limit needs the credit back: the
// device must then surrender the grant and ask again. But a device whose waiting spends need all of the hold has
// nothing to surrender.
func (l *Ledger) renewable(d *device) bool {
	a := l.accounts.at(d.account)
	return d.owed.at(l.now) > d.escrow || a.advanced == 0 && d.escrow <= l.capLeft(d) && a.escrow <= l.balance(d.account)+a.setLimit
}

// mostRenewed is the largest grant that the ledger renews for a device: what its cap allows, and from version 5 what is left of
// its escrow once the account is back within its limit. The other devices' escrow counts in full, since they may have spent it.
func (l *Ledger) mostRenewed(d *device) protocol.Amount {
	if l.Rules() < 5 {
		return l.capLeft(d)
	}
	a := l.accounts.at(d.account)
	return min(l.capLeft(d), max(0, l.balance(d.account)+a.setLimit-(a.escrow-d.escrow)))
}

// renew starts a grant's lifetime again, under the present periods. It never brings a deadline nearer.
func (l *Ledger) renew(d *device) {
	before := deadlines{l.expires(d), l.claimable(d)}
	d.since, d.epoch, d.earlier = l.now, l.epoch, deadlines{}
	if d.granted > 0 && (before.expires > l.expires(d) || before.claimable > l.claimable(d)) {
		d.earlier = before
	}
}

// dateGrants starts the lifetime of the grants made since time last moved. A block's own time can be days old
// after an outage, but the next block's time is later than every request in it. So a device never goes on paying
// from a grant that the ledger already counts as held.
func (l *Ledger) dateGrants() {
	for _, id := range l.undated {
		l.editDevice(id).since = l.now
	}
	l.undated = l.undated[:0]
}

// holds returns an account's holds, and the part past its claim window.
func (l *Ledger) holds(id protocol.AccountID) (all, claimable protocol.Amount) {
	for _, d := range l.devicesOf(id) {
		switch l.grantOf(d) {
		case abandoned:
			all, claimable = all+d.escrow, claimable+d.escrow
		case held:
			all += d.escrow
		}
	}
	return all, claimable
}

// due is the part of an account's advances that no hold covers any more, or all of a closed account's.
func (l *Ledger) due(id protocol.AccountID) protocol.Amount {
	a := l.accounts.at(id)
	if a.advanced == 0 || a.closed {
		return a.advanced
	}
	holds, _ := l.holds(id)
	return max(0, a.advanced-holds)
}

// drainAndRepay puts free credit to its first uses, ahead of any grant: a lowered
// limit takes hold, what is due to the reserve is repaid, and dues are collected.
func (l *Ledger) drainAndRepay(id protocol.AccountID) {
	l.drainLimit(id)
	l.repay(id, min(l.due(id), l.free(id)))
	l.collectDues(id)
}

func (l *Ledger) repay(id protocol.AccountID, amount protocol.Amount) {
	if amount > 0 {
		l.lend(id, -amount)
		l.post(protocol.Posting{Kind: protocol.MovedByRepayment, Account: id, To: protocol.Reserve, Amount: amount})
	}
}

func (l *Ledger) drainLimit(id protocol.AccountID) {
	a := l.accounts.at(id)
	if limit := a.drainedLimit(l.balance(id)); limit != a.limit {
		l.limits += limit - a.limit
		l.editAccount(id).limit = limit
	}
}

// advanceable is what a syncing device's long-absent siblings hold, as far as the account's cap
// and the reserve allow it to be lent. The holds stay as they are: a device may
// yet return with all of its hold spent.
func (l *Ledger) advanceable(d *device) protocol.Amount {
	a := l.accounts.at(d.account)
	_, claimable := l.holds(d.account)
	if l.grantOf(d) == abandoned {
		claimable -= d.escrow
	}
	return min(min(claimable, l.advanceCap(a))-a.advanced, l.lendable())
}

func (l *Ledger) advance(id protocol.AccountID, amount protocol.Amount) {
	l.lend(id, amount)
	l.post(protocol.Posting{Kind: protocol.MovedByAdvance, Account: protocol.Reserve, To: id, Amount: amount})
}

// lendable is what the reserve may still advance. What members have paid into
// its account does not count: the stewards' limit bounds the debts.
func (l *Ledger) lendable() protocol.Amount {
	return max(0, l.accounts.at(protocol.Reserve).setLimit-l.lent)
}

func (l *Ledger) lend(id protocol.AccountID, amount protocol.Amount) {
	l.credit(protocol.Reserve, -amount)
	l.credit(id, amount)
	l.editAccount(id).advanced += amount
	l.lent += amount
	l.assert(protocol.Reserve)
}

// spare is the account's credit that is left for dues and for refilling a device, or none if that is 0. It is below
// zero while a lowered limit or a repayment waits on escrow.
func (l *Ledger) spare(id protocol.AccountID) protocol.Amount {
	a := l.accounts.at(id)
	return l.balance(id) + a.setLimit - a.escrow - l.due(id) - l.withheld(id)
}

// household gathers what the policy needs to know of a device's account. The device must not be lost,
// or the account could have more members than a household has room for.
func (l *Ledger) household(id protocol.DeviceID, request protocol.Request) *household {
	return l.describe(new(household), id, request) // This is inlined, so the household stays on its caller's stack.
}

func (l *Ledger) describe(h *household, id protocol.DeviceID, request protocol.Request) *household {
	self := l.devices.at(id)
	a, main := l.accounts.at(self.account), l.mainOf(self.account)
	dues := l.duesOwed(self.account)
	free := l.spare(self.account) - dues
	*h = household{free: max(-mostFree, min(free, mostFree)), ordinary: max(ordinaryLimits*a.setLimit, smallEarnings), peak: request.Peak, fetch: request.Fetch, size: 1}
	h.dues = min(dues, mostFree)
	h.members[0] = member{self.demand, self.escrow, l.capLeft(self), id == main}
	for n, d := range l.devicesOf(self.account) {
		// Another device gets no share if it has surrendered its grant, unless this device has too, in which case all are
		// starting afresh. Nor does one that has stayed away past its claim window.
		aside := d.resting && !self.resting || d.granted > 0 && l.now >= l.claimable(d)
		if code := l.refusal(d); n != id && (code == protocol.OK || code == protocol.Held) && !aside {
			h.members[h.size] = member{d.demand, d.escrow, l.capLeft(d), n == main}
			h.size++
		}
	}
	return h
}

// mainOf returns an account's main device: the one that the member named, or else its oldest in use.
func (s *state) mainOf(id protocol.AccountID) protocol.DeviceID {
	return s.accounts.at(id).mainAmong(s.devices.at)
}

func (a *account) mainAmong(lookUp func(protocol.DeviceID) *device) (main protocol.DeviceID) {
	for n := a.newest; n != 0 && (main == 0 || main != a.main); n = lookUp(n).older {
		if d := lookUp(n); !d.lost && d.barredAt == 0 && !d.receiveOnly {
			main = n
		}
	}
	return main
}
