// Package archive keeps every block, from height 1 on, and enough certificates to prove them. For a while after a
// snapshot it lacks some: see gap.go.
//
// Blocks lie end to end in volumes: files of about 16 MiB, each named for its first height. Only
// the last volume grows, and the next is begun only once it is synced, so a crash can tear nothing
// but the end of the last (end.go). Whatever else fails its checksum is damage. A block has the same bytes on
// every node, so damage is mended with a peer's copy, and the blocks after it are never given up.
//
// Readers see only what is durable. After a failed write or fsync nobody knows what the disk holds,
// so the archive takes no more until it is opened again.
//
// Memory is a few bytes a volume: a block is found by its volume's name and a short scan.
package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

var volumeFormat = disk.Format{Magic: "TLYblock", Version: 1}

const (
	// DefaultVolumeSize is small enough to rewrite at start-up, and makes some thousands of files a year.
	DefaultVolumeSize = 16 << 20
	// maxUnsynced bounds the blocks that wait in memory for a Sync.
	maxUnsynced = 4 << 20
)

var errClosed = errors.New("the archive is closed")

// An Archive is safe for one goroutine that appends beside any number that sync and read.
type Archive struct {
	Reader
	volumeSize int64
	log        *slog.Logger

	queue    sync.Mutex // never held across I/O, so Append does not wait for an fsync
	appended uint64
	unsynced []byte
	syncing  []byte // what Sync has last taken from unsynced
	err      error

	writing  sync.Mutex
	last     vfs.File
	lastSize int64
	flag     vfs.File // nil unless it is intact
	slot     int      // of the flag, written last

	certifying, mending sync.Mutex
	intact              atomic.Bool
}

// Open opens or creates the archive in a folder, and sets aside whatever follows its last sound block.
func Open(fsys disk.FS, folder string, volumeSize int64, log *slog.Logger) (*Archive, error) {
	if err := disk.Prepare(fsys, folder); err != nil {
		return nil, err
	}
	a := &Archive{volumeSize: volumeSize, log: log}
	kept, leftover, err := a.loadTidily(fsys, folder)
	if err != nil {
		return nil, err
	}
	first := a.firsts[len(a.firsts)-1]
	if len(leftover) > 0 {
		aside := a.volumes.Path(first) + ".cut"
		log.Warn("cutting off the end of the archive", "height", a.height, "bytes", len(leftover), "blocks_lost", a.end.saved-a.height, "kept_in", aside)
		if err := disk.Replace(fsys, aside, writeAll(leftover)); err != nil {
			return nil, err
		}
	}
	// The volume is written again even if it is whole: after a kill or a failed fsync, what was just
	// read may have been only in the page cache.
	a.appended = a.height
	if err := a.begin(first, kept); err != nil {
		return nil, err
	}
	if err := errors.Join(a.renewFlag(), a.dropLaterCertificates(first), a.noteEnd(a.height)); err != nil {
		return nil, errors.Join(err, a.last.Close())
	}
	return a, nil
}

func writeAll(parts ...[]byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(bytes.Join(parts, nil))
		return err
	}
}

// begin makes the volume that starts at first, holding the given records, the one that grows.
func (a *Archive) begin(first uint64, records []byte) error {
	path := a.volumes.Path(first)
	if err := disk.Replace(a.volumes.FS, path, writeAll(volumeFormat.Header(), records)); err != nil {
		return err
	}
	file, err := a.volumes.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if a.last != nil {
		err = a.last.Close()
	}
	a.last, a.lastSize = file, disk.HeaderSize+int64(len(records))
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, listed := slices.BinarySearch(a.firsts, first); !listed {
		a.firsts = append(a.firsts, first)
	}
	return err
}

// Append adds the next block. It is durable once Sync has returned its height or a higher one.
// A block that the archive already has is ignored, since the same height is always the same block.
func (a *Archive) Append(block Record) error {
	a.queue.Lock()
	err := a.err
	switch {
	case err != nil || block.Height <= a.appended:
	case block.Height == a.appended+1:
		a.unsynced, a.appended = block.appendTo(a.unsynced), block.Height
	default:
		err = fmt.Errorf("block %d does not follow block %d", block.Height, a.appended)
	}
	full := len(a.unsynced) >= maxUnsynced
	a.queue.Unlock()
	if full && err == nil {
		_, err = a.Sync()
	}
	return err
}

// Sync makes every block appended so far durable at once, and returns the durable height.
func (a *Archive) Sync() (uint64, error) {
	err := a.write(func() error {
		a.queue.Lock()
		records, height := a.unsynced, a.appended
		a.syncing, a.unsynced = records, nil
		a.queue.Unlock()
		if len(records) == 0 {
			return nil
		}
		return a.extend(records, height)
	})
	return a.Height(), err
}

// write runs one change to the last volume, unless an earlier one has failed.
func (a *Archive) write(change func() error) error {
	a.writing.Lock()
	defer a.writing.Unlock()
	if a.err != nil {
		return a.err
	}
	if err := change(); err != nil {
		a.queue.Lock()
		defer a.queue.Unlock()
		a.err = fmt.Errorf("writing the archive: %w", err)
	}
	return a.err
}

func (a *Archive) extend(records []byte, height uint64) error {
	if err := a.writeBlocks(records); err != nil {
		return err
	}
	if err := a.promise(height); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.height = height
	return nil
}

// writeBlocks durably adds records to the last volume, or begins the next with them.
func (a *Archive) writeBlocks(records []byte) error {
	if a.lastSize >= a.volumeSize {
		return a.begin(a.Height()+1, records)
	}
	if _, err := a.last.WriteAt(records, a.lastSize); err != nil {
		return err
	}
	a.lastSize += int64(len(records))
	return a.last.SyncData()
}

// Close syncs the archive and lets go of its files.
func (a *Archive) Close() error {
	height, err := a.Sync()
	if err == nil {
		err = a.noteEnd(height)
	}
	_ = a.write(func() error { return errClosed }) // Only so that later writes are refused.
	if a.flag != nil {
		err = errors.Join(err, a.flag.Close())
	}
	return errors.Join(err, a.last.Close())
}
