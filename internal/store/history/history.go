// Package history indexes the ledger's postings, so that statements and spends can be looked up.
//
// Postings are numbered from 1 in the ledger's order, which is the same on every node. Spends arrive
// by payer and are asked about by payee, so the index sorts them: each entry becomes an item under
// the account that it pays, and each posting an item under its payer. Items gather in memory, and are
// appended to the file of pages a generation at a time, sorted by account. A query thus reads one
// small piece of each generation that it touches, however many of its receipts or lines are there.
//
// Pebble holds the rest, which has no row for a spend:
//
//	a group, generation's last posting  -> the table of its pages
//	b posting's number, page            -> some of the balances after that posting
//	d device, a run's last seq          -> the run's number
//	f                                   -> how far back a recent index reaches: see recent.go
//	p number                            -> the posting; a long run's entries stay in the archive
//	z                                   -> the progress at the last generation's end
//
// Pages are synced before their tables are written, and Pebble flushes batches in order. So a crash takes
// the index back to the end of some generation, and the rest comes back when the archive is replayed.
package history

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/protocol"
)

// maxBacklog is how many blocks may wait to be indexed before Add holds the ledger back.
const maxBacklog = 64

var errClosed = protocol.Errorf(protocol.Unavailable, "this node has closed its history index; try another")

// An Index is written in the background, so that no sync waits for it. Blocks are turned into items on
// any number of cores, one goroutine puts them in order, and another writes out the generation before.
type Index struct {
	db         *database
	pages      vfs.File
	archive    Archive
	generation int
	backlog    chan *block
	added      atomic.Uint64
	inUse      sync.RWMutex // held for reading by all that use db, so that Close can wait for them

	writing   chan struct{} // has a token while a generation is written
	written   int64         // the bytes of pages, which that token guards
	sheetDebt int64         // the items that count towards the next sheet, likewise

	lateSheets lateSheets

	mu       sync.RWMutex
	progress progress
	reach    reach
	heads    heads
	shelves  []shelf // of the latest generations on disk, oldest first; replaced, and never changed
	growing  *generation
	ended    *generation   // nil unless it is being written
	advanced chan struct{} // closed when progress next changes
}

// progress is how far the index has come.
type progress struct{ Height, Postings uint64 }

// saved is the row that says how far the index has come on disk.
type saved struct {
	Progress  progress
	Written   int64
	SheetDebt int64
}

// Open opens the index of an archive. One that is missing or damaged opens empty.
// A generation ends when it has that many items, which bounds the index's memory: see DefaultGeneration.
func Open(fsys disk.FS, folder string, archive Archive, generation int, log *slog.Logger) (*Index, error) {
	x, err := open(fsys, folder, archive, generation, log)
	if errors.Is(err, ErrDamaged) { // It has been unsealed, so the second try starts afresh.
		x, err = open(fsys, folder, archive, generation, log)
	}
	if err != nil {
		return nil, err
	}
	x.inUse.RLock()
	go x.work()
	return x, nil
}

func open(fsys disk.FS, folder string, archive Archive, generation int, log *slog.Logger) (*Index, error) {
	db, err := openDatabase(fsys, folder, log)
	if err != nil {
		return nil, err
	}
	x := &Index{
		db: db, archive: archive, generation: generation, heads: newHeads(generation),
		backlog: make(chan *block, maxBacklog), writing: make(chan struct{}, 1), advanced: make(chan struct{}),
	}
	if err := x.resume(); err != nil {
		return nil, errors.Join(db.fail(err), db.unlessStuck(x.closeFiles))
	}
	return x, nil
}

// Add queues the next block's postings. Neither they nor its commands may change afterwards. Every height
// must be added, in order, once the archive has it; one that the index already has is ignored.
func (x *Index) Add(from *protocol.Block, postings []protocol.Posting) error {
	if from.Height <= x.added.Load() {
		return x.Err()
	}
	b := &block{Block: *from, postings: postings}
	b.preparing.Go(b.prepare)
	select {
	case x.backlog <- b:
		x.added.Store(from.Height)
	case <-x.db.alive.Done():
	}
	return x.Err()
}

func (x *Index) work() {
	var writer sync.WaitGroup
	defer x.inUse.RUnlock()
	defer writer.Wait()
	for {
		select {
		case <-x.db.alive.Done():
			return
		case b := <-x.backlog:
			b.preparing.Wait()
			if err := x.writeRows(b); err != nil {
				x.db.fail(err)
			} else if x.publish(b) >= x.generation {
				write := x.endGeneration()
				writer.Go(func() { _ = write() }) // A failure has ended the index.
			}
		}
	}
}

func (x *Index) writeRows(b *block) error {
	if b.Height != x.progress.Height+1 {
		return fmt.Errorf("block %d came where %d should have", b.Height, x.progress.Height+1)
	} else if len(b.prepared) == 0 {
		return nil
	}
	batch := x.db.NewBatch()
	defer batch.Close()
	setRows(batch, x.progress.Postings, b)
	return batch.Commit(pebble.NoSync)
}

// setRows numbers a block's postings on from one. Without an index, a batch fails only when it is committed.
func setRows(batch *pebble.Batch, after uint64, b *block) {
	var value []byte
	for i := range b.prepared {
		p, number := &b.prepared[i], after+uint64(i)+1
		value = p.appendTo(value[:0])
		_ = batch.Set(postingKey(number), value, nil)
		if p.Run.Device != 0 {
			_ = batch.Set(runKey(p.Run.Device, p.Run.Last()), binary.AppendUvarint(value[:0], number), nil)
		}
	}
}

// setRow is for a value of a fixed size.
func setRow(batch *pebble.Batch, key []byte, value any) {
	row, _ := binary.Append(nil, binary.BigEndian, value)
	_ = batch.Set(key, row, nil)
}

// publish lets readers see a block whose rows are in the database. It returns how many items the generation has.
func (x *Index) publish(b *block) int {
	x.mu.Lock()
	defer x.mu.Unlock()
	for i := range b.prepared {
		x.progress.Postings++
		x.heads.add(x.progress.Postings, &b.prepared[i].row)
		x.growing.add(&b.prepared[i])
	}
	x.progress.Height = b.Height
	close(x.advanced)
	x.advanced = make(chan struct{})
	return int(x.growing.count)
}

// endGeneration waits until the generation before is on disk, and begins a new one. The caller must then call write.
func (x *Index) endGeneration() (write func() error) {
	select {
	case x.writing <- struct{}{}:
	case <-x.db.alive.Done():
		return x.Err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	ended, at := x.growing, x.progress
	x.ended, x.growing = ended, generationAfter(at)
	return func() error {
		if err := x.writeGeneration(ended, at); err != nil {
			return x.db.fail(err) // The token is kept, so that no later generation is written.
		}
		x.mu.Lock()
		defer x.mu.Unlock()
		x.ended = nil
		<-x.writing
		return nil
	}
}

// Height is the last block that has been indexed.
func (x *Index) Height() uint64 {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.progress.Height
}

// at runs use once the index has reached a height. An error from use means that the index is bad, unless it is the archive's or ErrLacking.
func (x *Index) at(ctx context.Context, height uint64, use func(progress) error) error {
	x.inUse.RLock()
	defer x.inUse.RUnlock()
	for x.Err() == nil {
		x.mu.RLock()
		now, advanced := x.progress, x.advanced
		x.mu.RUnlock()
		if now.Height >= height {
			return x.judge(use(now))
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

func (x *Index) judge(err error) error {
	if err == nil || err == ErrLacking || isArchives(err) {
		return err
	}
	return x.db.fail(err)
}

// Await returns once a height has been indexed.
func (x *Index) Await(ctx context.Context, height uint64) error {
	return x.at(ctx, height, func(progress) error { return nil })
}

// Flush returns once all that has been added is durable.
func (x *Index) Flush() error {
	return x.at(context.Background(), x.added.Load(), func(progress) error {
		if err := x.endGeneration()(); err != nil {
			return err
		}
		return x.db.unlessStuck(x.db.Flush)
	})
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
		return x.closeFiles()
	})
}

func (x *Index) closeFiles() error {
	if x.pages == nil {
		return x.db.Close()
	}
	return errors.Join(x.pages.Close(), x.db.Close())
}
