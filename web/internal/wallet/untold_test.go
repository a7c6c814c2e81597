package wallet

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

func TestASaleThatWasCountedUnseenGetsOneVerdictWithAWarning(t *testing.T) {
	for _, seen := range []bool{false, true} {
		n, ctx := newTown(t), t.Context()
		stall, pat := n.member(), n.member()
		bill := stall.ask("8")
		receipt := pat.pay(bill, 0)
		pat.sync()
		stall.sync()
		fixture.Must(stall.Counted(ctx, *bill))
		if seen {
			fixture.Must(stall.ToldCounted(ctx, *bill))
		}
		stall = n.open(stall.lists)
		got := stall.take(receipt, nil)
		require.Equal(t, map[bool]member.Outcome{false: member.Good, true: member.NotNew}[seen], got.Outcome)
		require.Equal(t, !seen, got.Again)
		fixture.WantCode(t, errOf(stall.Receive(ctx, Receiving{Text: receipt})), device.AlreadyReceived)
	}
}

func TestAPartInASumThatNobodySawIsNotCalledCounted(t *testing.T) {
	for _, seen := range []bool{false, true} {
		n, ctx := newTown(t), t.Context()
		stall, pat := n.member(), n.member()
		bill := stall.ask("8")
		first := pat.pay(bill, 5_00)
		pat.sync()
		stall.sync()
		sum := fixture.Must(stall.Receive(ctx, Receiving{Text: n.member().pay(bill, 3_00), Request: bill}))
		if seen {
			fixture.Must(stall.Told(ctx, sum.Ticket))
		}
		got := stall.take(first, nil)
		require.Equal(t, seen, got.Outcome == member.NotNew)
		require.Equal(t, !seen, got.Again)
	}
}

func TestAReceiptsPrefixIsReadInAnyCapitals(t *testing.T) {
	n := newTown(t)
	stall, pat := n.member(), n.member()
	for _, prefix := range []string{"Tally1:", "TALLY1:"} {
		receipt := strings.Replace(pat.pay(stall.ask("1"), 0), device.ReceiptPrefix, prefix, 1)
		require.Equal(t, member.Good, stall.take(receipt, nil).Outcome)
		require.NotNil(t, device.SpendIn(receipt))
	}
}

func TestANoteThatWouldNameATillIsRefusedAsItIsTyped(t *testing.T) {
	n := newTown(t)
	stall, pat := n.member(), n.member()
	typed := Typed{Account: stall.Wallet.account().String(), Amount: "1", Note: "till-9-float"}
	fixture.WantCode(t, errOf(pat.Draft(t.Context(), typed)), protocol.Malformed)
}
