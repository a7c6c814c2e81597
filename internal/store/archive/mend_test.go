package archive

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

var errNoPeers = errors.New("no peers")

// oneVolume holds 30 blocks, of which those given are damaged.
func oneVolume(t *testing.T, mem *vfs.MemFS, fsys disk.FS, damaged ...uint64) *Archive {
	a, err := Open(fsys, folder, DefaultVolumeSize, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	grow(t, a, 30, ignore)
	raw, err := mem.UnsafeGetFileDataBuffer(a.volumes.Path(1))
	require.NoError(t, err)
	for _, height := range damaged {
		offset := int64(disk.HeaderSize)
		for before := uint64(1); before < height; before++ {
			offset += blockAt(before).size()
		}
		raw[offset] ^= 1
	}
	return a
}

// byFives serves five blocks at a time, fails if asked for a height above top, and notes what it is asked for.
func byFives(top uint64, asked *[]uint64) Fetch {
	return func(_ context.Context, height uint64) (blocks [][]byte, _ error) {
		if *asked = append(*asked, height); height > top {
			return nil, errNoPeers
		}
		for i := range uint64(5) {
			blocks = append(blocks, blockAt(height+i).Data)
		}
		return blocks, nil
	}
}

func TestAFailedFetchLosesNeitherWhatHasComeNorWhatWasIntact(t *testing.T) {
	mem := vfs.NewMem()
	a := oneVolume(t, mem, mem, 2, 3, 5, 9, 20, 28)
	var asked []uint64
	require.ErrorIs(t, a.Mend(t.Context(), 2, byFives(10, &asked)), errNoPeers)
	require.NoError(t, a.Close())

	a = open(t, mem)
	require.NoError(t, a.Mend(t.Context(), 20, byFives(30, &asked)))
	require.Equal(t, []uint64{2, 9, 20, 20, 28}, asked)
	require.NoError(t, readAll(t, a))
	require.EqualValues(t, 30, a.Height())
}

func TestAFailedFetchLeavesAFileWithABadSectorAlone(t *testing.T) {
	var bad atomic.Bool
	mem := vfs.NewMem()
	a := oneVolume(t, mem, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && bad.Load() {
			return syscall.EIO
		}
		return nil
	})))
	bad.Store(true)
	require.ErrorIs(t, a.Mend(t.Context(), 1, byFives(10, new([]uint64))), errNoPeers)
	bad.Store(false)
	require.NoError(t, readAll(t, a))
}

func TestManyLostVolumesAreMendedOneAtATimeThoughThePowerFails(t *testing.T) {
	const top, size = 40, 1 << 20
	large := func(height uint64) Record {
		return Record{Height: height, Data: bytes.Repeat([]byte{byte(height)}, size)}
	}
	mem := vfs.NewCrashableMem()
	a := open(t, mem)
	for height := uint64(1); height <= top; height++ {
		require.NoError(t, a.Append(large(height)))
		_, err := a.Sync()
		require.NoError(t, err)
	}
	require.NoError(t, a.Close())
	for height := uint64(2); height < top; height++ {
		require.NoError(t, mem.Remove(a.volumes.Path(height)))
	}
	require.NoError(t, disk.SyncFolder(mem, folder))

	var cut *vfs.MemFS
	var asked []uint64
	fetch := func(_ context.Context, height uint64) ([][]byte, error) {
		if asked = append(asked, height); height == 30 && cut == nil {
			cut = mem.CrashClone(vfs.CrashCloneCfg{})
		}
		return [][]byte{large(height).Data}, nil
	}
	mend := func(fsys disk.FS, from uint64) {
		a := open(t, fsys)
		require.NoError(t, a.Mend(t.Context(), from, fetch))
		for _, reader := range []*Archive{a, open(t, fsys)} {
			for height := uint64(1); height <= top; height++ {
				block, err := reader.Block(height)
				require.True(t, err == nil && bytes.Equal(block.Data, large(height).Data), "block %d: %v", height, err)
				first, last := reader.volumeOf(height)
				require.LessOrEqual(t, int(last-first)*size, maxUnsynced, "a volume has blocks %d to %d", first, last)
			}
		}
	}
	mend(mem, 2)
	asked = nil
	mend(cut, 30)
	require.Greater(t, asked[0], uint64(24), "it began again")
}
