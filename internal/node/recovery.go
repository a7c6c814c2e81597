package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/internal/catchup"
	"ferrowmere.coop/tallyline/internal/confirm"
	"ferrowmere.coop/tallyline/internal/order"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/recovery"
	"ferrowmere.coop/tallyline/internal/sleep"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/protocol"
)

// errStartOver has the node start afresh within its process. What it must do next is on its disk.
var errStartOver = errors.New("the node must start over")

// loadRecovery reads what keeps the node out of its epoch: an order to recover, or proof of a rollback.
func (n *Node) loadRecovery() (err error) {
	if n.recovery, err = recovery.Load(n.home, n.Roster().Ledger); err != nil {
		return err
	}
	proof, err := recovery.LoadRollback(n.home)
	n.rollback.Store(proof)
	return err
}

// watchForOrder starts the node over when its operator gives it an order to recover.
func (n *Node) watchForOrder(ctx context.Context) error {
	for range every(ctx, watchEvery) {
		given, err := recovery.Load(n.home, n.Roster().Ledger)
		if err != nil {
			return err
		}
		if handover := n.handoverIn(given); handover != nil {
			return cmp.Or(n.follow(*handover), fmt.Errorf("%w: its order to recover has brought a handover", errStartOver))
		}
		// A node that takes part has cleared its last order away, so even the same one is news.
		if given != nil && (!reflect.DeepEqual(given, n.recovery) || n.term.Load() != nil) {
			return fmt.Errorf("%w: it has an order to recover", errStartOver)
		}
	}
	return ctx.Err()
}

// handoverIn returns the handover that an order carries, if it is the next that this node lacks. The stewards
// may have had it from a liar, and a node with their order no longer votes to put it together.
func (n *Node) handoverIn(given *recovery.Order) *protocol.Confirmation {
	if given == nil {
		return nil
	}
	known := n.Roster()
	roster, err := catchup.Follow(known, [][]byte{given.Action.Handover})
	if err != nil {
		return nil
	}
	return &roster.HandoversSince(known.Epoch())[0]
}

// recovering reports whether the node has left the present epoch's chain for a recovery.
func (n *Node) recovering() bool {
	return n.recovery != nil && n.recovery.Epoch() >= n.Roster().Epoch()
}

// intact reports whether the archive is known to hold every block that this node has signed for.
func (n *Node) intact() bool {
	return n.store.Intact() && n.rolledBack() == nil && !(n.recovering() && n.recovery.Restored)
}

// markIntact waits for the archive to hold all that any earlier run of this node can have signed
// for. The engine votes only once it is past those heights.
func (t *term) markIntact(ctx context.Context) error {
	horizon := ^uint64(0)
	for range every(ctx, retryEvery) {
		if status := t.engine.Status(); status.Voting {
			horizon = min(horizon, status.Height)
		}
		if t.store.Intact() || t.store.Height() >= horizon {
			return t.store.MarkIntact()
		}
	}
	return ctx.Err()
}

// recoverLedger takes part in the recovery that the node was ordered to, if any, until its epoch is over.
func (n *Node) recoverLedger(ctx context.Context) error {
	if n.recovery == nil {
		return nil
	}
	n.log.Warn("recovering, on the stewards' order", "epoch", n.recovery.Epoch(), "archive_intact", n.intact())
	for n.recovering() {
		if err := n.tryRecovery(ctx); err != nil {
			return err
		}
		if err := sleep.For(ctx, retryEvery); err != nil {
			return err
		}
	}
	if err := n.adoptHistory(ctx); err != nil {
		return err
	}
	if _, err := n.store.Sync(); err != nil {
		return err
	}
	n.log.Info("the recovery is over", "epoch", n.recovery.Epoch()+1, "handover", n.Roster().HandoversSince(n.recovery.Epoch())[0].Outcome.Height)
	if _, err := n.leaveEpoch(ctx); err != nil {
		return err
	}
	return recovery.End(n.home, n.recovery.Epoch())
}

// leaveEpoch hears how far the peers have got, and readies the engine for the next epoch. The operator
// has vouched that the node has not run in it, so however much the node has forgotten, it need not sit
// out there. That holds if the epoch is under way, too: liars may have started it, and then fallen silent.
// The engine still sits out if a peer shows it a vote of its own.
func (n *Node) leaveEpoch(ctx context.Context) (catchup.News, error) {
	epoch := n.recovery.Epoch()
	news, err := n.hearFromEnough(ctx)
	if now := n.Roster().Epoch(); err != nil || now < epoch || now > epoch+1 {
		return news, err
	}
	return news, order.Begin(n.home.EngineDir(), peer.ID(n.key), uint64(epoch)+1)
}

// tryRecovery fetches what is certified and then, if that is nearly everything, joins in choosing a history.
func (n *Node) tryRecovery(ctx context.Context) error {
	if err := n.adoptHistory(ctx); err != nil {
		return err
	}
	news, err := n.leaveEpoch(ctx)
	if err != nil || !n.recovering() {
		return err
	}
	if err = n.certify(news.Certificate); err == nil {
		err = n.fetchUpTo(ctx, news)
	}
	if n.givesUp(err) {
		n.waiting.Do(func() { n.log.Warn("a peer has certified blocks of another history, which the order gives up") })
	} else if err != nil {
		return err
	}
	if epoch := n.recovery.Epoch(); n.Roster().Epoch() != epoch || n.books.tip().epoch < epoch {
		return nil
	}
	return n.chooseHistory(ctx, news.Roster)
}

// givesUp reports whether a divergence is no more than the loss that the stewards have accepted.
func (n *Node) givesUp(err error) bool {
	_, diverged := errors.AsType[*confirm.DivergedError](err)
	return diverged && len(n.recovery.Action.Archives) > 0 && n.books.tip().epoch >= n.Roster().Epoch()
}

// watchLag ends an attempt to recover once the peers have served so many certified blocks that their offers may be
// too long to check. Less must not: a liar could show a certificate that only it has, or whose blocks are lost, again and again.
// But a node that has lost its archive goes back once for any block at all, as its peers may have been restarting when it asked.
func (n *Node) watchLag(ctx context.Context, heard *atomic.Pointer[catchup.News]) error {
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	tip, bytes := n.books.tip(), 0
	served := catchup.Point{Height: tip.height, Outcome: tip.outcome}
	for range every(ctx, time.Second) {
		news := heard.Load()
		if news == nil || news.Height() <= served.Height {
			continue
		}
		_ = n.peers.Fetch(ctx, *news, served, func(span *catchup.Span) { // only what comes counts
			for _, block := range span.Blocks {
				served = catchup.Point{Height: block.Height, Outcome: block.OutcomeHash(news.Roster.Ledger, served.Outcome)}
				bytes += len(block.Encode())
			}
			if served.Height >= tip.height+recovery.MaxBlocks/2 || bytes >= recovery.MinBytes/2 || !n.store.Intact() && !n.refetched.Swap(true) {
				enough()
			}
		})
	}
	return errTermOver
}

// chooseHistory runs the recovery until it brings a handover, or the peers tell of one or prove to be far ahead.
func (n *Node) chooseHistory(ctx context.Context, roster *protocol.Roster) error {
	if _, err := n.store.Sync(); err != nil {
		return err
	}
	config := recovery.Config{
		Home: n.home, Roster: roster, Order: n.recovery, Intact: n.intact, Running: n.checkRunning,
		Verifier: n.verifier, Peers: n.peers, Engine: n.engineConfig(roster), Log: n.log,
	}
	config.Ledger, config.Last = n.books.fork()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		handover, err := recovery.Run(ctx, config)
		if err != nil {
			return err
		}
		return cmp.Or(n.follow(*handover), errTermOver)
	})
	var heard atomic.Pointer[catchup.News]
	group.Go(func() error { return n.watchLag(ctx, &heard) })
	group.Go(func() error {
		_, err := n.hear(ctx, roster, func(news catchup.News) bool { heard.Store(&news); return false })
		return cmp.Or(err, errTermOver)
	})
	if err := group.Wait(); err != errTermOver {
		return err
	}
	return nil
}

// adoptHistory adds the history that won a recovery to the archive, if the node voted for it. That may be an
// earlier recovery than its order's. It waits for no peer: the node may hold one of the few copies of what they need.
func (n *Node) adoptHistory(ctx context.Context) error {
	roster, tip := n.Roster(), n.books.tip()
	if tip.epoch >= roster.Epoch() {
		return nil
	}
	blocks := recovery.Adopted(n.home, roster, tip.epoch, tip.height, tip.outcome)
	if blocks == nil {
		return nil
	}
	return n.replay(ctx, &catchup.Span{Blocks: blocks, Certificate: &roster.HandoversSince(tip.epoch)[0].Certificate})
}

// dropLeftovers mends a node whose last blocks a recovery has left out, once its store is closed. None of
// them can have been confirmed. Any other divergence is passed on, and so is one that this does not mend.
func (n *Node) dropLeftovers(err error) error {
	tip, certified := n.books.tip(), n.books.certified()
	if _, diverged := errors.AsType[*confirm.DivergedError](err); !diverged || tip.lastEpoch >= n.Roster().Epoch() || tip.height == certified {
		return err
	}
	return cmp.Or(store.CutAfter(n.parts.Disk, n.home.StoreDir(), certified),
		fmt.Errorf("%w: its epoch ended without its uncertified blocks %d to %d", errStartOver, certified+1, tip.height))
}
