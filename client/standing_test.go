package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestTheBillOfAStandingRequestIsGoodAtTheTillThatPrintedIt(t *testing.T) {
	n := newNetwork(t)
	tills, customer := n.openCounters(0, 2), n.newMember(100_00)
	printed := fixture.Must(invoice(tills[1].Device, 2_00, true)) + "&message=Fare"
	for range 2 {
		receipt := fixture.Must(customer.Pay(fixture.Must(readRequest(customer.Device, printed)).Bill)).Receipt
		require.False(t, calledGood(tills[0].show(receipt)), "it is good at the other till")
		sale := tills[1].show(receipt)
		require.True(t, calledGood(sale))
		note, _ := sales.SplitTill(sale.Ref)
		require.Equal(t, "Fare", note)
	}
}
