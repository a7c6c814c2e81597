package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestADeviceIsNeitherMadeNorOpenedWithNoHistory(t *testing.T) {
	n := newNetwork(t)
	m, config := n.newMember(100_00), device.Config{Roster: n.Founding}
	require.ErrorContains(t, errOf(device.Open(m.memory.Clone(), config)), "no History")
	require.ErrorContains(t, errOf(device.Create(new(device.Memory), config, m.Identity())), "no History")
}

func TestADeviceWithTheLeastConfigHearsOfABounceAndPaysARequestOnce(t *testing.T) {
	n := newNetwork(t)
	phone, shop := n.openCounters(100_00, 1)[0], n.newMember(0)
	phone.Device = fixture.Must(device.Open(phone.memory.Clone(), device.Config{Roster: n.Founding, Now: n.Now, History: phone.history}))
	bill := fixture.Must(ReadRequest(phone.Device, fixture.Must(Invoice(shop.Device, 1_00, false)))).Bill
	fixture.Must(phone.Pay(bill))
	fixture.Must(phone.Pay(device.Bill{To: shop.account() + 500, Amount: 1_00}))
	phone.visit()
	phone.visit()

	notices := fixture.Must(phone.Notices())
	require.Len(t, notices, 1)
	require.Equal(t, device.Bounced, notices[0].Why)
	fixture.WantCode(t, errOf(phone.Pay(bill)), device.AlreadyPaid)
}
