package order

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
)

// maxQueued is what one node may have in another's pool. An honest one stays within maxWaiting, but
// may hear of a block sooner.
var maxQueued = maxWaiting.plus(maxWaiting)

// The pool is the bundles that this node would propose, in a queue for each node that sent them.
// A node that floods can fill only its own queue, and gets only the room that the others leave.
type pool struct {
	window *window
	ready  signal // raised when there is something to propose

	mu     sync.Mutex
	queues map[peer.ID]*queue
}

type queue struct {
	entries []entry
	names   map[digest]bool
	total   load
}

type entry struct {
	name   digest
	load   load
	queued time.Time
}

func newPool(window *window, nodes []peer.ID) *pool {
	p := &pool{window: window, ready: newSignal(), queues: map[peer.ID]*queue{}}
	for _, id := range nodes {
		p.queues[id] = &queue{names: map[digest]bool{}}
	}
	return p
}

// TxsAvailable tells an idle CometBFT to start on a block.
func (p *pool) TxsAvailable() <-chan struct{} { return p.ready }

// offer stores and queues a bundle, unless its sender is over its share. An honest one will send it again.
func (p *pool) offer(from peer.ID, b *bundle) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	q := p.queues[from]
	if q == nil || !q.total.plus(b.load()).within(maxQueued) {
		return nil
	}
	if err := p.window.store(b); err != nil {
		return err
	}
	if !q.names[b.digest] && p.window.proposable(b.digest) {
		q.entries, q.total = append(q.entries, entry{b.digest, b.load(), time.Now()}), q.total.plus(b.load())
		q.names[b.digest] = true
		p.ready.raise()
	}
	return nil
}

// choose fills a part of a block, always taking next from the sender that has had least of it.
// However small the part, every sender gets a bundle in.
func (p *pool) choose(part float64) (names []digest) {
	type share struct {
		left []entry
		used load
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	var shares []*share
	for _, q := range p.queues {
		shares = append(shares, &share{left: q.entries})
	}
	var total load
	for chosen := map[digest]bool{}; ; {
		shares = slices.DeleteFunc(shares, func(s *share) bool {
			return len(s.left) == 0 || !total.plus(s.left[0].load).within(maxBlock) ||
				s.used.bundles > 0 && total.share() >= part
		})
		if len(shares) == 0 {
			return names
		}
		s := slices.MinFunc(shares, func(a, b *share) int {
			return cmp.Compare(a.used.plus(a.left[0].load).share(), b.used.plus(b.left[0].load).share())
		})
		if next := s.left[0]; !chosen[next.name] && p.window.proposable(next.name) {
			names, chosen[next.name] = append(names, next.name), true
			s.used, total = s.used.plus(next.load), total.plus(next.load)
		}
		s.left = s.left[1:]
	}
}

// waitingSince is when the oldest bundle came, or now if there is none.
func (p *pool) waitingSince() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	since := time.Now()
	for _, q := range p.queues {
		if len(q.entries) > 0 && q.entries[0].queued.Before(since) {
			since = q.entries[0].queued
		}
	}
	return since
}

// update drops what has been ordered or pruned, as a height ends.
func (p *pool) update() { p.keep(p.window.proposable) }

// clear drops everything.
func (p *pool) clear() { p.keep(func(digest) bool { return false }) }

func (p *pool) keep(wanted func(digest) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ready.lower()
	for _, q := range p.queues {
		q.entries = slices.DeleteFunc(q.entries, func(e entry) bool {
			if wanted(e.name) {
				p.ready.raise()
				return false
			}
			delete(q.names, e.name)
			q.total = q.total.minus(e.load)
			return true
		})
	}
}
