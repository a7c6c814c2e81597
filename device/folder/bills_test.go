package folder

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestDamageToTheCopiesOfBillsCostsOnlyTheOneThatItTouches(t *testing.T) {
	dir := t.TempDir()
	s, path, first, last := Open(dir), filepath.Join(dir, BillsName), []byte("first"), []byte("last")
	for at := range frame([]byte("middle")) {
		flipped := frame([]byte("middle"))
		flipped[at] ^= 1
		for _, damaged := range [][]byte{flipped, flipped[:at], make([]byte, at)} {
			require.NoError(t, os.WriteFile(path, append(frame(first), damaged...), 0o600))
			require.NoError(t, s.CopyBills(sales.Copies{Bills: [][]byte{last}}))
			require.Equal(t, [][]byte{first, last}, s.BillCopies())
		}
	}
}

func issue(d *device.Device, first, count int) error {
	return d.Edit(func(t *sales.Table) {
		for i := first; i < first+count; i++ {
			t.Issue(fmt.Sprint("order-", i), sales.NewRef(t.Device, t.Heard, uint32(i)<<2, "AAA"), 9_00)
		}
	})
}

func TestTheCopiesOfBillsMoveWithTheDeviceAndNoBillIsMadeWithoutOne(t *testing.T) {
	from, to := t.TempDir(), t.TempDir()
	m, d := newMarket(t, Open(from))
	require.NoError(t, issue(d, 0, 3))
	require.NoError(t, Move(from, to, m.config))
	require.NoError(t, os.Remove(filepath.Join(to, TableName)))
	d = fixture.Must(device.Open(Open(to), m.config))
	unpaid := func(t *sales.Table) int { list, _ := t.UnpaidBills(nil, 10); return len(list) }
	require.Equal(t, 3, fixture.Must(device.FromTable(d, unpaid)))

	require.NoError(t, os.Remove(filepath.Join(to, BillsName)))
	require.NoError(t, os.Mkdir(filepath.Join(to, BillsName), 0o700))
	require.Error(t, issue(d, 3, 1))
	require.Equal(t, 3, fixture.Must(device.FromTable(d, unpaid)))
}

func BenchmarkRestoringAYearOfBills(b *testing.B) {
	dir := b.TempDir()
	m, d := newMarket(b, Open(dir))
	for day := range 365 {
		require.NoError(b, issue(d, day*1000, 1000))
	}
	for b.Loop() {
		require.NoError(b, os.Remove(filepath.Join(dir, TableName)))
		d := fixture.Must(device.Open(Open(dir), m.config))
		require.NotNil(b, fixture.Must(device.FromTable(d, func(t *sales.Table) *sales.Issued { return t.Issued("order-7") })))
	}
}
