package ledger

import (
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// An accepted loss may have taken the grant that a device paid from, and a lost device cannot win it back. No grant
// then bounds what its key signs, and the ledger cannot tell which side of a fork is a thief's. So the stewards name
// each sale that they honour, by the hash that its payee's till shows. The account pays those very entries, once the
// device's signature on them is shown, and no other.

// namedSales are the entries after a device's tip that the stewards have honoured.
type namedSales struct {
	hashes []protocol.ShortHash // shared with snapshots, and never changed
	amount protocol.Amount      // the most that they may add up to, since a hash does not show what a payee claims
}

func (s *state) namedOf(d *device) namedSales { return s.waits.at(d.waitingRow).named }

// honourNamed takes the place of any earlier order that named sales. What a barred device owes may be the thief's side
// of the fork, and so bounds nothing.
func (l *Ledger) honourNamed(a allowedAction) protocol.Code {
	d := l.devices.at(a.Device)
	if !d.lost || l.lossEpoch() == 0 || d.barredAt == 0 && a.Amount > d.owed.at(l.now) {
		return protocol.NotOwed
	}
	l.editWaits(l.editDevice(a.Device)).named = namedSales{a.Sales, a.Amount}
	return protocol.OK
}

// lossEpoch is the epoch that the last accepted loss began, or 0.
func (l *Ledger) lossEpoch() uint32 { return l.markOf(lossSetting.of()).at.Epoch }

// isNamed reports whether a segment goes on from the tip's number with named sales, and with nothing else.
func (s *state) isNamed(d *device, run *protocol.Segment) bool {
	named := s.namedOf(d)
	if run.First > d.tip+1 || run.Last() <= d.tip || run.Last()-d.tip > uint64(len(named.hashes)) {
		return false
	}
	for seq, e := range run.All() {
		if seq <= d.tip {
			continue
		}
		if named.amount -= e.Amount; named.amount < 0 || e.ShortHash() != named.hashes[seq-d.tip-1] {
			return false
		}
	}
	return true
}

// dropNamed forgets the names at the numbers that a run is taking. Another entry that takes one, as the device's
// escrow allows, leaves the amount for the rest.
func (l *Ledger) dropNamed(d *device, run *protocol.Segment) {
	named := l.namedOf(d)
	if len(named.hashes) == 0 {
		return
	}
	for _, e := range run.All() {
		if e.ShortHash() == named.hashes[0] {
			named.amount -= e.Amount
		}
		if named.hashes = named.hashes[1:]; len(named.hashes) == 0 || named.amount <= 0 {
			l.editWaits(d).named = namedSales{}
			return
		}
	}
	l.editWaits(d).named = namedSales{slices.Clone(named.hashes), named.amount}
}
