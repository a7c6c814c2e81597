package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	accounts "ferrowmere.coop/tallyline/member"
)

func TestAPartFromADeviceThatGotALostOnesNumberIsNotTakenForCounted(t *testing.T) {
	w := newBackedUp(t)
	shop, survivor := w.open(100_00), w.open(100_00)
	w.taken.Store(true)
	part := device.Bill{To: shop.number(), Amount: 20_00, Ref: withTill("A", shop.Identity().Device) + "/50.00"}
	gone := w.open(100_00)
	fixture.Must(gone.Pay(part))
	counted := fixture.Must(survivor.Pay(part)).Receipt
	for _, d := range []keptDevice{gone, survivor, shop} {
		require.NoError(t, d.refresh())
	}
	sum := fixture.Must(accounts.Account{Device: shop.Device}.Notice(accounts.Request{Reference: part.Ref}))
	require.Len(t, sum.Payments, 2)
	require.False(t, sum.Counted)

	w.acceptLoss()
	heir := w.open(100_00)
	require.Equal(t, gone.Identity().Device, heir.Identity().Device)
	require.NoError(t, shop.refresh())
	require.Zero(t, fixture.Must(shop.Receive(fixture.Must(heir.Pay(part)).Receipt)).Why)
	require.Equal(t, device.WrongTill, fixture.Must(shop.Receive(counted)).Why)
}
