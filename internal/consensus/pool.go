package consensus

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"time"
)

// maxQueued is what one node may have in another's pool. An honest one stays within maxWaiting, but
// may hear of a block sooner.
var maxQueued = maxWaiting.plus(maxWaiting)

// The pool is the bundles that are not yet ordered, in a lane for each node that made them, and what each
// peer says that it holds. Nodes are known by their places in the chain.
//
// A bundle is available once 2f+1 nodes hold it, and can then be proposed. Their word is not signed, and
// bears only on speed: what keeps a decided block's commands is that nobody votes without them.
type pool struct {
	window       *window
	self, faults int
	ready        signal // raised when there is something to propose

	mu      sync.Mutex
	lanes   []*lane
	entries map[digest]*entry
	holders map[digest]places // the peers that claim each
	linked  int               // how many peers can be heard from
	serial  uint64            // of the latest entry
	changed chan struct{}     // closed, and replaced, when entries come or go

	carriers               map[uint64]*entry // of the commands in peers' lanes
	unspread, mostUnspread int               // bytes of this node's that are not yet available
}

// A lane is what one node has sent.
type lane struct {
	entries []*entry // oldest first
	total   load
	claims  int // how many bundles, of any lane, it says it holds
	repute
	emptied int64 // the height in flight when it last was
}

// places is a set of nodes, with a bit for each. A committee has at most 64.
type places uint64

func (s places) has(place int) bool { return s&(1<<place) != 0 }

func (s places) count() int { return bits.OnesCount64(uint64(s)) }

type entry struct {
	*bundle
	serial uint64
	keys   []uint64  // of its commands, if it is a peer's
	sent   time.Time // if it is this node's, until it has spread
	ahead  int       // unspread bytes, once it was added
}

func newPool(window *window, chain Chain, self int) *pool {
	p := &pool{
		window: window, self: self, faults: chain.faults(), ready: newSignal(),
		entries: map[digest]*entry{}, holders: map[digest]places{}, changed: make(chan struct{}),
		carriers: map[uint64]*entry{}, mostUnspread: maxWaiting.bytes,
	}
	for range chain.Nodes {
		p.lanes = append(p.lanes, &lane{repute: newRepute()})
	}
	return p
}

// TxsAvailable tells an idle CometBFT to start on a block.
func (p *pool) TxsAvailable() <-chan struct{} { return p.ready }

// hasRoom reports whether a bundle's lane can take it, with a channel that closes when that may have changed.
func (p *pool) hasRoom(b *bundle) (bool, <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lanes[b.lane].total.plus(b.load).within(maxQueued), p.changed
}

// add stores a bundle that came from its maker, and puts it in its lane.
func (p *pool) add(b *bundle) error {
	if err := p.window.store(b); err != nil {
		return err
	}
	p.window.prove(b.digest)
	e := &entry{bundle: b}
	if b.lane != p.self {
		e.keys = keysOf(b)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.entries[b.digest] == nil && !p.window.isOrdered(b.digest) {
		p.serial++
		e.serial = p.serial
		l := p.lanes[b.lane]
		l.entries, l.total, p.entries[b.digest] = append(l.entries, e), l.total.plus(b.load), e
		for _, key := range e.keys {
			p.carriers[key] = cmp.Or(p.carriers[key], e)
		}
		if b.lane == p.self && !p.available(b.digest) {
			p.unspread += b.load.bytes
			e.sent, e.ahead = time.Now(), p.unspread
		}
		p.announce()
		p.wake(b.lane)
	}
	return nil
}

func (p *pool) announce() {
	close(p.changed)
	p.changed = make(chan struct{})
}

// claim notes that a peer says it holds some bundles. It reports false if that is more than a pool can hold.
func (p *pool) claim(peer int, names []digest) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.lanes[peer]
	for _, name := range names {
		if !p.holders[name].has(peer) && !p.window.isOrdered(name) {
			l.claims++
			if p.holders[name] |= 1 << peer; p.entries[name] != nil && p.available(name) {
				p.spread(p.entries[name])
				p.ready.raise()
			}
		}
	}
	return l.claims <= len(p.lanes)*maxQueued.bundles
}

// link counts a peer among those that say what they hold.
func (p *pool) link() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.linked++
}

// unlink forgets what a peer has said, since it may come back with less.
func (p *pool) unlink(peer int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.linked--
	for name := range p.holders {
		if p.holders[name] &^= 1 << peer; p.holders[name] == 0 {
			delete(p.holders, name)
		}
	}
	p.lanes[peer].claims = 0
}

// available is for a bundle that this node holds too.
func (p *pool) available(name digest) bool { return p.holders[name].count() >= 2*p.faults }

// everywhere reports whether no node that is in reach will have to fetch a bundle.
func (p *pool) everywhere(name digest) bool {
	return p.entries[name] != nil && p.holders[name].count() >= max(p.linked, 2*p.faults)
}

// mayHold reports whether a peer claims a bundle, or else nobody does.
func (p *pool) mayHold(peer int, name digest) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.holders[name].has(peer) || p.holders[name] == 0
}

// since lists the bundles added after a serial number, and gives the latest number.
func (p *pool) since(serial uint64) (names []digest, latest uint64, changed <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.lanes {
		for _, e := range l.after(serial) {
			names = append(names, e.digest)
		}
	}
	return names, p.serial, p.changed
}

// nextFor is the first of this node's own bundles after a serial number that a peer lacks, or nil.
func (p *pool) nextFor(peer int, serial uint64) (_ *entry, changed <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range p.lanes[p.self].after(serial) {
		if !p.holders[e.digest].has(peer) {
			return e, nil
		}
	}
	return nil, p.changed
}

func (l *lane) after(serial uint64) []*entry {
	i, _ := slices.BinarySearchFunc(l.entries, serial+1, func(e *entry, s uint64) int { return cmp.Compare(e.serial, s) })
	return l.entries[i:]
}

// own is what this node has bundled and not yet seen ordered.
func (p *pool) own() load {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lanes[p.self].total
}

// restore puts bundles back in the window, which prunes those that wait long, as they do at a node that lags. Its
// peers take it to hold them, so if it had to fetch them, nothing would slow the lane down to what it can fetch.
func (p *pool) restore(names []digest) error {
	missing, _ := p.window.missing(names)
	for _, name := range missing {
		p.mu.Lock()
		e := p.entries[name]
		p.mu.Unlock()
		if e != nil {
			if err := p.window.store(e.bundle); err != nil {
				return err
			}
		}
	}
	return nil
}

// ordered drops a decided block's bundles, and returns the load of those that were this node's, and the keys of the others' commands.
func (p *pool) ordered(names []digest) (own load, others []uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	w := p.newWeighing()
	for _, name := range names {
		if e := p.entries[name]; e != nil {
			others = append(others, e.keys...)
			if w.add(e.label, p.everywhere(name)); e.lane == p.self {
				own = own.plus(e.load)
			}
		}
		delete(p.entries, name)
		for place, l := range p.lanes {
			if p.holders[name].has(place) {
				l.claims--
			}
		}
		delete(p.holders, name)
	}
	p.spendLeeway(w)
	p.sweep()
	return own, others
}

// empty drops all that is in a peer's lane, but only once between blocks: it stays in the window, which only a block prunes.
func (p *pool) empty(peer int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, top := p.window.span()
	if p.lanes[peer].emptied > top {
		return
	}
	p.lanes[peer].emptied = top + 1
	for _, e := range p.lanes[peer].entries {
		delete(p.entries, e.digest)
	}
	p.sweep()
}

func (p *pool) sweep() {
	p.ready.lower()
	for i, l := range p.lanes {
		l.entries = slices.DeleteFunc(l.entries, func(e *entry) bool {
			gone := p.entries[e.digest] == nil
			if gone {
				l.total = l.total.minus(e.load)
				p.spread(e)
				for _, key := range e.keys {
					delete(p.carriers, key)
				}
			}
			return gone
		})
		p.wake(i)
	}
	p.announce()
}

func (p *pool) wake(lane int) {
	if len(p.ready) == 0 {
		for range p.proposable(lane) {
			p.ready.raise()
			return
		}
	}
}
