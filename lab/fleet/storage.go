package fleet

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
)

// A storage keeps a device's records, and one backup of them.
type storage interface {
	// open returns fresh handles, which see only what was durably written.
	open() (own device.Storage, history func(name string) device.Storage)
	backUp() error
	// restore puts the backup back, if there is one.
	restore() error
}

type memoryStorage struct{ current, backup lists }

// lists are a device's own, which has no name, and those of its history.
type lists map[string]*device.Memory

func (l lists) clone() lists {
	clone := lists{}
	for name, list := range l {
		clone[name] = list.Clone()
	}
	return clone
}

// named does not keep the older pages of a statement, which a phone never reads.
func (l lists) named(name string) device.Storage {
	if strings.HasPrefix(name, "statement-") {
		return new(device.Memory)
	}
	if l[name] == nil {
		l[name] = new(device.Memory)
	}
	return l[name]
}

func (s *memoryStorage) open() (device.Storage, func(string) device.Storage) {
	s.current = s.current.clone()
	return s.current.named(""), s.current.named
}

func (s *memoryStorage) backUp() error {
	s.backup = s.current.clone()
	return nil
}

func (s *memoryStorage) restore() error {
	if s.backup != nil {
		s.current = s.backup.clone()
	}
	return nil
}

// A folderStorage backs up only the log, so that a restored device cannot tell, as after an image of its disk.
type folderStorage string

func (s folderStorage) open() (device.Storage, func(string) device.Storage) {
	return folder.Open(string(s)), folder.History(string(s))
}

func (s folderStorage) log() string    { return filepath.Join(string(s), "log") }
func (s folderStorage) backUp() error  { return copyFile(string(s)+".backup", s.log()) }
func (s folderStorage) restore() error { return copyFile(s.log(), string(s)+".backup") }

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
