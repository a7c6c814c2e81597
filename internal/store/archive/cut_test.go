package archive

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

func TestAnArchiveThatIsCutAtAnyHeightGrowsOnFromThere(t *testing.T) {
	for height := range uint64(21) {
		fsys := vfs.NewMem()
		a := open(t, fsys)
		grow(t, a, 20, ignore)
		require.NoError(t, a.Close())
		require.NoError(t, CutAfter(fsys, folder, height))
		a = open(t, fsys)
		require.Equal(t, height, a.Height())
		grow(t, a, 25, ignore)
		require.NoError(t, readAll(t, a))
	}
}

func TestAnArchiveThatHasLostCertifiedBlocksIsNoLongerIntact(t *testing.T) {
	for name, test := range map[string]struct {
		harm   func(volume []byte) []byte
		intact bool
	}{
		"a block half written":  {func(v []byte) []byte { return append(v, blockAt(4).appendTo(nil)[:frameSize+1]...) }, true},
		"a power cut's rubbish": {func(v []byte) []byte { return append(v, make([]byte, 100)...) }, true},
		"a flipped bit":         {func(v []byte) []byte { v[len(v)-1] ^= 1; return v }, false},
	} {
		fsys := vfs.NewMem()
		a := open(t, fsys)
		require.False(t, a.Intact())
		grow(t, a, 3, ignore)
		require.NoError(t, a.MarkIntact())
		require.NoError(t, a.AddCertificates(blockAt(3)))
		require.NoError(t, a.Close())
		volume, err := disk.Read(fsys, a.volumes.Path(1))
		require.NoError(t, err)
		require.NoError(t, disk.Replace(fsys, a.volumes.Path(1), func(w io.Writer) error { return writeAll(test.harm(volume))(w) }))
		require.NoError(t, open(t, fsys).Close())
		require.Equal(t, test.intact, open(t, fsys).Intact(), name)
	}
}
