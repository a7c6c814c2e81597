package member_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
)

// BenchmarkASaleInAFolder times a bill, its receipt, and telling the seller. No receipt settles, which is when they take most room.
func BenchmarkASaleInAFolder(b *testing.B) {
	c, dir := ledgertest.New(b), b.TempDir()
	create := func(home device.Home) member.Account {
		id := device.Identity{Key: ledgertest.NewKey()}
		id.Account, id.Device = c.Open(1000_00, id.Key)
		d := fixture.Must(device.Create(home, device.Config{Roster: c.Founding, Now: c.Now}, id))
		fixture.Must(d.Adopt(c.Confirm(fixture.Must(d.Ask(1000)).Command)))
		return member.Account{Device: d}
	}
	till, payer, sold := create(folder.Open(dir)), member.Account{}, 0
	for ; b.Loop(); sold++ {
		bill := fixture.Must(till.Issue(fmt.Sprint("order-", sold), 1, ""))
		if b.StopTimer(); sold%10 == 0 {
			payer = create(new(device.Memory))
		}
		paid := fixture.Must(payer.Pay(b.Context(), nil, device.Name{Text: bill.ID}, fixture.Must(payer.Read(bill.Request))))
		b.StartTimer()
		require.NoError(b, till.Told(fixture.Must(till.Receive(fixture.Must(device.ParseReceipt(paid.Receipt)), sales.Counter{})).Ticket))
	}
	var size int64
	for _, file := range fixture.Must(os.ReadDir(dir)) {
		size += fixture.Must(file.Info()).Size()
	}
	b.ReportMetric(float64(size)/float64(sold), "stored-B/sale")
}
