// Package history indexes the ledger's postings, so that statements and spends can be looked up.
//
// Postings are numbered from 1 in the ledger's order, which is the same on every node, and each is
// stored whole. A spend gets no row of its own: lists say which postings concern which account,
// and a statement filters those postings. The lists grow in memory, and go to disk a generation at
// a time, as one row for each group of accounts. The rows:
//
//	a group, generation's start    -> its list
//	d device, a run's last seq     -> the run's number
//	p number                       -> the posting
//	z                              -> the index's progress
//
// Each block is one atomic batch, and Pebble flushes batches in order, so a crash takes the index
// back to the end of some block. Open then lists again the postings of the unfinished generation,
// and the rest comes back when the archive is replayed.
package history

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/protocol"
)

// maxBacklog is how many blocks may wait to be indexed before Add holds the ledger back.
const maxBacklog = 64

var errClosed = errors.New("the history index is closed")

// An Index is written by one goroutine of its own, so that no sync waits for it.
type Index struct {
	db         *database
	generation int
	backlog    chan block
	added      atomic.Uint64
	inUse      sync.RWMutex // held for reading by all that use db, so that Close can wait for them
	cache      cache

	mu       sync.Mutex
	progress progress
	recent   lists
	advanced chan struct{} // closed when progress next changes
}

type block struct {
	height   uint64
	postings []protocol.Posting
}

// progress is how far the index has come.
type progress struct {
	Height   uint64
	Postings uint64
	Listed   uint64 // the postings up to here are in the lists on disk
}

// Open opens the index in a folder. One that is missing or damaged opens empty.
// A generation ends when its lists have that many items: see DefaultGeneration.
func Open(fsys disk.FS, folder string, generation int, log *slog.Logger) (*Index, error) {
	x, err := open(fsys, folder, generation, log)
	if errors.Is(err, ErrDamaged) { // It has been unsealed, so the second try starts afresh.
		x, err = open(fsys, folder, generation, log)
	}
	if err != nil {
		return nil, err
	}
	x.inUse.RLock()
	go x.work()
	return x, nil
}

func open(fsys disk.FS, folder string, generation int, log *slog.Logger) (*Index, error) {
	db, err := openDatabase(fsys, folder, log)
	if err != nil {
		return nil, err
	}
	x := &Index{db: db, generation: generation, backlog: make(chan block, maxBacklog), advanced: make(chan struct{})}
	if err := x.resume(); err != nil {
		return nil, errors.Join(db.fail(err), db.unlessStuck(db.Close))
	}
	return x, nil
}

func (x *Index) resume() error {
	value, closer, err := x.db.Get(progressKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	if _, err := binary.Decode(value, binary.BigEndian, &x.progress); err != nil {
		return err
	}
	x.recent.start = x.progress.Listed
	return x.postings(x.progress.Listed+1, x.progress.Postings, func(number uint64, p *protocol.Posting) bool {
		x.recent.add(number, p)
		return true
	})
}

// Add queues the postings of the next block, which must not change afterwards. Every height must
// be added, in order; one that the index already has is ignored.
func (x *Index) Add(height uint64, postings []protocol.Posting) error {
	select {
	case x.backlog <- block{height, postings}:
		x.added.Store(height)
	case <-x.db.alive.Done():
	}
	return x.Err()
}

func (x *Index) work() {
	defer x.inUse.RUnlock()
	for {
		select {
		case <-x.db.alive.Done():
			return
		case b := <-x.backlog:
			if err := x.index(b); err != nil {
				x.db.fail(err)
			}
		}
	}
}

func (x *Index) index(b block) error {
	next := x.progress
	if b.height <= next.Height {
		return nil
	} else if next.Height++; b.height != next.Height {
		return fmt.Errorf("block %d came where %d should have", b.height, next.Height)
	}
	// Without an index, a batch fails only when it is committed.
	batch := x.db.NewBatch()
	defer batch.Close()
	if x.recent.count >= x.generation || next.Postings-next.Listed >= maxGenerationPostings {
		x.recent.writeTo(batch)
		next.Listed = next.Postings
	}
	var value []byte
	for i := range b.postings {
		p := &b.postings[i]
		next.Postings++
		value = p.Append(value[:0])
		_ = batch.Set(postingKey(next.Postings), value, nil)
		if p.Run.Device != 0 {
			_ = batch.Set(runKey(p.Run.Device, p.Run.Last()), binary.AppendUvarint(value[:0], next.Postings), nil)
		}
	}
	value, _ = binary.Append(value[:0], binary.BigEndian, next)
	_ = batch.Set(progressKey, value, nil)
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	x.publish(next, b.postings)
	x.cache.trim(time.Now())
	return nil
}

// publish lets readers see a block that is in the database.
func (x *Index) publish(next progress, postings []protocol.Posting) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if next.Listed != x.progress.Listed {
		x.recent.restart(next.Listed)
	}
	for i := range postings {
		x.recent.add(x.progress.Postings+uint64(i)+1, &postings[i])
	}
	x.progress = next
	close(x.advanced)
	x.advanced = make(chan struct{})
}

// Height is the last block that has been indexed.
func (x *Index) Height() uint64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.progress.Height
}

// at runs use once the index has reached a height. An error from use means that the index is bad.
func (x *Index) at(ctx context.Context, height uint64, use func(progress) error) error {
	x.inUse.RLock()
	defer x.inUse.RUnlock()
	for x.Err() == nil {
		x.mu.Lock()
		now, advanced := x.progress, x.advanced
		x.mu.Unlock()
		if now.Height >= height {
			if err := use(now); err != nil {
				return x.db.fail(err)
			}
			return nil
		}
		select {
		case <-advanced:
		case <-x.db.alive.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return x.Err()
}

// Await returns once a height has been indexed.
func (x *Index) Await(ctx context.Context, height uint64) error {
	return x.at(ctx, height, func(progress) error { return nil })
}

// Flush returns once all that has been added is durable.
func (x *Index) Flush() error {
	return x.at(context.Background(), x.added.Load(), func(progress) error { return x.db.unlessStuck(x.db.Flush) })
}

// Failed is closed when the index can no longer be used. Err then says why.
func (x *Index) Failed() <-chan struct{} { return x.db.alive.Done() }

// Err is nil while the index can be used.
func (x *Index) Err() error { return context.Cause(x.db.alive) }

// Close ends the index. What has not been flushed is dropped.
func (x *Index) Close() error {
	x.db.stop(errClosed)
	return x.db.unlessStuck(func() error {
		x.inUse.Lock()
		defer x.inUse.Unlock()
		return x.db.Close()
	})
}
