package comet

import (
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
)

const (
	// clockLeeway is how far a node may date a vote beyond what a quorum's clocks say.
	clockLeeway = time.Second
	// slowdown is the part of each second that a chain loses while it is ahead of
	// the clocks. They catch up with an hour in four days.
	slowdown = 100
)

// The clock dates a node's votes. A block's time is the median of the last block's precommits, and
// never goes back. Left to CometBFT, f+1 wrong clocks would move it ahead for good, and it would then
// stand still, so that nothing ever expired. Here it follows only a time that 2f+1 clocks have
// reached, and keeps running if it is ahead of them.
//
// A node tells its peers the time when it links to them, enters a height, or prevotes. The time in a vote
// would not do: a vote may be repeated, or passed on, long after it was signed.
type clock struct {
	wall   func() time.Time
	told   func() time.Time // the wall clock, unless the node lies
	quorum int
	began  time.Time // the times below are as of then, so that only elapsed time is added to them

	mu     sync.Mutex
	chain  time.Time
	shared time.Time // what a quorum's clocks last reached, while they were not behind the chain
	voted  precommit // the first for the latest block
	own    time.Time // the wall clock, when it was last read
	peers  map[peer.ID]reading
}

// A precommit is when this node voted for a block, as slowed gave it.
type precommit struct {
	block time.Time
	at    time.Duration
}

// A reading is a peer's clock, the last two times that it told. A message that was held up makes it
// seem slow, so the later time is the truer.
type reading struct{ latest, before time.Time }

func newClock(config Config, lastBlock time.Time) *clock {
	c := &clock{wall: time.Now, quorum: 2*config.Chain.Faults() + 1, began: time.Now(), chain: lastBlock, peers: map[peer.ID]reading{}}
	if config.Parts.Clock != nil {
		c.wall = config.Parts.Clock
	}
	if c.told = c.wall; config.Parts.VoteTime != nil {
		c.told = func() time.Time { return config.Parts.VoteTime(c.wall()) }
	}
	return c
}

// heard takes the time that a peer has just told.
func (c *clock) heard(from peer.ID, told time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.read()
	c.peers[from] = reading{told.Add(-time.Since(c.began)), c.peers[from].latest}
}

// read reads the wall clock, and forgets the peers' if it has jumped ahead. While a machine is suspended no time seems
// to elapse, so what they told before would pass for the present. But if f+1 had already told such a time, this clock
// has only been put forward. The lock is held.
func (c *clock) read() (own time.Time, elapsed time.Duration) {
	own, elapsed = c.wall().Round(0), time.Since(c.began)
	if isOld := func(t time.Time) bool { return own.Sub(t.Add(elapsed)) > staleSlack }; isOld(c.own) {
		level := 0
		for _, r := range c.peers {
			if !isOld(r.latest) {
				level++
			}
		}
		if level <= c.quorum/2 {
			clear(c.peers)
		}
	}
	c.own = own.Add(-elapsed)
	return own, elapsed
}

// readings lists what the clocks say now, this node's among them, the earliest first. If heardTwice is set, it leaves
// out peers that have been heard only once. The lock is held.
func (c *clock) readings(heardTwice bool) (own time.Time, all []time.Time) {
	own, elapsed := c.read()
	all = append(all, own)
	for _, r := range c.peers {
		if !heardTwice || !r.before.IsZero() {
			all = append(all, later(r.latest, r.before).Add(elapsed))
		}
	}
	slices.SortFunc(all, time.Time.Compare)
	return own, all
}

// capped is this node's time, but no more than clockLeeway beyond another clock's.
func capped(own, other time.Time) time.Time {
	if most := other.Add(clockLeeway); own.After(most) {
		return most
	}
	return own
}

// after returns the time for a precommit of a valid block.
func (c *clock) after(block time.Time) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	elapsed := c.slowed()
	own, all := c.readings(false)
	if block.After(c.voted.block) {
		c.fallIn(block, own.Add(-elapsed))
		c.voted = precommit{block, elapsed}
	}
	c.chain = later(c.chain, block.Add(time.Millisecond-elapsed))
	if len(all) >= c.quorum {
		return later(c.reached(own, all, c.chain.Add(elapsed)), c.chain.Add(elapsed))
	}
	return c.chain.Add(elapsed)
}

// reached is as much of this node's time as a quorum's clocks bear out. The lock is held.
//
// A clock that is well behind the chain itself is wrong, unless a quorum's have been. If just a quorum is up, it would
// keep every block stale, so one such clock is passed over. Up to f are, but then only to count the time that has really
// elapsed since a quorum agreed, or f+1 clocks could move a chain that is ahead as far as they liked.
func (c *clock) reached(own time.Time, all []time.Time, chain time.Time) time.Time {
	isBehind := func(t time.Time) bool { return chain.Sub(t) > staleSlack }
	quorum, elapsed := all[len(all)-c.quorum:], time.Since(c.began)
	slowest := quorum[0]
	if c.quorum > 1 && isBehind(slowest) {
		slowest = quorum[1]
	}
	if !isBehind(slowest) {
		c.shared = capped(own, slowest).Add(-elapsed)
	}
	return earlier(c.shared.Add(elapsed), capped(own, quorum[c.quorum/2]))
}

// fallIn gives up this node's reckoning of a chain that is ahead of its clock, if the votes that dated a block were well
// behind its own. Nodes that restart do not count the time that they were down. If they are the median, the chain will
// never make that up, and every block would seem stale here. The lock is held.
func (c *clock) fallIn(block, own time.Time) {
	agreed := block.Add(-c.voted.at)
	if !c.voted.block.IsZero() && c.chain.After(own) && c.chain.Sub(agreed) > staleSlack {
		c.chain = later(agreed, own)
	}
}

// slowed is how far the chain's own time has run.
func (c *clock) slowed() time.Duration { return time.Since(c.began) / slowdown * (slowdown - 1) }

// age is how far a block's time is behind this node's clock, or behind an earlier time if f+1 clocks agree on one. So
// while some peers have not been heard, f Byzantine nodes can hold the chain's time back, but cannot have any command
// judged by that time.
func (c *clock) age(block time.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, all := c.readings(false)
	if faults := c.quorum / 2; len(all) > faults {
		now = capped(now, all[faults])
	}
	return later(now, c.chain.Add(c.slowed())).Sub(block)
}

// skew is how far this node's clock is ahead of the median, or 0 until a quorum's are known.
func (c *clock) skew() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	own, all := c.readings(true)
	if len(all) < c.quorum {
		return 0
	}
	return own.Sub(all[(len(all)-1)/2])
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}
