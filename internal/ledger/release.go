package ledger

import "ferrowmere.coop/tallyline/protocol"

// A device releases credit by a field of its sync, not by an entry of its log. The device may be a restored backup
// without knowing it, while the original has paid someone from the same grant. So a release frees the credit but
// cancels no payment: however late it comes, a spend within the grant is paid from whatever the account has free.
//
// The ledger cannot tell such a spend from one that a thief has just signed. So an order that would keep the key from
// winning that credit by a sync also keeps it from drawing it in this way, and the spend waits until it is honoured.
// A device that knows it is a copy says so. It cannot speak for its original, so its grant stays honoured, as a lost
// device's escrow does.

// A backing is an amount that a device's spends after its tip may add up to, until a time.
type backing struct {
	amount protocol.Amount
	until  protocol.Time
}

func (b backing) at(now protocol.Time) protocol.Amount {
	if now >= b.until {
		return 0
	}
	return b.amount
}

// payable is what the device's spends after its tip may add up to: its escrow, or a larger grant that it released.
func (d *device) payable() protocol.Amount { return max(d.escrow, d.released) }

// allowed is how much of payable no order keeps from the device's key.
func (s *state) allowed(d *device) protocol.Amount {
	if a := s.accounts.at(d.account); d.lost || a.paused || a.suspended {
		return max(d.escrow, d.honoured)
	}
	return max(d.escrow, d.honoured, min(d.payable(), s.capLeft(d)))
}

// givenBack is the most that the device's key could draw beyond its escrow, were a pause or a cap lifted.
func (d *device) givenBack() protocol.Amount {
	if d.lost {
		return max(0, d.honoured-d.escrow)
	}
	return d.payable() - d.escrow
}

// coverable is how much of allowed the account has the credit for.
func (s *state) coverable(d *device) protocol.Amount {
	a, balance := s.accounts.at(d.account), s.balance(d.account)
	free := balance + a.drainedLimit(balance) - a.escrow // income may have made room for a lowered limit to take hold
	return min(s.allowed(d), d.escrow+free)
}

// releases reports whether a sync's Release would change anything, once its segment is confirmed.
func (d *device) releases(s *protocol.Sync) bool {
	r, known := d.releaseAtTip(s)
	return known && r.Through > 0 && r.Through >= d.granted &&
		(r.Keep < d.escrow || !d.lost && (r.Through > d.request || r.Keep == 0 && !r.Stays && !d.resting))
}

// releaseAtTip returns a sync's Release with its Keep counted from the device's tip, if the ledger can tell that.
func (d *device) releaseAtTip(s *protocol.Sync) (r protocol.Release, known bool) {
	if r = s.Request.Release; !d.isOvertaken(s.Request, s.Segment.Last()) {
		return r, s.Segment.Last() == d.tip
	}
	r.Keep -= protocol.Amount((d.used - s.Request.Used) & maxMeter)
	r.Stays = true // It has paid since.
	return r, r.Keep >= 0
}

func (l *Ledger) release(id protocol.DeviceID, s *protocol.Sync) {
	d := l.editDevice(id)
	r, _ := d.releaseAtTip(s)
	d.request, d.resting = max(d.request, r.Through), r.Keep == 0 && !r.Stays // so a request still on its way wins nothing
	if freed := d.escrow - r.Keep; freed > 0 {
		if d.released = d.payable(); r.Copy {
			d.honoured = max(d.honoured, d.escrow)
		}
		l.addEscrow(d, -freed)
		if a := l.accounts.at(d.account); a.closed { // before the limit falls, or an unspent advance could never be repaid
			l.repay(d.account, min(a.advanced, freed))
		}
	}
}

// honour lets a device's waiting spends be paid, up to an amount, whatever else was ordered. Their places in the log
// are fixed, so no other spend can take the money.
//
// The order names the first of them, so it counts once: until that spend is paid it asks for the same again, and
// afterwards it does nothing. Only the device's last order is remembered, and only to word the answer.
func (l *Ledger) honour(a allowedAction) protocol.Result {
	_, terms, _ := a.Identity()
	last := honourSetting.of(uint32(a.Account), uint32(a.Device))
	switch d := l.devices.at(a.Device); {
	case a.First <= d.tip && l.markOf(last).terms == terms:
		return protocol.Result{Code: protocol.Repeated}
	case a.First != d.tip+1 || a.Amount == 0 || a.Amount > l.honourable(d, a.byStewards):
		return protocol.Result{Code: protocol.NotOwed}
	case a.Amount < d.honoured: // It may be meant as a correction, and would correct nothing.
		return protocol.Result{Code: protocol.NotOwed}
	}
	l.editDevice(a.Device).honoured = a.Amount
	l.mark(last).terms = terms
	return protocol.Result{}
}

// honourable is how much of a device's waiting spends can be honoured: what is within a grant that it released.
// After an accepted loss, version 1 of the rules let the stewards honour all that waited at a lost device, which could be a thief's.
func (l *Ledger) honourable(d *device, byStewards bool) protocol.Amount {
	if l.Rules() < 2 && byStewards && d.lost && d.barredAt == 0 && l.markOf(lossSetting.of()).at.Epoch > 0 {
		return d.owed.at(l.now)
	}
	return min(d.owed.at(l.now), d.payable())
}

// addEscrow changes the escrow of a device and of its account. d must come from editDevice.
func (l *Ledger) addEscrow(d *device, amount protocol.Amount) {
	d.escrow += amount
	l.editAccount(d.account).escrow += amount
}

// withheld is the free credit that an account's waiting spends need, which comes before any grant. A lost device's
// count only once they are honoured, or whoever has its key could tie up the account's credit for good.
func (s *state) withheld(account protocol.AccountID) (sum protocol.Amount) {
	for _, d := range s.devicesOf(account) {
		sum += max(0, min(d.owed.at(s.now)-d.escrow, d.givenBack()))
	}
	return min(sum, mostFree)
}
