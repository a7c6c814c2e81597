package mempool

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus/blocklog"
	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/consensus/wake"
	"ferrowmere.coop/tallyline/internal/tempo"
)

// maxQueued is the most that a peer's lane may hold. An honest peer stays within MaxWaiting, but may hear of a block
// before this node does, and send more.
var maxQueued = bundle.MaxWaiting.Plus(bundle.MaxWaiting)

// lanes holds the bundles that are not yet sequenced, in a queue (a lane) for each node that made them, and records
// which bundles each peer has announced. Nodes are known by their indexes in the chain.
//
// A bundle is available once 2f+1 nodes hold it, and can then be proposed. Announcements are not signed, and affect
// only speed. A decided block's commands are safe because no honest node votes without them.
type lanes struct {
	log          *blocklog.Log
	tempo        *tempo.Meter
	caught       func(lane int) bool
	self, faults int
	ready        wake.Signal // raised when there is something to propose

	mu       sync.Mutex
	all      []*lane
	entries  map[bundle.Digest]*entry
	holders  map[bundle.Digest]nodeSet // the peers that have announced each
	linked   int                       // how many peers can be heard from
	serial   uint64                    // of the latest entry
	followed int64                     // the last height for which followPeers raised ready
	changed  chan struct{}             // closed, and replaced, when entries come or go

	carriers               map[uint64]*entry // of the commands in peers' lanes
	unspread, mostUnspread int               // bytes of this node's that are not yet available
}

// A lane is what one node has sent.
type lane struct {
	entries []*entry // oldest first
	total   bundle.Load
	holds   int // how many bundles, of any lane, it says it holds
	relayCost
	emptied int64 // the height in flight when it was last emptied
	begun   int64 // the last height that its node is known to have begun; see Mempool.Begun
}

// nodeSet is a set of nodes, with a bit for each. A committee has at most 64.
type nodeSet uint64

func (s nodeSet) has(index int) bool { return s&(1<<index) != 0 }

func (s nodeSet) count() int { return bits.OnesCount64(uint64(s)) }

type entry struct {
	*bundle.Bundle
	serial uint64
	keys   []uint64  // of its commands, if it is a peer's
	sent   time.Time // if it is this node's, until it has spread
	ahead  int       // unspread bytes, once it was added
}

func newLanes(log *blocklog.Log, nodes, self int) *lanes {
	p := &lanes{
		log: log, self: self, faults: (nodes - 1) / 3, ready: wake.NewSignal(),
		entries: map[bundle.Digest]*entry{}, holders: map[bundle.Digest]nodeSet{}, changed: make(chan struct{}),
		carriers: map[uint64]*entry{}, mostUnspread: bundle.MaxWaiting.Bytes, caught: func(int) bool { return false },
	}
	for range nodes {
		p.all = append(p.all, &lane{relayCost: newRelayCost()})
	}
	return p
}

// hasRoom reports whether a bundle's lane can take it, with a channel that closes when that may have changed.
func (p *lanes) hasRoom(b *bundle.Bundle) (bool, <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.all[b.Lane].total.Plus(b.Load).Within(maxQueued), p.changed
}

// add stores a bundle that came from its maker, and puts it in its lane.
func (p *lanes) add(b *bundle.Bundle) error {
	if err := p.log.Store(b); err != nil {
		return err
	}
	p.log.Prove(b.Digest)
	e := &entry{Bundle: b}
	if b.Lane != p.self {
		e.keys = keysOf(b)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.entries[b.Digest] == nil && !p.log.IsSequenced(b.Digest) {
		p.serial++
		e.serial = p.serial
		l := p.all[b.Lane]
		l.entries, l.total, p.entries[b.Digest] = append(l.entries, e), l.total.Plus(b.Load), e
		for _, key := range e.keys {
			p.carriers[key] = cmp.Or(p.carriers[key], e)
		}
		if b.Lane == p.self && !p.available(b.Digest) {
			p.unspread += b.Load.Bytes
			e.sent, e.ahead = time.Now(), p.unspread
		}
		p.notify()
		p.wake(b.Lane)
		p.followPeers()
	}
	return nil
}

func (p *lanes) notify() {
	close(p.changed)
	p.changed = make(chan struct{})
}

// noteHolds notes that a peer has announced some bundles. It reports false if the peer has now announced more than a
// mempool can hold.
func (p *lanes) noteHolds(peer int, names []bundle.Digest) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.all[peer]
	for _, name := range names {
		if !p.holders[name].has(peer) && !p.log.IsSequenced(name) {
			l.holds++
			if p.holders[name] |= 1 << peer; p.entries[name] != nil && p.available(name) {
				p.spread(p.entries[name])
				p.ready.Raise()
			}
		}
	}
	return l.holds <= len(p.all)*maxQueued.Bundles
}

// link counts a peer among those that say what they hold.
func (p *lanes) link() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.linked++
}

// unlink forgets what a peer has announced, since it may come back holding less.
func (p *lanes) unlink(peer int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.linked--
	for name := range p.holders {
		if p.holders[name] &^= 1 << peer; p.holders[name] == 0 {
			delete(p.holders, name)
		}
	}
	p.all[peer].holds, p.all[peer].begun = 0, 0
}

// available reports whether 2f+1 nodes hold a bundle, given that this node does.
func (p *lanes) available(name bundle.Digest) bool { return p.holders[name].count() >= 2*p.faults }

// everywhere reports whether no node that is in reach will have to fetch a bundle.
func (p *lanes) everywhere(name bundle.Digest) bool {
	return p.entries[name] != nil && p.holders[name].count() >= max(p.linked, 2*p.faults)
}

// mayHold reports whether a peer has announced a bundle, or else nobody does.
func (p *lanes) mayHold(peer int, name bundle.Digest) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.holders[name].has(peer) || p.holders[name] == 0
}

// since lists the bundles added after a serial number, and gives the latest number.
func (p *lanes) since(serial uint64) (names []bundle.Digest, latest uint64, changed <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.all {
		for _, e := range l.after(serial) {
			names = append(names, e.Digest)
		}
	}
	return names, p.serial, p.changed
}

// nextFor is the first of this node's own bundles after a serial number that a peer lacks, or nil.
func (p *lanes) nextFor(peer int, serial uint64) (_ *entry, changed <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range p.all[p.self].after(serial) {
		if !p.holders[e.Digest].has(peer) {
			return e, nil
		}
	}
	return nil, p.changed
}

func (l *lane) after(serial uint64) []*entry {
	i, _ := slices.BinarySearchFunc(l.entries, serial+1, func(e *entry, s uint64) int { return cmp.Compare(e.serial, s) })
	return l.entries[i:]
}

// own is what this node has bundled and not yet seen sequenced.
func (p *lanes) own() bundle.Load {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.all[p.self].total
}

// restore puts a decided block's bundles back in the block log, which prunes those that wait long, as they do at a node
// that lags. The node must not fetch them instead: its peers believe that it holds them, so nothing would slow the lane
// down to the rate at which it can fetch.
func (p *lanes) restore(names []bundle.Digest) error {
	missing, _ := p.log.Missing(names)
	for _, name := range missing {
		p.mu.Lock()
		e := p.entries[name]
		p.mu.Unlock()
		if e != nil {
			if err := p.log.Store(e.Bundle); err != nil {
				return err
			}
		}
	}
	return nil
}

// proveMakers believes the label of each bundle that f+1 peers have announced, though this node had to fetch it. One of
// them is honest, and had it from its maker. So a liar cannot escape blame by keeping its bundles from a node.
func (p *lanes) proveMakers(names []bundle.Digest) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, name := range names {
		if p.entries[name] == nil && p.holders[name].count() > p.faults && p.log.Describe(name).Lane < len(p.all) {
			p.log.Prove(name)
		}
	}
}

// sequenced drops a decided block's bundles, and returns the load of those that were this node's, and the keys of the others' commands.
func (p *lanes) sequenced(names []bundle.Digest) (own bundle.Load, others []uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	w := p.newWeighing()
	for _, name := range names {
		if e := p.entries[name]; e != nil {
			others = append(others, e.keys...)
			if w.add(e.Label, p.everywhere(name)); e.Lane == p.self {
				own = own.Plus(e.Load)
			}
		}
		delete(p.entries, name)
		for index, l := range p.all {
			if p.holders[name].has(index) {
				l.holds--
			}
		}
		delete(p.holders, name)
	}
	p.spendLeeway(w)
	p.sweep()
	return own, others
}

// empty drops all that is in a peer's lane. It does so only once between blocks, since the bundles stay in the block
// log, and only a block prunes that.
func (p *lanes) empty(peer int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, top := p.log.Span()
	if p.all[peer].emptied > top {
		return
	}
	p.all[peer].emptied = top + 1
	for _, e := range p.all[peer].entries {
		delete(p.entries, e.Digest)
	}
	p.sweep()
}

func (p *lanes) sweep() {
	p.ready.Lower()
	for i, l := range p.all {
		l.entries = slices.DeleteFunc(l.entries, func(e *entry) bool {
			gone := p.entries[e.Digest] == nil
			if gone {
				l.total = l.total.Minus(e.Load)
				p.spread(e)
				for _, key := range e.keys {
					delete(p.carriers, key)
				}
			}
			return gone
		})
		p.wake(i)
	}
	p.followed = 0
	p.followPeers()
	p.notify()
}

func (p *lanes) begun(lane int, height int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if height > p.all[lane].begun {
		p.all[lane].begun = height
		p.followPeers()
	}
}

// followPeers calls for a block, once at each height, if peers have begun it.
func (p *lanes) followPeers() {
	_, top := p.log.Span()
	peers := 0
	for _, l := range p.all {
		if l.begun == top+1 && p.followed <= top {
			if peers++; len(l.entries) > 0 || peers > p.faults {
				p.followed = top + 1
				p.ready.Raise()
			}
		}
	}
}

func (p *lanes) wake(lane int) {
	if len(p.ready) == 0 {
		for range p.proposable(lane) {
			p.ready.Raise()
			return
		}
	}
}
