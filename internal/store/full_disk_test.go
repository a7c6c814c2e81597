package store

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/store/history"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// systemd starts a node again while its disk is still full. That must not be taken for damage: the node would
// build the index again from block 1, which takes half an hour for each year.
func TestAStartOnAFullDiskKeepsTheIndexAndTheCheckpoints(t *testing.T) {
	s, good := theStory(), vfs.NewCrashableMem()
	require.NoError(t, s.run(good, top, ignore))
	options := func(fsys vfs.FS) Options { return Options{FS: fsys, Log: slog.New(slog.DiscardHandler)} }
	for at, reached := int64(1), true; reached; at++ {
		mem := good.CrashClone(vfs.CrashCloneCfg{})
		var writes atomic.Int64
		var refused atomic.Value
		full := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileWrite && op.Kind != errorfs.OpFileWriteAt || writes.Add(1) < at {
				return nil // A full disk still lets files be removed.
			}
			refused.CompareAndSwap(nil, strings.TrimPrefix(op.Path, folder))
			return syscall.ENOSPC
		}))
		if store, err := Open(folder, options(full)); err == nil {
			_ = store.Close()
		}
		if reached = refused.Load() != nil; !reached {
			break
		}
		t.Run(fmt.Sprint("full at ", refused.Load()), func(t *testing.T) {
			store, err := Open(folder, options(mem.CrashClone(vfs.CrashCloneCfg{})))
			require.NoError(t, err)
			defer store.Close()
			replayed := 0
			_, err = store.Load(t.Context(), Source{Charter: s.Charter, Verifiers: s.Verifiers, Replayed: func(*ledger.Ledger, *ledger.Applied) { replayed++ }})
			require.NoError(t, err)
			require.Equal(t, top%7, replayed, "blocks replayed once there is room")
			require.False(t, store.Reindexing())
		})
	}
}

// If Pebble's Open fails, as it does on a full disk, it frees what a compaction that it has begun is using. That panics.
func TestTheIndexBeginsNoCompactionUntilItIsOpen(t *testing.T) {
	mem := vfs.NewMem()
	index := fixture.Must(history.Open(mem, folder, nil, 10, slog.New(slog.DiscardHandler)))
	require.NoError(t, index.Close())
	db := fixture.Must(pebble.Open(folder, &pebble.Options{FS: mem, DisableWAL: true, DisableAutomaticCompactions: true}))
	for range 8 { // tables that overlap, so that a compaction is due
		require.NoError(t, errors.Join(db.Set([]byte("x"), nil, pebble.NoSync), db.Flush()))
	}
	require.NoError(t, db.Close())

	compacting := make(chan struct{})
	begun := sync.OnceFunc(func() { close(compacting) })
	open := func(lastWrite error) (*history.Index, error) {
		return history.Open(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
				begun()
			} else if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".dbtmp") {
				return lastWrite
			}
			return nil
		})), folder, nil, 10, slog.New(slog.DiscardHandler))
	}
	_, err := open(syscall.ENOSPC)
	require.ErrorIs(t, err, syscall.ENOSPC)
	select {
	case <-compacting:
		t.Fatal("a compaction has begun")
	case <-time.After(200 * time.Millisecond): // for the panic
	}
	index = fixture.Must(open(nil))
	<-compacting // It must only be put off.
	require.NoError(t, index.Close())
}
