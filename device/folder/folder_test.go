package folder

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// script is a series of writes: "+x" appends x, and "=x" replaces all with x.
var script = []string{"=first", "+a", "+a much longer record than the rest", "+b", "=second", "+c", "=third", "=fourth", "+d"}

// play runs the script until a write fails. It returns the list as last
// acknowledged, and as it would be had the failed write gone through.
func play(s *Storage, script []string) (acknowledged, attempted []string, err error) {
	for _, step := range script {
		records, changed, err := s.Lock()
		if err != nil {
			return acknowledged, acknowledged, err
		}
		if changed {
			acknowledged = texts(records)
		}
		write := s.Append
		attempted = append(slices.Clone(acknowledged), step[1:])
		if step[0] == '=' {
			write, attempted = s.Replace, []string{step[1:]}
		}
		err = write([]byte(step[1:]))
		s.Unlock()
		if err != nil {
			return acknowledged, attempted, err
		}
		acknowledged = attempted
	}
	return acknowledged, attempted, nil
}

func texts(records [][]byte) (list []string) {
	for _, r := range records {
		list = append(list, string(r))
	}
	return list
}

func read(s *Storage) ([]string, error) {
	records, _, err := s.Lock()
	if err == nil {
		s.Unlock()
	}
	return texts(records), err
}

func expectOneOf(t *testing.T, s *Storage, lists ...[]string) []string {
	t.Helper()
	got, err := read(s)
	if err != nil || !slices.ContainsFunc(lists, func(l []string) bool { return slices.Equal(l, got) }) {
		t.Fatalf("read %q, %v; want one of %q", got, err, lists)
	}
	return got
}

// atEveryWrite kills the script at each change to the disk in turn, and calls
// check many times for each, so as to meet many ways of tearing.
func atEveryWrite(check func(d *fakeDisk, rng *rand.Rand, acknowledged, attempted []string)) {
	for changes, finished := 0, false; !finished; changes++ {
		for seed := range uint64(40) {
			d := newFakeDisk()
			d.changesLeft = changes
			acknowledged, attempted, err := play(d.open(), script)
			finished, d.changesLeft = err == nil, -1
			check(d, rand.New(rand.NewPCG(seed, uint64(changes))), acknowledged, attempted)
		}
	}
}

func TestAPowerCutAtAnyWriteKeepsWhatWasAcknowledged(t *testing.T) {
	atEveryWrite(func(d *fakeDisk, rng *rand.Rand, acknowledged, attempted []string) {
		d.cutPower(rng)
		before := expectOneOf(t, d.open(), acknowledged, attempted)

		// A second cut, while writing over what the first left behind.
		d.changesLeft = 3 + rng.IntN(6)
		_, attempted, _ = play(d.open(), []string{"+z"})
		d.cutPower(rng)
		expectOneOf(t, d.open(), before, attempted)
	})
}

func TestWhatWasReadAfterAKillSurvivesAPowerCut(t *testing.T) {
	atEveryWrite(func(d *fakeDisk, rng *rand.Rand, acknowledged, attempted []string) {
		seen := expectOneOf(t, d.open(), acknowledged, attempted)
		d.cutPower(rng)
		expectOneOf(t, d.open(), seen)
	})
}

func TestDamageIsAnErrorAndNeverAShorterLog(t *testing.T) {
	d := newFakeDisk()
	want, _, _ := play(d.open(), script[:4])
	whole := bytes.Clone(d.names[logName].data)
	for i := range whole {
		flipped := bytes.Clone(whole)
		flipped[i] ^= 1 << (i % 8)
		d.names[logName].data = flipped
		if i < headerSize {
			expectOneOf(t, d.open(), want)
		} else if got, err := read(d.open()); !errors.Is(err, device.ErrCorrupt) {
			t.Fatalf("bit flipped in byte %d: read %q, %v", i, got, err)
		}

		d.names[logName].data = bytes.Clone(whole[:i])
		if got, err := read(d.open()); !errors.Is(err, device.ErrCorrupt) {
			t.Fatalf("cut to %d bytes: read %q, %v", i, got, err)
		}
	}
}

func TestAHandleSeesAnothersWritesAndOnlyThose(t *testing.T) {
	dir := t.TempDir()
	mine, theirs := Open(dir), Open(dir)
	for _, steps := range [][]string{{"=a"}, {"+b"}, {"=c", "+d"}} {
		if _, _, err := play(theirs, steps); err != nil {
			t.Fatal(err)
		}
		if got, err := read(mine); err != nil || !strings.HasSuffix(steps[len(steps)-1], got[len(got)-1]) {
			t.Fatalf("after %q: read %q, %v", steps, got, err)
		}
		expectOneOf(t, mine, nil)
	}
}

func FuzzDecodeLog(f *testing.F) {
	body := append(frame([]byte("one")), frame(nil)...)
	f.Add(newMarker(int64(len(body))).encode(), body)
	f.Add([]byte{}, body)
	f.Fuzz(func(t *testing.T, markBytes, body []byte) {
		header := make([]byte, headerSize)
		copy(header, markBytes)
		records, m, err := decodeLog(header, body)
		if err != nil {
			return
		}
		var again []byte
		for _, r := range records {
			again = append(again, frame(r)...)
		}
		if !bytes.Equal(again, body[:m.length]) {
			t.Fatalf("decoded %q from %x", records, body)
		}
	})
}

func TestALaterLogIsNotTakenForATornOne(t *testing.T) {
	dir := t.TempDir()
	_, _, err := play(Open(dir), script)
	require.NoError(t, err)
	path := filepath.Join(dir, logName)
	log := fixture.Must(os.ReadFile(path))
	log[len(magic)-1]++
	binary.BigEndian.PutUint32(log[markSize-4:], crc32.Checksum(log[:markSize-4], castagnoli))
	require.NoError(t, os.WriteFile(path, log, 0o600))

	_, err = read(Open(dir))
	require.Equal(t, protocol.ErrNewer, err)
	require.Equal(t, log, fixture.Must(os.ReadFile(path)))
}

// A command that is paused looks hung, and its lock stale. If another then went ahead, both would sign a payment with one number.
func TestDeletingTheLockFileLetsNoSecondCommandIn(t *testing.T) {
	dir := t.TempDir()
	paused, second := Open(dir), Open(dir)
	if _, _, err := paused.Lock(); err != nil {
		t.Fatal(err)
	}
	if err := os.Remove(filepath.Join(dir, lockName)); err != nil {
		t.Fatal(err)
	}
	locked := make(chan error, 1)
	go func() {
		_, _, err := second.Lock()
		locked <- err
	}()
	select {
	case err := <-locked:
		t.Fatalf("a second command got in while the first had the folder (%v)", err)
	case <-time.After(300 * time.Millisecond):
	}
	paused.Unlock()
	if err := <-locked; err != nil {
		t.Fatal(err)
	}
	second.Unlock()
}

// A till writes a page of its shelf only to save memory, and must be able to go on selling without it.
func TestAWriteThatDoesNotFitLeavesTheDiskAsMuchRoomAsBefore(t *testing.T) {
	disk := newFakeDisk()
	disk.room = 100_000
	_, _, err := play(disk.open(), []string{"=first", "=" + strings.Repeat("x", 256<<10)})
	require.ErrorContains(t, err, "no space left")
	saved, _, err := play(disk.open(), []string{"+a sale"})
	require.NoError(t, err)
	require.Equal(t, []string{"first", "a sale"}, saved)
}

// A new device in such a folder would take the old one's payments for its own.
func TestAFolderThatHasLostItsLogIsDamagedAndNotEmpty(t *testing.T) {
	for _, name := range []string{TableName, "history/account/log", "shelf/bills/log"} {
		dir := t.TempDir()
		left := filepath.Join(dir, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(left), 0o700))
		_, err := read(Open(dir))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(left, []byte("the old device's"), 0o600))
		_, err = read(Open(dir))
		require.Equal(t, device.CorruptLog, protocol.CodeOf(err), name)
	}
}

func TestAnAppendAfterAFailedOneNeverReplacesTheLog(t *testing.T) {
	d := newFakeDisk()
	s := d.open()
	require.NoError(t, s.Append([]byte("the key")))
	d.changesLeft = 0
	require.Error(t, s.Append([]byte("a payment")))
	d.changesLeft = -1
	require.Error(t, s.Append([]byte("a note")))
	expectOneOf(t, d.open(), []string{"the key"})
}
