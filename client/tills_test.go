package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAFormerMainDeviceThatHasSyncedCallsNoTypedPaymentGood(t *testing.T) {
	n := newNetwork(t)
	tills, customer := n.openCounters(100_00, 2), n.newMember(100_00)
	tills[1].rank(protocol.SetMain, 0)
	tills[1].visit()
	n.rush()
	require.True(t, tills[0].visit().Synced.Rush)
	receipt := customer.pay(tills[0].member, 40_00)
	require.False(t, calledGood(tills[0].show(receipt)) && calledGood(tills[1].show(receipt)), "both devices have synced, and both call it good")
}

func TestAReceiptIsGoodAtOneDeviceThoughTheMainOneChanges(t *testing.T) {
	t.Run("the old one has not heard", func(t *testing.T) {
		n := newNetwork(t)
		tills, customer := n.openCounters(100_00, 2), n.newMember(100_00)
		tills[1].rank(protocol.SetMain, 0)
		tills[1].visit()
		receipt := customer.pay(tills[0].member, 40_00)
		require.False(t, calledGood(tills[0].show(receipt)) && calledGood(tills[1].show(receipt)), "both call it good")
	})
	t.Run("a new phone is shown what the old one took and settled a week ago", func(t *testing.T) {
		n := newNetwork(t)
		old, customer := n.openCounters(100_00, 1)[0], n.newMember(100_00)
		receipt := customer.pay(old.member, 40_00)
		require.True(t, calledGood(old.show(receipt)))
		require.Len(t, old.visit().Settled.Paid, 1)
		n.Pass(7 * 24 * time.Hour)

		// This is `tallyline device add --replace`, which reads the account.
		fresh := n.addCounter(old.account(), old.Identity().Device)
		require.NoError(t, fresh.KeepAccount(n.Account(old.account())))
		require.False(t, calledGood(fresh.show(receipt)), "it is called good a second time")
	})
}

// A meeting holds each read until two have arrived.
type meeting struct {
	*network
	arrived *sync.WaitGroup
	once    *sync.Once
}

func (m meeting) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	m.once.Do(m.arrived.Done)
	m.arrived.Wait()
	return m.network.Read(ctx, node, query)
}

// docs/cli.md says that receipts_paid lists "what this sync settled", so a script may hand over goods or add up takings by it.
func TestTwoSyncsAtOnceReportAReceiptAsPaidOnce(t *testing.T) {
	n := newNetwork(t)
	shop, customer := n.newMember(0), n.newMember(100_00)
	fixture.Must(shop.Receive(customer.pay(shop, 40_00)))
	customer.sync()
	var arrived, syncs sync.WaitGroup
	var settled [2]Settled
	arrived.Add(len(settled))
	for i := range settled {
		c := New(n.Founding, meeting{n, &arrived, new(sync.Once)}, Options{})
		syncs.Go(func() { settled[i] = fixture.Must(c.Exchange(t.Context(), shop.Device, Plan{})).Settled })
	}
	syncs.Wait()
	require.Equal(t, 1, len(settled[0].Paid)+len(settled[1].Paid))
}

func TestTwoDevicesWithNoSignalDoNotBothPayOneBill(t *testing.T) {
	if knownbug.Shown(t, 419, "was paid twice") {
		return
	}
	n := newNetwork(t)
	phones, shop := n.openCounters(1000_00, 2), n.newMember(0)
	request, paid := fixture.Must(invoice(shop.Device, 1_00, false)), 0
	for _, phone := range phones {
		if errOf(phone.Pay(fixture.Must(readRequest(phone.Device, request)).Bill)) == nil {
			paid++
		}
	}
	if paid > 1 {
		t.Error("the bill was paid twice")
	}
}

func TestAStrangerCannotMakeAPaidBillOwed(t *testing.T) {
	for _, ending := range []string{"/900.00", "/900.00+", "/40.00+", "/40.01", "~z1xg0"} {
		for _, part := range []protocol.Amount{40_00, 15_00} {
			n := newNetwork(t)
			tills, customer, stranger := n.openCounters(0, 2), n.newMember(100_00), n.newMember(1)
			till := tills[0]
			bill := fixture.Must(readRequest(customer.Device, fixture.Must(invoice(till.Device, 40_00, false)))).Bill
			fixture.Must(stranger.Spend(device.Bill{To: till.account(), Amount: 1, Ref: sales.FirstRef(bill.Ref) + ending}))
			stranger.sync()
			till.visit()
			bill.Amount = part
			got := fixture.Must(receive(till.Device, fixture.Must(customer.Pay(bill)).Receipt, bill.Ref, 40_00)).Bill
			require.LessOrEqual(t, got.Due, 40_00-part, "the till asked for 40.00, and says that it asked for %s", got.Asked)
			require.GreaterOrEqual(t, got.Due, 40_00-part-1)
			customer.sync()
			for _, c := range tills {
				c.visit()
				var owed protocol.Amount
				for _, open := range openBills(c.Device) {
					owed += open.Due
				}
				require.Equal(t, got.Due, owed, ending)
			}
		}
	}
}
