package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// The ledger does not refuse such a parcel, so only the numbers in its reply show that the later sync was lost.
func TestADeviceGoesOnAfterTheReplyToAParcelFromBeforeALoss(t *testing.T) {
	for _, lostSpend := range []bool{false, true} {
		w := newBackedUp(t)
		phone, shop := w.open(1000), w.open(0)
		w.taken.Store(true)
		parcel := fixture.Must(Pack(phone.Device, ""))
		if lostSpend {
			fixture.Must(phone.Pay(device.Bill{To: shop.number(), Amount: 10}))
		}
		require.NoError(t, phone.refresh())
		w.acceptLoss()
		n := newNetwork(t)
		n.Committee = w.live
		x := fixture.Must(Open(phone.Device, n.carry(parcel)[0]))
		require.Greater(t, x.Synced.Remaining, x.Synced.Unreleased)
		fixture.Must(phone.Pay(device.Bill{To: shop.number(), Amount: 7}))
		require.NoError(t, phone.refresh())
		require.EqualValues(t, map[bool]int{false: 7, true: 17}[lostSpend], shop.balance())
	}
}

// The device has dropped entries that the reply lacks. Their payee may have handed them in again since, so the reply proves nothing.
func TestALateReplyDoesNotStrandADevice(t *testing.T) {
	w := newBackedUp(t)
	phone, shop := w.open(1000), w.open(0)
	light := w.config()
	light.Light = true // so that it need not record a payment before it drops it
	phone.Device = fixture.Must(device.Open(phone.memory.Clone(), light))
	w.taken.Store(true)
	parcel := fixture.Must(Pack(phone.Device, ""))
	for range 4 {
		for range 110 {
			fixture.Must(phone.Pay(device.Bill{To: shop.number(), Amount: 1}))
		}
		require.NoError(t, phone.refresh())
		w.live.Pass(2 * time.Minute)
	}
	w.acceptLoss()
	n := newNetwork(t)
	n.Committee = w.live
	_, err := Open(phone.Device, n.carry(parcel)[0])
	require.ErrorIs(t, err, device.ErrOvertaken)
	_, err = phone.Pay(device.Bill{To: shop.number(), Amount: 1})
	require.NoError(t, err)
}
