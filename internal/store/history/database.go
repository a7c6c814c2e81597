package history

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// ErrDamaged means that the index cannot be trusted. It opens empty next time, to be built again.
var ErrDamaged = errors.New("the history index is damaged")

// The seal is a file that gives the index's version. Without it the folder's contents count for nothing.
var sealFormat = disk.Format{Magic: "TLYindex", Version: 4, Derived: true}

// A database is Pebble, made to report a bad disk instead of ending the process or retrying for ever.
type database struct {
	*pebble.DB
	fs     disk.FS
	folder string
	log    *slog.Logger
	// readOnly is for an audit, which leaves even a damaged index as it is.
	readOnly bool

	// alive ends, with its cause, at the first failure.
	alive context.Context
	stop  context.CancelCauseFunc
	// stuck ends when Pebble can write no more, so that calls into it may never return.
	stuck    context.Context
	setStuck context.CancelCauseFunc
}

// openDatabase opens what is in a folder, or starts afresh if that is damaged.
func openDatabase(fsys disk.FS, folder string, log *slog.Logger) (*database, error) {
	d := newDatabase(fsys, folder, log)
	_, err := sealFormat.ReadFile(fsys, d.sealPath())
	if err == nil {
		err = d.open()
	}
	if err == nil || isDiskFailure(err) {
		return d, err
	}
	if _, absent := fsys.Stat(folder); absent == nil {
		log.Warn("building the history index again from the archive", "reason", err)
	}
	d = newDatabase(fsys, folder, log)
	return d, d.create()
}

func newDatabase(fsys disk.FS, folder string, log *slog.Logger) *database {
	d := &database{fs: fsys, folder: folder, log: log}
	d.alive, d.stop = context.WithCancelCause(context.Background())
	d.stuck, d.setStuck = context.WithCancelCause(context.Background())
	return d
}

// isDiskFailure tells a disk that refuses to work from one that holds the wrong bytes.
func isDiskFailure(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && !errors.Is(err, fs.ErrNotExist)
}

func (d *database) sealPath() string { return d.fs.PathJoin(d.folder, "SEAL") }

func (d *database) create() error {
	if err := d.unseal(); err != nil {
		return err
	}
	if err := d.fs.RemoveAll(d.folder); err != nil {
		return err
	}
	if err := disk.MakeFolder(d.fs, d.folder); err != nil {
		return err
	}
	if err := d.open(); err != nil {
		return err
	}
	return sealFormat.WriteFile(d.fs, d.sealPath(), nil)
}

// Discard has the index in a folder, which must not be open, built again from the first block.
func Discard(fsys disk.FS, folder string) error {
	return (&database{fs: fsys, folder: folder}).unseal()
}

func (d *database) unseal() error {
	if d.readOnly {
		return nil
	}
	err := d.fs.Remove(d.sealPath())
	if err == nil {
		err = disk.SyncFolder(d.fs, d.folder)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (d *database) open() error {
	options := &pebble.Options{
		FS:                 watchedFS{d.fs, d},
		ReadOnly:           d.readOnly,
		FormatMajorVersion: pebble.FormatValueSeparation,
		// The archive is the index's write-ahead log.
		// Pebble's own would shorten the replay after a crash. Turn it on only if the index
		// comes to hold something that the archive lacks (journal/history-index.md, "No write-ahead log").
		DisableWAL:                  true,
		MemTableSize:                32 << 20,
		MemTableStopWritesThreshold: 3,
		CacheSize:                   128 << 20, // The memtables are counted against this.
		LBaseMaxBytes:               256 << 20,
		L0StopWritesThreshold:       1000,
		Logger:                      d,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { d.fail(err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { d.fail(info.Details) },
		},
	}
	// Compression is off since it gains nothing on varints: 7.13 bytes a spend against 7.15
	// (journal/history-index.md). Try it again if the rows come to hold much text.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	// One compaction runs at a time, so the scheduler need not look now and then whether it may allow more.
	scheduler := &heldScheduler{ConcurrencyLimitScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
	options.Experimental.CompactionScheduler = scheduler
	return d.unlessStuck(func() (err error) {
		if d.DB, err = pebble.Open(d.folder, options); err != nil || d.readOnly {
			return err
		}
		scheduler.release()
		if err := d.checkSequence(); err != nil {
			return errors.Join(err, d.Close())
		}
		return nil
	})
}

// A watchedFS never tells Pebble that the disk failed to sync a folder. It would panic, perhaps in a goroutine of its own.
type watchedFS struct {
	disk.FS
	db *database
}

func (w watchedFS) OpenDir(name string) (vfs.File, error) {
	folder, err := w.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return watchedFolder{folder, w.db}, nil
}

type watchedFolder struct {
	vfs.File
	db *database
}

func (w watchedFolder) Sync() error {
	err := w.File.Sync()
	if isDiskFailure(err) {
		w.db.giveUp(err)
		select {}
	}
	return err
}

// A heldScheduler takes the one turn to compact for itself, until Pebble is open. If Open fails, as
// on a full disk, it frees what a compaction that it has begun is using, and that compaction panics.
type heldScheduler struct {
	*pebble.ConcurrencyLimitScheduler
	held pebble.CompactionGrantHandle
}

func (s *heldScheduler) Register(goroutines int, db pebble.DBForCompaction) {
	s.ConcurrencyLimitScheduler.Register(goroutines, db)
	_, s.held = s.TrySchedule()
}

func (s *heldScheduler) release() {
	if s.held != nil {
		s.held.Done()
	}
}

// checkSequence notices a manifest that was cut short after its list of tables. Pebble takes that for a
// torn write, and numbers its writes from the start again: old rows then hide new ones, or it panics.
func (d *database) checkSequence() error {
	next := d.NewBatch()
	defer next.Close()
	levels, err := d.SSTables()
	if err := errors.Join(err, next.LogData(nil, nil), next.Commit(pebble.NoSync)); err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= next.SeqNum() {
			return errors.New("the manifest has lost its last sequence number")
		}
	}
	return nil
}

// unlessStuck runs a call into Pebble, but leaves it behind if the disk fails under it.
func (d *database) unlessStuck(call func() error) error {
	done := make(chan error, 1)
	go func() { done <- call() }()
	select {
	case err := <-done:
		return err
	case <-d.stuck.Done():
		return context.Cause(d.stuck)
	}
}

// fail ends the database's useful life, and returns the error to give to callers from now on.
func (d *database) fail(err error) error {
	if isDiskFailure(err) {
		d.giveUp(err)
	} else if d.alive.Err() == nil {
		d.stop(errors.Join(fmt.Errorf("%w: %v", ErrDamaged, err), d.unseal()))
	}
	return context.Cause(d.alive)
}

func (d *database) giveUp(err error) {
	err = fmt.Errorf("the history index: %w", err)
	d.stop(err)
	d.setStuck(err)
}

// Infof, Errorf and Fatalf make a database its own pebble.Logger.
func (d *database) Infof(format string, args ...any) {
	d.log.Debug("history index: " + fmt.Sprintf(format, args...))
}

func (d *database) Errorf(format string, args ...any) {
	d.log.Warn("history index: " + fmt.Sprintf(format, args...))
}

// Fatalf must not return, and a panic in one of Pebble's goroutines would end the process.
func (d *database) Fatalf(format string, args ...any) {
	err := fmt.Errorf(format, args...)
	for _, arg := range args { // Pebble formats the cause with %v, which would hide a full disk.
		if cause, ok := arg.(error); ok && isDiskFailure(cause) {
			err = fmt.Errorf("%v: %w", err, cause)
		}
	}
	d.giveUp(err)
	select {}
}
