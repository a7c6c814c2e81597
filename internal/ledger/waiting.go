package ledger

import (
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// A spend waits if its device kept within the grant that it was shown, and yet the ledger cannot pay it, because a
// copy of the device gave that grant back or the grant was rolled back. Waiting spends keep their places in the
// device's log. The ledger remembers the head after each, so any other entry in its place is a fork, and the
// stewards see what is owed.

// maxWaiting bounds the heads that are remembered for a device. It is as far past the tip as one hand-in can reach.
const maxWaiting = protocol.MaxTailEntries + 1

// A waitingHead is the start of the head after a waiting spend. It is long enough that even the signer cannot find
// a collision.
type waitingHead [20]byte

// waitingHeadsOf returns the heads of the waiting spends after a device's tip. The slice is shared with snapshots,
// and never changed.
func (s *state) waitingHeadsOf(d *device) []waitingHead { return *s.waitingHeads.at(d.waitingRow) }

// lastKnown is the number of a device's last entry that is confirmed or waiting.
func (s *state) lastKnown(d *device) uint64 { return d.tip + uint64(len(s.waitingHeadsOf(d))) }

// contradictsWaiting reports whether a segment differs from the waiting spends, where the two overlap.
func (s *state) contradictsWaiting(d *device, v *protocol.Verified) bool {
	seq := min(v.Segment.Last(), s.lastKnown(d))
	if seq <= d.tip || seq+1 < v.Segment.First {
		return false
	}
	head := v.HeadAt(seq)
	return waitingHead(head[:]) != s.waitingHeadsOf(d)[seq-d.tip-1]
}

// afterWaiting returns a device's row as it would be once a command has shown its waiting spends. They stay owed
// for another claim window. That deadline moves only
// when less than half of a window is left, so most replays change nothing and take no room in the archive.
func (s *state) afterWaiting(v *protocol.Verified) device {
	d := *s.devices.at(v.Device)
	moves := beyondTip(v, &d)
	moves = moves[:min(len(moves), maxWaiting)]
	window := s.periodsOf(&d).ClaimWindow
	soon, until := s.now.Add(window/2), s.now.Add(window)
	if owed := min(sum(moves), protocol.MaxAmount); owed > d.owed.at(soon) {
		d.owed = backing{max(owed, d.owed.at(s.now)), until}
	}
	return d
}

// owesMore reports whether wait would change anything.
func (s *state) owesMore(v *protocol.Verified) bool {
	d := s.devices.at(v.Device)
	return s.afterWaiting(v) != *d || s.addsWaiting(d, v.Segment)
}

// wait notes the spends of a command that are beyond its device's tip.
func (l *Ledger) wait(v *protocol.Verified) (changed bool) {
	if !l.owesMore(v) {
		return false
	}
	d := l.editDevice(v.Device)
	if *d = l.afterWaiting(v); l.addsWaiting(d, v.Segment) {
		l.setWaiting(d, v.Segment)
	}
	return true
}

// addsWaiting reports whether a segment that reaches the tip has waiting spends that the ledger does not yet
// remember.
func (s *state) addsWaiting(d *device, run *protocol.Segment) bool {
	return min(run.Last(), d.tip+maxWaiting) > s.lastKnown(d)
}

// setWaiting remembers the heads of a segment's entries beyond the tip, which the segment must reach. d must come
// from editDevice.
func (l *Ledger) setWaiting(d *device, run *protocol.Segment) {
	heads, head := make([]waitingHead, 0, min(run.Last()-d.tip, maxWaiting)), run.Prev
	for seq, e := range run.All() {
		if head = protocol.Chain(head, &e); seq > d.tip && len(heads) < maxWaiting {
			heads = append(heads, waitingHead(head[:]))
		}
	}
	if d.waitingRow == 0 {
		d.waitingRow = l.waitingHeads.add(nil)
	}
	*l.waitingHeads.edit(d.waitingRow) = heads
	if d.barredAt == 0 {
		d.waitingAt = l.height
	}
}

// dropWaiting forgets the first n waiting spends, which are being confirmed.
func (l *Ledger) dropWaiting(d *device, n int) {
	if heads := l.waitingHeadsOf(d); len(heads) > 0 {
		*l.waitingHeads.edit(d.waitingRow) = slices.Clone(heads[min(n, len(heads)):])
	}
}

// WaitingAt returns the height of the block with a command that holds a device's waiting spends, or 0.
// It no longer changes once the device is barred, as that command may be half of the proof.
func (l *Ledger) WaitingAt(id protocol.DeviceID) uint64 { return l.devices.at(id).waitingAt }
