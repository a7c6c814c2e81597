package archive

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// The node has crashed, so no certificate shows how far the archive went.
func TestWhateverIsCutFromTheEndOfAnArchiveLeavesItNotIntact(t *testing.T) {
	const top = 13
	good := vfs.NewCrashableMem()
	a := open(t, good)
	require.NoError(t, a.MarkIntact())
	grow(t, a, top, ignore)
	path := a.volumes.Path(a.firsts[len(a.firsts)-1])
	volume, err := disk.Read(good, path)
	require.NoError(t, err)
	for offset := disk.HeaderSize; offset < len(volume); offset++ {
		flipped := slices.Clone(volume)
		flipped[offset] ^= 1
		for _, left := range [][]byte{flipped, volume[:offset]} {
			mem := good.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, disk.Replace(mem, path, writeAll(left)))
			require.ErrorIs(t, inspect(mem, folder), disk.ErrDamaged)
			a := open(t, mem)
			require.False(t, a.Intact(), "with %d blocks of %d", a.Height(), top)
			grow(t, a, top, ignore) // which may be other blocks
			require.False(t, open(t, mem).Intact())
		}
	}
}

// A recovery often follows a power cut, and needs intact archives.
func TestAPowerCutAtAnyStepLeavesAnArchiveIntact(t *testing.T) {
	mem, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	require.NoError(t, open(t, mem).MarkIntact())
	cut := func(errorfs.Op) error {
		for _, kept := range []int{0, 50, 100} {
			require.True(t, open(t, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: rng})).Intact())
		}
		return nil
	}
	for _, to := range []uint64{11, 24} {
		grow(t, open(t, errorfs.Wrap(mem, errorfs.InjectorFunc(cut))), to, ignore)
	}
	require.NoError(t, CutAfter(errorfs.Wrap(mem, errorfs.InjectorFunc(cut)), folder, 5))
	require.True(t, open(t, mem).Intact())
}
