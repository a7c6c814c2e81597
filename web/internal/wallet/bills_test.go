package wallet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestALinkOpensAtItsAmountMonthsLaterAndWarnsIfAnotherDeviceMayHavePaid(t *testing.T) {
	n := newTown(t)
	shop := n.member()
	ada, spare := n.household()
	id := fixture.Must(shop.SendRequest(t.Context(), *shop.ask("9"))).ID
	link := &Request{Text: fixture.Must(shop.Bill(t.Context(), BillAt{id, "https://wallet.example/"})).Link}
	n.Pass(90 * day)
	spare.sync()
	ada.use(noSignal)
	for _, unheard := range []bool{true, false} {
		draft := ada.scan(link)
		require.Equal(t, []any{protocol.Amount(9_00), unheard}, []any{draft.Amount, draft.Unheard})
		ada.use(nil)
	}
	ada.sync()
	ada.pay(link, 0)
	ada.sync()
	require.Equal(t, protocol.Amount(9_00), spare.scan(link).Earlier)
	require.Len(t, fixture.Must(shop.UnpaidBills(t.Context(), After{})).Bills, 1)
	shop.sync()
	require.Empty(t, fixture.Must(shop.UnpaidBills(t.Context(), After{})).Bills)
}
