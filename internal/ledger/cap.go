package ledger

import (
	"math"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// A cap bounds what a device can pay in any 24 hours, whoever holds it. No refill takes its escrow above the cap
// less the spends confirmed in the last day. That is enough: at the last refill of any day, each payment of that
// day was either confirmed already or still to come out of the escrow.

const (
	capPeriod = protocol.Period(24 * time.Hour / time.Millisecond)
	// Spends are added up in slots, each of which counts until a day after its last.
	capSlot = capPeriod / 6
)

// A spendSlot is what a device spent in one slot of time. A device's slots form a list, newest first, which loses
// those that have run out when it next spends. They are kept with no cap too, since one may be set at any time.
type spendSlot struct {
	amount  protocol.Amount
	until   protocol.Time // or undatedSlot
	earlier uint32        // into state.recent, or 0
}

// undatedSlot is the end of a slot that dateSpends has yet to date.
const undatedSlot protocol.Time = math.MaxInt64

// capLeft is the most escrow that a device's cap allows it now.
func (s *state) capLeft(d *device) protocol.Amount {
	if d.cap == protocol.MaxAmount {
		return d.cap
	}
	left := d.cap
	for row := d.recent; row != 0 && s.now < s.recent.at(row).until; row = s.recent.at(row).earlier {
		left -= s.recent.at(row).amount
	}
	return max(0, left)
}

func (l *Ledger) countAgainstCap(d *device, paid protocol.Amount) {
	if paid == 0 {
		return
	}
	if d.recent == 0 {
		d.recent = l.newSlot(spendSlot{})
	}
	newest := l.recent.edit(d.recent)
	if newest.until != undatedSlot {
		if l.now < newest.until {
			newest.earlier = l.newSlot(*newest)
		}
		newest.amount, newest.until = 0, undatedSlot
		l.undatedSpends = append(l.undatedSpends, d.recent)
	}
	newest.amount = min(newest.amount+paid, protocol.MaxAmount)
}

// dateSpends starts the 24 hours for which the spends confirmed since time last moved count against a cap. Their
// own block's time can be stale, and by that the 24 hours might be over already.
func (l *Ledger) dateSpends() {
	for _, row := range l.undatedSpends {
		slot := l.recent.edit(row)
		slot.until = l.now.Add(capPeriod)
		if last := l.recent.at(slot.earlier); last.until/protocol.Time(capSlot) == slot.until/protocol.Time(capSlot) {
			slot.amount = min(slot.amount+last.amount, protocol.MaxAmount)
			l.freeSlotAfter(row)
		}
		for next := slot.earlier; next != 0; next = l.recent.at(row).earlier {
			if l.now < l.recent.at(next).until {
				row = next
			} else {
				l.freeSlotAfter(row)
			}
		}
	}
	l.undatedSpends = l.undatedSpends[:0]
}

func (s *state) newSlot(slot spendSlot) uint32 {
	row := s.freeSlot
	if row == 0 {
		return s.recent.add(slot)
	}
	s.freeSlot = s.recent.at(row).earlier
	*s.recent.edit(row) = slot
	return row
}

func (s *state) freeSlotAfter(row uint32) {
	freed := s.recent.at(row).earlier
	s.recent.edit(row).earlier = s.recent.at(freed).earlier
	*s.recent.edit(freed), s.freeSlot = spendSlot{earlier: s.freeSlot}, freed
}
