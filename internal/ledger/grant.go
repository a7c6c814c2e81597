package ledger

import (
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// restateFor is how long a copy of the request that won a grant passes for a retry.
// A later one may be a restored backup's, which must ask again to have the grant renewed.
const restateFor = protocol.Period(time.Hour / time.Millisecond)

// refill answers a request that was made when the device's log ended at last.
// fresh is false if the ledger has seen that request, or anything later.
func (l *Ledger) refill(id protocol.DeviceID, request protocol.Request, last uint64) (code protocol.Code, fresh bool) {
	d := l.devices.at(id)
	// A request that lacks a confirmed or waiting spend is a late one or a restored backup's. What it
	// won might be a grant that nobody can spend or surrender.
	current := last >= l.lastKnown(d)
	if fresh = current && request.Number > d.request; fresh {
		d = l.editDevice(id)
		d.request = request.Number
	}
	switch code := l.refusal(d); {
	case code != protocol.OK && (code != protocol.Held || !l.renewable(d)):
		return code, fresh
	case fresh && !l.meets(id, request): // a payment that cannot be made moves no credit
		return protocol.NoCredit, true
	case fresh:
		l.grant(id, request)
	case !current || request.Number != d.granted || code == protocol.Held || l.now > d.since.Add(restateFor):
		return protocol.StaleRequest, false
	}
	switch {
	case d.escrow > 0, d.demand == protocol.Demand{} && request.Fetch == 0:
		return protocol.OK, fresh
	case l.capLeft(d) == 0:
		return protocol.CapReached, fresh
	}
	return protocol.NoCredit, fresh
}

// meets reports whether a device can be given all that it fetches, if anything.
func (l *Ledger) meets(id protocol.DeviceID, request protocol.Request) bool {
	d := l.devices.at(id)
	if request.Fetch <= d.escrow {
		return true
	}
	h := l.household(id, request)
	return h.fetches(h.free + max(0, l.advanceable(d.account)))
}

// renewable reports whether a hold can simply be a grant again, now that its device
// has accounted for it. If not, the device must surrender it and start afresh:
// an advance may rest on it, or a lowered cap or limit is waiting for it. But a
// device whose waiting spends need all of its hold has nothing to surrender.
func (l *Ledger) renewable(d *device) bool {
	a := l.accounts.at(d.account)
	return d.owed.at(l.now) > d.escrow || a.advanced == 0 && d.escrow <= l.capLeft(d) && a.escrow <= *l.balances.at(d.account)+a.setLimit
}

// refusal says why a device gets neither a refill nor a renewal.
func (l *Ledger) refusal(d *device) protocol.Code {
	switch a := l.accounts.at(d.account); {
	case d.lost: // first, since a device that hears it stops
		return protocol.Lost
	case d.barredAt > 0:
		return protocol.Barred
	case d.receiveOnly:
		return protocol.ReceiveOnly
	case a.suspended:
		return protocol.Suspended
	case a.paused:
		return protocol.Paused
	case l.grantOf(d) >= held:
		return protocol.Held
	}
	return protocol.OK
}

// grant renews a device's grant, and adds to it what the policy gives.
func (l *Ledger) grant(id protocol.DeviceID, request protocol.Request) {
	d := l.editDevice(id)
	d.demand = request.Demand
	d.since = l.now // first, so that a hold which is being renewed is not lent against

	l.drainAndRepay(d.account)
	if amount := l.advanceable(d.account); amount > 0 && l.household(id, request).borrows(amount) {
		l.advance(d.account, amount)
	}
	more := l.household(id, request).refill()

	l.addEscrow(d, more)
	d.granted, d.resting = request.Number, false
	l.undated = append(l.undated, id)
}

// dateGrants starts the lifetime of the grants made since time last moved. A
// block's own time can be days old after an outage; the next block's is later
// than every request in it. So no device goes on paying from what the ledger
// already takes for a hold.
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

// due is the part of an account's advances that no hold covers any more.
func (l *Ledger) due(id protocol.AccountID) protocol.Amount {
	advanced := l.accounts.at(id).advanced
	if advanced == 0 {
		return 0
	}
	holds, _ := l.holds(id)
	return max(0, advanced-holds)
}

// drainAndRepay puts free credit to its first uses, ahead of any grant: a lowered
// limit takes hold, and what is due to the reserve is repaid.
func (l *Ledger) drainAndRepay(id protocol.AccountID) {
	l.drainLimit(id)
	if amount := min(l.due(id), l.free(id)); amount > 0 {
		l.lend(id, -amount)
		l.post(protocol.Posting{Account: id, Advance: -amount})
	}
}

func (l *Ledger) drainLimit(id protocol.AccountID) {
	a := l.accounts.at(id)
	if limit := a.drainedLimit(*l.balances.at(id)); limit != a.limit {
		l.limits += limit - a.limit
		l.editAccount(id).limit = limit
	}
}

// advanceable is what an account's long-absent devices hold, as far as its cap
// and the reserve allow it to be lent. The holds stay as they are: a device may
// yet return with all of its hold spent.
func (l *Ledger) advanceable(id protocol.AccountID) protocol.Amount {
	a := l.accounts.at(id)
	_, claimable := l.holds(id)
	return min(min(claimable, l.advanceCap(a))-a.advanced, l.lendable())
}

func (l *Ledger) advance(id protocol.AccountID, amount protocol.Amount) {
	l.lend(id, amount)
	l.post(protocol.Posting{Account: id, Advance: amount})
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

// household gathers what the policy needs to know of a device's account. The device must not be lost,
// or the account could have more members than a household has room for.
func (l *Ledger) household(id protocol.DeviceID, request protocol.Request) *household {
	self := l.devices.at(id)
	a, main := l.accounts.at(self.account), l.mainOf(self.account)
	free := *l.balances.at(self.account) + a.setLimit - a.escrow - l.due(self.account) - l.withheld(id)
	h := &household{free: max(-mostFree, min(free, mostFree)), ordinary: max(ordinaryLimits*a.setLimit, smallEarnings), peak: request.Peak, fetch: request.Fetch, size: 1}
	h.members[0] = member{self.demand, self.escrow, l.capLeft(self), id == main}
	for n, d := range l.devicesOf(self.account) {
		// A sibling that surrendered has stepped aside, unless this device did too: then all are
		// starting afresh. So has one that is away past its claim window.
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

// standing tells a device where it stands. It changes nothing.
func (l *Ledger) standing(id protocol.DeviceID, request protocol.Request) *protocol.Standing {
	d := l.devices.at(id)
	s := &protocol.Standing{
		Device: id, Account: d.account, Key: d.key, Name: *l.accountNames.at(d.account),
		Tip: d.tip, TipHead: protocol.ShortHead(d.head), Meter: d.used ^ d.mask(d.tip),
		Allowance: d.escrow, Granted: d.granted, Expires: l.expires(d),
		Request: d.request, Keep: d.escrow, Accounts: l.accounts.len, Lost: d.lost,
	}
	if request.Number > 0 && l.refusal(d) == protocol.OK {
		h := l.household(id, request)
		s.Keep = h.keep()
		s.Why = h.whyLess(s.Keep)
	}
	return s
}
