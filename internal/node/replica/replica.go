// Package replica is one node's copy of the ledger, kept in step with the archive and the checkpoints on its disk.
package replica

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/confirm"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/protocol"
)

// maxUncertified bounds the outcomes that are remembered for want of a
// certificate. Any later certificate vouches for those that are forgotten.
// It is well over the 256 blocks between two saved certificates plus the pipeline's maxAhead, so that after
// a power cut the peers still vote at heights that a lagging node may reach.
const maxUncertified = 480

// A Replica keeps a ledger and its store in step. One goroutine at a time adds
// blocks; any may read.
type Replica struct {
	Store       *store.Store
	checkpoints *checkpointer
	restored    atomic.Uint64 // the height of the checkpoint that Load began with

	mu       sync.RWMutex
	ledger   *ledger.Ledger
	loaded   bool               // ledger is no longer the empty one that stands in during Load
	last     *ledger.Applied    // nil just after a checkpoint is loaded
	outcomes []protocol.Outcome // the latest of those above the highest certificate
	changed  chan struct{}      // closed and replaced at each block and each certificate
}

// New returns an empty replica, which Load then fills. checkpointWork is the least
// number of commands between checkpoints; 0 means the default.
func New(charter *protocol.Charter, s *store.Store, checkpointWork int, log *slog.Logger) *Replica {
	checkpoints := &checkpointer{store: s, log: log, minWork: cmp.Or(checkpointWork, defaultCheckpointWork)}
	return &Replica{Store: s, checkpoints: checkpoints, ledger: ledger.New(charter), changed: make(chan struct{})}
}

// Close waits for any checkpoint that is being written, and closes the store.
func (r *Replica) Close() error {
	r.checkpoints.stop()
	return r.Store.Close()
}

// Load brings the replica to the end of the node's own archive.
func (r *Replica) Load(ctx context.Context, from store.Source) error {
	restored := from.Restored
	from.Restored = func(height uint64) {
		if r.restored.Store(height); restored != nil {
			restored(height)
		}
	}
	from.Replayed = func(l *ledger.Ledger, applied *ledger.Applied) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.moved(l, applied)
		r.checkpoints.certified(r.Certified()) // so that a long replay goes on where it stopped
	}
	loaded, err := r.Store.Load(ctx, from)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	loaded.ReadUnder(r.mu.RLocker())
	r.ledger, r.loaded = loaded, true
	return nil
}

// Adopt makes a snapshot the store's checkpoint. The replica must then be closed.
func (r *Replica) Adopt(ctx context.Context, ledger protocol.Hash, snapshot *protocol.Snapshot) error {
	r.checkpoints.stop()
	return r.Store.Adopt(ctx, ledger, snapshot)
}

// Progress returns the height of the last block applied, and whether Load has finished. Until it has, the rest of the
// replica is that of an empty ledger, so the height is only for showing.
func (r *Replica) Progress() (height uint64, loaded bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if !r.loaded && r.last != nil {
		return r.last.Outcome.Height, false
	} else if !r.loaded {
		return r.restored.Load(), false
	}
	return r.ledger.Height(), r.loaded
}

// Apply adds a block that the engine has decided.
func (r *Replica) Apply(height uint64, time protocol.Time, commands []*protocol.Verified) (*ledger.Applied, error) {
	r.mu.Lock()
	applied := r.ledger.Apply(height, time, commands)
	r.moved(r.ledger, applied)
	r.mu.Unlock()
	return applied, r.Store.Append(&applied.Block, applied.Postings)
}

// Replay adds certified blocks from a peer's archive.
func (r *Replica) Replay(ctx context.Context, verifiers protocol.Verifiers, span *catchup.Span) error {
	r.mu.Lock()
	err := store.Replay(ctx, r.ledger, verifiers, span.All, func(applied *ledger.Applied) error {
		r.moved(r.ledger, applied)
		return r.Store.Append(&applied.Block, applied.Postings)
	})
	r.mu.Unlock()
	return err
}

// moved follows up a block that l has just applied. The lock is held.
func (r *Replica) moved(l *ledger.Ledger, applied *ledger.Applied) {
	r.last = applied
	if applied.Outcome.Height > r.Certified() {
		r.outcomes = append(r.outcomes[max(len(r.outcomes)+1-maxUncertified, 0):], applied.Outcome)
	}
	r.checkpoints.consider(l, applied)
	r.wake()
}

func (r *Replica) wake() {
	close(r.changed)
	r.changed = make(chan struct{})
}

// Certify takes a verified certificate. One for a height that the replica has
// not reached, or has long had a higher one for, is of no use and is ignored.
func (r *Replica) Certify(certificate *protocol.Certificate) error {
	r.mu.Lock()
	i := slices.IndexFunc(r.outcomes, func(o protocol.Outcome) bool { return o.Height == certificate.Outcome.Height })
	if i < 0 {
		r.mu.Unlock()
		return nil
	}
	own, isHandover := r.outcomes[i], certificate.Outcome.Epoch < r.ledger.Epoch()
	r.outcomes = r.outcomes[i+1:]
	r.mu.Unlock()
	if own != certificate.Outcome {
		return &confirm.DivergedError{Height: own.Height}
	}
	if err := r.Store.Certify(certificate, isHandover); err != nil {
		return err
	}
	r.checkpoints.certified(own.Height)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.wake()
	return nil
}

// Certified is the height of the highest certificate.
func (r *Replica) Certified() uint64 {
	if certificate := r.Store.LatestCertificate(); certificate != nil {
		return certificate.Outcome.Height
	}
	return 0
}

// Uncertified returns the outcomes that still need this node's vote.
func (r *Replica) Uncertified() []protocol.Outcome {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return slices.Clone(r.outcomes)
}

// Handover returns the handover that a certificate completes, or nil. A handover
// is always the last block until it is certified.
func (r *Replica) Handover(certificate *protocol.Certificate) *protocol.Confirmation {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.last == nil || r.last.Committee == nil || r.last.Outcome != certificate.Outcome {
		return nil
	}
	return r.last.Handover(*certificate)
}

// A Tip is where the replica ends.
type Tip struct {
	Height  uint64
	Time    protocol.Time
	Outcome protocol.Hash
	Epoch   uint32 // of the next block
	// LastEpoch is that of the last block. It is less than Epoch after a handover.
	LastEpoch uint32
}

// Tip returns where the replica ends.
func (r *Replica) Tip() Tip {
	r.mu.RLock()
	defer r.mu.RUnlock()
	t := Tip{r.ledger.Height(), r.ledger.Time(), r.ledger.OutcomeHash(), r.ledger.Epoch(), r.ledger.Epoch()}
	if r.last != nil {
		t.LastEpoch = r.last.Outcome.Epoch
	}
	return t
}

// Fork returns a copy of the ledger, and what its last block gave if that was applied in this run.
func (r *Replica) Fork() (*ledger.Ledger, *ledger.Applied) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.ledger.Clone(), r.last
}

// Look shows the ledger to read, which must neither change nor keep it. Blocks wait meanwhile, except during a query that walks many accounts.
func (r *Replica) Look(read func(*ledger.Ledger)) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	read(r.ledger)
}

// Rush reports whether the ledger is in a rush that would last if a block were made now.
func (r *Replica) Rush() (lasts bool) {
	r.Look(func(l *ledger.Ledger) {
		lasts = l.RushLasts(max(protocol.Period(protocol.TimeOf(time.Now())-l.Time()), 0))
	})
	return lasts
}

// Height is that of the last block applied.
func (r *Replica) Height() uint64 { return r.Tip().Height }

// Await waits for the replica's height, or their certified one, to reach a target.
func (r *Replica) Await(ctx context.Context, height func() uint64, target uint64) error {
	for {
		r.mu.RLock()
		next := r.changed
		r.mu.RUnlock()
		if height() >= target {
			return nil
		}
		select {
		case <-next:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Archived returns the command that brought an entry by a height, or nil if none had.
func (r *Replica) Archived(ctx context.Context, verifier protocol.Verifier, height uint64, entry protocol.SpendID) (*protocol.Verified, error) {
	run, err := r.Store.Index().Run(ctx, height, entry)
	if err != nil || run == nil {
		return nil, err
	}
	raw, err := r.Store.Command(run)
	if err != nil {
		return nil, err
	}
	return verifier.Verify(raw)
}
