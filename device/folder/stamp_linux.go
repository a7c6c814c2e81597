package folder

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// The stamp has a file of its own, which is not empty, since people and cleaners delete empty files and locks.
// Stamp implements device.Stamped, with the time at which a file was made. No copy has the same, and
// neither a change of owner or mode nor a move within the file system alters it.
// A backup that is written over the folder leaves that time as it is, so it gets a stamp that no file has.
// That lasts at least until the next write, in which the device records that it is a copy.
func (s *Storage) Stamp() int64 {
	if s.overwritten() {
		return -1
	}
	path := filepath.Join(s.dir, stampName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		f, err := s.disk.Create(stampName)
		if err != nil || errors.Join(writeSynced(f, []byte(stampText), 0), f.Close(), s.disk.Sync()) != nil {
			return 0
		}
	}
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)
}
