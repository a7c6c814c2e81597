//go:build unix

package boltfile

import (
	"os"
	"syscall"
)

// unlock ends bbolt's lock on a file. Closing the file does not, while it is mapped.
func unlock(f *os.File) { _ = syscall.Flock(int(f.Fd()), syscall.LOCK_UN) }
