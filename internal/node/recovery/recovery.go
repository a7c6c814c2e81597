// Package recovery brings back a ledger whose committee can no longer decide blocks, because too many nodes have
// forgotten their votes. It never resumes the old chain. The stewards name one exact state, and the nodes end the
// epoch there with a handover to themselves.
//
//	freeze.go    an operator freezes a node, or says that its disk was put back
//	recovery.go  a frozen node stays out of consensus, and fetches whatever is certified
//	tails.go     it checks the blocks that each peer has beyond its own, and tells the stewards which states it can reach
//	endorse.go   it endorses an order that names one of those, and its ticket
//	agree.go     2f+1 endorsements carry a motion, whose handover the nodes then sign
//	folder.go    what it keeps on disk meanwhile
//
// A confirmed block is in the archives of 2f+1 nodes, so any 2f+1 nodes with intact archives include an honest one
// that has it. That node endorses no state without the block.
//
// rollback.go freezes a node on proof that confirmed blocks were lost, until the stewards accept the loss.
// model/recovery.pml checks these rules, and journal/restart.md has the reasons for them.
package recovery

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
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
)

// ErrStartOver has the node start afresh within its process. What it must do next is on its disk.
var ErrStartOver = errors.New("the node must start over")

// ErrHandoverLost is the one disaster that no recovery mends.
var ErrHandoverLost = errors.New("all the nodes were put back to before a change of committee, and the ledger cannot go on: see \"If a handover is lost\" in the runbook")

var errSittingOver = errors.New("the sitting is over")

// A Host is the node that recovers: its parts, and the steps by which it ordinarily catches up.
type Host struct {
	Home  *home.Home
	Store *store.Store
	Mesh  *peer.Mesh
	Peers *catchup.Peers
	Log   *slog.Logger
	Clock func() time.Time // nil for the machine's
	// Ticket outlasts starting over.
	Ticket *Ticket

	Roster    func() *protocol.Roster
	Tip       func() Tip
	Verifiers protocol.Verifiers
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

// A Ticket lasts as long as a node's process: see protocol.Frozen.
type Ticket struct {
	id      protocol.ShortHash
	entered uint32 // the last epoch in which the process was let vote, and so may have
}

// NewTicket draws a ticket.
func NewTicket() *Ticket {
	t := new(Ticket)
	rand.Read(t.id[:])
	return t
}

// A Tip is where a node's archive ends.
type Tip struct {
	catchup.Point
	Certified uint64
	// Epoch is that of the next block, and LastEpoch that of the last. They differ after a handover.
	Epoch, LastEpoch uint32
}

// A Recovery holds what keeps a node out of its epoch: its operator's word, its own pledge, or proof of a rollback.
// Mostly it has none of them.
type Recovery struct {
	host    Host
	waiting rate.Sometimes // keeps a long wait from filling the log

	frozenIn atomic.Pointer[uint32]  // the epoch that its operator named
	pledge   atomic.Pointer[pledge]  // as it is on disk
	sitting  atomic.Pointer[sitting] // nil unless it is frozen, and has fetched all that it can

	proof    atomic.Pointer[protocol.Certificate] // of a rollback
	unjudged atomic.Pointer[protocol.Certificate] // shown as such a proof, and beyond what is certified here
}

// Open reads whatever keeps a node frozen.
func Open(host Host) (*Recovery, error) {
	if host.Clock == nil {
		host.Clock = time.Now
	}
	r := &Recovery{host: host, waiting: rate.Sometimes{Interval: 10 * time.Second}}
	for _, read := range []func() error{r.loadPledge, r.convertOrders, r.heedRestored, r.readFreeze} {
		if err := read(); err != nil {
			return nil, err
		}
	}
	host.Mesh.Serve(topicFreeze, r.answerFreeze)
	proof, err := loadProof(host.Home)
	if errors.Is(err, disk.ErrDamaged) { // If it still counts, the peers have stopped too, and send theirs again.
		host.Log.Warn("passing over a damaged proof of a rollback", "error", err)
		return r, nil
	}
	r.proof.Store(proof)
	return r, err
}

// Frozen reports whether the node must keep out of consensus, and wait for the stewards' order.
func (r *Recovery) Frozen() bool {
	roster, epoch, pledged := r.host.Roster(), r.frozenIn.Load(), r.pledge.Load()
	return (epoch != nil && !recoveredSince(roster, *epoch) || pledged != nil && pledged.epoch >= roster.Epoch() || r.RolledBack() != nil) &&
		roster.Committee().Index(r.host.Home.PublicKey()) >= 0
}

// Intact reports whether the archive is known to hold every block that this node has signed for. One with a gap
// reaches that far, but those blocks may be in the gap.
func (r *Recovery) Intact() bool {
	return r.host.Store.Intact() && r.host.Store.Lacking() == 0 && r.RolledBack() == nil
}

// Hold returns once the node is not frozen. Until then it takes part in the recovery. No session may run meanwhile.
func (r *Recovery) Hold(ctx context.Context) error {
	if r.Frozen() {
		r.host.Log.Warn("frozen, until the stewards order a recovery", "epoch", r.host.Roster().Epoch(), "archive_intact", r.Intact())
	}
	for {
		if err := r.adoptHistory(ctx); err != nil || !r.Frozen() {
			return err
		}
		if err := cmp.Or(r.level(ctx), throttle.Sleep(ctx, retryEvery)); err != nil {
			return err
		}
	}
}

// level fetches what is certified and then, if that reaches the newest epoch, holds a sitting.
func (r *Recovery) level(ctx context.Context) error {
	epoch := r.host.Roster().Epoch()
	news, err := r.host.HearFromEnough(ctx)
	if err != nil || r.host.Roster().Epoch() > epoch {
		return err
	}
	if err := r.fetch(ctx, news); err != nil || r.host.Roster().Epoch() > epoch || r.host.Tip().Epoch < epoch {
		return err
	}
	return r.sit(ctx, news.Roster)
}

// HasSigned reports whether the node has signed a handover of the present epoch. That may be complete, so the
// archive must not grow past it.
func (r *Recovery) HasSigned() bool { return r.pledgeFor(r.host.Roster().Epoch()).signed != nil }

func (r *Recovery) fetch(ctx context.Context, news catchup.News) error {
	if r.HasSigned() && r.host.Tip().Epoch >= r.host.Roster().Epoch() {
		return nil
	}
	err := r.host.Fetch(ctx, news)
	if _, diverged := errors.AsType[*confirm.DivergedError](err); diverged && r.host.Tip().Epoch >= r.host.Roster().Epoch() && !r.hasLeftovers() {
		r.waiting.Do(func() {
			r.host.Log.Warn("a peer has certified blocks of another history; the stewards must choose between them")
		})
		return nil
	}
	return err
}

// hasLeftovers reports whether the archive ends in another handover than the one that ended its epoch.
func (r *Recovery) hasLeftovers() bool {
	roster, tip := r.host.Roster(), r.host.Tip()
	return tip.LastEpoch < roster.Epoch() && tip.Outcome != roster.EpochID(tip.LastEpoch+1)
}

// sit holds a sitting until there is a handover, the peers serve more certified blocks, or the node is thawed.
func (r *Recovery) sit(ctx context.Context, roster *protocol.Roster) error {
	s, err := r.newSitting(roster)
	if err != nil {
		return err
	}
	var heard atomic.Pointer[catchup.News]
	var served *catchup.Span
	group, during := errgroup.WithContext(ctx)
	group.Go(func() error { return s.reviewTails(during) })
	group.Go(func() error { return s.agree(during) })
	group.Go(func() error {
		served = r.awaitBlocks(during, &heard)
		return errSittingOver
	})
	group.Go(func() error {
		_, err := r.host.Hear(during, roster, func(news catchup.News) bool { heard.Store(&news); return false })
		return cmp.Or(err, errSittingOver)
	})
	r.sitting.Store(s)
	err = group.Wait()
	r.sitting.Store(nil)
	if err != errSittingOver {
		return err
	}
	if served == nil || r.host.Roster().Epoch() > roster.Epoch() || r.HasSigned() || ctx.Err() != nil { // A handover may give those blocks up.
		return ctx.Err()
	}
	// The peer that has them may never be among the first to answer, and may be too slow for a fetch that starts afresh.
	if err := r.host.Replay(ctx, served); err != nil {
		return err
	}
	return r.fetch(ctx, *heard.Load())
}

// awaitBlocks returns the first certified blocks that a peer serves to follow the archive, or nil when ctx ends.
// A certificate alone is not enough: its blocks may be gone, and a liar could show it for ever.
func (r *Recovery) awaitBlocks(ctx context.Context, heard *atomic.Pointer[catchup.News]) (served *catchup.Span) {
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	for tip := r.host.Tip(); throttle.Sleep(ctx, retryEvery) == nil; {
		if news := heard.Load(); news != nil && news.Height() > tip.Height && !r.HasSigned() {
			_ = r.host.Peers.Fetch(ctx, *news, tip.Point, func(span *catchup.Span) { // Only blocks that arrive count.
				served = cmp.Or(served, span)
				enough()
			})
			throttle.Sleep(ctx, time.Second)
		}
	}
	return served
}

// adoptHistory adds the blocks that lead to a handover to the archive, if the node kept them when it endorsed that.
// It does not wait for peers, because this node may hold one of the few copies.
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
	return readBlocks(historyPath(r.host.Home, last), tip.Height, func(block *protocol.Block) error {
		span := &catchup.Span{Blocks: []*protocol.Block{block}}
		if block.Height == handover.Outcome.Height {
			span.Certificate = handover
		}
		return r.host.Replay(ctx, span)
	})
}

// Enter readies a node that has caught up to take part in the newest epoch. If the order that began that epoch named its
// ticket, it cannot have voted there and forgotten, so it votes at once, whatever its disk has lost.
func (r *Recovery) Enter() error {
	roster, pledged := r.host.Roster(), r.pledge.Load()
	if _, err := r.host.Store.Sync(); err != nil || r.host.Tip().Epoch < roster.Epoch() {
		return err
	}
	if pledged != nil && slices.Contains(pledged.named, roster.BeginningOrder()) || r.isNamedInArchive(roster) {
		if err := consensus.Begin(r.host.Home.EngineDir(), r.host.Mesh.Self(), uint64(roster.Epoch())); err != nil {
			return err
		}
	}
	r.host.Ticket.entered = roster.Epoch()
	if pledged == nil || pledged.epoch >= roster.Epoch() {
		return nil
	}
	// The pledge goes before the first vote, or it would vouch for the node again if the vote record were lost.
	r.host.Log.Info("the recovery is over", "epoch", roster.Epoch())
	return r.dropPledge()
}

// isNamedInArchive reports whether the order that began the newest epoch has this process's ticket, which has not been used there.
func (r *Recovery) isNamedInArchive(roster *protocol.Roster) bool {
	if roster.BeginningOrder() == (protocol.ShortHash{}) || r.host.Ticket.entered >= roster.Epoch() {
		return false
	}
	raw, _ := r.host.Store.Block(roster.HandoversSince(roster.Epoch() - 1)[0].Outcome.Height)
	block, err := protocol.DecodeBlock(raw) // If it cannot be read, the node only sits out.
	return err == nil && slices.ContainsFunc(block.Commands, func(raw []byte) bool {
		order := plannedOrder(roster.Ledger, raw)
		return order != nil && slices.Contains(order.Action.Plan.Tickets, r.host.Ticket.id)
	})
}

// plannedOrder reads a command, without verifying it, if it is an order to recover that has a plan.
func plannedOrder(ledger protocol.Hash, raw []byte) *protocol.Order {
	if command, err := protocol.DecodeCommand(ledger, raw); err == nil && command.Order != nil && command.Order.Action.Plan != nil {
		return command.Order
	}
	return nil
}

// DropLeftovers cuts off a node's last blocks if a recovery has left them out; none of them can have been confirmed.
// Call it once the node has stopped with err and closed its store. It returns any other error unchanged.
func DropLeftovers(err error, fsys disk.FS, h *home.Home, roster *protocol.Roster, tip Tip) error {
	if _, diverged := errors.AsType[*confirm.DivergedError](err); !diverged || tip.LastEpoch >= roster.Epoch() || tip.Height == tip.Certified {
		return err
	}
	kept := tip.Certified
	if end := roster.HandoversSince(tip.LastEpoch)[0].Outcome.Height; tip.Height >= end { // The earlier ones may be among the last copies.
		kept = max(kept, end-1)
	}
	return cmp.Or(store.CutAfter(fsys, h.StoreDir(), kept),
		fmt.Errorf("%w: its epoch ended without its uncertified blocks %d to %d", ErrStartOver, kept+1, tip.Height))
}
