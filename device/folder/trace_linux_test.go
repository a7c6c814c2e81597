package folder

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func (d *fakeDisk) backup() map[string]*inode {
	files := map[string]*inode{}
	for name, n := range d.names {
		files[name] = &inode{bytes.Clone(n.data), bytes.Clone(n.data)}
	}
	return files
}

func (d *fakeDisk) looksOverwritten() bool {
	s := d.open()
	fixture.Must(read(s))
	return fixture.Must(s.overwritten())
}

func TestOnlyABackupMakesAFolderLookOverwritten(t *testing.T) {
	for name, mishap := range map[string]func(*fakeDisk, *rand.Rand){
		"a kill":      func(*fakeDisk, *rand.Rand) {},
		"a power cut": (*fakeDisk).cutPower,
		"a power cut that leaves any of the names that the trace has had": func(d *fakeDisk, rng *rand.Rand) {
			d.cutPower(rng)
			for _, name := range d.traces {
				if delete(d.names, name); rng.IntN(2) == 0 {
					d.names[name] = &inode{}
				}
			}
		},
	} {
		atEveryWrite(func(d *fakeDisk, rng *rand.Rand, _, _ []string) {
			mishap(d, rng)
			d.changesLeft = rng.IntN(16)
			_, _, _ = play(d.open(), []string{"+y", "=z"})
			d.changesLeft = -1
			mishap(d, rng)
			require.False(t, d.looksOverwritten(), name)

			if backup := d.backup(); backup[logName] != nil {
				_, _, err := play(d.open(), []string{"+later"})
				require.NoError(t, err)
				require.False(t, d.looksOverwritten(), name)
				maps.Copy(d.names, backup)
				require.True(t, d.looksOverwritten(), name)
			}
		})
	}
}

func TestAnOverwrittenDeviceStaysStoppedThroughAPowerCutAtAnyWrite(t *testing.T) {
	staysStopped(t, maps.Copy)
}

func TestADeviceWhoseLogAloneIsPutBackStaysStoppedThroughAPowerCutAtAnyWrite(t *testing.T) {
	staysStopped(t, func(folder, backup map[string]*inode) { folder[logName] = backup[logName] })
}

func TestALogThatIsPutBackStillShowsAfterTurnsThatWriteNothing(t *testing.T) {
	for kept := 1; kept < len(script); kept++ {
		d := newFakeDisk()
		_, _, _ = play(d.open(), script[:kept])
		backup := d.backup()
		_, _, _ = play(d.open(), script[kept:])
		d.names[logName] = backup[logName]
		for range 2 {
			require.True(t, d.looksOverwritten(), "with %d writes kept", kept)
		}
	}
}

func staysStopped(t *testing.T, restore func(folder, backup map[string]*inode)) {
	for changes := range 20 {
		for seed := range uint64(5) {
			disk := newFakeDisk()
			m, d := newMarket(t, disk.open())
			backup, bill := disk.backup(), device.Bill{To: m.shop, Amount: 1}
			fixture.Must(d.Pay(bill))
			restore(disk.names, backup)
			fixture.Must(0, disk.Sync())
			disk.changesLeft = changes
			_, err := d.Pay(bill)
			require.Error(t, err)
			disk.cutPower(rand.New(rand.NewPCG(seed, uint64(changes))))
			_, err = fixture.Must(device.Open(disk.open(), m.config)).Pay(bill)
			fixture.WantCode(t, err, device.RestoredCopy)
		}
	}
}

// stuckNames is a disk that is too full, or too well guarded, for any new name.
type stuckNames struct{ disk }

func (stuckNames) Create(string) (file, error) { return nil, os.ErrPermission }
func (stuckNames) Rename(_, _ string) error    { return os.ErrPermission }

func TestADeviceWhoseTraceIsStuckOrDeletedGoesOnPaying(t *testing.T) {
	dir := osDisk(t.TempDir())
	m, d := newMarket(t, Open(string(dir)))
	stuck, bill := Open(string(dir)), device.Bill{To: m.shop, Amount: 1}
	stuck.disk = stuckNames{dir}
	for range 2 {
		fixture.Must(fixture.Must(device.Open(stuck, m.config)).Pay(bill))
		fixture.Must(d.Pay(bill))
		latest, _, err := stuck.traces()
		require.NoError(t, err)
		require.NoError(t, os.Remove(dir.path(latest.name())))
	}
}

// unlistedOnce fails the first time that it is to list its names.
type unlistedOnce struct {
	disk
	failed bool
}

func (u *unlistedOnce) Names() ([]string, error) {
	if u.failed {
		return u.disk.Names()
	}
	u.failed = true
	return nil, syscall.EIO
}

func TestAStampThatCannotBeReadLetsNoCopyPayAndStopsNoOriginal(t *testing.T) {
	for _, want := range []protocol.Code{protocol.OK, device.RestoredCopy} {
		disk := newFakeDisk()
		m, d := newMarket(t, disk.open())
		backup, bill := disk.backup(), device.Bill{To: m.shop, Amount: 1}
		if fixture.Must(d.Pay(bill)); want == device.RestoredCopy {
			disk.names[logName] = backup[logName]
		}
		s := disk.open()
		s.disk = &unlistedOnce{disk: disk}
		_, err := device.Open(s, m.config)
		require.ErrorIs(t, err, syscall.EIO)
		_, err = fixture.Must(device.Open(s, m.config)).Pay(bill)
		require.Equal(t, want, protocol.CodeOf(err))
	}
}

// unlisted never lists its names.
type unlisted struct{ disk }

func (unlisted) Names() ([]string, error) { return nil, syscall.EIO }

func TestACopyWhoseStampCannotBeReadIsNotMadeAnOriginalByAMove(t *testing.T) {
	original, copied, to := t.TempDir(), t.TempDir(), t.TempDir()
	m, _ := newMarket(t, Open(original))
	require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
	s := Open(copied)
	s.disk = unlisted{s.disk}
	require.ErrorIs(t, s.move(Open(to), m.config, nil), syscall.EIO)
	require.Empty(t, fixture.Must(os.ReadDir(to)))
	require.NoError(t, Move(copied, to, m.config))
	_, err := fixture.Must(device.Open(Open(to), m.config)).Pay(device.Bill{To: m.shop, Amount: 1})
	fixture.WantCode(t, err, device.RestoredCopy)
}

func TestAnOpenDeviceDoesNothingUntilItsStampCanBeReadAgain(t *testing.T) {
	disk := newFakeDisk()
	s := disk.open()
	m, d := newMarket(t, s)
	bill := device.Bill{To: m.shop, Amount: 1}
	fixture.Must(fixture.Must(device.Open(disk.open(), m.config)).Pay(bill))
	s.disk = unlisted{disk}
	for range 2 {
		_, err := d.Status()
		require.ErrorIs(t, err, syscall.EIO)
		_, err = d.Pay(bill)
		require.ErrorIs(t, err, syscall.EIO)
	}
	s.disk = disk
	require.EqualValues(t, 2, fixture.Must(d.Pay(bill)).Seq)
}

func TestADeviceIsNeitherMadeNorEnrolledWithAStampThatCannotBeRead(t *testing.T) {
	m, other := newMarket(t, Open(t.TempDir()))
	s, id := Open(t.TempDir()), other.Identity()
	s.disk = &unlistedOnce{disk: s.disk}
	_, err := device.Create(s, m.config, device.Identity{Key: id.Key})
	require.ErrorIs(t, err, syscall.EIO)
	d := fixture.Must(device.Create(s, m.config, device.Identity{Key: id.Key}))
	var origin protocol.Origin
	s.disk = &unlistedOnce{disk: s.disk}
	require.ErrorIs(t, d.Enrolled(id.Account, id.Device, origin), syscall.EIO)
	require.Zero(t, d.Identity().Device)
	require.NoError(t, d.Enrolled(id.Account, id.Device, origin))
	require.Equal(t, protocol.OK, fixture.Must(fixture.Must(device.Open(Open(s.dir), m.config)).Status()).Stopped)
}

func TestAMoveThatCannotReadItsNewStampFailsAndCanBeRepeated(t *testing.T) {
	from, to := t.TempDir(), t.TempDir()
	m, _ := newMarket(t, Open(from))
	fresh := Open(to)
	fresh.disk = &unlistedOnce{disk: fresh.disk}
	require.ErrorIs(t, Open(from).move(fresh, m.config, nil), syscall.EIO)
	require.NoError(t, Move(from, to, m.config))
	fixture.Must(fixture.Must(device.Open(Open(to), m.config)).Pay(device.Bill{To: m.shop, Amount: 1}))
}
