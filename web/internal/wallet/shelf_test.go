package wallet

import (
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
		fixture.Must(stall.device.Settle(protocol.TimeOf(n.Now()), sales))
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
