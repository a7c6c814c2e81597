package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// The stamp has a file of its own, which is not empty, since people and cleaners delete empty files and locks.
// Stamp implements device.StampReader, with the time at which a file was made. No copy has the same, and
// neither a change of owner or mode nor a move within the file system alters it.
// A backup that is written over the folder leaves that time as it is, so it gets a stamp that no file has.
// That lasts at least until the next write, in which the device records that it is a copy.
func (s *Storage) Stamp() (int64, error) {
	stamp, err := s.readStamp()
	if err != nil {
		s.seen = marker{}
		return 0, fmt.Errorf("the disk failed to tell whether %s is a copy; check the disk, and try again: %w", s.dir, err)
	}
	return stamp, nil
}

func (s *Storage) readStamp() (int64, error) {
	if overwritten, err := s.overwritten(); err != nil {
		return 0, err
	} else if overwritten {
		return -1, nil
	}
	path := filepath.Join(s.dir, stampName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := s.put(stampName, strings.NewReader(stampText)); err != nil {
			return 0, err
		}
	}
	var stat unix.Statx_t
	switch err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat); err {
	case nil, unix.ENOSYS, unix.EPERM, unix.EACCES, unix.EINVAL, unix.EOPNOTSUPP, unix.ENOENT: // an old kernel or a sandbox may refuse the call
	default:
		return 0, err
	}
	if stat.Mask&unix.STATX_BTIME == 0 {
		return 0, nil
	}
	return stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec), nil
}
