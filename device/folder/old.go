package folder

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/ordered"
)

// In the first format, a folder had two more, with a folder in them for each further list.
const (
	historyName = "history"
	shelfName   = "shelf"
)

// OldList implements device.Upgradable.
func (s *Storage) OldList(name string) ([][]byte, error) {
	lists := historyName
	if rest, shelved := strings.CutPrefix(name, shelfName+"-"); shelved {
		lists, name = shelfName, rest
	}
	file, err := os.ReadFile(filepath.Join(s.dir, lists, name, logName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	} else if len(file) < headerSize {
		return nil, device.ErrCorrupt
	}
	records, _, err := decodeLog(file[:headerSize], file[headerSize:])
	return records, err
}

// DropOldLists implements device.Upgradable.
func (s *Storage) DropOldLists() {
	for _, lists := range []string{historyName, shelfName} {
		if left, _ := fs.Glob(os.DirFS(s.dir), lists+"/*/"+lockName); len(left) > 0 { // or else it is not the device's
			_ = os.RemoveAll(filepath.Join(s.dir, lists))
		}
	}
}

// oldTableName is where the second format's table lies while the new one is made.
const oldTableName = "sales.version2"

// oldLockName is a file that the second release made with its table. It shows that there has been one.
const oldLockName = TableName + ".lock"

// A successor is a folder's store, as an ordered.Successor.
type successor struct {
	ordered.Twinned
	folder *Storage
}

// oldTableAt returns the name under which the old table lies, if it is there at all. Both formats call a file TableName.
func (s successor) oldTableAt() (string, error) {
	f, err := s.folder.disk.Open(TableName)
	if errors.Is(err, fs.ErrNotExist) {
		return oldTableName, nil
	} else if err != nil {
		return "", err
	}
	defer f.Close()
	start, err := io.ReadAll(io.LimitReader(f, blockSize))
	if isBolt(start) || !s.folder.has(oldTableName) && !bytes.HasPrefix(start[min(len(start), frameSize):], pageMagic[:]) {
		return TableName, err
	}
	return oldTableName, err
}

func (s successor) OldTable() (ordered.Store, bool, error) {
	name, err := s.oldTableAt()
	if err != nil {
		return nil, false, err
	}
	file, err := os.ReadFile(filepath.Join(s.folder.dir, name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, false, err
	}
	rows, whole := readOldTable(file)
	return rows, whole && (len(file) > 0 || !s.folder.has(oldLockName)), nil
}

func (s successor) SetOldTableAside() error {
	f := s.folder
	switch name, err := s.oldTableAt(); {
	case err != nil:
		return err
	case name == TableName:
		if err := discard(f.disk, oldTableName, true); err != nil { // a backup may have been put back over an upgrade
			return err
		}
		return cmp.Or(f.disk.Rename(TableName, oldTableName), f.disk.Sync())
	case f.has(oldTableName):
		return f.disk.Sync()
	default: // or a new table that is half made and damaged would pass for the old
		return f.put(oldTableName, strings.NewReader(""))
	}
}

// DropOldTable keeps one that is damaged.
func (s successor) DropOldTable() error {
	if !s.folder.has(oldTableName) {
		return nil
	} else if err := discard(s.folder.disk, oldLockName, false); err != nil {
		return err
	}
	_, whole, err := s.OldTable()
	if err != nil {
		return err
	}
	return discard(s.folder.disk, oldTableName, !whole)
}
