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
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	logName  = "log"
	nextName = "log.next"
	lockName = "lock"

	historyName = "history"
	shelfName   = "shelf"
)

// Storage is a device.Storage in a folder. Any number of processes may use the
// same folder; the lock dies with the process that holds it.
type Storage struct {
	disk  disk
	lock  locker
	dir   string
	cache bool   // see OpenCache
	shelf bool   // see Shelf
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
	return &Storage{disk: osDisk(dir), lock: lock, dir: dir}
}

// History returns the lists for client.OpenHistory, in a folder beside the log of the device in dir.
func History(dir string) func(name string) device.Storage {
	return func(name string) device.Storage { return OpenCache(filepath.Join(dir, historyName, name)) }
}

// Shelf implements device.Shelved, with folders beside the log.
func (s *Storage) Shelf(name string) device.Storage {
	list := Open(filepath.Join(s.dir, shelfName, name))
	list.makeDir()
	list.shelf = true
	return list
}

// OpenCache is Open for records that can be fetched again. It makes dir and its parent, and starts afresh if the records are damaged.
func OpenCache(dir string) *Storage {
	s := Open(dir)
	s.makeDir()
	s.cache = true
	return s
}

// makeDir makes a list's folder and the one that holds it, but never the device's own, which may have been moved.
// Lock reports any failure.
func (s *Storage) makeDir() {
	_ = os.Mkdir(filepath.Dir(s.dir), 0o700)
	_ = os.Mkdir(s.dir, 0o700)
}

// Lock implements device.Storage.
func (s *Storage) Lock() ([][]byte, bool, error) {
	err := s.lock.Lock()
	if s.cache && errors.Is(err, fs.ErrNotExist) { // a cache may be deleted at any time
		s.makeDir()
		err = s.lock.Lock()
	}
	if err != nil {
		return nil, false, fmt.Errorf("locking the device's folder: %w", err)
	}
	records, changed, err := s.load()
	if s.cache && errors.Is(err, device.ErrCorrupt) {
		s.seen, changed, err = marker{}, true, nil // the next write replaces the file
	}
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
	if m, ok := decodeMarker(header); ok && m == s.seen {
		return nil, false, nil
	}
	body, err := io.ReadAll(f)
	if err != nil {
		return nil, false, err
	}
	records, m, err := decodeLog(header, body)
	if err != nil {
		return nil, false, err
	}
	if s.seen = m; s.cache {
		return records, true, nil
	}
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

// leftovers refuses a folder with no log if it has a device's other lists, which a new device would take for its own.
func (s *Storage) leftovers() error {
	for _, lists := range []string{historyName, shelfName} {
		if left, _ := fs.Glob(os.DirFS(s.dir), lists+"/*/"+logName); len(left) > 0 {
			return protocol.Errorf(device.CorruptLog, "%s held a device whose log is gone; move the whole folder aside, and add a new device in the place of that one", s.dir)
		}
	}
	return nil
}

// Append implements device.Storage.
func (s *Storage) Append(record []byte) error {
	if s.seen == (marker{}) {
		return s.Replace(record)
	}
	end, framed := s.seen.length, frame(record)
	next := newMarker(end + int64(len(framed)))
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
	framed := frame(record)
	next := newMarker(int64(len(framed)))
	header := make([]byte, headerSize)
	copy(header, next.encode())
	s.seen = marker{}

	if shelf := filepath.Dir(s.dir); s.shelf { // its folders may be new, and must outlast a power cut before anything in them is relied on
		if err := errors.Join(osDisk(shelf).Sync(), osDisk(filepath.Dir(shelf)).Sync()); err != nil {
			return err
		}
	}
	f, err := s.disk.Create(nextName)
	if err != nil {
		return err
	}
	if err = writeSynced(f, append(header, framed...), 0); err != nil {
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
const MaybeSaved protocol.Code = "maybe_saved"

func unsure(cause error) error {
	return fmt.Errorf("%w (%w)", protocol.Errorf(MaybeSaved, "the disk failed, but this may have been saved all the same; do not pay in another way, but run the same command again"), cause)
}

func writeSynced(f file, data []byte, offset int64) error {
	if _, err := f.WriteAt(data, offset); err != nil {
		return err
	}
	return f.Sync()
}
