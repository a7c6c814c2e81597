package ledger

import (
	"math/bits"

	"ferrowmere.coop/tallyline/protocol"
)

// This file divides an account's credit by its devices' demands. It is only arithmetic, because it
// must replay for ever: guessing what a device will spend is the device's business (device/habits.go).
// Safety does not rest on it: the ledger asserts that no more than free credit was granted.

const (
	// keptFreePercent of the credit goes to no device unasked, so that a new one can pay at once.
	keptFreePercent = 15
	// Credit beyond this many limits is large earnings, of which one part in earningsCarried is shared out.
	// A device that spends has its share of all of them, up to peaksCarried times its peak.
	ordinaryLimits, earningsCarried, peaksCarried = 4, 4, 8
	// smallEarnings are not large even for an account with no limit.
	smallEarnings = 50_00
	// The reserve lends to a device that cannot otherwise have this many times its peak.
	peaksLent = 3
	// A device is asked to give back once it is over its target by one part in tolerance of the credit.
	tolerance = 20

	// mostFree is as much as a household can use, and keeps its sums in range.
	mostFree = protocol.MaxDevices * protocol.MaxAmount
)

// firstDemand stands for a device's own until it has asked.
var firstDemand = protocol.Demand{AsMain: 900, AsOther: 700}

// A household is the devices that share an account's credit. The first member is the one that is syncing.
type household struct {
	// free is below zero while a lowered limit, a repayment or dues wait on escrow.
	free, dues protocol.Amount
	// ordinary is how much credit is not large earnings, and the others are from the syncing device's Request.
	ordinary, peak, fetch protocol.Amount
	members               [protocol.MaxDevices]member
	size                  int
}

type member struct {
	protocol.Demand
	escrow, cap protocol.Amount
	main        bool
}

func (m member) share() protocol.Amount {
	if m.main {
		return protocol.Amount(m.AsMain)
	}
	return protocol.Amount(m.AsOther)
}

// credit is all that the household has to divide.
func (h *household) credit() protocol.Amount {
	credit := h.free
	for _, m := range h.members[:h.size] {
		credit += m.escrow
	}
	return max(credit, 0)
}

func keptFree(credit protocol.Amount) protocol.Amount { return part(credit, keptFreePercent, 100) }

// target is what the syncing device should carry. What members have asked for comes first, then
// what is kept free, then the devices' needs, and last their shares.
func (h *household) target() protocol.Amount {
	if self := h.members[0]; self.Set() {
		return min(self.Want, self.cap)
	}
	credit := h.credit()
	room, shares := credit-keptFree(credit), protocol.Amount(0)
	for _, m := range h.members[:h.size] {
		if room = max(0, room-min(m.Want, m.cap)); !m.Set() {
			shares += m.share()
		}
	}
	shares = max(shares, protocol.WholeShare)
	ordinary := min(credit, h.ordinary+(credit-h.ordinary)/earningsCarried)
	ordinary = min(room, ordinary-keptFree(ordinary))

	var need, extra, needs, extras protocol.Amount
	for i := h.size - 1; i >= 0; i-- { // so as to end with the syncing device's
		if m := h.members[i]; !m.Set() {
			need = min(max(m.Need, credit/100, 1), m.cap)
			share := part(ordinary, m.share(), shares)
			if i == 0 {
				share = max(share, min(part(room, m.share(), shares), peaksCarried*h.peak))
			}
			extra = max(0, min(share, m.cap)-need)
			needs, extras = needs+need, extras+extra
		}
	}
	if needs > room {
		return max(part(room, need, needs), min(need, 1))
	}
	return need + part(extra, min(room-needs, extras), max(extras, 1))
}

// part returns total*a/b, rounded down, for a <= b.
func part(total, a, b protocol.Amount) protocol.Amount {
	hi, lo := bits.Mul64(uint64(total), uint64(a))
	q, _ := bits.Div64(hi, lo, uint64(b))
	return protocol.Amount(q)
}

// borrows reports whether the syncing device needs an advance of the given amount. It does if a payment fits only
// with the advance, or if the account's credit is less than the device asks for: what its member has set, or else
// a few times its peak, and for the main device at least the advance itself. It never does if dues or a lowered
// limit would take all of it.
func (h *household) borrows(amount protocol.Amount) bool {
	if h.free+amount <= 0 {
		return false
	}
	self := h.members[0]
	asks := self.Want
	if !self.Set() {
		asks = max(peaksLent*h.peak, 1)
	}
	if !self.Set() && self.main {
		asks = max(asks, amount)
	}
	return min(asks, self.cap) > self.escrow+h.free || h.fetches(h.free+amount) && !h.fetches(h.free)
}

// fetches reports whether some free credit would give the syncing device all that it lacks for a payment.
// It gets none otherwise, so that a payment which cannot be made moves no credit.
func (h *household) fetches(free protocol.Amount) bool {
	self := h.members[0]
	return self.escrow < h.fetch && h.fetch <= min(self.escrow+free, self.cap)
}

// refill is what to add to the syncing device's grant.
func (h *household) refill() protocol.Amount {
	escrow := h.members[0].escrow
	more := max(0, min(h.target()-escrow, h.available()))
	if h.fetches(h.free) {
		return max(more, h.fetch-escrow)
	}
	return more
}

// available is the free credit that the syncing device may take. It may dip into the part that is kept free in
// three cases: its member has asked for an amount, it is a new main device while the former one still carries the
// credit, or it is running out. A device that is then over its target gives the excess back at its next sync.
func (h *household) available() protocol.Amount {
	self := h.members[0]
	all := self.Want > 0
	for _, m := range h.members[1:h.size] {
		all = all || self.main && m.escrow > max(2*self.escrow, h.credit()/3)
	}
	if all {
		return h.free
	}
	var least protocol.Amount
	if self.Need > 0 {
		least = max(self.Need/4, h.target()/2) - self.escrow
	}
	if self.escrow == 0 {
		least = max(least, (h.free+3)/4)
	}
	return max(h.free-keptFree(h.credit()), min(least, h.free))
}

// whyLess says why the syncing device should keep less than it has.
func (h *household) whyLess(keep protocol.Amount) protocol.Reason {
	switch self := h.members[0]; {
	case keep == self.escrow:
		return protocol.NoReason
	case keep == self.cap:
		return protocol.ForCap
	case self.Set() && keep == self.Want:
		return protocol.ForCarry
	case !self.Set() && h.size > 1:
		return protocol.ForOthers
	}
	return protocol.ForCredit
}

// keep is what the syncing device should keep of its grant. Giving credit back costs another request, so a small
// excess is tolerated, unless it comes out of the part that is kept free. Dues must never come out of a grant, so
// an account in arrears asks only for what a lowered limit or a repayment lacks: dues would take any more.
// That much is asked even of a device whose member has set what it carries. A device that fetches follows
// this advice only if it is above its cap, and is about to pay, so it is asked for no more than the cap needs.
func (h *household) keep() protocol.Amount {
	self, credit, target := h.members[0], h.credit(), h.target()
	backed := h.backed()
	switch {
	case h.fetch > 0 && self.escrow > self.cap:
		return self.cap
	case self.Set():
		return min(self.escrow, target, backed)
	case h.dues > 0 && h.free < 0:
		return min(self.escrow, self.cap, max(target, backed))
	case self.escrow-target > credit/tolerance, h.free < keptFree(credit):
		return min(self.escrow, target)
	}
	return min(self.escrow, self.cap)
}

// backed is the most escrow that the account's limit allows the syncing device.
func (h *household) backed() protocol.Amount { return max(0, h.members[0].escrow+h.free+h.dues) }
