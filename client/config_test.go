package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestADeviceWithTheLeastConfigHearsOfABounceAndPaysARequestOnce(t *testing.T) {
	n := newNetwork(t)
	phone, shop := n.openCounters(100_00, 1)[0], n.newMember(0)
	phone.Device = fixture.Must(device.Open(phone.memory.Clone(), device.Config{Roster: n.Founding, Now: n.Now}))
	bill := fixture.Must(readRequest(phone.Device, fixture.Must(invoice(shop.Device, 1_00, false)))).Bill
	fixture.Must(phone.Pay(bill))
	fixture.Must(phone.Pay(device.Bill{To: shop.account() + 500, Amount: 1_00}))
	phone.visit()
	phone.visit()

	notices := fixture.Must(phone.Notices())
	require.Len(t, notices, 1)
	require.Equal(t, device.Bounced, notices[0].Why)
	fixture.WantCode(t, errOf(phone.Pay(bill)), device.AlreadyPaid)
}
