// Package mempool spreads commands to every node in bundles, and holds the bundles until a block names them.
//
//	outbox.go    gathers the commands submitted here into bundles, no faster than they spread (admit.go)
//	exchange.go  sends each bundle straight to every peer, which announces to the others that it holds it
//	lanes.go     queues the waiting bundles by the node that made them, and counts who holds each
//	propose.go   chooses a block's bundles, and judges the choices of other proposers (with relay.go)
//	fetch.go     gets the bundles that a block names and this node lacks
package mempool

import (
	"context"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus/blocklog"
	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/consensus/wake"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/tempo"
)

// Config is what a Mempool needs.
type Config struct {
	Mesh       *peer.Mesh
	Nodes      []peer.ID
	Self       peer.ID
	Log        *blocklog.Log
	Outbox     *Outbox
	Tempo      *tempo.Meter
	DiskFailed func(error)                         // is told when the log cannot be written
	Caught     func(peer.ID) bool                  // says whether a peer has lately been proved to lie; may be nil
	Inspect    func(maker peer.ID, command []byte) // see sample.go; may be nil
}

// A Mempool is one node's bundles that are not yet in a block, and the exchange of them with its peers.
type Mempool struct {
	nodes    []peer.ID
	log      *blocklog.Log
	outbox   *Outbox
	lanes    *lanes
	exchange *exchange
}

func New(c Config) *Mempool {
	p := newLanes(c.Log, len(c.Nodes), slices.Index(c.Nodes, c.Self))
	p.tempo = c.Tempo
	if c.Caught != nil {
		p.caught = func(lane int) bool { return lane != p.self && c.Caught(c.Nodes[lane]) }
	}
	x := newExchange(c.Mesh, p, c.Nodes, c.DiskFailed)
	x.inspect = c.Inspect
	return &Mempool{c.Nodes, c.Log, c.Outbox, p, x}
}

// Start exchanges bundles with peers until ctx ends, on goroutines that spawn starts.
func (m *Mempool) Start(ctx context.Context, spawn func(func())) {
	spawn(func() { m.exchange.run(ctx) })
	spawn(func() { m.outbox.run(ctx, m.lanes, m.exchange.publish) })
}

// Serve answers peers' fetches, and their calls on one more topic, until stop is called. Both count against a peer's allowance.
func (m *Mempool) Serve(topic peer.Topic, answer func(from peer.ID, request []byte) ([]byte, error)) (stop func()) {
	x := m.exchange
	x.mesh.Serve(topic, x.metered(answer))
	x.mesh.Serve(FetchTopic, x.metered(x.serve))
	return func() {
		x.mesh.Accept(topic, nil)
		x.mesh.Accept(FetchTopic, nil)
	}
}

// TxsAvailable receives when there is something to propose.
func (m *Mempool) TxsAvailable() <-chan struct{} { return m.lanes.ready }

// Hurry asks for a block, even if no command is waiting.
func (m *Mempool) Hurry() { m.outbox.Hurry() }

// Begun notes that a peer has begun a height. This node begins it too if a bundle of that peer's is waiting, or once
// f+1 peers have. With broken links, a bundle's maker may be the only node that knows it to be available, and the others
// must go on until it is the maker's turn to propose.
func (m *Mempool) Begun(by peer.ID, height int64) { m.lanes.begun(slices.Index(m.nodes, by), height) }

// Propose picks bundles to fill a part of a block, from 0 to 1. A wary proposer assumes that some peer lacks each.
func (m *Mempool) Propose(part float64, wary bool) []bundle.Digest {
	return m.Store(m.lanes.choose(part, wary))
}

// Store logs bundles again, in case they have waited so long that they were pruned.
func (m *Mempool) Store(bundles []*bundle.Bundle) (names []bundle.Digest) {
	for _, b := range bundles {
		m.exchange.check(m.log.Store(b))
		names = append(names, b.Digest)
	}
	return names
}

// Gather fetches the bundles that the log lacks, and reports false if that takes longer than patience, or once inVain,
// which may be nil, says that they are no longer awaited. The proposer, if there is one, is taken to hold them all.
func (m *Mempool) Gather(ctx context.Context, names []bundle.Digest, proposer peer.ID, patience time.Duration, inVain func() bool) bool {
	return m.exchange.gather(ctx, names, nil, proposer, patience, inVain)
}

// GatherDecided is Gather for decided blocks. Its fetches also ask for later, the bundles of the decided blocks that
// follow, but it does not wait for those.
func (m *Mempool) GatherDecided(ctx context.Context, names, later []bundle.Digest, patience time.Duration) bool {
	return m.exchange.gather(ctx, names, later, peer.ID{}, patience, nil)
}

// Keep is the block log's Keep. What that must copy counts against the proposer, who may name any old bundles.
func (m *Mempool) Keep(names []bundle.Digest, proposer peer.ID) (bool, error) {
	m.exchange.debit(proposer, m.log.BytesToCopy(names))
	return m.log.Keep(names)
}

// Overdrawn reports whether a proposer has added too much to the block log since the last block.
func (m *Mempool) Overdrawn(proposer peer.ID) bool { return m.exchange.overdrawn(proposer) }

// Vouched reports whether f+1 peers hold each of the bundles that this node lacks.
func (m *Mempool) Vouched(names []bundle.Digest) bool { return m.lanes.vouched(names) }

// Judge reports whether Propose could have picked these bundles, and how long a vote for them should wait.
func (m *Mempool) Judge(names []bundle.Digest) (fair bool, wait time.Duration) {
	return m.lanes.judge(names)
}

// Decided drops a decided block's bundles. It calls logged first, once the log has all of them that the mempool held.
func (m *Mempool) Decided(names []bundle.Digest, logged func()) {
	m.exchange.check(m.lanes.restore(names))
	m.lanes.proveMakers(names)
	logged()
	m.lanes.tempo.SetBusy(m.lanes.usualCommands(names) * len(m.nodes))
	m.outbox.sequenced(m.lanes.sequenced(names))
}

// Contents returns the commands in some bundles, and for each the peer that made its bundle, or the zero ID if that
// is not proved. It reports false if a bundle is missing.
func (m *Mempool) Contents(names []bundle.Digest) (commands [][]byte, senders []peer.ID, ok bool) {
	for _, name := range names {
		inside, ok := bundle.Commands(m.log.Bundle(name))
		if !ok {
			return nil, nil, false
		}
		var sender peer.ID
		if lane, proven := m.log.Maker(name); proven {
			sender = m.nodes[lane]
		}
		commands = append(commands, inside...)
		senders = append(senders, slices.Repeat([]peer.ID{sender}, len(inside))...)
	}
	return commands, senders, true
}

// Hoard bundles commands without sending them to anyone, as a Byzantine proposer in a test does.
func (m *Mempool) Hoard(commands [][]byte) []bundle.Digest {
	return m.Store(bundle.Pack(m.lanes.self, commands))
}

// Everywhere returns the waiting bundles that every peer holds, for a Byzantine proposer in a test to pick from.
func (m *Mempool) Everywhere() (bundles []*bundle.Bundle) {
	m.lanes.mu.Lock()
	defer m.lanes.mu.Unlock()
	for lane := range m.lanes.all {
		for e := range m.lanes.proposable(lane) {
			if m.lanes.everywhere(e.Digest) {
				bundles = append(bundles, e.Bundle)
			}
		}
	}
	return bundles
}

// Flood sends peers whatever supply returns for as long as they take it, as a Byzantine node in a test does.
func (m *Mempool) Flood(ctx context.Context, supply func() [][]byte) {
	for supply != nil && wake.Sleep(ctx, tempo.Least.Batch) {
		if !m.lanes.own().Within(maxQueued) {
			continue
		}
		if commands := supply(); len(commands) > 0 {
			m.exchange.publish(commands)
		}
	}
}
