package folder

import (
	"cmp"
	"errors"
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

// A successor is a folder's store, as an ordered.Successor.
type successor struct {
	ordered.Erasable
	folder *Storage
}

func (s successor) OldTable() (ordered.Store, bool, error) {
	name := TableName
	if s.folder.has(oldTableName) {
		name = oldTableName
	}
	file, err := os.ReadFile(filepath.Join(s.folder.dir, name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, false, err
	}
	rows, whole := readOldTable(file)
	return rows, whole, nil
}

func (s successor) SetOldTableAside() error {
	switch f := s.folder; {
	case f.has(oldTableName):
		return f.disk.Sync()
	case f.has(TableName):
		return cmp.Or(f.disk.Rename(TableName, oldTableName), f.disk.Sync())
	default: // or a new table that is half made would pass for the old
		return f.put(oldTableName, strings.NewReader(""))
	}
}

// DropOldTable keeps one that is damaged.
func (s successor) DropOldTable() error {
	if !s.folder.has(oldTableName) {
		return nil
	}
	_, whole, err := s.OldTable()
	if err != nil {
		return err
	}
	return cmp.Or(discard(s.folder.disk, TableName+".lock", false), discard(s.folder.disk, oldTableName, !whole))
}
