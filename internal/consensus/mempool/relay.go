package mempool

import (
	"time"

	"golang.org/x/time/rate"

	"ferrowmere.coop/tallyline/internal/consensus/bundle"
)

// Two Byzantine nodes and three honest ones can decide blocks faster than the other two can fetch the bundles that were
// kept from them, and certificates may need those two. But this looks the same as two Byzantine nodes that only pretend
// to lack an honest lane's bundles. So a lane that has to be relayed is never shut out: it keeps its usual part of each
// block, and only what goes beyond that is slowed.
const (
	// leewayPerSecond is how much of a lane a node relays before the lane counts as costly, and how fast a
	// costly lane earns its leeway.
	leewayPerSecond = 64 << 10
	// relayPerSecond is what a peer can fetch from f+1 others whose uplinks are thin and busy.
	relayPerSecond = 1500 << 10
	costlyFor      = 10 * time.Second
)

// A relayCost tracks how much of a lane this node has had to relay to peers.
type relayCost struct {
	costly  time.Time // when more of it was last relayed than relayed allows
	relayed *rate.Limiter
	earned  *rate.Limiter // its leeway, while it is costly
}

func newRelayCost() relayCost {
	return relayCost{relayed: rate.NewLimiter(leewayPerSecond, leeway/2), earned: rate.NewLimiter(leewayPerSecond, leeway)}
}

func (r *relayCost) isCostly() bool { return time.Since(r.costly) < costlyFor }

// leeway is what this node gives the lane in a block that it proposes.
func (l *lane) leeway() int {
	if l.isCostly() {
		return int(l.earned.Tokens())
	}
	return leeway
}

// relayed notes that a peer has fetched a bundle.
func (p *lanes) relayed(name bundle.Digest) {
	b, now := p.log.Describe(name), time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if b.Lane >= len(p.all) {
		return
	}
	if l := p.all[b.Lane]; !l.relayed.AllowN(now, b.Load.Bytes) {
		l.costly = now
	}
}

// affordable is a lane's bundles. If its node has been caught lying, it is only as many as the lane has earned, since
// every node must check and store each. Nor is it any whose commands a peer would have to fetch. Its devices ask other nodes.
func (p *lanes) affordable(lane int) []*entry {
	l := p.all[lane]
	if len(l.entries) == 0 || !p.caught(lane) {
		return l.entries
	}
	var entries []*entry
	left := int(l.earned.Tokens())
	for _, e := range l.entries {
		if e.Load.Commands > 0 && !p.everywhere(e.Digest) {
			continue
		} else if left -= e.Load.Bytes; left < 0 {
			break
		}
		entries = append(entries, e)
	}
	return entries
}

// spendLeeway charges each lane for what it had in a decided block beyond the usual, and a liar's lane for all that it had.
func (p *lanes) spendLeeway(w weighing) {
	usual := w.usual()
	for i, l := range p.all {
		if w.all[i] > 0 && p.caught(i) {
			l.earned.AllowN(time.Now(), min(w.all[i], int(l.earned.Tokens())))
		} else if l.isCostly() && w.scarce[i] > usual {
			l.earned.AllowN(time.Now(), min(w.scarce[i]-usual, l.leeway()))
		}
	}
}

// relayTime is how long peers may need to fetch what a lying proposer has put in a block, and an honest one would not.
func (p *lanes) relayTime(w weighing, unknown int) time.Duration {
	usual, excess := w.usual(), unknown
	for i, l := range p.all {
		excess += max(w.scarce[i]-usual-l.leeway(), 0)
	}
	return time.Duration(excess) * time.Second / relayPerSecond
}
