package wallet

import (
	"testing"

	"github.com/stretchr/testify/require"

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

func TestARefundPaysNoRequest(t *testing.T) {
	n := newTown(t)
	stall, supplier := n.member(), n.member()
	bought := supplier.take(stall.pay(supplier.ask("8"), 0), nil)
	request := stall.ask("8")
	draft := fixture.Must(supplier.DraftRefund(t.Context(), Refunding{bought.ID, "8"}))
	draft.Reference = supplier.scan(request).Reference
	got := stall.take(fixture.Must(supplier.device.Pay(draft.bill())).Receipt, request)
	require.True(t, got.Refund && got.Unasked)
	require.Empty(t, fixture.Must(stall.Payment(t.Context(), Lookup{got.ID})).Request, "the till would notice it as the request's payment")
	require.EqualValues(t, 8_00, fixture.Must(stall.device.Collect(request.Reference, 8_00)).Due)
}
