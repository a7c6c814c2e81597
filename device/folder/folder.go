// Package folder keeps a device's records in a folder on a real disk.
//
// The records are in one file, after a marker that says where they end. An
// append writes and syncs the record, and only then moves and syncs the marker.
// The second sync is what tells a torn write from damage: whatever lies beyond
// the marker was never acknowledged and is ignored, and whatever is wrong before
// it is an error. Checksums alone cannot tell the two apart in the last record,
// and a device that forgot its last spend would sign another with its number.
//
// A marker can itself be torn, but only when every record is already whole, so a
// bad marker is rebuilt if the records check out to the end of the file.
package folder

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	logName  = "log"
	nextName = "log.next"
	lockName = "lock"
)

const (
	stampName = "stamp"
	stampText = "Do not delete or replace this file. The device knows by it that this folder is not a copy, and stops without it.\n"
)

// Storage is a device.Storage in a folder. Any number of processes may use the
// same folder; the lock dies with the process that holds it.
type Storage struct {
	disk  disk
	lock  locker
	dir   string
	store ordered.Store
	seen  marker // as this handle left it; zero if unknown
}

type locker interface {
	Lock() error
	Unlock() error
}

// folderLock locks the folder itself, since a lock file that looks stale gets deleted while its holder is only paused.
// It locks the file too, since on a network's file system only that shuts out other machines.
type folderLock struct{ folder, file *flock.Flock }

func (l folderLock) Lock() error {
	if err := l.folder.Lock(); err != nil {
		return err
	}
	if err := l.file.Lock(); err != nil {
		return errors.Join(err, l.folder.Unlock())
	}
	return nil
}

func (l folderLock) Unlock() error { return errors.Join(l.file.Unlock(), l.folder.Unlock()) }

// Open returns the storage in dir, which must exist by the time it is used.
func Open(dir string) *Storage {
	lock := folderLock{flock.New(filepath.Clean(dir), flock.SetFlag(os.O_RDONLY)), flock.New(filepath.Join(dir, lockName))}
	s := &Storage{disk: osDisk(dir), lock: lock, dir: dir}
	s.store = successor{ordered.Twin(newTableFiles(s.disk)), s}
	return s
}

// Store implements device.Home.
func (s *Storage) Store() ordered.Store { return s.store }

// Lock implements device.Storage.
func (s *Storage) Lock() ([][]byte, bool, error) {
	if err := s.lock.Lock(); err != nil {
		return nil, false, fmt.Errorf("locking the device's folder: %w", err)
	}
	records, changed, err := s.load()
	if err != nil {
		s.seen = marker{}
		s.Unlock()
	}
	return records, changed, err
}

// Unlock implements device.Storage.
func (s *Storage) Unlock() {
	s.leaveTrace()
	_ = s.lock.Unlock() // fails only on a bad descriptor, which holds no lock
}

func (s *Storage) load() ([][]byte, bool, error) {
	f, err := s.disk.Open(logName)
	if errors.Is(err, fs.ErrNotExist) {
		s.seen = marker{}
		return nil, true, s.leftovers()
	}
	if err != nil {
		return nil, false, err
	}
	defer f.Close()

	header := make([]byte, headerSize)
	if _, err := io.ReadFull(f, header); err == io.EOF || err == io.ErrUnexpectedEOF {
		return nil, false, fmt.Errorf("%w (its header is cut short)", device.ErrCorrupt)
	} else if err != nil {
		return nil, false, err
	}
	var body bytes.Buffer
	if m, ok := decodeMarker(header); ok && m == s.seen {
		return nil, false, nil
	} else if ok {
		body.Grow(int(min(m.length, 1<<26)) + bytes.MinRead)
	}
	if _, err := body.ReadFrom(f); err != nil {
		return nil, false, err
	}
	records, m, err := decodeLog(header, body.Bytes())
	if err != nil {
		return nil, false, err
	}
	s.seen = m
	// The last writer may have died before its syncs, leaving a marker or a file
	// name that we can see and a power cut would still take away.
	if err := writeSynced(f, m.encode(), 0); err != nil {
		return nil, false, err
	}
	if err := s.disk.Sync(); err != nil {
		return nil, false, err
	}
	return records, true, nil
}

// leftovers refuses a folder with no log if it has a device's other files, which a new device would take for its own.
func (s *Storage) leftovers() error {
	if s.has(movedName) {
		return protocol.Errorf(device.CorruptLog, "a move of the device to or from %s was cut off; nothing is lost, so repeat that command", s.dir)
	}
	for _, pattern := range []string{TableName, TwinName, oldTableName, historyName + "/*/" + logName, shelfName + "/*/" + logName} {
		if left, _ := fs.Glob(os.DirFS(s.dir), pattern); len(left) > 0 {
			return fmt.Errorf("%w (%s held a device whose log is gone; move the whole folder aside first)", device.ErrCorrupt, s.dir)
		}
	}
	return nil
}

// Append implements device.Storage.
func (s *Storage) Append(record []byte) error {
	if s.seen == (marker{}) { // there is no log yet, or a write has failed
		if names, err := s.disk.Names(); err != nil || slices.Contains(names, logName) {
			return cmp.Or(err, errors.New("the device's log must be read again before it is written"))
		}
		return s.Replace(record)
	}
	end, framed := s.seen.length, frame(record)
	next := s.seen.next(end + int64(len(framed)))
	s.seen = marker{}

	f, err := s.disk.Open(logName)
	if err != nil {
		return err
	}
	defer f.Close()
	// Rebuilding a torn marker relies on there being nothing after the last record.
	if err := f.Truncate(headerSize + end); err != nil {
		return err
	}
	if err := writeSynced(f, framed, headerSize+end); err != nil {
		return err
	}
	if err := writeSynced(f, next.encode(), 0); err != nil {
		return unsure(err)
	}
	s.seen = next
	return nil
}

// Replace implements device.Storage.
func (s *Storage) Replace(record []byte) error {
	log, next := encodeLog(record, s.seen)
	s.seen = marker{}

	f, err := s.disk.Create(nextName)
	if err != nil {
		return err
	}
	if err = writeSynced(f, log, 0); err != nil {
		_ = f.Truncate(0) // on a disk that is nearly full, it has taken the room that smaller writes need
	}
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	if err := s.disk.Rename(nextName, logName); err != nil {
		return unsure(err)
	}
	if err := s.disk.Sync(); err != nil {
		return unsure(err)
	}
	s.seen = next
	return nil
}

// MaybeSaved is the code of a write that failed so late that it may have taken effect.
const MaybeSaved = ordered.MaybeSaved

func unsure(cause error) error {
	return fmt.Errorf("%w (%w)", protocol.Errorf(MaybeSaved, "the disk failed, but this may have been saved all the same; do not pay in another way, but run the same command again"), cause)
}

func writeSynced(f file, data []byte, offset int64) error {
	if _, err := f.WriteAt(data, offset); err != nil {
		return err
	}
	return f.Sync()
}
