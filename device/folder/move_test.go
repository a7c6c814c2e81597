package folder

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// A dyingDisk does nothing more after some steps.
type dyingDisk struct {
	disk
	steps *int
}

func (d dyingDisk) step() error {
	if *d.steps--; *d.steps < 0 {
		return errors.New("killed")
	}
	return nil
}

func (d dyingDisk) Create(name string) (file, error) {
	if err := d.step(); err != nil {
		return nil, err
	}
	return d.disk.Create(name)
}

func (d dyingDisk) Rename(from, to string) error {
	if err := d.step(); err != nil {
		return err
	}
	return d.disk.Rename(from, to)
}

func (d dyingDisk) Sync() error { return d.step() }

func TestAMoveThatIsCutOffLeavesAtMostOneFolderThatPaysAndCanBeRepeated(t *testing.T) {
	for steps, done := 0, false; !done; steps++ {
		c, key, from, to := ledgertest.New(t), ledgertest.NewKey(), t.TempDir(), filepath.Join(t.TempDir(), "new")
		account, id := c.Open(100, key)
		config := device.Config{Roster: c.Founding, Now: c.Now}
		d := fixture.Must(device.Create(Open(from), config, device.Identity{Key: key, Account: account, Device: id}))
		fixture.Must(d.Adopt(c.Confirm(fixture.Must(d.Ask(100)).Command)))
		fixture.Must(d.Pay(device.Bill{To: 7, Amount: 1}))
		canPay := func(dir string) bool {
			d, err := device.Open(Open(dir), config)
			return err == nil && fixture.Must(d.Status()).Remaining == 99
		}

		old, fresh, left := Open(from), Open(to), steps
		old.disk, fresh.disk = dyingDisk{old.disk, &left}, dyingDisk{fresh.disk, &left}
		done = old.move(fresh, config, nil) == nil
		require.False(t, canPay(from) && canPay(to), "after %d steps", steps)
		if !done {
			if !canPay(from) {
				fixture.WantCode(t, Move(from, t.TempDir(), config), device.NoDevice)
			}
			require.NoError(t, Move(from, to, config), "after %d steps", steps)
		}
		require.True(t, canPay(to) && !canPay(from), "after %d steps", steps)
		_, err := d.Pay(device.Bill{To: 7, Amount: 1})
		require.Error(t, err, "a program that has the old folder open")
	}
}

// A stamplessDisk cannot make a stamp.
type stamplessDisk struct{ disk }

func (d stamplessDisk) Create(name string) (file, error) {
	if name == stampName {
		return nil, errors.New("the disk has failed")
	}
	return d.disk.Create(name)
}

func TestAMoveThatCannotStampItsNewFolderMovesNothing(t *testing.T) {
	c, key, from, to := ledgertest.New(t), ledgertest.NewKey(), t.TempDir(), t.TempDir()
	account, id := c.Open(100, key)
	config := device.Config{Roster: c.Founding, Now: c.Now}
	fixture.Must(device.Create(Open(from), config, device.Identity{Key: key, Account: account, Device: id}))
	fresh := Open(to)
	fresh.disk = stamplessDisk{fresh.disk}
	require.ErrorContains(t, Open(from).move(fresh, config, nil), "nothing was moved")
	require.NoError(t, Move(from, to, config))
	require.Zero(t, fixture.Must(fixture.Must(device.Open(Open(to), config)).Status()).Stopped)
}
