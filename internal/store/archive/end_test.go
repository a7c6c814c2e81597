package archive

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
)

const onlyVolume = folder + "/000000000001.blocks"

// endings are the ways in which an archive may know its height, or not know it.
var endings = map[string]func(*Archive) error{
	"killed":    func(*Archive) error { return nil },
	"closed":    (*Archive).Close,
	"intact":    (*Archive).MarkIntact,
	"certified": func(a *Archive) error { return a.AddCertificates(blockAt(a.Height())) },
}

// harmed returns a disk that had five blocks in one volume, until that was changed.
func harmed(t *testing.T, ending func(*Archive) error, change func([]byte) []byte) disk.FS {
	mem := vfs.NewMem()
	a := fixture.Must(Open(mem, folder, DefaultVolumeSize, slog.New(slog.DiscardHandler)))
	grow(t, a, 5, ignore)
	require.NoError(t, ending(a))
	require.NoError(t, disk.Replace(mem, onlyVolume, writeAll(change(fixture.Must(disk.Read(mem, onlyVolume))))))
	return mem
}

func offsetOf(height uint64) int {
	offset := disk.HeaderSize
	for before := uint64(1); before < height; before++ {
		offset += int(blockAt(before).size())
	}
	return offset
}

func flipAt(offset int) func([]byte) []byte {
	return func(volume []byte) []byte { volume[offset] ^= 1 << (offset % 8); return volume }
}

func TestAFlippedBitInTheNewestVolumeCostsNoOtherBlock(t *testing.T) {
	for name, ending := range endings {
		for offset := offsetOf(3); offset < offsetOf(4); offset++ {
			mem := harmed(t, ending, flipAt(offset))
			reader, a := fixture.Must(OpenReader(mem, folder)), open(t, mem)
			for _, r := range []*Reader{reader, &a.Reader} {
				require.EqualValues(t, 5, r.Height(), "%s, at %d", name, offset)
				require.EqualValues(t, 3, <-r.Damage())
				require.Equal(t, blockAt(4), fixture.Must(r.Block(4)))
				require.Equal(t, name == "certified", fixture.Must(r.LastCertificate()).Height == 5)
			}
			mendWithOneFetch(t, a)
			require.NoError(t, errors.Join(readAll(t, a), a.Close(), inspect(mem, folder)))
		}
	}
}

func TestAFlippedBitInTheLastBlockIsNoTornWrite(t *testing.T) {
	for name, ending := range endings {
		for offset := offsetOf(5); offset < offsetOf(6); offset++ {
			require.ErrorIs(t, inspect(harmed(t, ending, flipAt(offset)), folder), disk.ErrDamaged, "%s, at %d", name, offset)
		}
	}
}

func TestAClosedArchiveThatIsCutAtAnyLengthSaysSo(t *testing.T) {
	for size := range offsetOf(6) {
		mem := harmed(t, endings["closed"], func(volume []byte) []byte { return volume[:size] })
		require.ErrorIs(t, inspect(mem, folder), disk.ErrDamaged, "%d bytes", size)
	}
}

func TestATornWriteIsNoDamage(t *testing.T) {
	large := Record{Height: 6, Data: bytes.Repeat([]byte("x"), 3*sectorSize)}.appendTo(nil)
	holed := blockAt(7).appendTo(slices.Clone(large))
	clear(holed[sectorSize-offsetOf(6):][:sectorSize])
	imitating := Record{Height: 6, Data: append(blockAt(7).appendTo(nil), "and more"...)}.appendTo(nil)
	for tear, tail := range map[string][]byte{
		"part of a frame":               large[:9],
		"part of a block":               large[:100],
		"zeros":                         make([]byte, 700),
		"a hole, and a sound block":     holed,
		"a block that imitates another": imitating[:len(imitating)-1],
	} {
		for name, ending := range endings {
			mem := harmed(t, ending, func(volume []byte) []byte { return append(volume, tail...) })
			require.NoError(t, inspect(mem, folder), "%s, %s", name, tear)
			a := open(t, mem)
			require.EqualValues(t, 5, a.Height(), "%s, %s", name, tear)
			grow(t, a, 8, ignore)
			require.NoError(t, readAll(t, a))
		}
	}
}

func TestDamageAcrossSeveralBlocksCostsOnlyThose(t *testing.T) {
	from, to := offsetOf(2)+3, offsetOf(4)+9
	for _, harm := range []func([]byte) []byte{
		func(volume []byte) []byte { clear(volume[from:to]); return volume },
		func(volume []byte) []byte { copy(volume[from:to], bytes.Repeat([]byte{0xa5}, to)); return volume },
	} {
		a := open(t, harmed(t, endings["certified"], harm))
		require.Equal(t, blockAt(5), fixture.Must(a.Block(5)))
		require.NoError(t, errors.Join(a.Mend(t.Context(), 2, fromPeers), readAll(t, a)))
	}
}

func TestMendingNeverPutsAnotherHistoryInThePlaceOfSoundBlocks(t *testing.T) {
	mem := harmed(t, endings["closed"], flipAt(offsetOf(3)+frameSize))
	before := fixture.Must(disk.Read(mem, onlyVolume))
	require.ErrorContains(t, open(t, mem).Mend(t.Context(), 3, func(context.Context, uint64) ([][]byte, error) {
		return [][]byte{[]byte("a block of the history that went on")}, nil
	}), "another history")
	require.Equal(t, before, fixture.Must(disk.Read(mem, onlyVolume)))
}

func TestAnArchiveCanBeCutAboveItsDamage(t *testing.T) {
	mem := harmed(t, endings["closed"], flipAt(offsetOf(2)))
	require.NoError(t, errors.Join(CutAfter(mem, folder, 4), inspect(mem, folder)))
	require.EqualValues(t, 4, open(t, mem).Height())
}

func TestABackupOfRelease2KeepsTheBlocksAfterAZeroedSector(t *testing.T) {
	mem := harmed(t, endings["closed"], func(volume []byte) []byte {
		volume = blockAt(7).appendTo(Record{Height: 6, Data: bytes.Repeat([]byte("x"), 3*sectorSize)}.appendTo(volume))
		clear(volume[sectorSize:][:sectorSize])
		return volume
	})
	require.NoError(t, mem.Remove(folder+"/END"))
	require.Equal(t, uint64(7), open(t, mem).Height())
}

func TestABackupOfRelease2ThatIsCutBetweenBlocksSaysSo(t *testing.T) {
	if knownbug.Shown(t, 2482, "passes for whole") {
		return
	}
	mem := harmed(t, endings["closed"], func(volume []byte) []byte { return volume[:offsetOf(5)] })
	require.NoError(t, mem.Remove(folder+"/END"))
	if inspect(mem, folder) == nil {
		t.Error("a backup that has lost its last block passes for whole")
	}
}
