package fleet

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
)

// A storage keeps a device's records, and one backup of them.
type storage interface {
	// open returns a fresh handle, which sees only what was durably written.
	open() device.Home
	backUp() error
	// restore puts the backup back, if there is one.
	restore() error
}

type memoryStorage struct{ current, backup *device.Memory }

func (s *memoryStorage) open() device.Home {
	s.current = cmp.Or(s.current, new(device.Memory)).Restart()
	return s.current
}

func (s *memoryStorage) backUp() error {
	s.backup = s.current.Clone()
	return nil
}

func (s *memoryStorage) restore() error {
	if s.backup != nil {
		s.current = s.backup.Clone()
	}
	return nil
}

// A folderStorage backs up only the log.
type folderStorage string

func (s folderStorage) open() device.Home { return folder.Open(string(s)) }
func (s folderStorage) log() string       { return filepath.Join(string(s), "log") }
func (s folderStorage) backUp() error     { return copyFile(string(s)+".backup", s.log()) }

// restore deletes the folder's trace of later writes, so that the device cannot tell, as after an image of its disk.
func (s folderStorage) restore() error {
	traces, err := fs.Glob(os.DirFS(string(s)), "written-*")
	for _, name := range traces {
		err = errors.Join(err, os.Remove(filepath.Join(string(s), name)))
	}
	return errors.Join(err, copyFile(s.log(), string(s)+".backup"))
}

// copyFile does nothing if there is no file to copy.
func copyFile(to, from string) error {
	data, err := os.ReadFile(from)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return os.WriteFile(to, data, 0o600)
}
