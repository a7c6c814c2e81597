package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// changes reports whether an operation alters the disk or makes something durable.
func changes(op errorfs.Op) bool {
	return op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose && op.Kind != errorfs.OpFilePreallocate
}

func TestAPowerCutAtEveryWriteLosesNothingThatWasSynced(t *testing.T) {
	type cut struct {
		before   string
		promised uint64
		disk     *vfs.MemFS
	}
	var (
		s, mem, rng = theStory(), vfs.NewCrashableMem(), rand.New(rand.NewPCG(2, 2))
		promised    atomic.Uint64
		mu          sync.Mutex
		cuts        []cut
	)
	watched := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		for _, kept := range []int{0, 50} {
			if changes(op) {
				cuts = append(cuts, cut{op.Path, promised.Load(), mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: rng})})
			}
		}
		return nil
	}))
	// The second run's cuts fall in a load too.
	require.NoError(t, s.run(watched, 16, promised.Store))
	require.NoError(t, s.run(watched, top, promised.Store))
	t.Logf("%d power cuts", len(cuts))
	for i, c := range cuts {
		t.Run(fmt.Sprint(i, c.before), func(t *testing.T) {
			t.Parallel()
			s.reopen(t, c.disk, c.promised)
		})
	}
}

func TestAFullDiskOrAFailedFsyncAtEveryWriteStopsTheStoreCleanly(t *testing.T) {
	s := theStory()
	// A full disk stays full. An fsync that fails once has lost data, and the next would not say so.
	for _, fault := range []syscall.Errno{syscall.ENOSPC, syscall.EIO} {
		t.Run(fault.Error(), func(t *testing.T) {
			t.Parallel()
			for at, reached := int64(1), true; reached; at++ {
				reached = s.failAt(t, at, fault)
			}
		})
	}
}

func (s *story) failAt(t *testing.T, at int64, fault syscall.Errno) (reached bool) {
	mem := vfs.NewCrashableMem()
	var count atomic.Int64
	var promised atomic.Uint64
	failing := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		isSync := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
		if fault == syscall.ENOSPC && changes(op) && count.Add(1) >= at || fault == syscall.EIO && isSync && count.Add(1) == at {
			return fault
		}
		return nil
	}))
	err := s.run(failing, top, promised.Store)
	if err != nil && !strings.Contains(err.Error(), fault.Error()) || err == nil && at == 1 {
		t.Fatalf("write %d failed with %q, but the store said: %v", at, fault, err)
	}
	s.reopen(t, mem.CrashClone(vfs.CrashCloneCfg{}), promised.Load())
	return count.Load() >= at
}

// eachDamage calls check with ways to damage each file of a finished store.
func eachDamage(t *testing.T, check func(t *testing.T, mem *vfs.MemFS, path string, offset int)) {
	good, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(3, 3))
	require.NoError(t, theStory().run(good, top, ignore))
	for _, part := range []string{archiveFolder, checkpointFolder, indexFolder} {
		names, err := good.List(good.PathJoin(folder, part))
		require.NoError(t, err)
		for _, name := range names {
			path := good.PathJoin(folder, part, name)
			contents, err := disk.Read(good, path)
			require.NoError(t, err)
			for offset := 0; offset < len(contents); offset += 1 + rng.IntN(80) {
				t.Run(fmt.Sprint(part, "/", name, "@", offset), func(t *testing.T) {
					t.Parallel()
					check(t, good.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}), path, offset)
				})
			}
		}
	}
}

func flip(t *testing.T, mem *vfs.MemFS, path string, offset int) {
	// The file is gone if opening the store has replaced it.
	if info, err := mem.Stat(path); err != nil || info.Size() <= int64(offset) {
		return
	}
	file, err := mem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	b := make([]byte, 1)
	if _, err := file.ReadAt(b, int64(offset)); err == nil {
		b[0] ^= 1 << (offset % 8)
		_, err = file.WriteAt(b, int64(offset))
		require.NoError(t, err)
	}
}

// heal does what a node does about damage, until every read succeeds.
func (s *story) heal(t *testing.T, mem *vfs.MemFS, store *Store, err error) {
	for range 3 {
		if err == nil {
			if err = s.tell(store, top, ignore); err == nil {
				err = s.read(t, store)
			}
			if errors.Is(err, disk.ErrDamaged) {
				require.NoError(t, store.Mend(t.Context(), err, s.fetch))
				err = s.read(t, store)
			}
			if err = errors.Join(err, store.Close()); err == nil {
				return
			}
		}
		if !errors.Is(err, ErrIndexDamaged) {
			t.Fatal(err)
		}
		store, err = s.start(mem)
	}
	t.Fatal("the index stays damaged")
}

func TestAFlippedBitInAStoppedStoreIsHealedAndNeverBelieved(t *testing.T) {
	eachDamage(t, func(t *testing.T, mem *vfs.MemFS, path string, offset int) {
		flip(t, mem, path, offset)
		if _, err := theStory().audit(mem, folder); err == nil && !strings.Contains(path, indexFolder) {
			t.Error("the audit missed it")
		}
		store, err := theStory().start(mem)
		theStory().heal(t, mem, store, err)
	})
}

func TestAFlippedBitInARunningStoreIsHealedAndNeverBelieved(t *testing.T) {
	eachDamage(t, func(t *testing.T, mem *vfs.MemFS, path string, offset int) {
		store, err := theStory().start(mem)
		require.NoError(t, err)
		flip(t, mem, path, offset)
		theStory().heal(t, mem, store, nil)
	})
}

func TestATruncatedOrMissingFileIsHealed(t *testing.T) {
	eachDamage(t, func(t *testing.T, mem *vfs.MemFS, path string, offset int) {
		contents, err := disk.Read(mem, path)
		require.NoError(t, errors.Join(err, mem.Remove(path)))
		if offset > 0 {
			file, err := mem.Create(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.Write(contents[:offset])
			require.NoError(t, errors.Join(err, file.Close()))
		}
		store, err := theStory().start(mem)
		theStory().heal(t, mem, store, err)
	})
}

func TestAPowerCutJustAfterACheckpointLeavesAnIndexThatReachesIt(t *testing.T) {
	const checkpoint = 7
	s, mem := theStory(), vfs.NewCrashableMem()
	store, err := s.start(mem)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, s.tell(store, checkpoint, ignore))

	after, err := Open(folder, Options{FS: mem.CrashClone(vfs.CrashCloneCfg{}), Log: store.log})
	require.NoError(t, err)
	defer after.Close()
	require.EqualValues(t, checkpoint, after.History.Height(), "the index must be built again from block 1")
}
