package wallet

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// The sales were confirmed in blocks that are lost, so this ledger has none of them.
func TestAfterALossABusyWalletHandsInItsOldSalesOrSaysThatTheyNeedTheirPayers(t *testing.T) {
	for _, damaged := range []bool{false, true} {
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
		sales := fixture.Must(stall.device.Receipts())
		for i := range sales {
			sales[i].Progress = device.Confirmed
		}
		fixture.Must(stall.device.Settle(stall.device.Roster().Epoch(), protocol.TimeOf(n.Now()), sales))
		if require.Contains(t, stall.lists, "shelf-hand-ins-1"); damaged {
			delete(stall.lists, "shelf-hand-ins-1")
		}

		next := n.Roster().Committee().Next()
		next.Nodes = fixture.Committee(next.Epoch, 7).Nodes
		n.Order(protocol.Action{Kind: protocol.Recover, Committee: next, Archives: []int{0, 1, 2, 3, 4, 5, 6}})
		n.Pass(0)
		stall = stall.backup()
		fixture.Must(stall.Sync(t.Context(), SyncWish{HandIn: true}))
		if p := fixture.Must(stall.Payment(t.Context(), Lookup{first.ID})); damaged {
			require.Equal(t, []any{device.Pending, PayerMustSync}, []any{p.Status, p.Reason})
			require.EqualValues(t, 20, stall.funds().Balance)
		} else {
			require.Equal(t, device.Confirmed, p.Status)
			require.EqualValues(t, 4_20, stall.funds().Balance)
		}
	}
}

func TestAWalletKeepsEveryNoteButNotInOneList(t *testing.T) {
	n := newTown(t)
	stall, payer := n.member(), n.member()
	request := fixture.Must(stall.Request(t.Context(), Asking{Amount: "5", Note: "Rye"}))
	first := stall.take(payer.pay(&request, 2_00), &request)
	payer.sync()
	stall.sync()
	for i := range 100 { // as large as thousands of notes
		require.NoError(t, stall.keepNote(fmt.Sprint("till-9-", i), strings.Repeat("x", 4000)))
	}
	n.Pass(30 * day)
	payer.carry("100")
	stall.sync()
	for range 5 { // which push the sale into an older page
		for range recent / 2 {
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
	found := fixture.Must(stall.Search(t.Context(), Search{"rye", 10})).Payments
	require.Len(t, found, 1)
	require.Equal(t, []any{first.ID, "Rye", protocol.Amount(3_00)}, []any{found[0].ID, found[0].Note, found[0].Owed})
	next := stall.take(payer.pay(&first.Parts.Next, 1_00), &first.Parts.Next).Parts
	require.Equal(t, device.Tally{Asked: 5_00, Paid: 3_00, Parts: 2, Due: 2_00}, next.Tally)
	require.Contains(t, next.Next.Text, "Rye")
}

func TestAWalletWhoseNotesOrDatesAreDamagedSaysSoAndGoesOn(t *testing.T) {
	for _, name := range []string{"notes", "dates"} {
		n := newTown(t)
		stall, payer := n.member(), n.member()
		sell := func() {
			request := fixture.Must(stall.Request(t.Context(), Asking{Amount: "5", Note: "Rye"}))
			require.Empty(t, stall.take(payer.pay(&request, 0), &request).Pending)
		}
		sell()
		for _, p := range []*phone{stall, payer} {
			require.NoError(t, p.lists[name].Replace([]byte{0}))
		}
		stall, payer = stall.backup(), payer.backup()
		view := stall.view()
		require.Len(t, view.Payments, 1)
		require.Equal(t, []device.Notice{{Kind: device.ListUnreadable}}, view.Notices)
		fixture.Must(stall.Seen(t.Context(), view.Shown))
		sell()
		payer.sync()
		view = stall.sync()
		require.EqualValues(t, 10_00, view.Balance)
		require.Empty(t, view.Notices)
	}
}
