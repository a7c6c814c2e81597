package order

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ferrowmere.coop/tallyline/internal/peer"
)

const (
	bundleTopic peer.Topic = "order/bundle"
	fetchTopic  peer.Topic = "order/fetch"

	maxFetchBytes = 8 << 20
	// A bundle that a proposal names is usually already on its way from the node that made it.
	fetchAfter = 20 * time.Millisecond
	// The peer asked may be dead or lying, so the next is asked without waiting long for it.
	hedgeAfter = 120 * time.Millisecond

	// One peer may have a node hash, store or send this much a second. A message counts as at least minCharge.
	peerBytesPerSecond = 64 << 20
	minCharge          = 16 << 10
)

// The exchange moves bundles between nodes, beside the consensus: each node sends its own straight to
// all others, and whoever lacks one that a block names fetches it.
type exchange struct {
	mesh   *peer.Mesh
	window *window
	pool   *pool
	fail   func(error)

	peers    []peer.ID
	contacts map[peer.ID]*contact
	helpful  atomic.Pointer[peer.ID] // the last peer that had what was asked for
}

type contact struct {
	allowance *rate.Limiter
	fetching  atomic.Bool
}

func newExchange(mesh *peer.Mesh, pool *pool, peers []peer.ID, fail func(error)) *exchange {
	x := &exchange{mesh: mesh, window: pool.window, pool: pool, fail: fail, peers: peers, contacts: map[peer.ID]*contact{}}
	for _, id := range peers {
		x.contacts[id] = &contact{allowance: rate.NewLimiter(peerBytesPerSecond, 2*peer.MaxMessage)}
	}
	x.helpful.Store(&peer.ID{})
	return x
}

// charge waits until a peer's allowance covers some work done for it.
func (x *exchange) charge(ctx context.Context, id peer.ID, bytes int) error {
	if x.contacts[id] == nil {
		return errors.New("not in this chain's committee")
	}
	return x.contacts[id].allowance.WaitN(ctx, max(bytes, minCharge))
}

// publish offers one of this node's bundles to every pool.
func (x *exchange) publish(b *bundle) {
	for _, id := range x.peers {
		x.mesh.Send(id, bundleTopic, b.data)
	}
	x.check(x.pool.offer(x.mesh.Self(), b))
}

func (x *exchange) receive(ctx context.Context, from peer.ID, data []byte) {
	if x.charge(ctx, from, len(data)) != nil {
		return
	}
	if b, ok := decodeBundle(data); ok {
		x.check(x.pool.offer(from, b))
	}
}

func (x *exchange) check(diskErr error) {
	if diskErr != nil {
		x.fail(diskFailed(diskErr))
	}
}

// gather waits until the window holds all the bundles named, asking one peer after another for those
// it lacks, and reports false if that takes longer than patience.
func (x *exchange) gather(ctx context.Context, names []digest, first peer.ID, patience time.Duration) bool {
	missing, stored := x.window.missing(names)
	if len(missing) == 0 {
		return true
	}
	giveUp, next := time.After(patience), time.NewTimer(fetchAfter)
	for turn := max(0, slices.Index(x.peers, first)); len(missing) > 0; missing, stored = x.window.missing(missing) {
		select {
		case <-stored:
		case <-next.C:
			if len(x.peers) > 0 {
				go x.fetch(ctx, x.peers[turn%len(x.peers)], missing)
			}
			turn++
			next.Reset(hedgeAfter)
		case <-giveUp:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// fetch may outlast the gather that began it: what comes too late for one round serves the next.
func (x *exchange) fetch(ctx context.Context, from peer.ID, names []digest) {
	busy := &x.contacts[from].fetching
	if busy.Swap(true) {
		return
	}
	defer busy.Store(false)
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	reply, _ := x.mesh.Call(ctx, from, fetchTopic, encodeList(encodeDigests(names)...))
	items, _ := decodeList(reply, len(names))
	for _, data := range items {
		b, ok := decodeBundle(data)
		if !ok || !slices.Contains(names, b.digest) || ctx.Err() != nil {
			return
		}
		x.check(x.window.store(b))
		x.helpful.Store(&from)
	}
}

// serve answers a fetch with as many of the bundles as it holds and can send at once.
func (x *exchange) serve(ctx context.Context, from peer.ID, request []byte) ([]byte, error) {
	items, _ := decodeList(request, (maxUndelivered+1)*maxBlock.bundles)
	names, _ := decodeDigests(items)
	var found [][]byte
	size := 0
	for _, name := range names {
		if data := x.window.bundle(name); data != nil {
			found, size = append(found, data), size+len(data)
		}
		if size > maxFetchBytes {
			break
		}
	}
	return encodeList(found...), x.charge(ctx, from, size+len(request))
}
