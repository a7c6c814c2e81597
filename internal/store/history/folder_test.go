package history

import (
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A markerFault is a file system on which a folder cannot be synced once it has a new marker for Pebble's manifest.
type markerFault struct {
	vfs.FS
	marked chan struct{}
}

func (f markerFault) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.Contains(name, "marker.manifest") {
		close(f.marked)
	}
	return f.FS.Create(name, category)
}

func (f markerFault) OpenDir(name string) (vfs.File, error) {
	folder, err := f.FS.OpenDir(name)
	return markedFolder{folder, f.marked}, err
}

type markedFolder struct {
	vfs.File
	marked chan struct{}
}

func (f markedFolder) Sync() error {
	select {
	case <-f.marked:
		return syscall.EIO
	default:
		return f.File.Sync()
	}
}

// The first flush or compaction after a restart begins a new manifest, in one of Pebble's own goroutines.
func TestAFolderThatFailsToSyncInTheBackgroundFailsTheIndexWithNoPanic(t *testing.T) {
	mem, m := vfs.NewMem(), newModel(rand.New(rand.NewPCG(9, 10)), 60)
	x := m.open(t, mem, 40)
	require.NoError(t, errors.Join(m.addTo(x, 30), x.Flush(), x.Close()))

	x, err := Open(markerFault{mem, make(chan struct{})}, folder, m, 40, slog.New(slog.DiscardHandler))
	if err == nil {
		err = cmp.Or(m.addTo(x, 60), x.Flush())
		defer x.Close()
	}
	require.ErrorIs(t, err, syscall.EIO)
}
