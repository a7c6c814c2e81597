package wallet

import (
	"testing"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestAWalletThatKnowsOfARefundDoesNotPayItAgain(t *testing.T) {
	n, ctx := newTown(t), t.Context()
	till, spare := n.household()
	request := till.ask("8")
	sale := Refunding{ID: till.take(n.member().pay(request, 0), request).ID, Amount: "8"}
	till.sync()
	onScreen := fixture.Must(till.DraftRefund(ctx, sale))

	spare.sync()
	fixture.WantCode(t, errOf(spare.DraftRefund(ctx, sale)), device.NotItsRefund)
	fixture.WantCode(t, errOf(spare.Pay(ctx, onScreen)), device.NotItsRefund)

	fixture.Must(till.Pay(ctx, fixture.Must(till.DraftRefund(ctx, sale))))
	for range 2 {
		fixture.WantCode(t, errOf(till.DraftRefund(ctx, sale)), device.OverRefund)
		fixture.WantCode(t, errOf(till.Pay(ctx, onScreen)), device.OverRefund)
		till.sync()
	}
}
