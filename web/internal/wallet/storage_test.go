package wallet

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/ordered/orderedtest"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// The sales were confirmed in blocks that are lost, so this ledger has none of them.
func TestAfterALossABusyWalletHandsInItsOldSales(t *testing.T) {
	n := newTown(t)
	stall, early, regular := n.member(), n.member(), n.member()
	regular.carry("100")
	first := stall.take(early.pay(stall.ask("4"), 0), nil)
	n.Pass(time.Second)
	for range 400 {
		fixture.Must(regular.device.Spend(device.Bill{To: regular.Wallet.account(), Amount: 1, Ref: strings.Repeat("x", protocol.MaxRefBytes)}))
	}
	for range 20 {
		stall.take(fixture.Must(regular.device.Pay(device.Bill{To: stall.Wallet.account(), Amount: 1})).Receipt, nil)
	}
	answers := sales.Answers{Stamp: stall.device.Roster().Stamp(n.Height() + 100), At: protocol.TimeOf(n.Now())}
	for _, q := range fixture.Must(stall.device.Unsettled()) {
		q.Facts = sales.Facts{Confirmed: true, Paid: true, PaidBy: q.From}
		answers.Questions = append(answers.Questions, &q)
	}
	_, settled, err := stall.device.Settle(answers)
	require.NoError(t, err)
	require.Len(t, settled, 21)

	next := n.Roster().Committee().Next()
	next.Nodes = fixture.Committee(next.Epoch, 7).Nodes
	n.Order(protocol.Action{Kind: protocol.Recover, Committee: next, Archives: []int{0, 1, 2, 3, 4, 5, 6}})
	n.Pass(0)
	stall = stall.backup()
	fixture.Must(stall.Sync(t.Context(), SyncWish{HandIn: true}))
	require.Equal(t, device.Confirmed, fixture.Must(stall.Payment(t.Context(), Lookup{first.ID})).Status)
	require.EqualValues(t, 4_20, stall.funds().Balance)
}

func TestAnOpenBillKeepsItsNoteLongAfterItsReceiptHasLapsed(t *testing.T) {
	n := newTown(t)
	stall, payer := n.member(), n.member()
	request := fixture.Must(stall.Request(t.Context(), Asking{Amount: "5", Note: "Rye"}))
	first := stall.take(payer.pay(&request, 2_00), &request)
	payer.sync()
	stall.sync()
	for i := range 1000 {
		fixture.Must(stall.Request(t.Context(), Asking{Amount: "1", Note: fmt.Sprint("Bun ", i)}))
	}
	n.Pass(30 * day)
	payer.carry("100")
	stall.sync()
	for range 5 { // which push the sale into an older page
		for range client.NewestLines / 2 {
			fixture.Must(payer.device.Spend(device.Bill{To: stall.Wallet.account(), Amount: 1}))
		}
		payer.sync()
		stall.sync()
	}

	stall = stall.backup()
	for name, list := range stall.lists {
		require.Less(t, len(list.Bytes()), 150_000, name)
	}
	require.Empty(t, fixture.Must(stall.device.Receipts()))
	found := fixture.Must(stall.Search(t.Context(), member.Search{Text: "rye", Limit: 10})).Payments
	require.Len(t, found, 1)
	require.Equal(t, []any{first.ID, "Rye", protocol.Amount(3_00)}, []any{found[0].ID, found[0].Note, found[0].Owed})
	next := stall.take(payer.pay(&first.Parts.Next, 1_00), &first.Parts.Next).Parts
	require.Equal(t, sales.Tally{Asked: 5_00, Paid: 3_00, Parts: 2, Due: 2_00}, next.Tally)
	require.Contains(t, next.Next.Text, "Rye")
}

func TestAWalletThatHasLostBothCopiesOfAPageSaysSoAndGoesOnButCallsNoOldReceiptGood(t *testing.T) {
	for lost, pages := uint64(0), uint64(1); lost < pages; lost++ {
		n, ctx := newTown(t), t.Context()
		stall, payer := n.member(), n.member()
		payer.payOften(stall, 500)
		payer.sync()
		stall.syncWhole()
		taken := payer.pay(stall.ask("1"), 0)
		stall.take(taken, nil)
		stored := new(orderedtest.Pages)
		require.NoError(t, ordered.TwinIn(stored).Update(ordered.CopyOf(stall.config.Rows)))
		numbers := fixture.Must(stored.Numbers())[1:] // of one copy, and then of the other
		pages = uint64(len(numbers) / 2)
		stored.Stored[numbers[lost]], stored.Stored[numbers[pages+lost]] = []byte{}, []byte{}
		stall.lists[deviceList].Rows = ordered.TwinIn(stored)
		stall = n.open(stall.lists)

		again, _ := stall.Receive(ctx, Receiving{Text: taken})
		require.NotEqual(t, member.Good, again.Outcome, lost)
		if lost <= 1 { // other pages are missed only once they are needed
			require.Equal(t, []device.Notice{{Kind: device.ListUnreadable}}, stall.view().Notices)
		}
		everyPayment(stall.Wallet)
		stall.pay(payer.ask("2"), 0)
		payer.sync()
		stall.sync()
		require.EqualValues(t, 5_00+1_00-2_00, stall.syncWhole().Balance, lost)
		require.Equal(t, 502, len(everyPayment(stall.Wallet)), lost)
		payer.sync()
		require.Equal(t, member.Good, stall.take(payer.pay(stall.ask("1"), 0), nil).Outcome, lost)
	}
}
