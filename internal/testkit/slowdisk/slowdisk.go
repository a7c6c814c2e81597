// Package slowdisk is a file system whose fsyncs take as long as a test says.
package slowdisk

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// A Disk adds a delay to every fsync of a file or a folder. Those that overlap do not wait for each other.
type Disk struct {
	disk.FS
	delay, delayed atomic.Int64
}

// Wrap returns a disk with no delay yet.
func Wrap(fsys disk.FS) *Disk {
	d := new(Disk)
	d.FS = errorfs.Wrap(fsys, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if delay := d.delay.Load(); delay > 0 && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			d.delayed.Add(1)
			time.Sleep(time.Duration(delay))
		}
		return nil
	}))
	return d
}

// SetDelay applies to the fsyncs that begin from now on.
func (d *Disk) SetDelay(delay time.Duration) { d.delay.Store(int64(delay)) }

// Delayed counts the fsyncs that have had a delay.
func (d *Disk) Delayed() int64 { return d.delayed.Load() }
