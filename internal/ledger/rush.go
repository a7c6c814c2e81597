package ledger

import "ferrowmere.coop/tallyline/protocol"

// A rush is a time when payers sync in great numbers, as after an outage. A device then believes a node that says
// it has no room for receipts. The ledger decides when there is a rush, so that no Byzantine node can start or end one.
const (
	// The pace counts the spends that syncs have lately confirmed, and halves in about a second.
	paceTick       = 100 // milliseconds
	paceDecayShift = 4
	// rushPace is reached at 2,500 spends a second: a hundred times an ordinary day, and a sixtieth of a regional outage.
	rushPace = 4000
	// maxPace has a rush end four seconds after its last sync.
	maxPace = 16 * rushPace
	// maxPaceStep keeps one long log from making a rush.
	maxPaceStep = 500
	// paceRest is how often an account counts. It takes ten together to keep up a false rush.
	paceRest = 2000 // milliseconds
)

// Rush reports whether payers are syncing in great numbers.
func (t *totals) Rush() bool { return t.pace >= rushPace }

// RushLasts reports whether there would still be a rush after a time with no syncs.
func (t *totals) RushLasts(quiet protocol.Period) bool {
	later := totals{now: t.now, pace: t.pace}
	later.slacken(t.now.Add(quiet))
	return later.Rush()
}

// countTowardsRush is called before a sync, and done after it. The sync's spends count only if it wins a grant,
// and its account has won none within paceRest. So one member cannot cause a rush, however often its devices sync.
func (l *Ledger) countTowardsRush(id protocol.DeviceID) (done func()) {
	before, rested := l.devices.at(id), true
	granted, tip := before.granted, before.tip
	for _, d := range l.devicesOf(before.account) {
		rested = rested && d.since.Add(paceRest) <= l.now
	}
	return func() {
		if d := l.devices.at(id); rested && d.granted != granted {
			l.pace = min(l.pace+min(d.tip-tip, maxPaceStep), maxPace)
		}
	}
}

// slacken decays the pace for the time between the last block and the next.
func (t *totals) slacken(to protocol.Time) {
	for ticks := to/paceTick - t.now/paceTick; ticks > 0 && t.pace > 0; ticks-- {
		t.pace -= t.pace>>paceDecayShift + 1
	}
}
