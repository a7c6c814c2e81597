package archive

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

func TestAPartIsReadFromAnyBlockWhetherOrNotItIsDurable(t *testing.T) {
	mem := vfs.NewMem()
	var blocks [][]byte
	readAll := func(a *Archive) {
		for i := len(blocks) - 1; i >= 0; i-- {
			want := blocks[i][len(blocks[i])/3:]
			part := Part{uint64(i + 1), len(blocks[i]) / 3, len(want), disk.Checksum(want)}
			got, err := a.ReadPart(part)
			require.NoError(t, err)
			require.Equal(t, want, got)
			if part.Height <= a.Height() {
				require.Equal(t, want, a.seekPart(part), "without reading the whole block")
			}
			for _, shift := range []int{-1, 2} {
				part.Offset += shift
				_, err = a.ReadPart(part)
				require.ErrorIs(t, err, ErrOtherPart)
			}
		}
	}
	for range 2 {
		a, err := Open(mem, folder, 200<<10, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		for i := range 50 {
			blocks = append(blocks, bytes.Repeat(fmt.Append(nil, "block ", len(blocks)), 1+i%5/4*i*100))
			require.NoError(t, a.Append(Record{uint64(len(blocks)), blocks[len(blocks)-1]}))
			if i%4 == 3 {
				_, err = a.Sync()
				require.NoError(t, err)
			}
		}
		readAll(a)
		require.NoError(t, a.Close())
	}
}
