package ledger

import (
	"math/bits"

	"ferrowmere.coop/tallyline/protocol"
)

// This file sizes grants. Safety does not rest on it: whatever it says, the
// ledger asserts that no more than free credit was granted. Its aim is that few
// payments are refused which the account could afford; journal/grant-sizing.md
// has the measurements behind its constants.

// A household is the devices that share an account's credit. The first member
// is the one that is syncing.
type household struct {
	// free is below zero while a lowered limit or a repayment waits on escrow.
	free protocol.Amount
	want protocol.Amount
	// drain is what the others spend between two syncs of the first.
	drain   protocol.Amount
	members [protocol.MaxDevices]member
	size    int
}

type member struct{ escrow, demand, cap protocol.Amount }

const (
	// mostFree is as much as a household can use, and keeps its sums in range.
	mostFree = protocol.MaxDevices * protocol.MaxAmount
	// headroom is how many times its demand a device needs, to be sure.
	headroom = 3
	// A device learns at one sync what to give back at the next, so it must look
	// this many of its siblings' drains ahead.
	foresight = 2
	// One part in slack of the credit that no device needs is left free, for
	// whichever turns out to need it.
	slack = 8
)

// follow updates an estimate of what is spent between a device's syncs. It
// rises at once and falls slowly, since a refusal costs more than idle credit.
func follow(estimate, latest protocol.Amount) protocol.Amount {
	return min(max(latest, estimate-(estimate+3)/4), protocol.MaxAmount)
}

// asks is what the syncing device must have to get by.
func (h *household) asks() protocol.Amount {
	self := h.members[0]
	return min(max(h.want, headroom*self.demand, 1), self.cap)
}

// shares divides the account's credit: first by need, and then evenly what will
// be over once the siblings have spent for a while.
func (h *household) shares() (shares [protocol.MaxDevices]protocol.Amount) {
	members, n := h.members[:h.size], protocol.Amount(h.size)
	pool := h.free
	for _, m := range members {
		pool += m.escrow
	}
	pool = max(pool, 0)

	var needs protocol.Amount
	for i, m := range members {
		// Even an idle device needs something.
		shares[i] = min(max(min(headroom*m.demand, pool), pool/(4*n), 1), m.cap)
		needs += shares[i]
	}
	spare := max(0, pool-needs-foresight*h.drain)
	if n > 1 {
		spare -= spare / slack
	}
	for i, m := range members {
		if needs > pool {
			shares[i] = part(pool, shares[i], needs)
		} else {
			shares[i] = min(shares[i]+spare/n, m.cap)
		}
	}
	shares[0] = min(max(shares[0], h.want), h.members[0].cap)
	return shares
}

// part returns total*a/b, rounded up, for a <= b.
func part(total, a, b protocol.Amount) protocol.Amount {
	hi, lo := bits.Mul64(uint64(total), uint64(a))
	q, r := bits.Div64(hi, lo, uint64(b))
	return protocol.Amount(q + min(r, 1))
}

// refill is what to add to the syncing device's grant.
func (h *household) refill() protocol.Amount {
	return max(0, min(h.shares()[0]-h.members[0].escrow, h.free))
}

// keep is what the syncing device should keep of its grant: all of it, unless
// free credit cannot keep its siblings at their shares. short says that one
// of them is likely to refuse payments for it.
func (h *household) keep() (keep protocol.Amount, short bool) {
	self, shares := h.members[0], h.shares()
	lack := foresight*h.drain - h.free
	for i, m := range h.members[1:h.size] {
		share := shares[i+1]
		lack += max(0, share-m.escrow)
		short = short || m.escrow+h.free < min(share, max(headroom*m.demand, (share+3)/4))
	}
	keep = min(self.escrow, self.cap)
	if excess := min(keep-shares[0], lack); excess > keep/slack {
		keep -= excess
	}
	return keep, short && keep < self.escrow
}
