package wallet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

func TestTheReceiptOfASaleThatWasNoticedOrRefundedIsNoNewPayment(t *testing.T) {
	n := newTown(t)
	stall, ada := n.member(), n.member()
	request := stall.ask("40")
	noticed, refunded := ada.pay(request, 0), ada.pay(stall.ask("5"), 0)
	ada.sync()
	stall.refund(stall.sync().Payments[0].ID, "5")
	stall.notice(request)
	for _, receipt := range []string{noticed, refunded} {
		require.Equal(t, member.NotNew, stall.take(receipt, nil).Outcome)
	}
}

func TestAReceiptIsHeldToThePriceOfItsPrintedCode(t *testing.T) {
	n := newTown(t)
	stall, ada := n.member(), n.member()
	hamper := new(fixture.Must(stall.Request(t.Context(), Asking{Amount: "60", Note: "Hamper", Standing: true})))
	short := stall.take(ada.pay(hamper, 6_00), nil)
	require.Equal(t, []any{member.Unasked, protocol.Amount(60_00)}, []any{short.Outcome, short.Price})
	require.Equal(t, member.Good, stall.take(ada.pay(hamper, 0), nil).Outcome)
}

func TestOfTwoTabsThatScanTheHalvesOfABillOnlyOneCallsItPaid(t *testing.T) {
	for step, reached := 1, true; reached; step++ {
		n := newTown(t)
		stall := n.member()
		bill := stall.ask("8")
		mine, theirs := n.member().pay(bill, 4_00), n.member().pay(bill, 4_00)
		var outcomes []member.Outcome
		left, config := -1, stall.config
		config.Storage = func(name string) device.Storage {
			return interrupted{stall.config.Storage(name), func() {
				if left--; left == 0 {
					outcomes = append(outcomes, stall.take(theirs, bill).Outcome)
				}
			}}
		}
		tab := fixture.Must(Open(config))
		left = step
		own := fixture.Must(tab.Receive(t.Context(), Receiving{Text: mine, Request: bill})).Outcome
		if reached = left <= 0; reached {
			require.ElementsMatch(t, []member.Outcome{member.Partial, member.Good}, append(outcomes, own), "at step %d", step)
		}
	}
}

func (p *phone) review(shown Received, r *Request) *Received {
	return fixture.Must(p.Review(p.t.Context(), Reviewing{shown, r}))
}

func TestAReceiptThatCouldNotBeCheckedTurnsGoodOnlyIfItAnswersTheRequestOnTheScreen(t *testing.T) {
	n := newTown(t)
	stall, ada := n.member(), n.member()
	request := stall.ask("8")
	receipt := ada.pay(request, 0)
	n.Pass(15 * day)
	stall.sync()
	shown := stall.take(receipt, request)
	require.Equal(t, sales.Unchecked, shown.Doubt)
	require.Nil(t, stall.review(shown, request))
	fixture.Must(stall.Sync(t.Context(), SyncWish{HandIn: true}))
	require.Nil(t, stall.review(shown, nil))
	require.Nil(t, stall.review(shown, stall.ask("8")))
	now := stall.review(shown, request)
	require.True(t, now.Outcome == member.Good && now.Confirmed)
	require.Nil(t, stall.review(*now, request))
}

func TestAGoodVerdictIsTakenBackWhenItsReceiptIsRefused(t *testing.T) {
	n := newTown(t)
	stall, mallory := n.member(), n.member()
	shown := stall.take(mallory.backup().pay(stall.ask("8"), 0), nil)
	require.Nil(t, stall.review(shown, nil))
	mallory.pay(n.member().ask("1"), 0)
	mallory.sync()
	for range 3 {
		fixture.Must(stall.Sync(t.Context(), SyncWish{HandIn: true}))
	}
	require.Equal(t, member.NotPaid, stall.review(shown, nil).Outcome)
}

func TestAVerdictThatStandsCountsNoPartThatItDoesNotShow(t *testing.T) {
	n := newTown(t)
	stall, ada, bob := n.member(), n.member(), n.member()
	request := stall.ask("8")
	shown, rest := stall.take(ada.pay(request, 3_00), request), bob.pay(request, 5_00)
	bob.sync()
	stall.sync()
	require.Nil(t, stall.review(shown, request))
	require.Equal(t, member.Good, stall.take(rest, request).Outcome)
}
