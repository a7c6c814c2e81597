package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestAPartFromADeviceThatGotALostOnesNumberIsNotTakenForCounted(t *testing.T) {
	w := newBackedUp(t)
	shop, survivor := w.open(100_00), w.open(100_00)
	w.taken.Store(true)
	part := device.Bill{To: shop.number(), Amount: 20_00, Ref: WithTill("A", shop.Identity().Device) + "/50.00"}
	gone := w.open(100_00)
	fixture.Must(gone.Pay(part))
	counted := fixture.Must(survivor.Pay(part)).Receipt
	for _, d := range []keptDevice{gone, survivor, shop} {
		require.NoError(t, d.refresh())
	}
	sum := fixture.Must(shop.Collect(part.Ref, 50_00))
	require.Len(t, sum.Unshown, 2)
	before, err := shop.Count(&sum)
	require.NoError(t, err)
	require.False(t, before)

	w.acceptLoss()
	heir := w.open(100_00)
	require.Equal(t, gone.Identity().Device, heir.Identity().Device)
	require.NoError(t, shop.refresh())
	require.Zero(t, fixture.Must(shop.Receive(fixture.Must(heir.Pay(part)).Receipt)).Why)
	require.Equal(t, device.WrongTill, fixture.Must(shop.Receive(counted)).Why)
}
