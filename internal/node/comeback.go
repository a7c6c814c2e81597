package node

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/confirm"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/protocol"
)

// Nothing on a disk says that it is the latest: it may be empty, an
// old copy, or short of a torn tail. So it treats all starts alike, and a fall
// behind as well. It replays what it has, asks 2f peers how far the committee has
// got, fetches the rest from their archives, and only then takes part.

const retryEvery = 100 * time.Millisecond

// takePart is the node's life once its ports and its store are open.
func (n *Node) takePart(ctx context.Context) error {
	if err := n.awaitSeat(ctx); err != nil {
		return err
	}
	if err := n.recover(ctx); err != nil {
		return err
	}
	if err := n.recovery.Finish(ctx); err != nil {
		return err
	}
	for {
		if err := n.recovery.StayStopped(ctx); err != nil {
			return err
		}
		floor, err := n.catchUp(ctx)
		if err != nil {
			return err
		}
		if err := n.runTerm(ctx, floor); err != nil {
			return err
		}
	}
}

// awaitSeat waits until a committee names the node, or the stewards' order for one
// does. Only then can it open receipts, which it needs to do even to replay old blocks.
func (n *Node) awaitSeat(ctx context.Context) (err error) {
	for {
		if n.verifier, err = n.home.Verifier(n.Roster()); protocol.CodeOf(err) != protocol.NotAllowed {
			return err
		}
		n.log.Info("waiting for the stewards to add this node to the committee")
		if seal, err := n.standBy(ctx); err != nil {
			return err
		} else if seal != nil {
			n.verifier = protocol.Verifier{Ledger: n.Roster().Ledger, Seal: *seal}
			return nil
		}
	}
}

// recover replays the node's own archive. A block that has rotted is fetched
// again, however long that takes: the blocks after it may be the last copies.
func (n *Node) recover(ctx context.Context) error {
	start := time.Now()
	err := n.books.recover(ctx, store.Recovery{Charter: n.Roster().Charter, Verifier: n.verifier.ForArchive(), Fetch: n.awaitBlock})
	if err != nil {
		return err
	}
	n.log.Info("replayed the archive", "height", n.books.tip().height, "took", time.Since(start))
	return n.certify(n.store.LatestCertificate())
}

func (n *Node) awaitBlock(ctx context.Context, height uint64) ([]byte, error) {
	for range every(ctx, retryEvery) {
		block, err := n.fetchBlock(ctx, height)
		if err == nil {
			return block, nil
		}
		n.waiting.Do(func() { n.log.Warn("cannot mend the archive yet", "height", height, "error", err) })
		if _, err := n.hearFromEnough(ctx); err != nil {
			return nil, err
		}
	}
	return nil, ctx.Err()
}

func (n *Node) fetchBlock(ctx context.Context, height uint64) ([]byte, error) {
	return n.peers.Block(ctx, n.Roster().Committee(), height)
}

// hear listens to the peers until done is satisfied, or until they tell of a handover
// that known lacks, which it follows.
func (n *Node) hear(ctx context.Context, known *protocol.Roster, done func(catchup.News) bool) (catchup.News, error) {
	news := n.peers.Listen(ctx, known, done)
	return news, cmp.Or(n.follow(news.Roster.HandoversSince(known.Epoch())...), ctx.Err())
}

// hearFromEnough waits until 2f other nodes of the newest committee have answered.
func (n *Node) hearFromEnough(ctx context.Context) (news catchup.News, err error) {
	defer time.AfterFunc(time.Second, func() { n.log.Info("waiting to hear from enough of the committee") }).Stop()
	for err == nil && !news.Enough {
		if err = n.archiveHandovers(); err == nil {
			news, err = n.hear(ctx, n.Roster(), func(news catchup.News) bool { return news.Enough })
		}
	}
	return news, err
}

// catchUp returns once the node can start a term in the newest committee, with
// the height below which it must not answer clients.
func (n *Node) catchUp(ctx context.Context) (floor uint64, err error) {
	for range every(ctx, retryEvery) {
		news, err := n.fetchNews(ctx)
		if err != nil {
			return 0, err
		}
		if n.Roster().Epoch() > news.Roster.Epoch() || !n.seated() {
			continue
		}
		// If no peer has served all that a certificate promises, the engine brings the rest, and the floor holds.
		floor = max(floor, news.Height())
		tip, epoch := n.books.tip(), n.Roster().Epoch()
		if tip.epoch == epoch || tip.lastEpoch == epoch {
			return max(floor, tip.height), nil
		}
	}
	return 0, ctx.Err()
}

// fetchNews learns how far the committee has got, and fetches up to there. A node with no
// seat does that only when it is probed, and otherwise just passes on handovers.
func (n *Node) fetchNews(ctx context.Context) (news catchup.News, err error) {
	for probed := false; !probed; {
		if err := n.archiveHandovers(); err != nil {
			return news, err
		} else if n.seated() {
			break
		}
		if n.retired() {
			n.waiting.Do(func() { n.log.Info("this node has left the committee, and only passes on handovers") })
		}
		seal, err := n.standBy(ctx)
		if probed = seal != nil; err != nil {
			return news, err
		}
	}
	if news, err = n.hearFromEnough(ctx); err == nil {
		err = n.fetchUpTo(ctx, news)
	}
	n.hasCaughtUp.Store(err == nil)
	return news, err
}

// fetchUpTo replays as much as the peers will serve of what the news promises. It
// fetches one span while it replays the last.
func (n *Node) fetchUpTo(ctx context.Context, news catchup.News) error {
	from, start := n.books.tip(), time.Now()
	if err := n.certify(news.Certificate); err != nil || from.height >= news.Height() {
		return err
	}
	n.log.Info("catching up", "height", from.height, "committee", news.Height())
	spans := make(chan *catchup.Span)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(spans)
		err := n.peers.Fetch(ctx, news, catchup.Point{Height: from.height, Outcome: from.outcome}, func(span *catchup.Span) { send(ctx, spans, span) })
		if errors.Is(err, catchup.ErrOffChain) {
			return &confirm.DivergedError{Height: from.height}
		}
		return ctx.Err()
	})
	group.Go(func() error {
		for span := range spans {
			if err := n.replay(ctx, span); err != nil {
				return err
			}
		}
		_, err := n.store.Sync()
		n.log.Info("caught up", "height", n.books.tip().height, "took", time.Since(start))
		return cmp.Or(err, n.archiveHandovers())
	})
	return group.Wait()
}

func (n *Node) replay(ctx context.Context, span *catchup.Span) error {
	if err := n.books.replay(ctx, n.verifier.ForArchive(), span); err != nil {
		return err
	}
	return n.certify(span.Certificate)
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
