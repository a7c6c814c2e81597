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
	"strings"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

// movedName is the new folder's log until it may be used. The old folder has the same bytes under this name, to say where it has gone.
const movedName = "log.moved"

// Move takes the device in one folder to another, which may be on another disk, with some further files. It disables
// the old folder before it enables the new one, so the two never both pay. If it is cut off, it can be repeated.
func Move(from, to string, config device.Config, files ...string) error {
	return Open(from).move(Open(to), config, files)
}

func (s *Storage) move(fresh *Storage, config device.Config, files []string) error {
	from, to := s.dir, fresh.dir
	files = append(files, TableName, TwinName)
	if s.has(logName) {
		if err := s.copyTo(fresh, config, files); err != nil {
			return err
		}
	}
	want, err := os.ReadFile(filepath.Join(from, movedName))
	if err != nil && fresh.has(logName) {
		return protocol.Errorf(device.NoDevice, "there is no device in %s, but there is one in %s; if you were moving it there, the move has finished", from, to)
	} else if err != nil {
		return protocol.Errorf(device.NoDevice, "there is no device in %s", from)
	}
	if got, _ := os.ReadFile(filepath.Join(to, movedName)); bytes.Equal(got, want) {
		if err := s.disk.Sync(); err != nil { // or a power cut could bring its log back
			return err
		} else if err := cmp.Or(fresh.disk.Rename(movedName, logName), fresh.disk.Sync()); err != nil {
			return err
		}
	} else if got, _ := os.ReadFile(filepath.Join(to, logName)); !bytes.Equal(got, want) {
		return protocol.Errorf(device.NoDevice, "the device in %s has been moved; if that was cut off, repeat it with the same new folder", from)
	}
	traces, _ := fs.Glob(os.DirFS(from), "written-*")
	for _, name := range slices.Concat(traces, []string{lockName, stampName}, files, []string{movedName, ""}) {
		_ = os.Remove(filepath.Join(from, name)) // what stays can do no harm
	}
	return nil
}

func (s *Storage) has(name string) bool {
	_, err := os.Stat(filepath.Join(s.dir, name))
	return !errors.Is(err, fs.ErrNotExist)
}

// copyTo ends by taking the log away from the old folder.
func (s *Storage) copyTo(fresh *Storage, config device.Config, files []string) error {
	d, err := device.Open(s, config)
	if err != nil {
		return err
	}
	begun, _ := os.ReadFile(filepath.Join(fresh.dir, movedName))
	if fresh.has(logName) || (fresh.has(TableName) || fresh.has(TwinName)) && !bytes.Contains(begun, d.Identity().Key) {
		return protocol.Errorf(device.DeviceExists, "%s already holds a device; choose another folder", fresh.dir)
	} else if err := keyfile.MakeFolder(fresh.dir); err != nil {
		return err
	}
	if err := fresh.put(stampName, strings.NewReader(stampText)); err != nil { // A move that failed may have left it empty.
		return s.notMoved(err)
	}
	return d.Leave(fresh, func(record []byte) error {
		log, _ := encodeLog(record, marker{})
		err := fresh.put(movedName, bytes.NewReader(log))
		if err != nil {
			return err
		}
		for _, name := range files {
			if f, unread := os.Open(filepath.Join(s.dir, name)); unread == nil {
				err = errors.Join(err, fresh.put(name, f), f.Close())
			} else if s.has(name) {
				return unread
			}
		}
		err = errors.Join(err, osDisk(filepath.Dir(filepath.Clean(fresh.dir))).Sync(), s.put(movedName, bytes.NewReader(log)))
		if err != nil {
			return s.notMoved(err)
		}
		return os.Remove(filepath.Join(s.dir, logName))
	})
}

func (s *Storage) notMoved(cause error) error {
	return fmt.Errorf("nothing was moved, and the device still works in %s: %w", s.dir, cause)
}

// put writes a file durably.
func (s *Storage) put(name string, content io.Reader) error {
	f, err := s.disk.Create(name)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.NewOffsetWriter(f, 0), content)
	return errors.Join(err, f.Sync(), f.Close(), s.disk.Sync())
}
