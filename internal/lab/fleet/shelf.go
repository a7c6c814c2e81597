package fleet

import (
	"errors"
	"os"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
)

// A shelf is where a device keeps its storage, and one backup of it.
type shelf interface {
	// open returns a fresh handle, which sees only what was durably written.
	open() device.Storage
	backUp() error
	// restore puts the backup back, if there is one.
	restore() error
}

type memoryShelf struct{ current, backup *device.Memory }

func (s *memoryShelf) open() device.Storage {
	s.current = s.current.Clone()
	return s.current
}

func (s *memoryShelf) backUp() error {
	s.backup = s.current.Clone()
	return nil
}

func (s *memoryShelf) restore() error {
	if s.backup != nil {
		s.current = s.backup.Clone()
	}
	return nil
}

type folderShelf string

func (s folderShelf) open() device.Storage { return folder.Open(string(s)) }
func (s folderShelf) backup() string       { return string(s) + ".backup" }
func (s folderShelf) backUp() error        { return replaceFolder(s.backup(), string(s)) }

func (s folderShelf) restore() error {
	if _, err := os.Stat(s.backup()); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return replaceFolder(string(s), s.backup())
}

func replaceFolder(dir, with string) error {
	return errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(with)))
}
