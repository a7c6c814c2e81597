package ledger

import (
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// A block that keeps no command is on nobody's budget, and still takes about 100 bytes of every archive. So each runs up
// a debt, which time pays off, and nodes pause between blocks while the debt is high. It decides no result. It is kept here
// so that all nodes pause alike, even one that has just started.
const (
	idleBlockCost = protocol.Period(500) // so two a second are free
	// IdleGrace is the debt that causes no pause: 7,200 blocks, or three minutes of a flood.
	IdleGrace = protocol.Period(60 * 60 * 1000)
	// The pause grows slowly, so that nodes which are some blocks apart agree on it.
	debtPerPause = 50
	// maxPause allows for the third of all heights at which a liar proposes, and so need not wait.
	maxPause = idleBlockCost * 3 / 2
)

// countIdleness follows a block, which came some time after the one before.
func (s *state) countIdleness(after protocol.Period, idle bool) {
	if s.idleDebt = max(s.idleDebt-after, 0); idle {
		s.idleDebt = min(s.idleDebt+idleBlockCost, IdleGrace+debtPerPause*maxPause)
	}
}

// Pause is how long nodes wait between blocks. Only tests give a grace other than IdleGrace.
func (s *state) Pause(grace protocol.Period) time.Duration {
	return min(max(s.idleDebt-grace, 0)/debtPerPause, maxPause).Std()
}
