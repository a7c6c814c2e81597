package node

import (
	"context"
	"slices"
	"sync"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/confirm"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/protocol"
)

// maxUncertified bounds the outcomes that are remembered for want of a
// certificate. Any later certificate vouches for those that are forgotten.
// It is well over the 256 blocks between two saved certificates plus maxAhead, so that after
// a power cut the peers still vote at heights that a lagging node may reach.
const maxUncertified = 480

// The books keep a ledger and its store in step. One goroutine at a time adds
// blocks; any may read.
type books struct {
	store       *store.Store
	checkpoints *checkpointer

	mu       sync.RWMutex
	ledger   *ledger.Ledger
	last     *ledger.Applied    // nil just after a checkpoint is loaded
	outcomes []protocol.Outcome // the latest of those above the highest certificate
	changed  chan struct{}      // closed and replaced at each block and each certificate
}

func newBooks(l *ledger.Ledger, s *store.Store, checkpoints *checkpointer) *books {
	return &books{store: s, checkpoints: checkpoints, ledger: l, changed: make(chan struct{})}
}

// recover brings the books to the end of the node's own archive.
func (b *books) recover(ctx context.Context, r store.Recovery) error {
	r.Replayed = func(l *ledger.Ledger, applied *ledger.Applied) {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.moved(l, applied)
	}
	recovered, err := b.store.Recover(ctx, r)
	if err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ledger = recovered
	return nil
}

// apply adds a block that the engine has decided.
func (b *books) apply(height uint64, time protocol.Time, commands []*protocol.Verified) (*ledger.Applied, error) {
	b.mu.Lock()
	applied := b.ledger.Apply(height, time, commands)
	b.moved(b.ledger, applied)
	b.mu.Unlock()
	return applied, b.store.Append(&applied.Block, applied.Postings)
}

// replay adds certified blocks from a peer's archive.
func (b *books) replay(ctx context.Context, verifier protocol.Verifier, span *catchup.Span) error {
	b.mu.Lock()
	err := store.Replay(ctx, b.ledger, verifier, span.All, func(applied *ledger.Applied) error {
		b.moved(b.ledger, applied)
		return b.store.Append(&applied.Block, applied.Postings)
	})
	b.mu.Unlock()
	return err
}

// moved follows up a block that l has just applied. The lock is held.
func (b *books) moved(l *ledger.Ledger, applied *ledger.Applied) {
	b.last = applied
	if applied.Outcome.Height > b.certified() {
		b.outcomes = append(b.outcomes[max(len(b.outcomes)+1-maxUncertified, 0):], applied.Outcome)
	}
	if applied.Committee == nil { // A restart must replay a handover's block, to make the handover again.
		b.checkpoints.consider(l, &applied.Block)
	}
	b.wake()
}

func (b *books) wake() {
	close(b.changed)
	b.changed = make(chan struct{})
}

// certify takes a verified certificate. One for a height that the books have
// not reached, or have long had a higher one for, is of no use and is ignored.
func (b *books) certify(certificate *protocol.Certificate) error {
	b.mu.Lock()
	i := slices.IndexFunc(b.outcomes, func(o protocol.Outcome) bool { return o.Height == certificate.Outcome.Height })
	if i < 0 {
		b.mu.Unlock()
		return nil
	}
	own, isHandover := b.outcomes[i], certificate.Outcome.Epoch < b.ledger.Epoch()
	b.outcomes = b.outcomes[i+1:]
	b.mu.Unlock()
	if own != certificate.Outcome {
		return &confirm.DivergedError{Height: own.Height}
	}
	if err := b.store.Certify(certificate, isHandover); err != nil {
		return err
	}
	b.checkpoints.certified(own.Height)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.wake()
	return nil
}

// certified is the height of the highest certificate.
func (b *books) certified() uint64 {
	if certificate := b.store.LatestCertificate(); certificate != nil {
		return certificate.Outcome.Height
	}
	return 0
}

// uncertified returns the outcomes that still need this node's vote.
func (b *books) uncertified() []protocol.Outcome {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return slices.Clone(b.outcomes)
}

// handover returns the handover that a certificate completes, or nil. A handover
// is always the last block until it is certified.
func (b *books) handover(certificate *protocol.Certificate) *protocol.Confirmation {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if b.last == nil || b.last.Committee == nil || b.last.Outcome != certificate.Outcome {
		return nil
	}
	return b.last.Handover(*certificate)
}

// A tip is where the books end.
type tip struct {
	height  uint64
	time    protocol.Time
	outcome protocol.Hash
	epoch   uint32 // of the next block
	// lastEpoch is that of the last block. It is less than epoch after a handover.
	lastEpoch uint32
}

func (b *books) tip() tip {
	b.mu.RLock()
	defer b.mu.RUnlock()
	t := tip{b.ledger.Height(), b.ledger.Time(), b.ledger.OutcomeHash(), b.ledger.Epoch(), b.ledger.Epoch()}
	if b.last != nil {
		t.lastEpoch = b.last.Outcome.Epoch
	}
	return t
}

// fork returns a copy of the ledger, and what its last block gave if that was applied in this run.
func (b *books) fork() (*ledger.Ledger, *ledger.Applied) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.ledger.Clone(), b.last
}

// look shows the ledger to read, which must neither change nor keep it.
func (b *books) look(read func(*ledger.Ledger)) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	read(b.ledger)
}

func (b *books) height() uint64 { return b.tip().height }

// await waits for the books' height, or their certified one, to reach a target.
func (b *books) await(ctx context.Context, height func() uint64, target uint64) error {
	for {
		b.mu.RLock()
		next := b.changed
		b.mu.RUnlock()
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
