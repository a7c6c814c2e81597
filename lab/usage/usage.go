// Package usage measures a process's CPU time and memory, and a folder's size.
// Where there is no /proc, a process seems to use nothing.
package usage

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
)

// A Process is what a running process has used.
type Process struct {
	CPU     time.Duration
	PeakRSS int64
	Private int64 // its resident memory now, less files such as the program, which others share
}

// Of measures a process.
func Of(pid int) (p Process) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return p
	}
	if stat, err := proc.Stat(); err == nil {
		p.CPU = time.Duration(stat.CPUTime() * float64(time.Second))
	}
	if status, err := proc.NewStatus(); err == nil {
		p.PeakRSS, p.Private = int64(status.VmHWM), int64(status.RssAnon)
	}
	return p
}

// Memory is the machine's memory in bytes, or a modest guess.
func Memory() int64 {
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if info, err := proc.Meminfo(); err == nil && info.MemTotalBytes != nil {
			return int64(*info.MemTotalBytes)
		}
	}
	return 16 << 30
}

// ResetPeak makes a process's PeakRSS count from now. If that is not allowed
// it goes on counting from the start, which errs on the high side.
func ResetPeak(pid int) {
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", pid), []byte("5"), 0)
}

// Disk adds up the sizes of the files under dir. Files may come and go meanwhile.
func Disk(dir string) (bytes int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return nil
	})
	return bytes
}
