package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/store/archive"
	"ferrowmere.coop/tallyline/internal/store/history"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// maxTail is how near Reindex must come to a ledger that does not wait for it.
	maxTail = 64
	// peersPause is how long a replay waits for peers to bring a block or a handover that it needs.
	peersPause = time.Second
	// markEvery is how much of Reindex's work a crash can cost.
	markEvery = 2 * time.Minute
)

// packing keeps the second ledger of a federation within a node's memory. One of 300,000 members is not worth the time.
var packing = ledger.Packing{Above: 1 << 20, Open: 1 << 14}

// A feed says who adds to the index. That is Append, unless the ledger was loaded from beyond the index's
// end. Then it is Reindex, and Append only keeps the latest postings, so that the two can meet.
type feed struct {
	behind atomic.Bool
	mu     sync.Mutex
	tail   []postingsAt
}

type postingsAt struct {
	block    *protocol.Block
	postings []protocol.Posting
}

// Reindexing reports whether History is far behind the ledger. A read of it is still right, but may wait for hours.
func (s *Store) Reindexing() bool { return s.feed.behind.Load() }

func (s *Store) index(block *protocol.Block, postings []protocol.Posting) error {
	s.feed.mu.Lock()
	defer s.feed.mu.Unlock()
	if !s.Reindexing() {
		return s.History.Add(block, postings)
	}
	s.feed.tail = append(s.feed.tail[max(len(s.feed.tail)+1-maxTail, 0):], postingsAt{block, postings})
	return cmp.Or(s.History.Err(), s.recent.use(func(x *history.Index) error { return x.Add(block, postings) }))
}

// Reindex brings the index up to the ledger, if Load has left it behind. Blocks may be appended meanwhile.
// Only a ledger can make postings, so it replays the archive on a second one, once that has no gap. It saves that ledger
// from time to time, and when ctx ends, to go on from there.
func (s *Store) Reindex(ctx context.Context, from Source) error {
	if !s.Reindexing() {
		return nil
	}
	s.log.Warn("indexing the archive; reads of old history are refused meanwhile", "index", s.History.Height(), "archive", s.Height())
	for s.Lacking() > 0 {
		if err := throttle.Sleep(ctx, peersPause); err != nil {
			return err
		}
	}
	l, start, marked, rested := packing.New(from.Charter), time.Now(), time.Now(), time.Now()
	resumed, err := s.loadNewest(indexedOf(s.checkpoints), s.History.Height(), restoreInto(&l, from.Charter, packing.Restore))
	if err != nil {
		return err
	}
	for s.Reindexing() {
		if _, err := s.Sync(); err != nil { // Only durable blocks can be read.
			return err
		}
		err := Replay(ctx, l, from.Verifiers, s.Blocks(l.Height()+1), func(applied *ledger.Applied) error {
			err := s.History.Add(&applied.Block, applied.Postings)
			if err == nil && time.Since(marked) > markEvery {
				err, marked = s.markIndexed(l), time.Now()
			}
			if from.GiveWay != nil && time.Since(rested) > time.Second {
				from.GiveWay(ctx)
				rested = time.Now()
			}
			return s.check(err)
		})
		if err == nil {
			err = s.check(s.meetAppend(l.Height()))
		} else if errors.Is(err, archive.ErrLacking) {
			err = throttle.Sleep(ctx, peersPause)
		} else if errors.Is(err, disk.ErrDamaged) || protocol.CodeOf(err) == protocol.UnknownCommittee {
			if err = s.Mend(ctx, err, from.Fetch); err != nil {
				s.log.Warn("cannot index the archive any further yet", "height", l.Height(), "error", err)
				err = throttle.Sleep(ctx, peersPause)
			}
		}
		if errors.Is(err, context.Canceled) && l.Height() > resumed && s.Err() == nil {
			return cmp.Or(s.check(s.markIndexed(l)), err)
		} else if err != nil {
			return err
		}
	}
	if err := s.check(cmp.Or(s.recent.close(), s.History.Flush(), s.recent.remove())); err != nil {
		return err
	}
	s.log.Info("indexed the archive", "height", s.History.Height(), "from", resumed, "took", time.Since(start))
	return s.check(removeIf(indexedOf(s.checkpoints), above(0)))
}

// indexedOf is where Reindex keeps its ledger. It is no checkpoint, since those are at the same heights on every node.
func indexedOf(checkpoints disk.Series) disk.Series {
	checkpoints.Suffix = ".indexed"
	return checkpoints
}

// markIndexed makes the index durable as far as a ledger has come, and saves that ledger.
func (s *Store) markIndexed(l *ledger.Ledger) error {
	marks := indexedOf(s.checkpoints)
	if err := s.History.Flush(); err != nil {
		return err
	}
	if err := checkpointFormat.Save(marks.FS, marks.Path(l.Height()), func(w io.Writer) error {
		_, err := l.WriteTo(w)
		return err
	}); err != nil {
		return err
	}
	return removeIf(marks, func(height uint64) bool { return height != l.Height() })
}

// keepForIndex gives Reindex the newest checkpoint that the index has reached, before a later snapshot takes its place.
func (s *Store) keepForIndex(snapshot uint64) error {
	heights, err := s.checkpoints.Heights()
	if heights = newestUpTo(heights, s.History.Height()); len(heights) == 0 || snapshot <= s.History.Height() {
		return err
	}
	height := slices.Max(heights)
	return s.checkpoints.FS.Rename(s.checkpoints.Path(height), indexedOf(s.checkpoints).Path(height))
}

// meetAppend gives the index back to Append, if the tail has every block after a height that has been added.
func (s *Store) meetAppend(added uint64) error {
	s.feed.mu.Lock()
	defer s.feed.mu.Unlock()
	if len(s.feed.tail) > 0 && s.feed.tail[0].block.Height > added+1 {
		return nil
	}
	for _, kept := range s.feed.tail {
		if kept.block.Height <= added {
			continue
		}
		if err := s.History.Add(kept.block, kept.postings); err != nil {
			return err
		}
	}
	s.feed.tail = nil
	s.feed.behind.Store(false)
	return nil
}
