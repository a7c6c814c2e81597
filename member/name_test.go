package member_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestTheReceiptsThatADeviceKeepsTakeNoneOfItsMembersNames(t *testing.T) {
	w := newWorld(t)
	w.household()
	phone, taxi := w.phones["phone"], device.Bill{To: w.accounts["shop"], Amount: 1_00}
	first := fixture.Must(phone.Device.Pay(device.Bill{To: taxi.To, Amount: taxi.Amount, Name: device.Name{Text: "receipt 2"}}))
	require.Empty(t, w.plays("phone pays q online named once", "phone releases once"))
	taxi.Name.Text = "receipt 2"
	require.Equal(t, first.Seq, fixture.Must(phone.Device.Pay(taxi)).Seq)
	require.NotEmpty(t, phone.Device.LastReceipt(2))

	// An earlier release kept a receipt under this name.
	fixture.Must(phone.Device.Pay(device.Bill{To: taxi.To, Amount: 2_00, Name: device.Name{Text: "receipt 3", Brief: true}}))
	taxi.Name.Text = "receipt 3"
	require.Zero(t, fixture.Must(phone.Device.Pay(taxi)).Repeated)
	require.NotZero(t, fixture.Must(phone.Device.Pay(taxi)).Repeated)
}
