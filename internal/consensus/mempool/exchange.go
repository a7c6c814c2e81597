package mempool

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ferrowmere.coop/tallyline/internal/consensus/blocklog"
	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/consensus/wake"
	"ferrowmere.coop/tallyline/internal/peer"
)

const (
	BundleTopic peer.Topic = "order/bundle"

	relinkAfter = 100 * time.Millisecond

	// One peer may have a node hash, store or read this much a second. A message counts as at least minCharge.
	peerBytesPerSecond = 64 << 20
	minCharge          = 16 << 10
	// Every node announces each bundle to every other. An honest node makes 125 bundles a second, or more if they are full.
	bundlesPerSecond = 400
)

// The exchange moves bundles between nodes, beside the consensus. Each node keeps a link to each peer, and sends its
// own bundles down it, once each and no faster than the peer reads. The peer announces in return the digests of all the
// bundles that it holds, whoever made them. Those announcements acknowledge the bundles, and show which are available.
// A new link starts from them, so only what the peer lacks is sent again.
type exchange struct {
	mesh    *peer.Mesh
	log     *blocklog.Log
	lanes   *lanes
	fail    func(error)
	inspect func(peer.ID, []byte) // may be nil

	contacts map[peer.ID]*contact

	mu    sync.Mutex // guards this, and the contacts' fetching and debts
	asked map[bundle.Digest]*asked
}

type contact struct {
	id        peer.ID
	index     int
	allowance *rate.Limiter // in bytes
	bundles   *rate.Limiter
	samples   *rate.Limiter
	lane      atomic.Pointer[peer.Link] // on which it sends its bundles

	fetching  bool
	slowness  time.Duration // of its last fetch
	doublings byte          // of fetchBytes, in its replies
	debt      fetchDebt
}

// A fetchDebt is how many bytes a peer's proposals have added to the disk since the last block. It must be bounded: the
// block log is pruned only at a block, and two Byzantine nodes can keep any from being decided while one honest node is
// down.
type fetchDebt struct {
	height  int64
	fetched int // bytes
}

// debtOf is called with the lock held.
func (x *exchange) debtOf(c *contact) *fetchDebt {
	if _, top := x.log.Span(); c.debt.height != top {
		c.debt = fetchDebt{height: top}
	}
	return &c.debt
}

// debit notes that bytes were fetched or copied for a proposer, if there is one.
func (x *exchange) debit(proposer peer.ID, bytes int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if c := x.contacts[proposer]; c != nil {
		x.debtOf(c).fetched += bytes
	}
}

// overdrawn reports whether a proposer has added more than all the lanes can hold. Between two blocks they are filled at
// most twice, so that befalls at most one honest proposer.
func (x *exchange) overdrawn(proposer peer.ID) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	c := x.contacts[proposer]
	return c != nil && x.debtOf(c).fetched > len(x.lanes.all)*maxQueued.Bytes
}

func newExchange(mesh *peer.Mesh, l *lanes, nodes []peer.ID, fail func(error)) *exchange {
	x := &exchange{mesh: mesh, log: l.log, lanes: l, fail: fail, contacts: map[peer.ID]*contact{}, asked: map[bundle.Digest]*asked{}}
	for index, id := range nodes {
		if index != l.self {
			x.contacts[id] = &contact{
				id: id, index: index,
				allowance: rate.NewLimiter(peerBytesPerSecond, 2*peer.MaxMessage),
				bundles:   rate.NewLimiter(bundlesPerSecond, bundle.MaxWaiting.Bundles),
				samples:   rate.NewLimiter(samplesPerSecond, 1),
			}
		}
	}
	return x
}

// charge waits until a peer's allowance covers some work done for it.
func (x *exchange) charge(ctx context.Context, id peer.ID, bytes int) error {
	return x.contacts[id].allowance.WaitN(ctx, max(bytes, minCharge))
}

// metered answers only this chain's nodes, and charges them for each call. The mesh admits the last committee's too.
func (x *exchange) metered(answer func(from peer.ID, request []byte) ([]byte, error)) func(context.Context, peer.ID, []byte) ([]byte, error) {
	return func(ctx context.Context, from peer.ID, request []byte) ([]byte, error) {
		if x.contacts[from] == nil {
			return nil, errors.New("not in this chain's committee")
		}
		reply, err := answer(from, request)
		return reply, cmp.Or(x.charge(ctx, from, len(request)+len(reply)), err)
	}
}

func (x *exchange) check(diskErr error) {
	if diskErr != nil {
		x.fail(diskErr)
	}
}

// publish puts commands in this node's own lane. Given none, it makes sure that the lane has at least an empty bundle,
// which calls for a block.
func (x *exchange) publish(commands [][]byte) {
	if len(commands) == 0 && x.lanes.own().Bundles == 0 {
		empty, _ := bundle.New(x.lanes.self, nil)
		x.check(x.lanes.add(empty))
	}
	for _, b := range bundle.Pack(x.lanes.self, commands) {
		x.check(x.lanes.add(b))
	}
}

// run keeps the lanes flowing until ctx ends.
func (x *exchange) run(ctx context.Context) {
	x.mesh.Accept(BundleTopic, x.receive)
	defer x.mesh.Accept(BundleTopic, nil)
	var senders sync.WaitGroup
	for _, c := range x.contacts {
		senders.Go(func() {
			for ; ctx.Err() == nil; wake.Sleep(ctx, relinkAfter) {
				x.send(ctx, c)
			}
		})
	}
	senders.Wait()
}

// send gives a peer this node's bundles for as long as one link lasts.
func (x *exchange) send(ctx context.Context, to *contact) {
	link := x.mesh.Dial(to.id, BundleTopic)
	defer context.AfterFunc(ctx, link.Close)()
	defer link.Close()
	first, err := link.Receive(ctx)
	if err != nil {
		return
	}
	x.lanes.link()
	defer x.lanes.unlink(to.index)
	if !x.hear(to, first) {
		return
	}
	var hearing sync.WaitGroup
	defer hearing.Wait()
	hearing.Go(func() {
		defer link.Close()
		for {
			if announcements, err := link.Receive(ctx); err != nil || !x.hear(to, announcements) {
				return
			}
		}
	})
	for sent := uint64(0); link.Drain() == nil; {
		if next, changed := x.lanes.nextFor(to.index, sent); next != nil {
			link.Send(next.Data)
			sent = next.serial
		} else {
			wake.Closed(link.Context(), changed)
		}
	}
}

// hear takes a peer's announcements, which are digests end to end.
func (x *exchange) hear(from *contact, announcements []byte) bool {
	const size = len(bundle.Digest{})
	if len(announcements) > size*len(x.lanes.all)*maxQueued.Bundles {
		return false
	}
	names, ok := bundle.DecodeDigests(slices.Collect(slices.Chunk(announcements, size)))
	return ok && x.lanes.noteHolds(from.index, names)
}

// receive takes a peer's bundles. It stops reading while the peer's lane is full, and that is the only flow control.
func (x *exchange) receive(link *peer.Link) {
	from, ctx := x.contacts[link.Peer], link.Context()
	if from == nil {
		return
	}
	if older := from.lane.Swap(link); older != nil {
		older.Close()
	}
	go x.tell(link)
	for {
		data, err := link.Receive(ctx)
		if err != nil || x.charge(ctx, from.id, len(data)) != nil || from.bundles.Wait(ctx) != nil {
			return
		}
		b, ok := bundle.Decode(data)
		if !ok || b.Lane != from.index || !x.awaitRoom(ctx, b) {
			return
		}
		x.sample(from, b)
		x.check(x.lanes.add(b))
	}
}

// awaitRoom waits until a bundle's lane can take it. If the lane is stuck, awaitRoom empties it and reports false. The
// link must then end, so that the peer learns what was dropped. A lane may be full of bundles that will never be
// available, such as those that a node was sending when it stopped.
func (x *exchange) awaitRoom(link context.Context, b *bundle.Bundle) bool {
	room, changed := x.lanes.hasRoom(b)
	if room {
		return true
	}
	ctx, cancel := context.WithTimeout(link, x.lanes.tempo.Limits().StuckLane)
	defer cancel()
	for !room && wake.Closed(ctx, changed) {
		room, changed = x.lanes.hasRoom(b)
	}
	if !room && link.Err() == nil {
		x.lanes.empty(b.Lane)
	}
	return room
}

// tell sends a peer the digests of all that this node holds, and then of what it comes to hold.
func (x *exchange) tell(link *peer.Link) {
	defer link.Close()
	for told, first := uint64(0), true; link.Drain() == nil; first = false {
		names, latest, changed := x.lanes.since(told)
		if told = latest; len(names) == 0 && !first {
			wake.Closed(link.Context(), changed)
			continue
		}
		link.Send(append([]byte{}, slices.Concat(bundle.EncodeDigests(names)...)...))
		wake.Sleep(link.Context(), x.lanes.tempo.Limits().Batch)
	}
}
