package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAPartThatWasAddedUpFromTheStatementIsNoNewPayment(t *testing.T) {
	w := newBackedUp(t)
	shop, payer := w.open(0), w.open(500_00)
	ref := fixture.Must(ReadRequest(payer.Device, fixture.Must(shop.Invoice(50_00)))).Ref
	pay := func(amount protocol.Amount) string {
		return fixture.Must(payer.Pay(device.Bill{To: shop.number(), Amount: amount, Ref: ref})).Receipt
	}
	take := func(receipt string) Received { return fixture.Must(Receive(shop.Device, shop.history, receipt, "", 0)) }
	large, small := pay(49_99), pay(1)
	require.NoError(t, payer.refresh())
	require.NoError(t, shop.refresh())

	closing := take(small)
	require.NoError(t, closing.Doubt())
	require.Zero(t, closing.Bill.Due)
	require.False(t, closing.Surplus())
	fixture.WantCode(t, take(large).Doubt(), device.WrongTill)
	require.True(t, take(pay(1)).Surplus())
}
