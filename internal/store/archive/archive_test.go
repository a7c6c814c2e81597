package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

const folder = "/node/archive"

func blockAt(height uint64) Record {
	return Record{Height: height, Data: bytes.Repeat(fmt.Append(nil, height, ";"), int(height%7))}
}

func fromPeers(_ context.Context, height uint64) ([][]byte, error) {
	return [][]byte{blockAt(height).Data}, nil
}

// open uses tiny volumes, so that a few blocks fill several.
func open(t *testing.T, fsys disk.FS) *Archive {
	t.Helper()
	a, err := Open(fsys, folder, 100, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return a
}

// grow appends blocks up to a height, syncing every other one.
func grow(t *testing.T, a *Archive, to uint64, synced func(uint64)) {
	t.Helper()
	for height := a.Height() + 1; height <= to; height++ {
		require.NoError(t, a.Append(blockAt(height)))
		if height%2 == 0 || height == to {
			durable, err := a.Sync()
			require.NoError(t, err)
			synced(durable)
		}
	}
}

func inspect(fsys disk.FS, folder string) error {
	r, err := OpenReader(fsys, folder)
	if err != nil {
		return err
	}
	return r.Inspect(1)
}

func ignore(uint64) {}

// readAll fails the test at a wrong block, and returns the error that ended the reading, if any.
func readAll(t *testing.T, a *Archive) error {
	t.Helper()
	next := uint64(1)
	for block, err := range a.Blocks(1) {
		if err != nil {
			return err
		}
		if block.Height != next || !bytes.Equal(block.Data, blockAt(next).Data) {
			t.Fatalf("read %v as block %d", block, next)
		}
		next++
	}
	if next != a.Height()+1 {
		t.Fatalf("read %d blocks of %d", next-1, a.Height())
	}
	return nil
}

func TestSyncedBlocksSurviveAPowerCutAtEveryStep(t *testing.T) {
	mem, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	var promised uint64
	cut := func(errorfs.Op) error {
		for _, kept := range []int{0, 50, 100} {
			a := open(t, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: rng}))
			if a.Height() < promised {
				t.Fatalf("%d blocks were durable, but %d came back", promised, a.Height())
			}
			grow(t, a, 30, ignore)
			require.NoError(t, readAll(t, a))
		}
		return nil
	}
	for _, to := range []uint64{11, 24} {
		a := open(t, errorfs.Wrap(mem, errorfs.InjectorFunc(cut)))
		grow(t, a, to, func(height uint64) { promised = height })
		require.NoError(t, a.AddCertificates(blockAt(to)))
		require.NoError(t, a.Mend(t.Context(), to, fromPeers))
		require.NoError(t, a.Close())
	}
}

func TestAFlippedBitAnywhereIsNeverReadAndIsMended(t *testing.T) {
	const top = 13
	good := vfs.NewCrashableMem()
	a := open(t, good)
	grow(t, a, top, ignore)
	for _, first := range a.firsts {
		contents, err := disk.Read(good, a.volumes.Path(first))
		require.NoError(t, err)
		for bit := range 8 * len(contents) {
			mem := good.CrashClone(vfs.CrashCloneCfg{})
			running := open(t, mem)
			raw, err := mem.UnsafeGetFileDataBuffer(a.volumes.Path(first))
			require.NoError(t, err)
			raw[bit/8] ^= 1 << (bit % 8)
			mendWithOneFetch(t, running)
			grow(t, running, top+1, ignore)
			require.NoError(t, readAll(t, running))
		}
	}
}

func mendWithOneFetch(t *testing.T, a *Archive) {
	t.Helper()
	if err := readAll(t, a); !errors.Is(err, disk.ErrDamaged) {
		t.Fatalf("reading a damaged archive: %v", err)
	}
	fetches := 0
	require.NoError(t, a.Mend(t.Context(), <-a.Damage(), func(ctx context.Context, height uint64) ([][]byte, error) {
		if fetches++; fetches > 1 {
			t.Errorf("fetched block %d, which is intact", height)
		}
		return fromPeers(ctx, height)
	}))
}

func TestAMissingVolumeIsMendedAndTheLaterOnesKept(t *testing.T) {
	for missing := range 3 {
		mem := vfs.NewMem()
		a := open(t, mem)
		grow(t, a, 30, ignore)
		require.NoError(t, a.Close())
		require.NoError(t, mem.Remove(a.volumes.Path(a.firsts[missing])))

		a = open(t, mem)
		var damage *DamageError
		if err := readAll(t, a); !errors.As(err, &damage) || a.Height() != 30 {
			t.Fatalf("without volume %d: height %d, %v", missing, a.Height(), err)
		}
		require.NoError(t, a.Mend(t.Context(), damage.Height, fromPeers))
		require.NoError(t, readAll(t, a))
	}
}

func TestATornTailIsCutAtEveryLength(t *testing.T) {
	mem := vfs.NewMem()
	a := open(t, mem)
	grow(t, a, 3, ignore)
	whole, err := disk.Read(mem, a.volumes.Path(1))
	require.NoError(t, err)
	for length := len(whole) - int(blockAt(3).size()); length < len(whole); length++ {
		require.NoError(t, disk.Replace(mem, a.volumes.Path(1), writeAll(whole[:length])))
		a := open(t, mem)
		if a.Height() != 2 {
			t.Fatalf("cut to %d bytes: height %d", length, a.Height())
		}
		grow(t, a, 3, ignore)
		require.NoError(t, readAll(t, a))
	}
}

func TestAFailedWriteOrFsyncIsNeverForgotten(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData} {
		var failing atomic.Bool
		a := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == kind && failing.Swap(false) {
				return syscall.ENOSPC
			}
			return nil
		})))
		grow(t, a, 1, ignore)
		failing.Store(true)
		require.NoError(t, a.Append(blockAt(2)))
		for range 2 {
			if height, err := a.Sync(); height != 1 || !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("Sync after a failure: height %d, %v", height, err)
			}
		}
	}
}

func TestAGapAndANewerFormatAreRefused(t *testing.T) {
	mem := vfs.NewMem()
	a := open(t, mem)
	if a.Append(blockAt(2)) == nil {
		t.Error("block 2 was taken before block 1")
	}
	newer := disk.Format{Magic: volumeFormat.Magic, Version: volumeFormat.Version + 1}
	require.NoError(t, newer.WriteFile(mem, a.volumes.Path(1), nil))
	if _, err := Open(mem, folder, 100, a.log); !errors.Is(err, disk.ErrTooNew) {
		t.Errorf("opening a newer archive: %v", err)
	}
}

func TestAnyBlockIsFoundWhileOthersAreAppended(t *testing.T) {
	a, err := Open(disk.OS, t.TempDir(), 200<<10, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer a.Close()
	appended := make(chan error)
	go func() {
		var err error
		for height := uint64(1); height <= 20_000 && err == nil; height++ {
			if err = a.Append(blockAt(height)); err == nil && height%500 == 0 {
				_, err = a.Sync()
			}
		}
		appended <- err
	}()
	_, err = a.Sync()
	require.NoError(t, err)
	for {
		select {
		case err := <-appended:
			require.NoError(t, errors.Join(err, readAll(t, a)))
			return
		default:
		}
		if top := a.Height(); top > 0 {
			want := blockAt(1 + rand.Uint64N(top))
			if got, err := a.Block(want.Height); err != nil || !bytes.Equal(got.Data, want.Data) {
				t.Fatalf("block %d: %v, %v", want.Height, got, err)
			}
		}
	}
}

func TestADamagedCertificateCostsOnlyItself(t *testing.T) {
	mem := vfs.NewMem()
	a := open(t, mem)
	grow(t, a, 20, ignore)
	for _, height := range []uint64{3, 1, 2, 2} {
		require.NoError(t, a.AddCertificates(blockAt(height)))
	}
	raw, err := mem.UnsafeGetFileDataBuffer(a.certificates.Path(1))
	require.NoError(t, err)
	raw[disk.HeaderSize+blockAt(1).size()+5] ^= 1
	left, _, err := a.Certificates(1)
	require.NoError(t, err)
	last, err := a.LastCertificate()
	require.NoError(t, err)
	if !slices.EqualFunc(left, []uint64{1, 3}, func(c Record, h uint64) bool { return c.Height == h }) || last.Height != 3 {
		t.Fatalf("left %v, last %v", left, last)
	}
}

func TestAnOldFileOfCertificatesThatCannotBeReadIsWrittenAfresh(t *testing.T) {
	var bad atomic.Value
	bad.Store("")
	a := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename {
			bad.Store("") // The new file lies elsewhere.
		}
		if op.Kind == errorfs.OpFileRead && op.Path == bad.Load() {
			return syscall.EIO
		}
		return nil
	})))
	grow(t, a, 30, ignore)
	require.NoError(t, a.AddCertificates(blockAt(1), blockAt(30)))
	bad.Store(a.certificates.Path(a.VolumeStart(30)))
	require.ErrorIs(t, a.AddCertificates(blockAt(30)), syscall.EIO, "the newest has no later one to stand for it")
	bad.Store(a.certificates.Path(1))
	require.NoError(t, a.AddCertificates(blockAt(1))) // as a handover's is, at every start
	kept, _, err := a.Certificates(1)
	require.NoError(t, err)
	require.Len(t, kept, 1)
}

func TestTheDamagedCertificatesOfAVolumeThatWasLostAreClearedAway(t *testing.T) {
	mem := vfs.NewMem()
	a := open(t, mem)
	grow(t, a, 30, ignore)
	lost := a.firsts[1]
	require.NoError(t, a.AddCertificates(blockAt(lost)))
	require.NoError(t, a.Close())
	require.NoError(t, mem.Remove(a.volumes.Path(lost)))
	raw, err := mem.UnsafeGetFileDataBuffer(a.certificates.Path(lost))
	require.NoError(t, err)
	raw[disk.HeaderSize+5] ^= 1

	a = open(t, mem)
	require.NoError(t, a.Mend(t.Context(), lost, fromPeers))
	_, err = a.Check(1)
	require.NoError(t, err)
	require.NoError(t, a.Close())
	require.NoError(t, inspect(mem, folder))
}

// At start-up, the replay and the scrubber can meet the same damage.
func TestAFailedMendDoesNotSpoilAnotherOfTheSameVolume(t *testing.T) {
	mem := vfs.NewMem()
	a := open(t, mem)
	grow(t, a, 20, ignore)
	require.NoError(t, mem.Remove(a.volumes.Path(1)))
	second, entered := make(chan error), make(chan struct{})
	first := a.Mend(t.Context(), 1, func(ctx context.Context, height uint64) ([][]byte, error) {
		if height == 1 {
			go func() {
				second <- a.Mend(ctx, 1, func(context.Context, uint64) ([][]byte, error) {
					close(entered)
					return nil, errors.New("no peers")
				})
			}()
			select { // Give it every chance to overtake us.
			case <-entered:
			case <-time.After(100 * time.Millisecond):
			}
		}
		return fromPeers(ctx, height)
	})
	require.NoError(t, errors.Join(first, <-second, readAll(t, a)))
}

func TestAnUnreadableSectorIsMendedLikeAnyDamage(t *testing.T) {
	var bad atomic.Bool
	a := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename {
			bad.Store(false) // The new file lies elsewhere.
		}
		if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && bad.Load() {
			return syscall.EIO
		}
		return nil
	})))
	grow(t, a, 20, ignore)
	bad.Store(true)
	if err := readAll(t, a); !errors.Is(err, disk.ErrDamaged) {
		t.Fatalf("reading a bad sector: %v", err)
	}
	require.NoError(t, a.Mend(t.Context(), <-a.Damage(), fromPeers))
	require.NoError(t, readAll(t, a))
}

func FuzzARecordIsReadWholeOrNotAtAll(f *testing.F) {
	f.Add(blockAt(3).appendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, err := readRecord(bytes.NewReader(data), int64(len(data))); err == nil && !bytes.HasPrefix(data, r.appendTo(nil)) {
			t.Errorf("read %+v", r)
		}
	})
}
