package folder

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/ordered/orderedtest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func tableOn(d disk) ordered.Store { return ordered.Twin(newTableFiles(d)) }

// tableAfter is tableOn for a device whose log has a mark.
func tableAfter(mark ordered.Mark, dir string) ordered.Twinned {
	s := ordered.Twin(newTableFiles(osDisk(dir)))
	s.Expect(mark)
	return s
}

// lockedFiles stand for those that are used under the folder's lock.
type lockedFiles struct {
	tableFiles
	turn *sync.Mutex
}

func (l lockedFiles) Lock() error { l.turn.Lock(); return l.tableFiles.Lock() }
func (l lockedFiles) Unlock()     { l.tableFiles.Unlock(); l.turn.Unlock() }

func TestTheTableKeepsTheContract(t *testing.T) {
	for name, check := range orderedtest.Contract {
		dir, turn := osDisk(t.TempDir()), new(sync.Mutex)
		open := func() ordered.Store { return ordered.Twin(lockedFiles{newTableFiles(dir), turn}) }
		require.NoError(t, check(open(), open()), name)
	}
}

// putRound gives some rows, on several pages, one value.
func putRound(s ordered.Store, round byte) error {
	return s.Update(func(w ordered.Writer) error {
		for n := range 8 {
			w.Put([]byte{byte(n)}, bytes.Repeat([]byte{round}, 3000+int(round)%5*700))
		}
		return nil
	})
}

// roundIn returns that value, or 0 if there are no rows.
func roundIn(t *testing.T, s ordered.Store) (round byte) {
	t.Helper()
	var firsts []byte
	require.NoError(t, s.View(func(r ordered.Reader) error {
		for _, value := range r.Ascend(nil, nil) {
			round, firsts = value[0], append(firsts, value[0])
		}
		return nil
	}))
	require.Equal(t, string(bytes.Repeat([]byte{round}, 8*min(1, int(round)))), string(firsts))
	return round
}

func TestAPowerCutAtAnyWriteLosesNoRowEvenWhileACopyIsMadeAgain(t *testing.T) {
	for changes, finished := 0, false; !finished; changes++ {
		for seed := range uint64(6) {
			disk, acknowledged := newFakeDisk(), byte(0)
			disk.changesLeft = changes
			for s := tableOn(disk); acknowledged < 4 && putRound(s, acknowledged+1) == nil; {
				if acknowledged++; acknowledged == 2 {
					delete(disk.names, []string{TableName, TwinName}[seed%2])
				}
			}
			if disk.changesLeft, finished = -1, acknowledged == 4; seed >= 4 { // the program was killed, and another read its rows
				acknowledged = max(acknowledged, roundIn(t, tableOn(disk)))
			}
			disk.cutPower(rand.New(rand.NewPCG(seed, uint64(changes))))
			got := roundIn(t, tableOn(disk))
			require.Contains(t, []byte{acknowledged, acknowledged + 1}, got, "after %d changes, with seed %d", changes, seed)
			for _, name := range []string{TableName, TwinName} {
				delete(disk.names, name)
				require.Equal(t, got, roundIn(t, tableOn(disk)))
			}
		}
	}
}

func (d *fakeDisk) used() (size int) {
	for _, n := range d.names {
		size += len(n.data)
	}
	return size
}

func TestAFullDiskChangesNoRowAndKeepsNoRoom(t *testing.T) {
	for _, gone := range []string{"", TableName, TwinName} {
		for spare, fits := 0, false; !fits; spare += 5000 {
			disk := newFakeDisk()
			s := tableOn(disk)
			require.NoError(t, putRound(s, 1))
			delete(disk.names, gone)
			disk.room = disk.used() + spare
			require.EqualValues(t, 1, roundIn(t, s))
			before, err := disk.used(), putRound(s, 2)
			if fits = err == nil; !fits {
				require.EqualError(t, err, "no space left")
				require.LessOrEqual(t, disk.used(), before)
				require.EqualValues(t, 1, roundIn(t, tableOn(disk)))
				disk.room = 0
				require.NoError(t, putRound(s, 2))
			}
			require.Len(t, disk.names, 2, "it is acknowledged only with both copies")
			require.EqualValues(t, 2, roundIn(t, tableOn(disk)))
		}
	}
}

func TestTheTablesFilesStayLevel(t *testing.T) {
	disk := newFakeDisk()
	s := tableOn(disk)
	for round := range 1000 {
		require.NoError(t, putRound(s, byte(round)))
	}
	require.Less(t, disk.used(), 2*3*8*5800, "two copies, each with room to replace every page")
}

// A balky disk cannot open some files for now.
type balky struct {
	disk
	names map[string]bool
}

func (b balky) Open(name string) (file, error) {
	if b.names[name] {
		return nil, syscall.EMFILE
	}
	return b.disk.Open(name)
}

func TestAPassingErrorIsNotTakenForDamage(t *testing.T) {
	for name, other := range map[string]string{TableName: TwinName, TwinName: TableName} {
		for _, harm := range []func(*fakeDisk){func(d *fakeDisk) { delete(d.names, other) }, func(d *fakeDisk) { d.names[other].data[0]++ }} {
			disk := newFakeDisk()
			require.NoError(t, putRound(tableOn(disk), 1))
			harm(disk)
			err := putRound(tableOn(balky{disk, map[string]bool{name: true}}), 2)
			require.ErrorIs(t, err, syscall.EMFILE)
			require.NotErrorIs(t, err, ordered.ErrCorrupt)
			require.EqualValues(t, 1, roundIn(t, tableOn(disk)))
		}
	}
}

func TestAPassingErrorLeavesNoFurtherFileAndOnlyAChangeReplacesTheCopy(t *testing.T) {
	for name, other := range map[string]string{TableName: TwinName, TwinName: TableName} {
		disk := newFakeDisk()
		require.NoError(t, putRound(tableOn(disk), 1))
		sound := disk.names[name]
		require.EqualValues(t, 1, roundIn(t, tableOn(&balksOnce{disk, name})))
		require.Same(t, sound, disk.names[name])
		require.NoError(t, putRound(tableOn(&balksOnce{disk, name}), 2))
		require.NoError(t, ordered.Twin(newTableFiles(&balksOnce{disk, name})).Check())
		require.Equal(t, []string{TableName, TwinName}, fixture.Must(disk.Names()))
		delete(disk.names, other)
		require.EqualValues(t, 2, roundIn(t, tableOn(disk)))
	}
}

// balksOnce fails the first time that it is to open one file.
type balksOnce struct {
	disk
	name string
}

func (b *balksOnce) Open(name string) (file, error) {
	if name != b.name {
		return b.disk.Open(name)
	}
	b.name = ""
	return nil, syscall.EIO
}

func TestAFileThatIsHeldOrCannotBeOpenedStopsNothing(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, putRound(tableOn(osDisk(dir)), 1))
	viewer := flock.New(filepath.Join(dir, TableName))
	require.NoError(t, viewer.Lock())
	defer viewer.Unlock()
	require.NoError(t, putRound(tableOn(osDisk(dir)), 2))
	require.NoError(t, os.Remove(viewer.Path()))
	require.NoError(t, os.Mkdir(viewer.Path(), 0o700))
	require.EqualValues(t, 2, roundIn(t, tableOn(osDisk(dir))))
	require.NoError(t, putRound(tableOn(osDisk(dir)), 3))
}

func TestTheFileOfAnotherDeviceOrOfAnEarlierTableIsSetAside(t *testing.T) {
	mark := ordered.Mark{Owner: [8]byte{1}, Table: 1}
	for _, othersMark := range []ordered.Mark{{Owner: [8]byte{2}, Table: 2}, {Owner: mark.Owner}} {
		for _, name := range []string{TableName, TwinName} {
			for _, noted := range []ordered.Mark{mark, {Owner: mark.Owner}} { // the log may be put back too
				own, other := t.TempDir(), t.TempDir()
				require.NoError(t, putRound(tableAfter(mark, own), 1))
				for round := range byte(5) {
					require.NoError(t, putRound(tableAfter(othersMark, other), 2+round))
				}
				require.NoError(t, os.Rename(filepath.Join(other, name), filepath.Join(own, name)))
				require.EqualValues(t, 1, roundIn(t, tableAfter(noted, own)))
				require.Len(t, fixture.Must(fs.Glob(os.DirFS(own), name+".damaged-*")), 1)
			}
		}
	}
}

func TestDamageDoesNotGatherInPagesThatNobodyReads(t *testing.T) {
	disk := newFakeDisk()
	s := tableOn(disk)
	require.NoError(t, putRound(s, 1))
	for _, name := range []string{TableName, TwinName} {
		disk.names[name].data[bytes.Index(disk.names[name].data, bytes.Repeat([]byte{1}, 99))+50]++
		for n := range 4 {
			require.NoError(t, s.Update(func(w ordered.Writer) error { w.Put([]byte{7}, []byte{1, byte(n)}); return nil }))
		}
	}
	require.EqualValues(t, 1, roundIn(t, tableOn(disk)))
}

func BenchmarkMakingACopyAgain(b *testing.B) {
	for _, megabytes := range []int{10, 100} {
		b.Run(fmt.Sprint(megabytes, "MB"), func(b *testing.B) {
			dir := osDisk(b.TempDir())
			require.NoError(b, tableOn(dir).Update(func(w ordered.Writer) error {
				for n := range megabytes * 1000 {
					w.Put(fmt.Appendf(nil, "%09d", n), make([]byte, 990))
				}
				return nil
			}))
			for b.Loop() {
				require.NoError(b, dir.Remove(TableName))
				require.NoError(b, tableOn(dir).View(func(ordered.Reader) error { return nil }))
			}
		})
	}
}

func TestAnOldCopyDoesNotReplaceADamagedOne(t *testing.T) {
	for old, damaged := range map[string]string{TableName: TwinName, TwinName: TableName} {
		dir := t.TempDir()
		s := tableAfter(ordered.Mark{}, dir)
		require.NoError(t, putRound(s, 1))
		earlier := fixture.Must(os.ReadFile(filepath.Join(dir, old)))
		require.NoError(t, putRound(s, 2))
		later := fixture.Must(os.ReadFile(filepath.Join(dir, damaged)))
		later[0]++
		require.NoError(t, os.WriteFile(filepath.Join(dir, old), earlier, 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(dir, damaged), later, 0o600))
		s = tableAfter(s.Mark(), dir)
		require.ErrorIs(t, putRound(s, 3), ordered.ErrCorrupt)
		remains, _, err := s.Remains()
		require.NoError(t, err)
		require.EqualValues(t, 2, roundIn(t, remains))
	}
}

func TestAPowerCutAtAnyWriteOfARestartLosesNoneOfTheRemains(t *testing.T) {
	for changes, finished := 0, false; !finished; changes++ {
		for seed := range uint64(4) {
			disk := newFakeDisk()
			require.NoError(t, putRound(tableOn(disk), 1))
			disk.names[TableName].data[0]++
			disk.names[TableName].synced[0]++
			require.NoError(t, discard(disk, TwinName, false))
			restart := func() error {
				s := ordered.Twin(newTableFiles(disk))
				remains, table, err := s.Remains()
				if err != nil {
					return err
				}
				s.Expect(ordered.Mark{Table: table + 1, Commits: 1})
				return s.Restart(remains)
			}
			disk.changesLeft = changes
			finished = restart() == nil
			disk.cutPower(rand.New(rand.NewPCG(seed, uint64(changes))))
			require.NoError(t, restart())
			require.EqualValues(t, 1, roundIn(t, tableOn(disk)), "after %d changes, with seed %d", changes, seed)
		}
	}
}

func TestDamageToACommitThatOnlyOneCopyHasLosesNoEarlierRow(t *testing.T) {
	dir := t.TempDir()
	table, twin := filepath.Join(dir, TableName), filepath.Join(dir, TwinName)
	require.NoError(t, putRound(tableOn(osDisk(dir)), 1))
	acknowledged := fixture.Must(os.ReadFile(twin))
	require.NoError(t, putRound(tableOn(osDisk(dir)), 2))
	damaged := fixture.Must(os.ReadFile(table))
	damaged[bytes.Index(damaged, bytes.Repeat([]byte{2}, 3000))]++
	require.NoError(t, os.WriteFile(table, damaged, 0o600))
	require.NoError(t, os.WriteFile(twin, acknowledged, 0o600))
	if err := tableOn(osDisk(dir)).View(func(ordered.Reader) error { return nil }); err != nil {
		t.Fatal(err)
	}
	require.EqualValues(t, 1, roundIn(t, tableOn(osDisk(dir))))
}

type stubbornDisk struct{ disk }

func (stubbornDisk) Remove(string) error { return syscall.EIO }

func TestAFileThatCannotBeDeletedIsNotCalledDamaged(t *testing.T) {
	dir := osDisk(t.TempDir())
	require.NoError(t, putRound(tableOn(dir), 1))
	_ = ordered.Twin(newTableFiles(stubbornDisk{dir})).Erase()
	require.NoError(t, ordered.Twin(newTableFiles(dir)).Erase())
	require.Empty(t, fixture.Must(dir.Names()))
}
