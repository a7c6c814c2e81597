package consensus

import (
	"context"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus/blocklog"
	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/consensus/comet"
)

// MaxUndelivered is how many decided blocks may wait for the node before the engine stops voting.
const MaxUndelivered = 4

// fetchPatience is how long a node waits for a decided block's bundles before it asks whether its peers have moved on.
const fetchPatience = 2 * time.Second

// BlockDecided implements comet.Host.
func (r *run) BlockDecided() { r.blockDecided.Raise() }

// Delivered implements comet.Host.
func (r *run) Delivered() int64 { return r.delivered.Load() }

// Expect implements comet.Host.
func (r *run) Expect(blocks []blocklog.Block) { r.expected.Store(&blocks) }

// AwaitDelivery waits while too many decided blocks are undelivered. Byzantine nodes can make that last for as long as
// an honest node is down. So the caller must not hold CometBFT's lock, or the goroutines of closed sessions would pile
// up on it.
func (r *run) AwaitDelivery(ctx context.Context) {
	for r.decided()-r.delivered.Load() > MaxUndelivered && r.blockDelivered.Wait(ctx) {
	}
	r.blockDelivered.Raise() // CometBFT and a follower may both be waiting.
}

// deliverAll passes blocks from the block log to the node.
func (r *run) deliverAll(ctx context.Context, deliver func(Block) error) error {
	for ctx.Err() == nil {
		height := r.delivered.Load() + 1
		if height > r.decided() {
			r.blockDecided.Wait(ctx)
			continue
		}
		d := r.blocks.At(height)
		if d == nil {
			return ErrBehind // The archive has lost blocks that it had released.
		}
		commands, senders, ok := r.mempool.Contents(d.Digests())
		if !ok {
			r.fetchAhead(ctx, height)
			continue
		}
		// So a power cut leaves the archive at most one block ahead of the log; see join.
		if err := r.blocks.SyncThrough(height - 1); err != nil {
			return comet.DiskFailed(err)
		}
		if err := deliver(Block{Height: uint64(height), Time: d.Time(), Commands: commands, Senders: senders}); err != nil {
			return err
		}
		r.delivered.Store(height)
		r.blockDelivered.Raise()
		r.mayPrune.Raise()
	}
	return nil
}

// pruneAll prunes the block log behind the deliveries. That takes fsyncs, for which no block should wait.
func (r *run) pruneAll(ctx context.Context) error {
	for r.mayPrune.Wait(ctx) {
		if err := r.prune(min(r.delivered.Load(), r.released.Load())); err != nil {
			return comet.DiskFailed(err)
		}
	}
	return nil
}

func (r *run) prune(released int64) error {
	if !r.blocks.CanPrune(released) {
		return nil
	}
	if err := r.BeforePruning(); err != nil {
		return err
	}
	return r.blocks.Prune(released)
}

// fetchAhead gets the bundles of blocks that were decided without this node, several blocks at a
// time so as to gain on the others. If no peer has them, it asks whether they have all moved on.
func (r *run) fetchAhead(ctx context.Context, from int64) {
	var names []bundle.Digest
	last := min(r.decided(), from+MaxUndelivered)
	for height := from; height <= last; height++ {
		if d := r.blocks.At(height); d != nil {
			names = append(names, d.Digests()...)
		}
	}
	if r.mempool.GatherDecided(ctx, names, r.expectedAfter(last), fetchPatience) {
		return
	}
	for _, id := range r.peers() {
		r.workers.Go(func() { r.ask(ctx, id, 0) })
	}
}

// expectedAfter names the next bundles after a height, as many as one block may have. The engine runs only a few blocks
// ahead, and a far node that fetched only their bundles in a round trip would never gain on a busy committee.
func (r *run) expectedAfter(height int64) (names []bundle.Digest) {
	if blocks := r.expected.Load(); blocks != nil {
		for _, d := range *blocks {
			if d.Height() > height && len(names) < bundle.MaxBlock.Bundles {
				names = append(names, d.Digests()...)
			}
		}
	}
	return names[:min(len(names), bundle.MaxBlock.Bundles)]
}
