package store

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store/history"
	"ferrowmere.coop/tallyline/protocol"
)

// While History is being built, a recent index serves in its place. That begins at the checkpoint that was loaded, has
// every block that is appended, and is taken backward with excerpts from peers. It is removed once History has caught
// up, so all that a node keeps for good comes from its own replay of the archive.

// recentFolder lies within History's. So whatever discards that, in any release, discards this too.
const recentFolder = "recent"

// A standIn holds the recent index, while there is one.
type standIn struct {
	index atomic.Pointer[history.Index]
	mu    sync.RWMutex // held for reading by those that write to the index, and for writing to end it

	fsys       disk.FS
	folder     string
	archive    history.Archive
	generation int
	log        *slog.Logger
}

func (r *standIn) open() (*history.Index, error) {
	return history.Open(r.fsys, r.folder, r.archive, r.generation, r.log)
}

// resume opens the index that an earlier run has left, unless it has blocks above the archive's end.
func (r *standIn) resume(top uint64) error {
	if _, absent := r.fsys.Stat(r.folder); absent != nil {
		return nil
	}
	x, err := r.open()
	if err != nil {
		return err
	}
	if r.index.Store(x); x.Height() > top {
		return r.remove()
	}
	return nil
}

// goOnAfter sees that there is an index which the block after a height can be added to.
func (r *standIn) goOnAfter(height uint64) error {
	if x := r.index.Load(); x != nil && x.Height() >= height {
		return nil
	}
	if err := r.remove(); err != nil {
		return err
	}
	x, err := r.open()
	if err != nil {
		return err
	}
	if err := x.BeginAfter(height); err != nil {
		return errors.Join(err, x.Close())
	}
	r.index.Store(x)
	return nil
}

// use does nothing if there is no index.
func (r *standIn) use(write func(*history.Index) error) error {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if x := r.index.Load(); x != nil {
		return write(x)
	}
	return nil
}

func (r *standIn) close() error {
	r.mu.Lock()
	x := r.index.Swap(nil)
	r.mu.Unlock()
	if x == nil {
		return nil
	}
	return x.Close()
}

func (r *standIn) remove() error {
	if err := errors.Join(r.close(), history.Discard(r.fsys, r.folder)); err != nil {
		return err
	}
	return r.fsys.RemoveAll(r.folder)
}

// Index returns the index that keeps up with the ledger. While History is being built, that is a recent one, whose
// reads may fail with history.ErrLacking.
func (s *Store) Index() *history.Index {
	if x := s.recent.index.Load(); x != nil && s.Reindexing() {
		return x
	}
	return s.History
}

// An Excerpt is some postings of an index, with the hash of the outcome at the height that was asked for. After an accepted
// loss, that tells which history they are of.
type Excerpt struct {
	Outcome  protocol.Hash
	Postings []byte
}

// Excerpt returns what history.Index.Excerpt does. It does not wait for a height that the index has yet to reach. A mirror has no index.
func (s *Store) Excerpt(ctx context.Context, ledger protocol.Hash, height, upTo uint64, size int) (e Excerpt, err error) {
	x := s.Index()
	if x == nil || height > x.Height() {
		return e, history.ErrLacking
	}
	if e.Outcome, err = s.HashAt(ctx, ledger, height); err == nil {
		e.Postings, err = x.Excerpt(ctx, height, upTo, size)
	}
	return e, err
}

// Prepend takes the recent index further back, with the postings of the excerpt that it wants. It does nothing once History has caught up.
func (s *Store) Prepend(postings []byte) error {
	return s.check(s.recent.use(func(x *history.Index) error { return x.Prepend(postings) }))
}

// flushIndexes makes all that has been appended durable in them.
func (s *Store) flushIndexes() error {
	return errors.Join(s.History.Flush(), s.recent.use((*history.Index).Flush))
}
