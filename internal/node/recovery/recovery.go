// Package recovery brings back a ledger whose committee can no longer decide blocks, because too
// many nodes have forgotten their votes. It never resumes the old chain: it ends the epoch with a
// handover to the same nodes, who start a new one.
//
//	folder.go       an operator gives a node the stewards' order
//	used.go         an order counts for one disaster only
//	timely.go       a node that has lost its data makes sure that the next epoch has not begun
//	recovery.go     the node leaves the old chain for good, and fetches whatever is certified
//	history.go      each node offers its archive, and votes for every offer that has all of its own blocks
//	nominations.go  2f+1 votes for one history nominate it
//	decide.go       a short chain of its own picks one of those, whose handover all then sign
//
// A confirmed block is in the archives of 2f+1 nodes, so any 2f+1 nodes with intact archives include an honest one
// that has it. That node votes for no history without the block. Every honest node votes for the longest honest
// archive, so a recovery needs no vote from a Byzantine node.
//
// rollback.go stops a node on proof that confirmed blocks were lost, until the stewards accept the loss.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"reflect"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/confirm"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	retryEvery = 100 * time.Millisecond
	watchEvery = 500 * time.Millisecond
	// lockPatience is how long an operator's command waits for a node that is putting its order away.
	lockPatience = 30 * time.Second
)

// ErrStartOver has the node start afresh within its process. What it must do next is on its disk.
var ErrStartOver = errors.New("the node must start over")

var errTryAgain = errors.New("this attempt to recover is over")

// A Host is the node that recovers: its parts, and the steps by which it ordinarily catches up.
type Host struct {
	Home  *home.Home
	Store *store.Store
	Mesh  *peer.Mesh
	Peers *catchup.Peers
	Log   *slog.Logger

	Roster     func() *protocol.Roster
	Tip        func() Tip
	TakingPart func() bool
	Verifiers  protocol.Verifiers
	Engine     func(*protocol.Roster) consensus.Config
	// Fork returns a copy of the ledger, and what its last block gave if that is known.
	Fork func() (*ledger.Ledger, *ledger.Applied)
	// Running says why a committee's nodes could not take over now, or returns nil.
	Running func(context.Context, *protocol.Committee) error

	// Follow takes in handovers, durably.
	Follow func(...protocol.Confirmation) error
	// Hear listens to the peers until done is satisfied, or they tell of a handover that known lacks, which it follows.
	Hear func(ctx context.Context, known *protocol.Roster, done func(catchup.News) bool) (catchup.News, error)
	// HearFromEnough waits until 2f peers have told their news.
	HearFromEnough func(context.Context) (catchup.News, error)
	// Fetch adds to the archive as much as the peers will serve of what the news promises.
	Fetch func(context.Context, catchup.News) error
	// Replay adds certified blocks to the archive.
	Replay func(context.Context, *catchup.Span) error
}

// A Tip is where a node's archive ends.
type Tip struct {
	catchup.Point
	Certified uint64
	// Epoch is that of the next block, and LastEpoch that of the last. They differ after a handover.
	Epoch, LastEpoch uint32
}

// A Recovery holds what keeps a node out of its epoch: an order to recover, or proof of a rollback. Mostly it has neither.
type Recovery struct {
	host      Host
	order     *Order               // as it was given when the node started, or nil
	given     []protocol.ShortHash // that order and those that it replaced, but for any that were used before
	heard     io.Closer            // the lock that it holds once it has heard that the next epoch had not begun
	finished  atomic.Bool          // it is done with that order
	refetched bool                 // it has left one attempt, to fetch a few blocks
	served    []*catchup.Span      // certified blocks that follow the archive, and came during this attempt
	waiting   rate.Sometimes       // keeps a long wait from filling the log

	proof    atomic.Pointer[protocol.Certificate] // of a rollback
	unjudged atomic.Pointer[protocol.Certificate] // shown as such a proof, and beyond what is certified here
}

// Open reads a node's order and proof, if it has them.
func Open(host Host) (r *Recovery, err error) {
	r = &Recovery{host: host, waiting: rate.Sometimes{Interval: 10 * time.Second}}
	if r.order, err = loadOrder(host.Home, host.Roster().Ledger); err != nil {
		return nil, err
	}
	proof, err := loadProof(host.Home)
	if errors.Is(err, disk.ErrDamaged) { // If it still counts, the peers have stopped too, and send theirs again.
		host.Log.Warn("passing over a damaged proof of a rollback", "error", err)
		return r, nil
	}
	r.proof.Store(proof)
	return r, err
}

// WatchForOrder starts the node over when its operator gives it an order to recover.
func (r *Recovery) WatchForOrder(ctx context.Context) error {
	for ; ctx.Err() == nil; throttle.Sleep(ctx, watchEvery) {
		given, err := loadOrder(r.host.Home, r.host.Roster().Ledger)
		if err != nil {
			return err
		}
		if handover := r.handoverIn(given); handover != nil {
			return cmp.Or(r.host.Follow(*handover), fmt.Errorf("%w: its order to recover has brought a handover", ErrStartOver))
		}
		if repeat, err := r.dropIfRepeated(given); err != nil {
			return err
		} else if repeat {
			continue
		}
		// A node that takes part has deleted its last order, so even the same order must have been given again.
		if given != nil && (!reflect.DeepEqual(given, r.order) || r.host.TakingPart()) {
			return fmt.Errorf("%w: it has an order to recover", ErrStartOver)
		}
	}
	return ctx.Err()
}

// handoverIn returns the handover that an order carries, if it is the next one that this node lacks. A Byzantine node
// may have shown it only to the stewards, and nodes that have their order no longer vote, so they could not make its
// certificate again.
func (r *Recovery) handoverIn(given *Order) *protocol.Confirmation {
	if given == nil {
		return nil
	}
	known := r.host.Roster()
	roster, err := catchup.Follow(known, [][]byte{given.Action.Handover})
	if err != nil {
		return nil
	}
	return &roster.HandoversSince(known.Epoch())[0]
}

// Underway reports whether the node has left the present epoch's chain for a recovery.
func (r *Recovery) Underway() bool {
	return r.order != nil && r.order.Epoch() >= r.host.Roster().Epoch()
}

// Intact reports whether the archive is known to hold every block that this node has signed for.
func (r *Recovery) Intact() bool {
	return r.host.Store.Intact() && r.RolledBack() == nil && (r.order == nil || !r.order.Restored || r.finished.Load())
}

// Finish takes part in the recovery that the node was ordered to, if any, until its epoch is over.
func (r *Recovery) Finish(ctx context.Context) error {
	if r.order == nil {
		return nil
	}
	if err := cmp.Or(r.readGiven(), r.dropIfUsed()); err != nil {
		return err
	}
	r.host.Log.Warn("recovering, on the stewards' order", "epoch", r.order.Epoch(), "archive_intact", r.Intact())
	defer func() {
		if r.heard != nil {
			_ = r.heard.Close() // Nothing was written.
		}
	}()
	if err := r.awaitHandover(ctx); err != nil {
		return err
	}
	if err := r.adoptHistory(ctx); err != nil {
		return err
	}
	if _, err := r.host.Store.Sync(); err != nil {
		return err
	}
	r.host.Log.Info("the recovery is over", "epoch", r.order.Epoch()+1, "handover", r.host.Roster().HandoversSince(r.order.Epoch())[0].Outcome.Height)
	if _, err := r.leaveEpoch(ctx); err != nil {
		return err
	}
	if err := r.heedStaleOrder(); err != nil {
		return err
	}
	r.finished.Store(true)
	return withOrdersLocked(ctx, r.host.Home, r.putAway)
}

// putAway deletes the order of a finished recovery, and notes it as used.
func (r *Recovery) putAway() error {
	if err := end(r.host.Home, r.order.Epoch()); err != nil || !r.isOwnEpoch() {
		return err
	}
	return used(r.host.Home).add(r.given...) // Last, so that a crash cannot make this recovery look like an earlier one.
}

// awaitHandover makes attempts to recover until the node knows how the order's epoch ended.
func (r *Recovery) awaitHandover(ctx context.Context) error {
	if !r.Underway() {
		return nil
	}
	r.host.Mesh.Serve(topicUnderway, r.answerUnderway)
	group, ctx := errgroup.WithContext(ctx)
	asking, over := context.WithCancel(ctx)
	group.Go(func() error {
		enough, fromIntact := r.hearUnderway(asking) // It asks even if its disk says that it was in time, since that may yet be doubted.
		if !enough {
			return nil
		}
		return r.noteInTime(ctx, fromIntact)
	})
	group.Go(func() (err error) {
		defer over()
		for err == nil && r.Underway() {
			if err = r.tryRecovery(ctx); err == nil {
				err = throttle.Sleep(ctx, retryEvery)
			}
		}
		return err
	})
	return group.Wait()
}

// heedStaleOrder keeps the operator's word that the disk is old, unless the recovery has made that harmless. It has
// not if something else began the present epoch, if the node came too late, or if the disk had voted in that epoch.
func (r *Recovery) heedStaleOrder() error {
	roster, dir := r.host.Roster(), r.host.Home.EngineDir()
	stale := !r.isOwnEpoch()
	if stale {
		r.host.Log.Warn("the order to recover is stale: it did not begin the present epoch; if the committee confirms nothing, the stewards must draft another",
			"order_for_epoch", r.order.Epoch()+1, "epoch", roster.Epoch())
	} else if !r.isNewToNextEpoch() {
		r.host.Log.Warn("the order to recover came too late to show that this node has not voted in its epoch; "+
			"if the committee confirms nothing, the stewards must draft another", "epoch", roster.Epoch())
	}
	if stale || !r.isNewToNextEpoch() || consensus.HasVotedSince(dir, uint64(roster.Epoch())) {
		return r.distrustIfRestored()
	}
	return nil
}

// distrustIfRestored has a disk that was put back count as an empty one does, after its order has gone.
func (r *Recovery) distrustIfRestored() error {
	if !r.order.Restored {
		return nil
	}
	return r.distrust()
}

func (r *Recovery) distrust() error {
	return errors.Join(consensus.Distrust(r.host.Home.EngineDir(), r.host.Mesh.Self()), r.host.Store.UnmarkIntact())
}

// leaveEpoch hears how far the peers have got. If the node has not run in the next epoch, it readies the engine to vote
// there at once, however much it has forgotten. It does so even if the epoch has begun, since Byzantine nodes may have
// helped to start it and then fallen silent. The engine still abstains if a peer shows it a vote of its own.
func (r *Recovery) leaveEpoch(ctx context.Context) (catchup.News, error) {
	epoch := r.order.Epoch()
	news, err := r.hearFromEnough(ctx)
	if now := r.host.Roster().Epoch(); err != nil || now < epoch || now > epoch+1 || !r.isNewToNextEpoch() {
		return news, err
	}
	return news, consensus.Begin(r.host.Home.EngineDir(), r.host.Mesh.Self(), uint64(epoch)+1)
}

// isNewToNextEpoch reports whether the node cannot have voted in the epoch that its order names. An intact archive shows
// that by not having got there. Any other disk shows nothing, and neither do 2f peers, who may have forgotten too: the
// order may have been drafted long after that epoch began. So such a node waits for the handover, which must name an order
// that it was given for this recovery, and it must have been in time for that.
func (r *Recovery) isNewToNextEpoch() bool {
	roster, tip, epoch := r.host.Roster(), r.host.Tip(), r.order.Epoch()
	notThere := tip.Epoch <= epoch || tip.LastEpoch == epoch && roster.Epoch() == epoch // It may have a handover's block, and no certificate.
	return r.Intact() && notThere || r.isOwnEpoch() && (r.Intact() || wasInTimeFor(r.host.Home, roster, epoch))
}

// hearFromEnough also drops the order if the peers show that it is not the stewards'. A node that had lost its
// handovers may have been given one by stewards who have since been removed.
func (r *Recovery) hearFromEnough(ctx context.Context) (catchup.News, error) {
	news, err := r.host.HearFromEnough(ctx)
	if err != nil || r.handoverIn(r.order) != nil || !r.order.isDisowned(r.host.Roster()) {
		return news, err
	}
	if err := r.distrustIfRestored(); err != nil {
		return news, err
	}
	dropped := errors.Join(disk.OS.Remove(orders(r.host.Home).Path(uint64(r.order.Epoch()))), disk.SyncFolder(disk.OS, r.host.Home.RecoveryDir()))
	return news, cmp.Or(dropped, fmt.Errorf("%w: it has dropped an order to recover that the present stewards have not signed", ErrStartOver))
}

// tryRecovery fetches what is certified and then, if that is nearly everything, joins in choosing a history.
func (r *Recovery) tryRecovery(ctx context.Context) error {
	if err := r.adoptHistory(ctx); err != nil {
		return err
	}
	news, err := r.leaveEpoch(ctx)
	if err != nil || !r.Underway() {
		return err
	}
	if err := r.fetch(ctx, news); err != nil {
		return err
	}
	if epoch, known := r.order.Epoch(), r.host.Roster(); known.Epoch() < epoch { // The slowest peer may be the only one with the handovers.
		_, err := r.host.Hear(ctx, known, func(catchup.News) bool { return false })
		return err
	} else if known.Epoch() > epoch || r.host.Tip().Epoch < epoch {
		return nil
	}
	return r.chooseHistory(ctx, news.Roster)
}

func (r *Recovery) fetch(ctx context.Context, news catchup.News) error {
	err := r.host.Fetch(ctx, news)
	if r.isAcceptedLoss(err) {
		r.waiting.Do(func() { r.host.Log.Warn("a peer has certified blocks of another history, which the order gives up") })
		return nil
	}
	return err
}

// makeUp adds to the archive what watchLag was served, and fetches the rest of the news. The peer that has those
// blocks may never be among the first to answer, and may be too slow for a fetch that starts afresh.
func (r *Recovery) makeUp(ctx context.Context, news catchup.News) error {
	for _, span := range r.served {
		if err := r.host.Replay(ctx, span); err != nil {
			return err
		}
	}
	return r.fetch(ctx, news)
}

// isAcceptedLoss reports whether a divergence is no more than the loss that the stewards have accepted.
func (r *Recovery) isAcceptedLoss(err error) bool {
	_, diverged := errors.AsType[*confirm.DivergedError](err)
	return diverged && len(r.order.Action.Archives) > 0 && r.host.Tip().Epoch >= r.host.Roster().Epoch()
}

// watchLag ends an attempt to recover once the peers have served so many certified blocks that their offers may be too
// long to check. A smaller lag must not end it: a liar could restart the attempt for ever by showing a certificate
// that only it has, or one whose blocks are gone. The exception is a node whose archive is not intact. It starts again
// once for any block at all, as its peers may have been restarting when it first asked.
func (r *Recovery) watchLag(ctx context.Context, heard *atomic.Pointer[catchup.News]) error {
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	tip, bytes := r.host.Tip(), 0
	served := tip.Point
	for ; ctx.Err() == nil; throttle.Sleep(ctx, time.Second) {
		news := heard.Load()
		if news == nil || news.Height() <= served.Height {
			continue
		}
		_ = r.host.Peers.Fetch(ctx, *news, served, func(span *catchup.Span) { // Only blocks that arrive count.
			r.served = append(r.served, span)
			for _, block := range span.Blocks {
				served = catchup.Point{Height: block.Height, Outcome: block.OutcomeHash(news.Roster.Ledger, served.Outcome)}
				bytes += len(block.Encode())
			}
			if served.Height >= tip.Height+MaxBlocks/2 || bytes >= MinBytes/2 || !r.host.Store.Intact() && !r.refetched {
				r.refetched = true
				enough()
			}
		})
	}
	return errTryAgain
}

// chooseHistory runs the recovery until it brings a handover, or the peers tell of one or prove to be far ahead.
func (r *Recovery) chooseHistory(ctx context.Context, roster *protocol.Roster) error {
	if _, err := r.host.Store.Sync(); err != nil {
		return err
	}
	verifier, err := r.host.Verifiers(roster.Epoch())
	if err != nil {
		return err
	}
	config := attempt{
		Home: r.host.Home, Roster: roster, Order: r.order, Intact: r.Intact, Running: r.host.Running,
		Verifier: verifier, Peers: r.host.Peers, Engine: r.host.Engine(roster), Log: r.host.Log,
	}
	config.Ledger, config.Last = r.host.Fork()
	defer func() { r.served = nil }()
	group, during := errgroup.WithContext(ctx)
	group.Go(func() error {
		handover, err := choose(during, config)
		if err != nil {
			return err
		}
		return cmp.Or(r.host.Follow(*handover), errTryAgain)
	})
	var heard atomic.Pointer[catchup.News]
	group.Go(func() error { return r.watchLag(during, &heard) })
	group.Go(func() error {
		_, err := r.host.Hear(during, roster, func(news catchup.News) bool { heard.Store(&news); return false })
		return cmp.Or(err, errTryAgain)
	})
	if err := group.Wait(); err != errTryAgain {
		return err
	}
	if len(r.served) == 0 || r.host.Roster().Epoch() > roster.Epoch() || ctx.Err() != nil { // A handover may have given those blocks up.
		return ctx.Err()
	}
	return r.makeUp(ctx, *heard.Load())
}

// adoptHistory adds the history that won a recovery to the archive, if the node voted for it. That recovery may be an
// earlier one than the node now has an order for. It does not wait for peers, because this node may hold one of the
// few copies of the blocks that they need.
func (r *Recovery) adoptHistory(ctx context.Context) error {
	roster, tip := r.host.Roster(), r.host.Tip()
	if tip.Epoch >= roster.Epoch() {
		return nil
	}
	handover := &roster.HandoversSince(tip.Epoch)[0].Certificate
	last := handover.Outcome.Hash(roster.Ledger)
	if !hasHistory(r.host.Home, roster.Ledger, tip.Point, last) {
		return nil
	}
	return readHistory(r.host.Home, last, tip.Height, func(block *protocol.Block) error {
		span := &catchup.Span{Blocks: []*protocol.Block{block}}
		if block.Height == handover.Outcome.Height {
			span.Certificate = handover
		}
		return r.host.Replay(ctx, span)
	})
}

// DropLeftovers cuts off a node's last blocks if a recovery has left them out; none of them can have been confirmed.
// Call it once the node has stopped with err and closed its store. It returns any other error unchanged.
func DropLeftovers(err error, fsys disk.FS, h *home.Home, roster *protocol.Roster, tip Tip) error {
	if _, diverged := errors.AsType[*confirm.DivergedError](err); !diverged || tip.LastEpoch >= roster.Epoch() || tip.Height == tip.Certified {
		return err
	}
	return cmp.Or(store.CutAfter(fsys, h.StoreDir(), tip.Certified),
		fmt.Errorf("%w: its epoch ended without its uncertified blocks %d to %d", ErrStartOver, tip.Certified+1, tip.Height))
}
