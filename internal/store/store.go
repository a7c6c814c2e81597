// Package store is what a node keeps on disk: the archive of blocks, and the checkpoints
// and history index, which can be made from it again.
//
// Load starts from a checkpoint that both the archive and the index reach. Replaying the archive from there rebuilds
// both the ledger and the index, whatever a crash has destroyed. If the index reaches none, Load goes on without it, and
// Reindex builds it behind, while a recent index stands in (recent.go). With no checkpoint at all, the replay starts at the first block. Whatever lies above the
// archive's end is dropped at Open.
//
// A store can also go on from a snapshot of its peers', and get the blocks before that later: see incoming.go.
package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store/archive"
	"ferrowmere.coop/tallyline/internal/store/history"
	"ferrowmere.coop/tallyline/protocol"
)

// ErrIndexDamaged is a failure that needs no operator: close the store, open it again, and replay.
var ErrIndexDamaged = history.ErrDamaged

// InUse names the refusal of a folder that another process has open.
const InUse protocol.Code = "in_use"

var errClosed = errors.New("the store is closed")

// The folders within a store's own.
const (
	archiveFolder    = "archive"
	checkpointFolder = "checkpoints"
	indexFolder      = "history"
)

// Options are a store's surroundings. All but Log are for tests, and have defaults.
type Options struct {
	Log        *slog.Logger
	FS         disk.FS
	VolumeSize int64
	Generation int
}

// A Store is safe for one goroutine that appends beside any number that do anything else.
type Store struct {
	// History is the whole index. Index returns the one that is up to date, which differs while this is being built.
	History *history.Index

	archive     *archive.Archive
	checkpoints disk.Series
	keeper      keeper
	waypoints   waypoints
	feed        feed
	recent      standIn
	shelf       shelf
	damageMet   atomic.Uint64
	unmended    sync.Map // the first heights of the volumes that are known to be damaged
	lock        io.Closer
	log         *slog.Logger

	alive      context.Context // ends, with its cause, at the first failure
	stop       context.CancelCauseFunc
	background sync.WaitGroup
}

// Open opens or creates the store in a folder, which no other process may have open.
func Open(folder string, o Options) (*Store, error) {
	fsys := cmp.Or(o.FS, disk.OS)
	s := &Store{log: cmp.Or(o.Log, slog.Default()), checkpoints: checkpointsIn(fsys, folder)}
	err := disk.MakeFolder(fsys, folder)
	if err == nil {
		s.lock, err = lock(fsys, folder)
	}
	if err != nil {
		return nil, err
	}
	if err := disk.Prepare(fsys, s.checkpoints.Folder); err != nil {
		return nil, errors.Join(err, s.lock.Close())
	}
	s.archive, err = archive.Open(fsys, fsys.PathJoin(folder, archiveFolder), cmp.Or(o.VolumeSize, archive.DefaultVolumeSize), s.log)
	if err != nil {
		return nil, errors.Join(err, s.lock.Close())
	}
	if err = cmp.Or(s.keeper.open(s.archive), markFinished(fsys, folder)); err == nil {
		err = s.openDerived(fsys, fsys.PathJoin(folder, indexFolder), cmp.Or(o.Generation, history.DefaultGeneration))
	}
	if err != nil {
		return nil, errors.Join(err, s.archive.Close(), s.lock.Close())
	}
	if err = removeIf(indexedOf(s.checkpoints), above(s.History.Height())); err == nil {
		err = s.recent.resume(s.Height())
	}
	if err != nil {
		return nil, errors.Join(err, s.History.Close(), s.archive.Close(), s.lock.Close())
	}
	s.alive, s.stop = context.WithCancelCause(context.Background())
	s.background.Go(s.work)
	return s, nil
}

// openDerived opens the index, and drops whatever was made from blocks that the archive no longer has.
// It comes before any block is appended, since a recovery may put other blocks at those heights.
func (s *Store) openDerived(fsys disk.FS, index string, generation int) (err error) {
	s.recent = standIn{fsys: fsys, folder: fsys.PathJoin(index, recentFolder), archive: s.archive, generation: generation, log: s.log}
	if err := dropStatesAbove(s.checkpoints, s.Height()); err != nil {
		return err
	}
	if s.History, err = history.Open(fsys, index, s.archive, generation, s.log); err != nil || s.History.Height() <= s.Height() {
		return err
	}
	s.log.Warn("the history index has blocks that the archive has lost", "index", s.History.Height(), "archive", s.Height())
	if err := errors.Join(s.History.Close(), history.Discard(fsys, index)); err != nil {
		return err
	}
	s.History, err = history.Open(fsys, index, s.archive, generation, s.log)
	return err
}

// Unwritable is the code of a store whose lock cannot be made, as on a disk that is read-only.
const Unwritable protocol.Code = "unwritable"

func lock(fsys disk.FS, folder string) (io.Closer, error) {
	lock, err := fsys.Lock(fsys.PathJoin(folder, "LOCK"))
	if errors.As(err, new(*fs.PathError)) {
		return nil, protocol.Errorf(Unwritable, "cannot make the lock of %s (%v); use a copy that this user may write to", folder, err)
	} else if err != nil {
		return nil, protocol.Errorf(InUse, "cannot lock %s (%v); if a node is running there, stop it first", folder, err)
	}
	return lock, nil
}

// IsOpen reports whether some process has the store in a folder open, as a running node does.
func IsOpen(folder string) bool {
	held, err := lock(disk.OS, folder)
	if err == nil {
		_ = held.Close() // Nothing was written.
	}
	return protocol.CodeOf(err) == InUse
}

func (s *Store) work() {
	for {
		select {
		case <-s.alive.Done():
			return
		case <-s.History.Failed():
			s.stop(s.History.Err())
		case certificate := <-s.keeper.due:
			_ = s.keep(certificate) // A failure has ended the store.
		}
	}
}

// check ends the store if a write has failed: nobody knows then what the disk holds.
func (s *Store) check(err error) error {
	if err != nil {
		s.stop(err)
	}
	return err
}

// Failed is closed when the store can no longer be used. Err then says why.
func (s *Store) Failed() <-chan struct{} { return s.alive.Done() }

// Err is nil while the store can be used.
func (s *Store) Err() error { return context.Cause(s.alive) }

// Append adds the next block and its postings, without waiting for the disk. There is no way back,
// so the block must be one that the committee decided. A height that the store has is ignored.
func (s *Store) Append(block *protocol.Block, postings []protocol.Posting) error {
	if block.Height > s.archive.Height() {
		record := recordOf(block)
		if err := s.archive.Append(record); err != nil {
			return s.check(err)
		}
		s.keeper.appended(len(record.Data))
	}
	return s.check(s.index(block, postings))
}

func recordOf(block *protocol.Block) archive.Record {
	return archive.Record{Height: block.Height, Data: block.Encode()}
}

// addBlocks durably appends blocks to the archive alone.
func (s *Store) addBlocks(blocks []*protocol.Block) error {
	for _, block := range blocks {
		record := recordOf(block)
		if err := s.archive.Append(record); err != nil {
			return err
		}
		s.keeper.appended(len(record.Data))
	}
	_, err := s.archive.Sync()
	return err
}

// Sync makes every block appended so far durable at once, and returns the durable height.
func (s *Store) Sync() (uint64, error) {
	height, err := s.archive.Sync()
	return height, s.check(err)
}

// Height is the height of the last durable block.
func (s *Store) Height() uint64 { return s.archive.Height() }

// Blocks yields the durable blocks from a height on.
func (s *Store) Blocks(from uint64) iter.Seq2[*protocol.Block, error] {
	return decodeBlocks(&s.archive.Reader, from)
}

func decodeBlocks(r *archive.Reader, from uint64) iter.Seq2[*protocol.Block, error] {
	return func(yield func(*protocol.Block, error) bool) {
		for record, err := range r.Blocks(from) {
			var block *protocol.Block
			if err == nil {
				block, err = protocol.DecodeBlock(record.Data)
			}
			if !yield(block, err) || err != nil {
				return
			}
		}
	}
}

// Block returns one durable block, encoded. It is the same bytes on every honest node.
func (s *Store) Block(height uint64) ([]byte, error) {
	record, err := s.archive.Block(height)
	return record.Data, err
}

// Encoded yields the durable blocks from a height on, as Block returns them.
func (s *Store) Encoded(from uint64) iter.Seq2[archive.Record, error] { return s.archive.Blocks(from) }

// Command returns the archived command that brought a run, which History.Run finds.
func (s *Store) Command(run *protocol.Posting) ([]byte, error) {
	raw, err := s.Block(run.Height)
	if err != nil {
		return nil, err
	}
	block, err := protocol.DecodeBlock(raw)
	if err != nil {
		return nil, err
	}
	return block.Commands[run.Command], nil
}

// Close saves what it still can, and lets go of the folder.
func (s *Store) Close() error {
	var err error
	if s.Err() == nil {
		err = errors.Join(s.SaveTip(), s.flushIndexes())
	}
	s.stop(errClosed)
	s.background.Wait()
	return errors.Join(err, s.archive.Close(), s.recent.close(), s.History.Close(), s.lock.Close())
}
