package ledger

import (
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// A device releases credit by a field of its sync, not by an entry of its log. The device may be a restored backup
// without knowing it, while the original has paid someone from the same grant. So a release frees the credit but
// cancels no payment: until the grant's claim window ends, a spend within the grant is paid from whatever the
// account has free, and no order stops that. After that the ledger forgets the grant.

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

// released holds the grants that a device has given back and whose claim windows are still open, the older first.
// Each amount counts from the device's tip and includes its escrow, so a refill changes neither.
type released [2]backing

// add notes a released grant. A new release never extends the older grant's deadline, so however many follow, no
// grant stays open for more than twice its own time.
func (r *released) add(grant backing, now protocol.Time) {
	switch {
	case now < r[0].until:
		r[1] = backing{max(r[1].amount, grant.amount), max(r[1].until, grant.until)}
	case now < r[1].until:
		*r = released{r[1], grant}
	default:
		*r = released{grant}
	}
}

// payable is what the device's spends after its tip may add up to: its escrow, or a larger grant that it released.
func (d *device) payable(now protocol.Time) protocol.Amount {
	return max(d.escrow, d.released[0].at(now), d.released[1].at(now))
}

// coverable is how much of payable the account has the credit for.
func (s *state) coverable(d *device) protocol.Amount {
	a, balance := s.accounts.at(d.account), s.balance(d.account)
	free := balance + a.drainedLimit(balance) - a.escrow // income may have made room for a lowered limit to take hold
	return min(d.payable(s.now), d.escrow+free)
}

// releases reports whether a sync's Release would change anything, once its segment is confirmed.
func (d *device) releases(s *protocol.Sync) bool {
	r := s.Request.Release
	return r.Through > 0 && r.Through >= d.granted && s.Segment.Last() == d.tip &&
		(r.Keep < d.escrow || r.Through > d.request || r.Keep == 0 && !r.Stays && !d.resting)
}

func (l *Ledger) release(id protocol.DeviceID, r protocol.Release) {
	d := l.editDevice(id)
	d.request, d.resting = max(d.request, r.Through), r.Keep == 0 && !r.Stays // so a request still on its way wins nothing
	if freed := d.escrow - r.Keep; freed > 0 {
		d.released.add(backing{d.escrow, max(l.claimable(d), l.now.Add(l.periodsOf(d).ClaimWindow))}, l.now)
		l.addEscrow(d, -freed)
		if a := l.accounts.at(d.account); a.closed { // before the limit falls, or an unspent advance could never be repaid
			l.repay(d.account, min(a.advanced, freed))
		}
	}
}

// addEscrow changes the escrow of a device and of its account. d must come from editDevice.
func (l *Ledger) addEscrow(d *device, amount protocol.Amount) {
	d.escrow += amount
	l.editAccount(d.account).escrow += amount
}

// withheld is the free credit that a device may not be granted, because of what its account's devices have released.
//
// It has two parts. Waiting spends are paid before anything is granted. And tills accept a released grant, from a
// copy of its device, until it expires. So the credit is freed at once for only MaxDevices-1 other devices, and a
// cheat gains nothing by adding and retiring more.
func (s *state) withheld(account protocol.AccountID, id protocol.DeviceID) (sum protocol.Amount) {
	unexpired := make([]protocol.Amount, 0, protocol.MaxDevices)
	// A released grant is remembered until its claim window ends. It may be any epoch's, so the shortest window dates its expiry.
	window := s.present().ClaimWindow
	for epoch := range s.epoch {
		window = min(window, s.bylaws[epoch].ClaimWindow)
	}
	for n, d := range s.devicesOf(account) {
		sum += max(0, min(d.owed.at(s.now), d.payable(s.now))-d.escrow)
		if shown := d.payable(s.now.Add(window)) - d.escrow; n != id && shown > 0 {
			unexpired = append(unexpired, shown)
		}
	}
	slices.Sort(unexpired)
	for _, shown := range unexpired[:max(0, len(unexpired)-(protocol.MaxDevices-1))] {
		sum = min(sum+shown, mostFree)
	}
	return sum
}
