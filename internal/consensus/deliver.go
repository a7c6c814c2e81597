package consensus

import (
	"context"
	"slices"

	"ferrowmere.coop/tallyline/internal/peer"
)

// maxUndelivered is how many decided blocks may wait for the node before the engine stops voting.
const maxUndelivered = 4

// awaitNode waits while too many decided blocks are undelivered. Liars can make that last for as long as an honest
// node is down, so the caller must not hold CometBFT's lock: the goroutines of closed sessions would pile up on it.
func (r *run) awaitNode(ctx context.Context) {
	for r.decided()-r.delivered.Load() > maxUndelivered && r.blockDelivered.wait(ctx) {
	}
	r.blockDelivered.raise() // CometBFT and a follower may both be waiting.
}

// deliverAll passes blocks from the window to the node, and prunes behind it.
func (r *run) deliverAll(ctx context.Context, deliver func(Block) error) error {
	for ctx.Err() == nil {
		height := r.delivered.Load() + 1
		if height > r.decided() {
			r.blockDecided.wait(ctx)
			continue
		}
		d := r.window.at(height)
		if d == nil {
			return ErrBehind // The archive has lost blocks that it had released.
		}
		block, ok := r.assemble(d)
		if !ok {
			r.fetchAhead(ctx, height)
			continue
		}
		if err := deliver(block); err != nil {
			return err
		}
		r.delivered.Store(height)
		r.blockDelivered.raise()
		if err := r.prune(min(height, r.released.Load())); err != nil {
			return diskFailed(err)
		}
	}
	return nil
}

func (r *run) prune(released int64) error {
	if !r.window.canPrune(released) {
		return nil
	}
	if err := r.BeforePruning(); err != nil {
		return err
	}
	return r.window.prune(released)
}

// assemble reports false if a bundle is missing.
func (r *run) assemble(d *decision) (Block, bool) {
	block, ok := r.contentsOf(d.digests())
	block.Height, block.Time = uint64(d.block.Height), d.block.Time
	return block, ok
}

func (r *run) contentsOf(names []digest) (block Block, ok bool) {
	for _, name := range names {
		inside, ok := bundleCommands(r.window.bundle(name))
		if !ok {
			return Block{}, false
		}
		var sender peer.ID
		if lane, proven := r.window.maker(name); proven {
			sender = r.Chain.Nodes[lane]
		}
		block.Commands = append(block.Commands, inside...)
		block.Senders = append(block.Senders, slices.Repeat([]peer.ID{sender}, len(inside))...)
	}
	return block, true
}

// fetchAhead gets the bundles of blocks that were decided without this node, several blocks at a
// time so as to gain on the others. If no peer has them, it asks whether they have all moved on.
func (r *run) fetchAhead(ctx context.Context, from int64) {
	var names []digest
	for height := from; height <= min(r.decided(), from+maxUndelivered); height++ {
		if d := r.window.at(height); d != nil {
			names = append(names, d.digests()...)
		}
	}
	if r.exchange.gather(ctx, names, peer.ID{}, checkEvery) {
		return
	}
	for _, id := range r.peers() {
		r.workers.Go(func() { r.ask(ctx, id, 0) })
	}
}
