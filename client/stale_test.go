package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// showOld has three nodes show an old certificate at once: two that are cut off from their peers and one liar, or one
// and two liars. The other four are honest and up to date, and answer within a second.
func (n *network) showOld(old protocol.Certificate) {
	n.set(manner{delay: 800 * time.Millisecond}, all...)
	n.set(manner{status: &old}, 0, 1, 2)
}

func TestACutOffNodeAndTwoLiarsCannotHideAConfirmedPayment(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, shop := n.newMember(1000), n.newMember(0)
		old := n.Latest()
		fixture.Must(shop.Receive(payer.pay(shop, 10)))
		require.Len(t, shop.settle(true).Paid, 1)
		n.showOld(old)
		stale := 0
		for range 20 {
			if fixture.Must(n.client().Reader(shop.Identity().Key).Account(n.soon(), shop.account())).Balance != 10 {
				stale++
			}
		}
		require.Zero(t, stale, "so many of 20 reads lack the payment")
	})
}

func TestAnOldAnswerLeavesNoHoleInTheHistory(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		s := newStall(n)
		s.sell(50)
		old := n.Latest()
		s.sell(100)
		require.NoError(t, s.refresh(100))
		require.True(t, fixture.Must(s.Statement()).Lacks())

		n.set(dead, all...)
		n.set(manner{status: &old}, 0, 1, 2)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, _ = n.client().Fill(ctx, s.Device)
		n.set(manner{}, all...)
		s.catchUp()
		require.Equal(t, s.sales, len(s.lines()), "lines in a history that says it lacks none")
	})
}

func TestNodesThatAreDeadOrBusyDoNotHurryAReadOnToAnOldHeight(t *testing.T) {
	for _, other := range []manner{dead, refusing(protocol.Busy)} {
		simulate(t, func(t *testing.T, n *network) {
			old := n.Latest()
			n.newMember(0)
			n.showOld(old)
			n.set(other, 3)
			require.Greater(t, fixture.Must(n.client().Recent(n.soon())).Height, old.Outcome.Height)
		})
	}
}

func TestWhatADeviceHasReadItIsNeverShownTheLackOf(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, shop := n.newMember(1000), n.newMember(0)
		old := n.Latest()
		payer.pay(shop, 10)
		payer.sync()
		for _, err := range New(n.Founding, n, Options{}).ReaderOf(shop.Device).Statement(n.soon(), protocol.Query{Account: shop.account()}) {
			require.NoError(t, err)
		}
		n.set(dead, all...)
		n.set(manner{status: &old}, 0, 1, 2)
		if view, err := New(n.Founding, n, Options{}).ReaderOf(shop.backup().Device).Account(n.soon(), shop.account()); err == nil {
			require.EqualValues(t, 10, view.Balance)
		}
	})
}

func TestADeviceIsShownNothingOlderThanItHasSeenThoughOnlyOldNodesAreInReach(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, shop := n.newMember(1000), n.newMember(0)
		old := n.Latest()
		fixture.Must(shop.Receive(payer.pay(shop, 10)))
		require.Len(t, shop.settle(true).Paid, 1)
		payer.sync()
		n.set(dead, all...)
		n.set(manner{status: &old}, 0, 1, 2)
		for want, m := range map[protocol.Amount]member{10: shop, -10: payer} {
			if view, err := New(n.Founding, n, Options{}).ReaderOf(m.backup().Device).Account(n.soon(), m.account()); err == nil {
				require.Equal(t, want, view.Balance)
			}
		}
	})
}
