package ledger

import (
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

// recentSpends is what a device has spent lately. It is kept with no cap too, since one may be set at any time.
type recentSpends struct {
	undated protocol.Amount // see dateSpends
	slots   [capPeriod/capSlot + 1]spendSlot
}

type spendSlot struct {
	amount protocol.Amount
	until  protocol.Time
}

// capLeft is the most escrow that a device's cap allows it now.
func (s *state) capLeft(d *device) protocol.Amount {
	if d.cap == protocol.MaxAmount {
		return d.cap
	}
	r := s.recent.at(d.recent)
	left := d.cap - r.undated
	for _, slot := range r.slots {
		if s.now < slot.until {
			left -= slot.amount
		}
	}
	return max(0, left)
}

func (l *Ledger) countAgainstCap(d *device, paid protocol.Amount) {
	if paid == 0 {
		return
	}
	if d.recent == 0 {
		d.recent = l.recent.add(recentSpends{})
	}
	r := l.recent.edit(d.recent)
	if r.undated == 0 {
		l.undatedSpends = append(l.undatedSpends, d.recent)
	}
	r.undated = min(r.undated+paid, protocol.MaxAmount)
}

// dateSpends starts the 24 hours for which the spends confirmed since time last moved count against a cap. Their
// own block's time can be stale, and by that the 24 hours might be over already.
func (l *Ledger) dateSpends() {
	for _, row := range l.undatedSpends {
		r := l.recent.edit(row)
		slot := &r.slots[uint64(l.now)/uint64(capSlot)%uint64(len(r.slots))]
		if l.now >= slot.until {
			slot.amount = 0
		}
		slot.amount, slot.until = min(slot.amount+r.undated, protocol.MaxAmount), l.now.Add(capPeriod)
		r.undated = 0
	}
	l.undatedSpends = l.undatedSpends[:0]
}
