package node

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/internal/catchup"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/protocol"
)

// Years of archive take a long while to fetch, and all that while the committee
// can bear one fault fewer. So a node that starts far behind takes a head start:
// it fetches a checkpoint whose digest 2f+1 nodes have signed, and votes and
// confirms from there with a second set of books, kept in memory. Behind them its
// own books replay the archive, building the index as they go. When they arrive,
// they take over. An interruption loses only the second set, which is cheap to
// make again.

// A head start is worth its download if it skips more blocks than the node has,
// or more than farBlocks: about two days of everyday trade.
const farBlocks = 1_000_000

const checkpointTries = 3

// notariseEvery is how often a node looks for checkpoints that need signatures.
const notariseEvery = time.Second

// notarise has this node's checkpoints ready for others to start from.
func (n *Node) notarise(ctx context.Context) error {
	for range every(ctx, notariseEvery) {
		if err := n.notary.Refresh(ctx, n.Roster()); err != nil {
			return err
		}
	}
	return ctx.Err()
}

var errArrived = errors.New("the node's own books have caught up")

// headStart takes part from a checkpoint until the node's own books have caught
// up. It does nothing if they are near, or if no checkpoint is to be had.
func (n *Node) headStart(ctx context.Context) error {
	l, err := n.fetchCheckpoint(ctx)
	if err == nil && l != nil {
		n.log.Info("taking a head start from a checkpoint", "height", l.Height(), "archive", n.ownBooks.tip().height)
		err = n.runAhead(ctx, newBooks(l, new(noShelf), nil))
	}
	if err != nil {
		return err
	}
	if err := os.Remove(n.home.HeadStartFile()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// fetchCheckpoint returns the ledger at a recent checkpoint, or nil.
func (n *Node) fetchCheckpoint(ctx context.Context) (*ledger.Ledger, error) {
	news, err := n.hearFromEnough(ctx)
	own := n.ownBooks.tip().height
	far := own + min(own, farBlocks)
	if err != nil || news.Height() <= far || n.retired() {
		return nil, err
	}
	roster, path := n.Roster(), n.home.HeadStartFile()
	// Under load, the peers may drop a checkpoint for a newer while it is being fetched.
	for range checkpointTries {
		checkpoint := n.peers.FindCheckpoint(ctx, roster, far)
		if checkpoint == nil {
			break
		}
		if err := n.peers.Download(ctx, roster.Committee(), checkpoint, path); err == nil {
			return store.RestoreCheckpoint(roster.Charter, path)
		} else if !errors.Is(err, catchup.ErrNoneHas) {
			return nil, err
		}
	}
	return nil, nil
}

func (n *Node) runAhead(ctx context.Context, ahead *books) error {
	n.inUse.Store(ahead)
	defer n.inUse.Store(n.ownBooks)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.serveTerms(ctx, ahead) })
	group.Go(func() error {
		for range every(ctx, retryEvery) {
			target := ahead.tip().height
			if err := n.fetchUpTo(ctx, n.ownBooks, target); err != nil {
				return err
			}
			if n.ownBooks.tip().height >= target {
				return errArrived
			}
		}
		return ctx.Err()
	})
	if err := group.Wait(); !errors.Is(err, errArrived) {
		return err
	}
	return nil
}

// noShelf keeps only the highest certificate. The blocks that the node votes for
// meanwhile are durable all the same: the engine keeps all that the archive lacks.
type noShelf struct {
	latest atomic.Pointer[protocol.Certificate]
}

func (*noShelf) Append(*protocol.Block, []protocol.Posting) error { return nil }
func (*noShelf) Sync() (uint64, error)                            { return math.MaxUint64, nil }
func (s *noShelf) LatestCertificate() *protocol.Certificate       { return s.latest.Load() }

func (s *noShelf) Certify(certificate *protocol.Certificate, _ bool) error {
	s.latest.Store(certificate)
	return nil
}
