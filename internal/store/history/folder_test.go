package history

import (
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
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

// Pebble says "bit flip found" only after its search, which for a block of megabytes takes minutes.
func TestAFlippedBitInALongRowEndsTheIndexWithNoSearchForIt(t *testing.T) {
	dir, key, quiet := t.TempDir(), tableKey(7, 1), slog.New(slog.DiscardHandler)
	x := fixture.Must(Open(vfs.Default, dir, nil, 1, quiet))
	require.NoError(t, errors.Join(x.db.Set(key, make([]byte, 1<<20), pebble.NoSync), x.db.DB.Flush(), x.Flush(), x.Close()))

	x = fixture.Must(Open(vfs.Default, dir, nil, 1, quiet))
	row, closer, err := x.db.Get(key)
	require.NoError(t, err)
	require.Len(t, row, 1<<20)
	require.NoError(t, errors.Join(closer.Close(), x.Close()))

	for _, table := range fixture.Must(filepath.Glob(filepath.Join(dir, "*.sst"))) {
		if data := fixture.Must(os.ReadFile(table)); len(data) > 1<<20 {
			data[1000] ^= 1
			require.NoError(t, os.WriteFile(table, data, 0o600))
		}
	}
	x = fixture.Must(Open(vfs.Default, dir, nil, 1, quiet))
	defer x.Close()
	_, _, err = x.db.Get(key)
	require.ErrorIs(t, x.Err(), ErrDamaged)
	require.ErrorIs(t, err, ErrDamaged)
	require.NotContains(t, x.Err().Error(), "bit flip found")
}
