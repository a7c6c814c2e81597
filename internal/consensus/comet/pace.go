package comet

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/config"

	"ferrowmere.coop/tallyline/internal/consensus/signer"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/tempo"
)

const (
	// morePerRound is what the first failed round adds to the timeouts; see pacer.extra.
	morePerRound = 50 * time.Millisecond
	// maxBackoff makes 6 s, by when a link has dropped its message. Beyond it, timeouts grow only by morePerRound.
	maxBackoff = 10
)

// The pacer sets CometBFT's timeouts, round by round.
//
// They start from the node's tempo. Each round that fails makes them half as long again, so that in the end they suit any network.
// The next height keeps as much of that growth as it seems to need. Otherwise every height would take so many rounds
// that its block's time was stale, and no command could go in it.
//
// Nodes take turns to propose, so with fixed timeouts a dead or slow node would stall every lap of turns. A node
// therefore skips a proposer whose votes or proposals are late, that has just proposed nothing usable, or that it has
// caught lying. Timeouts have no bearing on safety. Nor can skipping stop progress or shut out a node's commands: at
// most f nodes are skipped, only in a height's first lap, and every proposer includes every node's bundles.
type pacer struct {
	timing *config.ConsensusConfig // written only on the consensus goroutine, which alone reads the timeouts
	ring   []peer.ID               // in the order of their turns, from the chain's first height
	first  int64
	self   peer.ID
	tempo  *tempo.Meter
	caught func(peer.ID) bool   // may be nil
	pause  func() time.Duration // likewise

	began        time.Time     // the current height
	paused       time.Duration // before it began
	skipping     bool          // the current round's proposer is being skipped
	behind       bool          // an honest node has left the current round
	closing      time.Duration // the wait that ends a round, unless this node is behind
	setbacks     int           // heights that needed a second round, less those that did not; at most a lap
	prevotedAt   time.Time     // when this node last prevoted
	choseAt      time.Time     // when it last began to sign a precommit, at this height
	awaited      turn          // the last whose proposal it waited for
	awaitedSince time.Time

	mu      sync.Mutex
	backoff int         // steps of growth that a height starts with; only the consensus goroutine writes it
	latest  time.Time   // when a block was last decided
	recent  []decidedAt // too recently for a vote to be late
	overdue int64       // the highest height at which a vote would now be late
	prompt  map[peer.ID]int64
	conduct map[peer.ID]conduct
}

type decidedAt struct {
	height int64
	time   time.Time
}

func newPacer(ring []peer.ID, first int64, self peer.ID, heartbeat time.Duration) *pacer {
	c := config.DefaultConsensusConfig()
	c.TimeoutPropose, c.TimeoutProposeDelta = tempo.Least.Proposal, 0
	c.TimeoutPrevote, c.TimeoutPrevoteDelta = tempo.Least.Vote, 0
	c.TimeoutPrecommit, c.TimeoutPrecommitDelta = tempo.Least.Vote, 0
	c.TimeoutCommit = 0
	// Empty blocks without a break would keep the ledger's time fresher. They are off since each
	// costs about 35 KB of traffic (journal/idle-traffic.md). For a fresher time, shorten the heartbeat instead.
	c.CreateEmptyBlocks, c.CreateEmptyBlocksInterval = false, heartbeat
	// Votes and proposals are pushed as they are signed; CometBFT's polling only mends what that misses.
	c.PeerGossipSleepDuration, c.PeerQueryMaj23SleepDuration = 40*time.Millisecond, 200*time.Millisecond
	return &pacer{
		timing: c, ring: ring, first: first, self: self, closing: tempo.Least.Vote, tempo: new(tempo.Meter),
		prompt: map[peer.ID]int64{}, conduct: map[peer.ID]conduct{},
	}
}

// fitTo sets the first timeouts from the time that a call on a new link took, which is three round trips. Otherwise a
// slow network would waste ten rounds at each start, handover and recovery.
func (p *pacer) fitTo(call time.Duration) {
	for p.backoff < maxBackoff && p.tempo.Limits().Proposal+p.extra(0) < call/2 {
		p.backoff++
	}
	p.timing.TimeoutPropose = p.tempo.Limits().Proposal + p.extra(0)
}

func (p *pacer) proposer(height int64, round int32) peer.ID {
	return p.ring[(height-p.first+int64(round))%int64(len(p.ring))]
}

// heard notes that a node voted at a height.
func (p *pacer) heard(from peer.ID, height int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.age(); height > p.overdue {
		p.prompt[from] = height
	}
}

// lost has a node count as silent from when its link ends until its next vote.
func (p *pacer) lost(id peer.ID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.age()
	p.prompt[id] = min(p.prompt[id], p.overdue-1)
}

func (p *pacer) age() {
	for len(p.recent) > 0 && time.Since(p.recent[0].time) > p.tempo.Limits().Late+p.extra(0) {
		p.overdue, p.recent = p.recent[0].height, p.recent[1:]
	}
}

// decided sets the pause before the next height, and the wait for its first proposal.
func (p *pacer) decided(height int64, round int32) {
	now := time.Now()
	if !p.choseAt.IsZero() {
		p.tempo.Stepped(now.Sub(p.choseAt))
	}
	interval := p.tempo.Limits().Block
	p.timing.TimeoutCommit = min(max(interval-now.Sub(p.began), 0), interval)
	if p.pause != nil {
		p.paused = p.pause()
		p.timing.TimeoutCommit += p.paused
	}
	p.began = now.Add(p.timing.TimeoutCommit)
	p.mu.Lock()
	p.recent, p.latest = append(p.recent, decidedAt{height, now}), now
	p.backoff = p.backoffAfter(int(round))
	p.setbacks = min(max(p.setbacks+stepAfter(int(round)), 0), len(p.ring))
	p.mu.Unlock()
	p.prevotedAt, p.choseAt = time.Time{}, time.Time{}
	p.expect(height+1, 0)
}

// stepAfter is +1 for a height that needed a second round, and -1 for any other. Byzantine nodes propose first at only
// f heights of 3f+1, so they can neither raise a sum of these steps by themselves, nor keep it down while honest
// proposers fail.
func stepAfter(round int) int {
	if round > 0 {
		return 1
	}
	return -1
}

// stuck reports whether proposals have been failing for a lap, at this height or over the last few.
func (p *pacer) stuck(round int32) bool { return p.setbacks+int(round) >= len(p.ring) }

// backoffAfter is the backoff for the next height, given the round in which this one was decided. It moves by one step,
// but keeps this height's growth as far as the time from prevote to decision shows it to be needed.
func (p *pacer) backoffAfter(round int) int {
	needed := 0
	for !p.prevotedAt.IsZero() && needed < min(p.backoff+round, maxBackoff) && p.tempo.Limits().Proposal+growth(needed) < 2*time.Since(p.prevotedAt) {
		needed++
	}
	return min(max(needed, p.backoff+stepAfter(round)), maxBackoff)
}

// extra is what is added to the timeouts of a round.
func (p *pacer) extra(round int32) time.Duration { return growth(p.backoff + int(round)) }

// growth is 0, 50, 125, 238 ms and so on.
func growth(steps int) time.Duration {
	grown := 2 * (math.Pow(1.5, float64(min(steps, maxBackoff))) - 1)
	return time.Duration((grown + float64(max(steps-maxBackoff, 0))) * float64(morePerRound))
}

func (p *pacer) sinceDecided() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.latest)
}

// voted follows this node's votes through a height.
func (p *pacer) voted(b signer.Ballot) {
	height, round := b.At.Height, b.At.Round
	if b.At.Step == signer.Precommit {
		// This wait ends the round, so it leaves out the tempo and the backoff, which differ from node to node.
		// A proposer that waited longer than the others would miss its turn.
		if p.closing = tempo.Least.Vote + growth(int(round)); p.skipping {
			p.closing = 0
		}
		p.keepUp(p.behind)
		p.expect(height, round+1)
		return
	}
	p.prevotedAt, p.timing.TimeoutPrevote = time.Now(), p.tempo.Limits().Vote+p.extra(round)
	if b.Block == (signer.Choice{}) && !p.skipping && !p.behind {
		p.skip(p.proposer(height, round))
	}
}

// keepUp has a node that is behind end its round without a wait. Peers show it the votes of one round at a time, so
// after an outage in which liars kept the rounds turning, it would otherwise need as long again to reach the latest.
func (p *pacer) keepUp(behind bool) {
	if p.behind, p.timing.TimeoutPrecommit = behind, p.closing; behind {
		p.timing.TimeoutPrecommit = 0
	}
}

func (p *pacer) skip(id peer.ID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.conduct[id]
	c.skipped = later(c.skipped, time.Now().Add(p.tempo.Limits().Skip))
	p.conduct[id] = c
}

// awaitProposal notes that CometBFT has begun to wait for a turn's proposal.
func (p *pacer) awaitProposal(at turn) { p.awaited, p.awaitedSince = at, time.Now() }

// proposed notes that a turn's proposal has come. It may have come before it was waited for.
func (p *pacer) proposed(at turn) {
	var waited time.Duration
	if p.skipping {
		return
	} else if p.awaited == at {
		waited = time.Since(p.awaitedSince)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	id := p.proposer(at.height, at.round)
	c := p.conduct[id]
	c.proposed(waited, p.tempo.Limits())
	p.conduct[id] = c
}

func (p *pacer) expect(height int64, round int32) {
	p.skipping = int(round) < len(p.ring) && slices.Contains(p.laggards(), p.proposer(height, round))
	p.timing.TimeoutPropose = p.patience(p.tempo.Limits().Proposal, round)
}

// patience is how long to wait for something in the current round.
func (p *pacer) patience(usual time.Duration, round int32) time.Duration {
	if p.skipping {
		return 0
	}
	return usual + p.extra(round)
}

// isAbsent reports whether a node has sent no vote in time for a whole lap, has kept proposing late, or has been caught lying. The other
// honest nodes are then likely to be skipping it too.
func (p *pacer) isAbsent(id peer.ID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.prompt[id]+int64(len(p.ring)) <= p.overdue || time.Now().Before(p.conduct[id].tardy) || p.isCaught(id)
}

func (p *pacer) isCaught(id peer.ID) bool { return p.caught != nil && p.caught(id) }

// laggards is at most f nodes, those that have been silent longest first, and then liars.
func (p *pacer) laggards() []peer.ID {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.age()
	laggards := slices.DeleteFunc(slices.Clone(p.ring), func(id peer.ID) bool {
		return id == p.self || p.prompt[id] >= p.overdue && time.Now().After(p.conduct[id].skipped) && !p.isCaught(id)
	})
	rank := func(id peer.ID) int64 {
		if p.isCaught(id) {
			return 2 * min(p.prompt[id], p.overdue)
		}
		return 2*min(p.prompt[id], p.overdue) + 1
	}
	slices.SortStableFunc(laggards, func(a, b peer.ID) int { return cmp.Compare(rank(a), rank(b)) })
	return laggards[:min(len(laggards), (len(p.ring)-1)/3)]
}
