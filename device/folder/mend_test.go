package folder

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestATillKeepsItsReceiptsThoughTheHeadOfEveryPageOfItsTableIsDamaged(t *testing.T) {
	c, dir := ledgertest.New(t), t.TempDir()
	open := func(home device.Home) *device.Device {
		id := device.Identity{Key: ledgertest.NewKey()}
		id.Account, id.Device = c.Open(1000, id.Key)
		d := fixture.Must(device.Create(home, device.Config{Roster: c.Founding, Now: c.Now}, id))
		fixture.Must(d.Adopt(c.Confirm(fixture.Must(d.Ask(1000)).Command)))
		return d
	}
	till, payer := open(Open(dir)), open(new(device.Memory))
	for range 12 {
		fixture.Must(till.Receive(fixture.Must(payer.Pay(device.Bill{To: till.Identity().Account, Amount: 1})).Receipt))
	}
	path := filepath.Join(dir, TableName)
	table := fixture.Must(os.ReadFile(path))
	for page := 0; page < len(table); page += os.Getpagesize() {
		table[page] ^= 0xff
	}
	require.NoError(t, os.WriteFile(path, table, 0o600))

	questions := fixture.Must(till.Unsettled())
	require.Len(t, questions, 12)
	for _, q := range questions {
		require.NotEmpty(t, fixture.Must(till.HandIn(q)))
	}
	require.Contains(t, fixture.Must(till.Notices()), device.Notice{Kind: device.ListUnreadable})
}
