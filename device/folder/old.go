package folder

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"ferrowmere.coop/tallyline/device"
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
