package vault

import (
	"bytes"
	"crypto/pbkdf2"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A disk holds the index, as 0, and the keyrings. Its power can be cut after some number of writes.
type disk struct {
	lists  map[int]*device.Memory
	writes int // that are left; negative for no limit
	now    time.Time
}

var errPower = errors.New("the power is off")

func (d *disk) write(change func() error) error {
	if d.writes == 0 {
		return errPower
	}
	d.writes--
	return change()
}

// A file is both a Database and its one list. It reads the disk afresh each time.
type file struct {
	*disk
	number int
}

func (f file) List(string) device.Storage { return f }
func (f file) Erase() error               { return f.write(func() error { delete(f.lists, f.number); return nil }) }
func (f file) Append([]byte) error        { return errors.ErrUnsupported }
func (f file) Unlock()                    {}

func (f file) Lock() ([][]byte, bool, error) {
	if f.lists[f.number] == nil {
		f.lists[f.number] = new(device.Memory)
	}
	return f.lists[f.number].Clone().Lock()
}

func (f file) Replace(record []byte) error {
	return f.write(func() error { return f.lists[f.number].Replace(record) })
}

func newDisk() *disk {
	return &disk{lists: map[int]*device.Memory{}, writes: -1, now: fixture.Founded.Std()}
}

func (d *disk) open() (*Vault, error) {
	return Open(Config{
		Index: file{d, 0}, Database: func(version int) (Database, error) { return file{d, version}, nil }, Now: func() time.Time { return d.now },
		Stretch: func(passphrase string, salt []byte, _ int) ([32]byte, error) {
			return [32]byte(fixture.Must(pbkdf2.Key(sha256.New, passphrase, salt, 1, 32))), nil
		},
	})
}

func (d *disk) shows(key []byte) bool {
	for _, list := range d.lists {
		if bytes.Contains(list.Bytes(), base64.StdEncoding.AppendEncode(nil, key)) {
			return true
		}
	}
	return false
}

var sheet = protocol.NewRecoveryKey(7)

func TestACrashWhileTheLockChangesLosesNoKeyAndLeavesNoneInClear(t *testing.T) {
	secrets := []Secret{{}, {Passphrase: "2468"}, {Passkey: []byte{1}, PRF: []byte{2}}}
	for _, before := range secrets {
		for _, after := range secrets {
			for writes, err := 0, errPower; err != nil; writes++ {
				d := newDisk()
				v := fixture.Must(d.open())
				require.NoError(t, v.SetLock(before, sheet.Public()))
				d.writes = writes
				err = v.SetLock(after, sheet.Public())
				d.writes = -1

				again, secret := fixture.Must(d.open()), after
				if err != nil && again.Lock().Kind == before.lock().Kind {
					secret = before
				}
				require.Equal(t, secret.lock(), again.Lock())
				if secret.lock().Kind != "" {
					require.Nil(t, again.Key())
					require.False(t, d.shows(v.Key()))
					require.NoError(t, again.Unlock(secret))
				}
				require.Equal(t, v.Key(), again.Key())
			}
		}
	}
}

func TestWrongTriesCostTimeAndNothingElse(t *testing.T) {
	d := newDisk()
	v := fixture.Must(d.open())
	require.NoError(t, v.SetLock(Secret{Passphrase: "2468"}, sheet.Public()))
	try := func(s Secret, want protocol.Code) {
		t.Helper()
		again := fixture.Must(d.open())
		fixture.WantCode(t, again.Unlock(s), want)
		require.Equal(t, want == protocol.OK, bytes.Equal(v.Key(), again.Key()))
	}
	for range freeTries {
		try(Secret{Passphrase: "1111"}, WrongSecret)
	}
	try(Secret{}, WrongSecret)
	try(Secret{Passphrase: "2468"}, TooManyTries)
	d.now = d.now.Add(firstWait)
	try(Secret{Passphrase: "1111"}, WrongSecret)
	d.now = d.now.Add(firstWait)
	try(Secret{Passphrase: "2468"}, TooManyTries)
	try(Secret{Sheet: "not a sheet"}, protocol.BadRecoveryKey)
	try(Secret{Sheet: sheet.Text()}, protocol.OK)
	try(Secret{Passphrase: "2468"}, protocol.OK)

	replacement := protocol.NewRecoveryKey(7)
	require.NoError(t, v.Follow(replacement.Public()))
	try(Secret{Sheet: sheet.Text()}, protocol.NotAllowed)
	try(Secret{Sheet: replacement.Text()}, protocol.OK)
	try(Secret{Passphrase: "2468"}, protocol.OK)
}

func TestAVaultThatHasLostItsKeyringMakesNoOther(t *testing.T) {
	d := newDisk()
	fixture.Must(d.open())
	delete(d.lists, 1)
	_, err := d.open()
	require.ErrorIs(t, err, device.ErrCorrupt)
}
