package rejoin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/confirm"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/protocol"
)

// A node that has far to go takes a snapshot in place of the blocks:
//
//  1. It asks its peers for offers, until f+1 have signed the same manifest.
//  2. It fetches the pieces.
//  3. It fetches the blocks that follow its archive, up to a certificate. That proves the archive to be of the same history.
//  4. It fetches the snapshot's own block, and those up to a certificate. That leaves a gap, which history.go fills.
//  5. It makes the snapshot its checkpoint, and starts over.
//
// Each step can be repeated, so a node that is killed begins again at the first, and finds its work on the disk.

const (
	// blocksFirst is how long a node with an archive goes without a snapshot, which would cost it its index for a while.
	blocksFirst = 30 * time.Second
	offerEvery  = 5 * time.Second
	signEvery   = 10 * time.Second
)

// errNoSnapshot means that the peers have not given all of one, and that nothing has changed.
var errNoSnapshot = errors.New("the snapshot stopped coming")

// A Transfer is how far a snapshot has come.
type Transfer struct {
	Height     uint64
	Have, Size int64
}

// Transfer returns nil unless the node is fetching a snapshot.
func (r *Rejoiner) Transfer() *Transfer { return r.transfer.Load() }

// wantsSnapshotAtOnce reports whether a snapshot would cost the node nothing that it has.
func (r *Rejoiner) wantsSnapshotAtOnce() bool {
	s := r.Replica.Store
	return r.EagerSnapshots || s.History.Height() == 0 || s.Receiving() > 0 || s.Lacking() > 0
}

// isNear reports whether the node lacks too few blocks to ask for a snapshot. For an eager node that is empty, one is enough.
func (r *Rejoiner) isNear(news catchup.News) bool {
	if r.EagerSnapshots && r.Replica.Height() == 0 {
		return news.Height() == 0
	}
	return r.Replica.Height()+catchup.NewsEvery >= news.Height()
}

func (r *Rejoiner) offer(ctx context.Context) *protocol.Snapshot {
	height, _ := r.Replica.Progress()
	begun := r.Replica.Store.Receiving()
	if begun <= r.uselessUpTo() {
		begun = 0
	}
	offer := r.Peers.Offer(ctx, r.Members.Roster(), height, begun)
	if offer != nil && offer.Outcome.Height <= r.uselessUpTo() { // The blocks may have come meanwhile.
		return nil
	}
	return offer
}

// uselessUpTo is the height that a snapshot must be above: the ledger's, and the end of every gap, which no replay gets across.
func (r *Rejoiner) uselessUpTo() uint64 {
	height, _ := r.Replica.Progress()
	for _, gap := range r.Replica.Store.Gaps() {
		height = max(height, gap.Last)
	}
	return height
}

// awaitOffer asks for a snapshot after a wait, and then again and again. It returns nil only when ctx ends.
func (r *Rejoiner) awaitOffer(ctx context.Context, wait time.Duration) *protocol.Snapshot {
	for ; throttle.Sleep(ctx, wait) == nil; wait = offerEvery {
		if _, loaded := r.Replica.Progress(); !loaded { // It may not know the committee yet.
			_, _ = r.hear(ctx) // If it still does not, it gets no offer.
		}
		if offer := r.offer(ctx); offer != nil {
			return offer
		}
	}
	return nil
}

// hear waits for 2f other nodes of the newest committee.
func (r *Rejoiner) hear(ctx context.Context) (news catchup.News, err error) {
	for err == nil && !news.Enough {
		news, err = r.Members.Hear(ctx, r.Members.Roster(), func(news catchup.News) bool { return news.Enough })
	}
	return news, err
}

// FetchUpTo replays as much as the peers will serve of what the news promises. If a snapshot is the shorter way, it takes
// that, and has the node start over.
func (r *Rejoiner) FetchUpTo(ctx context.Context, news catchup.News) error {
	if _, err := r.awaitVerifier(ctx, news.Roster.Epoch()); err != nil {
		return err
	} else if r.isNear(news) {
		return r.replayUpTo(ctx, news)
	}
	var offer *protocol.Snapshot
	wait := blocksFirst
	if r.Replica.Height() == 0 || r.EagerSnapshots { // Any other node fetches blocks while it asks, so liars cannot hold it up.
		offer, wait = r.offer(ctx), offerEvery
	} else if r.wantsSnapshotAtOnce() {
		wait = 0
	}
	for {
		if offer != nil {
			if err := r.takeSnapshot(ctx, offer); err != errNoSnapshot {
				return err
			}
			wait = blocksFirst
		}
		fetching, stop := context.WithCancel(ctx)
		var asking sync.WaitGroup
		asking.Go(func() { offer = r.awaitOffer(fetching, wait); stop() })
		err := r.replayUpTo(fetching, news)
		stop()
		if asking.Wait(); offer == nil || !errors.Is(err, context.Canceled) {
			return err
		}
	}
}

// loadOrSkip loads the replica. With no checkpoint, or none above a gap, that can take hours, so it races a snapshot.
func (r *Rejoiner) loadOrSkip(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	verifiers := protocol.Verifiers(func(epoch uint32) (protocol.Verifier, error) { return r.awaitVerifier(ctx, epoch) })
	from := store.Source{Charter: r.Members.Roster().Charter, Verifiers: verifiers.ForArchive(), Fetch: r.awaitBlocks}
	var racing sync.WaitGroup
	var won error
	from.Restored = func(uint64) {
		wait := blocksFirst
		if r.wantsSnapshotAtOnce() {
			wait = retryEvery
		}
		racing.Go(func() {
			for offer := r.awaitOffer(ctx, wait); offer != nil && !r.Pledged(); offer = r.awaitOffer(ctx, blocksFirst) {
				err := r.takeSnapshot(ctx, offer)
				_, diverged := errors.AsType[*confirm.DivergedError](err) // The node finds that again once it has its ledger, and can then judge it.
				if err != errNoSnapshot && err != ctx.Err() && !diverged {
					won = err
					stop()
				}
			}
		})
	}
	err := r.Replica.Load(ctx, from)
	stop()
	racing.Wait()
	return cmp.Or(won, err)
}

// takeSnapshot never returns nil. Once it has changed the archive, the node must start over, whether or not it got to the end.
func (r *Rejoiner) takeSnapshot(ctx context.Context, snapshot *protocol.Snapshot) error {
	height, began := snapshot.Outcome.Height, time.Now()
	defer r.transfer.Store(nil)
	before, err := r.Replica.Store.Sync()
	if err == nil {
		err = r.fetchPieces(ctx, &snapshot.Manifest)
	}
	if err == nil {
		r.Log.Info("fetched the snapshot", "height", height, "took", time.Since(began))
		err = r.reach(ctx, &snapshot.Manifest)
	}
	switch {
	case err == nil:
		if err := r.Replica.Adopt(context.WithoutCancel(ctx), r.Members.Roster().Ledger, snapshot); err != nil {
			return err
		}
		return fmt.Errorf("%w: it has taken the snapshot at height %d", recovery.ErrStartOver, height)
	case r.Replica.Store.Height() > before && r.Replica.Store.Err() == nil:
		return fmt.Errorf("%w: its archive did not get as far as the snapshot: %w", recovery.ErrStartOver, err)
	case errors.Is(err, catchup.ErrOffChain):
		return &confirm.DivergedError{Height: before}
	case ctx.Err() == nil && (errors.Is(err, catchup.ErrNoneHas) || errors.Is(err, disk.ErrDamaged)):
		r.Log.Warn("going on without the snapshot for now", "height", height, "reason", err)
		return errNoSnapshot
	}
	return cmp.Or(ctx.Err(), err)
}

func (r *Rejoiner) fetchPieces(ctx context.Context, m *protocol.Manifest) error {
	incoming, err := r.Replica.Store.Receive(m)
	if err != nil {
		return err
	}
	have := min(int64(len(m.Pieces)-len(incoming.Missing))*protocol.PieceSize, m.Size)
	r.Log.Info("fetching a snapshot", "height", m.Outcome.Height, "bytes", m.Size, "have", have)
	note := func(more int) {
		have = min(have+int64(more), m.Size)
		r.transfer.Store(&Transfer{m.Outcome.Height, have, m.Size})
		r.noteHurry()
	}
	note(0)
	err = r.Peers.Pieces(ctx, r.Members.Roster().Ledger, m, incoming.Missing, func(index int, piece []byte) error {
		defer note(len(piece))
		return incoming.Put(index, piece)
	})
	return cmp.Or(incoming.Close(), err)
}

// reach extends the archive until it has a snapshot's block, and a certificate that is no lower.
func (r *Rejoiner) reach(ctx context.Context, m *protocol.Manifest) error {
	s := r.Replica.Store
	news, err := r.hear(ctx)
	if end := s.Height(); err == nil && end > 0 && r.Replica.Certified() < m.Outcome.Height {
		var hash protocol.Hash
		if hash, err = s.HashAt(ctx, news.Roster.Ledger, end); err == nil {
			err = r.extend(ctx, news, catchup.Point{Height: end, Outcome: hash})
		}
	}
	if err == nil && r.Replica.Certified() < m.Outcome.Height {
		err = r.extend(ctx, news, catchup.Point{Height: m.Outcome.Height - 1, Outcome: m.Previous})
	}
	for err == nil { // Adopting it reads the blocks that lead up to it, and is too late to mend them.
		_, damage := s.HashAt(ctx, news.Roster.Ledger, m.Outcome.Height)
		if damage == nil {
			break
		}
		if failed := s.Mend(ctx, damage, r.FetchBlocks); failed != nil {
			err = errors.Join(damage, failed)
		}
	}
	return err
}

// extend adds to the archive the blocks that follow a point, up to a certificate.
func (r *Rejoiner) extend(ctx context.Context, news catchup.News, from catchup.Point) error {
	reached := errors.New("a certificate has been reached")
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	err := r.Peers.Fetch(ctx, news, from, func(span *catchup.Span) {
		if err := r.Replica.Store.Extend(from.Outcome, span.Blocks, span.Certificate); err != nil || span.Certificate != nil {
			stop(cmp.Or(err, reached))
		}
	})
	if err = cmp.Or(context.Cause(ctx), err); err == reached {
		return nil
	}
	return err
}

// Countersign has peers sign the node's newest checkpoint, whenever there is a new one, until ctx ends.
func (r *Rejoiner) Countersign(ctx context.Context) error {
	s := r.Replica.Store
	for throttle.Sleep(ctx, signEvery) == nil {
		heights, _ := s.Checkpoints() // Saving one reports a folder that cannot be read.
		roster := r.Members.Roster()
		if len(heights) == 0 || s.IsSigned(slices.Max(heights)) {
			continue
		}
		m, err := s.Manifest(ctx, roster.Ledger, slices.Max(heights))
		if err != nil {
			continue
		}
		if own := m.Vouch(roster, r.Home.Key); own != nil && r.Peers.Countersign(ctx, roster, own) {
			if err := s.KeepSignatures(own); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}
