package ledger

import (
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// A spend waits if its device kept to the grant that it was shown, and yet the ledger cannot pay it: a copy of the
// device gave that grant back, or a rollback lost it. Waiting spends are part of their device's one log. The ledger
// remembers the head after each, so any other entry in their place is a fork, and the stewards see what is owed.

// maxPinned bounds that memory. It is as far past the tip as a receipt can reach.
const maxPinned = protocol.MaxTailEntries + 1

// A pin is enough of a head that not even its signer can find another with the same.
type pin [20]byte

// pinsOf returns those of the entries after a device's tip. The slice is shared with snapshots, and never changed.
func (s *state) pinsOf(d *device) []pin { return *s.pins.at(d.pins) }

// lastKnown is the number of a device's last entry that is confirmed or pinned.
func (s *state) lastKnown(d *device) uint64 { return d.tip + uint64(len(s.pinsOf(d))) }

// leavesPins reports whether a segment differs from the waiting spends, where the two overlap.
func (s *state) leavesPins(d *device, v *protocol.Verified) bool {
	seq := min(v.Segment.Last(), s.lastKnown(d))
	if seq <= d.tip || seq+1 < v.Segment.First {
		return false
	}
	head := headAt(v.Segment, seq, v.Head)
	return pin(head[:]) != s.pinsOf(d)[seq-d.tip-1]
}

// afterWaiting returns a device's row as it would be once its waiting spends are shown. Each showing keeps them owed
// for another claim window, and keeps the grant that they draw on open if it still is. Most showings change
// nothing, so that a replay takes no room in the archive.
func (s *state) afterWaiting(v *protocol.Verified) device {
	d := *s.devices.at(v.Device)
	moves := beyondTip(v, &d)
	moves = moves[:min(len(moves), maxPinned)]
	soon, until := s.now.Add(s.charter.ClaimWindow/2), s.now.Add(s.charter.ClaimWindow)
	if inTime := sum(withinGrant(moves, d.payable(s.now))); inTime > d.payable(soon) {
		d.released.add(backing{inTime, until}, s.now)
	}
	if owed := min(sum(moves), protocol.MaxAmount); owed > d.owed.at(soon) {
		d.owed = backing{max(owed, d.owed.at(s.now)), until}
	}
	return d
}

// owesMore reports whether wait would change anything.
func (s *state) owesMore(v *protocol.Verified) bool {
	d := s.devices.at(v.Device)
	return s.afterWaiting(v) != *d || s.addsPins(d, v.Segment)
}

// wait notes the spends of a command that are beyond its device's tip.
func (l *Ledger) wait(v *protocol.Verified) (changed bool) {
	if !l.owesMore(v) {
		return false
	}
	d := l.editDevice(v.Device)
	if *d = l.afterWaiting(v); l.addsPins(d, v.Segment) {
		l.setPins(d, v.Segment)
	}
	return true
}

// addsPins reports whether a segment that reaches the tip has more to be remembered.
func (s *state) addsPins(d *device, run *protocol.Segment) bool {
	return min(run.Last(), d.tip+maxPinned) > s.lastKnown(d)
}

// setPins takes a row from editDevice, and a segment that reaches its tip.
func (l *Ledger) setPins(d *device, run *protocol.Segment) {
	pins, head := make([]pin, 0, min(run.Last()-d.tip, maxPinned)), run.Prev
	for seq, e := range run.All() {
		if head = protocol.Chain(head, &e); seq > d.tip && len(pins) < maxPinned {
			pins = append(pins, pin(head[:]))
		}
	}
	if d.pins == 0 {
		d.pins = l.pins.add(nil)
	}
	*l.pins.edit(d.pins) = pins
	if d.barredAt == 0 {
		d.pinnedAt = l.height
	}
}

// dropPins forgets the first n, which are being confirmed.
func (l *Ledger) dropPins(d *device, n int) {
	if pins := l.pinsOf(d); len(pins) > 0 {
		*l.pins.edit(d.pins) = slices.Clone(pins[min(n, len(pins)):])
	}
}

// PinnedAt returns the height of the block with a command that holds a device's waiting spends, or 0.
// It no longer changes once the device is barred, as that command may be half of the proof.
func (l *Ledger) PinnedAt(id protocol.DeviceID) uint64 { return l.devices.at(id).pinnedAt }
