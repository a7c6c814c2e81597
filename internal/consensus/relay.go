package consensus

import (
	"time"

	"golang.org/x/time/rate"
)

// Two liars and three honest nodes can decide blocks faster than the other two can fetch what was kept from
// them, and confirmations may need those two. Nobody can tell that from two liars who only pretend to
// lack an honest lane's bundles. So a lane that has to be relayed is never shut out. It keeps its usual part
// of each block, and is slowed only in what goes beyond that.
const (
	// leewayPerSecond is how much of a lane a node relays before the lane counts as costly, and how fast a
	// costly lane earns its leeway.
	leewayPerSecond = 64 << 10
	// relayPerSecond is what a peer can fetch from f+1 others whose uplinks are thin and busy.
	relayPerSecond = 1500 << 10
	costlyFor      = 10 * time.Second
)

// A repute is what a lane has cost this node.
type repute struct {
	costly  time.Time // when more of it was last relayed than relayed allows
	relayed *rate.Limiter
	earned  *rate.Limiter // its leeway, while it is costly
}

func newRepute() repute {
	return repute{relayed: rate.NewLimiter(leewayPerSecond, leeway/2), earned: rate.NewLimiter(leewayPerSecond, leeway)}
}

func (r *repute) isCostly() bool { return time.Since(r.costly) < costlyFor }

// leeway is what this node gives the lane in a block that it proposes.
func (l *lane) leeway() int {
	if l.isCostly() {
		return int(l.earned.Tokens())
	}
	return leeway
}

// relayed notes that a peer has fetched a bundle.
func (p *pool) relayed(name digest) {
	b, now := p.window.describe(name), time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if b.lane >= len(p.lanes) {
		return
	}
	if l := p.lanes[b.lane]; !l.relayed.AllowN(now, b.load.bytes) {
		l.costly = now
	}
}

// spendLeeway charges each lane for what it had in a decided block beyond the usual.
func (p *pool) spendLeeway(w weighing) {
	usual := w.usual()
	for i, l := range p.lanes {
		if l.isCostly() && w.scarce[i] > usual {
			l.earned.AllowN(time.Now(), min(w.scarce[i]-usual, l.leeway()))
		}
	}
}

// relayTime is how long peers may need to fetch what a lying proposer has put in a block, and an honest one would not.
func (p *pool) relayTime(w weighing, unknown int) time.Duration {
	usual, excess := w.usual(), unknown
	for i, l := range p.lanes {
		excess += max(w.scarce[i]-usual-l.leeway(), 0)
	}
	return time.Duration(excess) * time.Second / relayPerSecond
}
