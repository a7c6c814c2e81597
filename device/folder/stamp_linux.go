package folder

import "golang.org/x/sys/unix"

// Stamp implements device.Stamped, with the time at which the lock file was made. No copy has the same, and
// neither a change of owner or mode nor a move within the file system alters it.
func (s *Storage) Stamp() int64 {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, s.lockPath, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)
}
