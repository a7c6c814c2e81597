package consensus

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ferrowmere.coop/tallyline/internal/peer"
)

const (
	bundleTopic peer.Topic = "order/bundle"

	// claimEvery is the least time between two messages that tell a peer what this node holds.
	claimEvery = 15 * time.Millisecond
	// stuckAfter is how long a full lane may wait for a block to make room. It may be full of bundles that
	// will never be available, such as those that a node was sending when it stopped.
	stuckAfter = 10 * time.Second

	// One peer may have a node hash, store or read this much a second. A message counts as at least minCharge.
	peerBytesPerSecond = 64 << 20
	minCharge          = 16 << 10
	// Each bundle costs every node a claim to every other. An honest node makes 125 a second, or more if they are full.
	bundlesPerSecond = 400
)

// The exchange moves bundles between nodes, beside the consensus. Each node keeps a link to each peer, and
// sends its own bundles down it, once each and no faster than the peer reads. The peer answers with the
// digests of all that it holds, from anyone. That is the acknowledgement, and shows what is available.
// A new link starts from those digests, so nothing is sent again unless it was lost.
type exchange struct {
	mesh   *peer.Mesh
	window *window
	pool   *pool
	fail   func(error)

	contacts map[peer.ID]*contact

	mu    sync.Mutex // guards this, and the contacts' fetching and tabs
	asked map[digest]*asked
}

type contact struct {
	id        peer.ID
	place     int
	allowance *rate.Limiter // in bytes
	bundles   *rate.Limiter
	lane      atomic.Pointer[peer.Link] // on which it sends its bundles

	fetching  bool
	slowness  time.Duration // of its last fetch
	doublings byte          // of fetchBytes, in its replies
	tab       tab
}

// A tab is what a peer's proposals have cost the disk since the last block. The window is pruned only at a block,
// and two liars can keep any from being decided while one honest node is down.
type tab struct {
	height  int64
	fetched int // bytes
}

// tabOf is called with the lock held.
func (x *exchange) tabOf(c *contact) *tab {
	if _, top := x.window.span(); c.tab.height != top {
		c.tab = tab{height: top}
	}
	return &c.tab
}

// debit notes that bytes were fetched for a proposer, if there is one.
func (x *exchange) debit(proposer peer.ID, bytes int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if c := x.contacts[proposer]; c != nil {
		x.tabOf(c).fetched += bytes
	}
}

// overdrawn reports whether more was fetched for a proposer than its lanes can have held, each filled twice.
func (x *exchange) overdrawn(proposer peer.ID) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	c := x.contacts[proposer]
	return c != nil && x.tabOf(c).fetched > 2*len(x.pool.lanes)*maxQueued.bytes
}

func newExchange(mesh *peer.Mesh, pool *pool, nodes []peer.ID, fail func(error)) *exchange {
	x := &exchange{mesh: mesh, window: pool.window, pool: pool, fail: fail, contacts: map[peer.ID]*contact{}, asked: map[digest]*asked{}}
	for place, id := range nodes {
		if place != pool.self {
			x.contacts[id] = &contact{
				id: id, place: place,
				allowance: rate.NewLimiter(peerBytesPerSecond, 2*peer.MaxMessage),
				bundles:   rate.NewLimiter(bundlesPerSecond, maxWaiting.bundles),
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
		x.fail(diskFailed(diskErr))
	}
}

// publish puts commands in this node's own lane. With none, it sees that the lane has at least an empty bundle.
func (x *exchange) publish(commands [][]byte) {
	if len(commands) == 0 && x.pool.own().bundles == 0 {
		empty, _ := newBundle(x.pool.self, nil)
		x.check(x.pool.add(empty))
	}
	for _, b := range bundleAll(x.pool.self, commands) {
		x.check(x.pool.add(b))
	}
}

// run keeps the lanes flowing until ctx ends.
func (x *exchange) run(ctx context.Context) {
	x.mesh.Accept(bundleTopic, x.receive)
	defer x.mesh.Accept(bundleTopic, nil)
	var senders sync.WaitGroup
	for _, c := range x.contacts {
		senders.Go(func() {
			for ; ctx.Err() == nil; sleep(ctx, redialAfter) {
				x.send(ctx, c)
			}
		})
	}
	senders.Wait()
}

// send gives a peer this node's bundles for as long as one link lasts.
func (x *exchange) send(ctx context.Context, to *contact) {
	link := x.mesh.Dial(to.id, bundleTopic)
	defer context.AfterFunc(ctx, link.Close)()
	defer link.Close()
	first, err := link.Receive(ctx)
	if err != nil {
		return
	}
	x.pool.link()
	defer x.pool.unlink(to.place)
	if !x.hear(to, first) {
		return
	}
	var hearing sync.WaitGroup
	defer hearing.Wait()
	hearing.Go(func() {
		defer link.Close()
		for {
			if claims, err := link.Receive(ctx); err != nil || !x.hear(to, claims) {
				return
			}
		}
	})
	for sent := uint64(0); link.Drain() == nil; {
		if next, changed := x.pool.nextFor(to.place, sent); next != nil {
			link.Send(next.data)
			sent = next.serial
		} else {
			closed(link.Context(), changed)
		}
	}
}

// hear takes a peer's claims, which are digests end to end.
func (x *exchange) hear(from *contact, claims []byte) bool {
	const size = len(digest{})
	if len(claims) > size*len(x.pool.lanes)*maxQueued.bundles {
		return false
	}
	names, ok := decodeDigests(slices.Collect(slices.Chunk(claims, size)))
	return ok && x.pool.claim(from.place, names)
}

// receive takes a peer's bundles. While its lane is full it is not read from, which is all the credit it needs.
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
		b, ok := decodeBundle(data)
		if !ok || b.lane != from.place || !x.awaitRoom(ctx, b) {
			return
		}
		x.check(x.pool.add(b))
	}
}

// awaitRoom empties a lane that is stuck. Its link must then end, so that the peer learns of it.
func (x *exchange) awaitRoom(link context.Context, b *bundle) bool {
	room, changed := x.pool.hasRoom(b)
	if room {
		return true
	}
	ctx, cancel := context.WithTimeout(link, stuckAfter)
	defer cancel()
	for !room && closed(ctx, changed) {
		room, changed = x.pool.hasRoom(b)
	}
	if !room && link.Err() == nil {
		x.pool.empty(b.lane)
	}
	return room
}

// tell sends a peer the digests of all that this node holds, and then of what it comes to hold.
func (x *exchange) tell(link *peer.Link) {
	defer link.Close()
	for told, first := uint64(0), true; link.Drain() == nil; first = false {
		names, latest, changed := x.pool.since(told)
		if told = latest; len(names) == 0 && !first {
			closed(link.Context(), changed)
			continue
		}
		link.Send(append([]byte{}, slices.Concat(encodeDigests(names)...)...))
		sleep(link.Context(), claimEvery)
	}
}
