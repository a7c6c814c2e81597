package folder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestAPaymentThatFailsIsNotMadeOrElseSaysThatItMayBe(t *testing.T) {
	ticket, made := device.Ticket{1}, 0
	for changes := 0; ; changes++ {
		disk := newFakeDisk()
		m, d := newMarket(t, disk.open())
		disk.changesLeft = changes
		_, err := d.Pay(device.Bill{To: m.shop, Amount: 1, Ticket: ticket})
		if err == nil {
			break
		}
		disk.changesLeft = -1
		saved := fixture.Must(d.Status()).Saved == 1
		require.Equal(t, saved, fixture.Must(d.Untold(ticket)) != nil)
		if saved {
			made++
			fixture.WantCode(t, err, MaybeSaved)
		}
	}
	require.NotZero(t, made)
}
