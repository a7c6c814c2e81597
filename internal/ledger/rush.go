package ledger

import "ferrowmere.coop/tallyline/protocol"

// After an outage one sync confirms what 500 hand-ins would, so payees should leave their receipts to the
// payers for as long as those keep coming. The ledger says when that is, so that no liar can start or end it.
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

// countTowardsRush comes before a sync, and done after it. The sync's spends count if it wins its account's
// first grant for a while, so one member cannot make a rush, however often its devices sync.
func (l *Ledger) countTowardsRush(id protocol.DeviceID) (done func()) {
	before, rested := *l.devices.at(id), true
	for _, d := range l.devicesOf(before.account) {
		rested = rested && d.since.Add(paceRest) <= l.now
	}
	return func() {
		if d := l.devices.at(id); rested && d.granted != before.granted {
			l.pace = min(l.pace+min(d.tip-before.tip, maxPaceStep), maxPace)
		}
	}
}

// slacken lets time pass, from the last block to one at a later time.
func (t *totals) slacken(to protocol.Time) {
	for ticks := to/paceTick - t.now/paceTick; ticks > 0 && t.pace > 0; ticks-- {
		t.pace -= t.pace>>paceDecayShift + 1
	}
}
