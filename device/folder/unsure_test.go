package folder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestAPaymentThatFailsIsNotMadeOrElseSaysThatItMayBe(t *testing.T) {
	name, made := device.Name{Text: "eggs"}, 0
	for changes := 0; ; changes++ {
		disk := newFakeDisk()
		m, d := newMarket(t, disk.open())
		disk.changesLeft = changes
		_, err := d.Pay(device.Bill{To: m.shop, Amount: 1, Name: name})
		if err == nil {
			break
		}
		disk.changesLeft = -1
		saved := fixture.Must(d.Status()).Saved == 1
		_, named, unread := d.PaidAs(name)
		require.Equal(t, []any{saved, nil}, []any{named, unread})
		if saved {
			made++
			fixture.WantCode(t, err, MaybeSaved)
		}
	}
	require.NotZero(t, made)
}
