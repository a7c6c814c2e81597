package wallet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestTheWalletAsksBeforeItRepeatsAPaymentThatWasJustMade(t *testing.T) {
	n := newTown(t)
	shop, other := n.member(), n.member()
	ada, spare := n.household()
	typed := func(p, to *phone, amount string) *Repeat {
		return fixture.Must(p.Draft(t.Context(), Typed{Account: to.Wallet.account().String(), Amount: amount})).Repeats
	}
	require.Nil(t, typed(ada, shop, "5"))
	ada.pay(shop.ask("5"), 0)
	require.Equal(t, ada.view().Payments[0].ID, typed(ada, shop, "5").ID)
	require.NotNil(t, ada.scan(shop.ask("5")).Repeats, "a new request for the same sale")
	require.Nil(t, typed(ada, shop, "5.01"))
	require.Nil(t, typed(ada, other, "5"))

	ada.sync()
	spare.sync()
	shop.sync()
	require.NotNil(t, typed(spare, shop, "5"), "on another of the account's devices")
	require.Nil(t, typed(shop, ada, "5"), "the other way")

	halves := other.ask("8")
	require.Nil(t, ada.scan(&other.take(ada.pay(halves, 4_00), halves).Parts.Next).Repeats, "the second half of a bill")
	n.Pass(61 * time.Minute)
	require.Nil(t, typed(ada, shop, "5"))
}
