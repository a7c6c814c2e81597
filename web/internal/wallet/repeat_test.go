package wallet

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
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

func TestATabIsAskedAboutAPaymentThatAnotherHasMadeSinceItsDraft(t *testing.T) {
	n := newTown(t)
	ada, shop := n.member(), n.member()
	draft := fixture.Must(ada.Draft(t.Context(), Typed{Account: shop.Wallet.account().String(), Amount: "5"}))
	pay := func(tab string) protocol.Code {
		draft.Attempt = tab
		return protocol.CodeOf(errOf(ada.Pay(t.Context(), draft)))
	}
	require.Equal(t, []protocol.Code{protocol.OK, protocol.OK, device.SeemsRepeated}, []protocol.Code{pay("one"), pay("one"), pay("two")})
	require.Len(t, ada.view().Payments, 1)
	draft.Repeats = fixture.Must(ada.Repeats(t.Context(), draft))
	require.Equal(t, protocol.OK, pay("two"))
	require.Equal(t, device.SeemsRepeated, pay("three"))
}

func TestAStandingOrderThatWouldPayAPeriodAgainIsAddedOnlyOnceTheMemberHasBeenAsked(t *testing.T) {
	n := newTown(t)
	sheet, mill := n.account(), n.member()
	ada := n.join(sheet)
	rent := func(name string, days int) Ordering {
		draft := Draft{Account: mill.Wallet.account(), Amount: 6_00, Note: "rent", Attempt: name}
		return Ordering{Draft: draft, Every: "week", First: n.Now().Local().AddDate(0, 0, days).Format(time.DateOnly)}
	}
	add := func(p *phone, o Ordering) protocol.Code { return protocol.CodeOf(errOf(p.AddStanding(t.Context(), o))) }
	require.Equal(t, protocol.OK, add(ada, rent("first", 0)))
	require.Equal(t, AskAgain, add(ada, rent("another tab's", 0)))
	n.Pass(time.Minute)
	require.Len(t, ada.sync().Payments, 1)
	fixture.Must(ada.CancelStanding(t.Context(), Lookup{"first"}))
	n.Pass(2 * day)
	ada.sync()
	raised := rent("raised", 0)
	raised.Draft.Amount++
	require.Equal(t, AskAgain, add(ada, raised))
	require.Equal(t, protocol.OK, add(ada, rent("next week's", 5)))

	replacement, again := n.join(sheet, ada), rent("again", 0)
	require.Equal(t, AskAgain, add(replacement, again))
	again.Despite = fixture.Must(replacement.CheckStanding(t.Context(), again))
	require.Equal(t, protocol.OK, add(replacement, again))
}

func TestOfEqualStandingOrdersThatAreAddedAtOnceAllButOneAreAskedAbout(t *testing.T) {
	n := newTown(t)
	ada, mill := n.member(), n.member().Wallet.account()
	var codes [8]protocol.Code
	var tabs sync.WaitGroup
	for i := range codes {
		tabs.Go(func() {
			codes[i] = protocol.CodeOf(errOf(ada.AddStanding(t.Context(), Ordering{Draft: Draft{Account: mill, Amount: 1_00, Attempt: fmt.Sprint(i)}, Every: "week"})))
		})
	}
	tabs.Wait()
	require.ElementsMatch(t, append(slices.Repeat([]protocol.Code{AskAgain}, 7), protocol.OK), codes)
}
