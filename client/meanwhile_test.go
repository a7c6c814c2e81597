package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// unsure has a device pay an account that it does not know, so that settling looks the payment up.
func (d keptDevice) unsure() {
	t, live := d.world.t, d.world.live
	newcomer, _ := live.Open(0)
	fixture.Must(d.Spend(device.Bill{To: newcomer, Amount: 1}))
	fixture.Must(New(d.Roster(), clienttest.Nodes{Committee: live}, Options{}).Sync(t.Context(), d.Device, 0))
	require.Len(t, fixture.Must(d.Unsure()), 1)
}

func TestADeviceNotesTheHeightAtWhichItsPaymentsWereLookedUp(t *testing.T) {
	w := newBackedUp(t)
	payer := w.open(100_00)
	payer.unsure()
	w.live.Heartbeat()
	fixture.Must(New(payer.Roster(), clienttest.Nodes{Committee: w.live}, Options{}).Exchange(t.Context(), payer.Device, Plan{Why: Urgent, ReceiptsOnly: true}))
	require.Equal(t, w.live.Height(), fixture.Must(payer.Height(payer.Roster())))
}

// settleAcrossALoss holds back the first answer to a read until a loss has been accepted, and the client has heard of it.
// The nodes keep their keys, as in a real recovery, so the answer still verifies.
func (d keptDevice) settleAcrossALoss(witness keptDevice) {
	w := d.world
	for range 50 {
		w.live.Heartbeat()
	}
	var c *Client
	var once sync.Once
	old := clienttest.Nodes{Committee: w.live}
	c = New(d.Roster(), heldRead{old, func() {
		once.Do(func() {
			next := w.backup.Roster().Committee().Next()
			w.backup.Pass(time.Minute)
			w.backup.Order(protocol.Action{Kind: protocol.Recover, Committee: next, Archives: []int{0, 1, 2, 3, 4, 5, 6}})
			w.backup.Pass(time.Second)
			require.NoError(w.t, witness.Learn(w.backup.Roster()))
			if witness.Device != d.Device { // or else another program has told the device, and the client knows nothing
				c.ReaderOf(witness.Device)
			}
		})
	}}, Options{Patience: time.Hour})
	_, err := c.Exchange(w.t.Context(), d.Device, Plan{Why: Urgent, ReceiptsOnly: true})
	w.live = w.backup
	if err != nil {
		fixture.WantCode(w.t, err, protocol.Unavailable)
	}
}

type heldRead struct {
	clienttest.Nodes
	meanwhile func()
}

func (h heldRead) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	defer h.meanwhile()
	return h.Nodes.Read(ctx, node, query)
}

func TestALookUpThatALossOvertakesLeavesNoHeightOfTheLostBlocks(t *testing.T) {
	w := newBackedUp(t)
	payer, witness := w.open(100_00), w.open(0)
	w.taken.Store(true)
	payer.unsure()
	payer.settleAcrossALoss(witness)
	require.LessOrEqual(t, fixture.Must(payer.Height(w.live.Roster())), w.live.Height())
}

func TestAnUpdateThatALossOvertakesConfirmsNoLostSale(t *testing.T) {
	w := newBackedUp(t)
	shop, payer, witness := w.open(0), w.open(100_00), w.open(0)
	w.taken.Store(true)
	shop.sellsTo(payer, 40_00)
	require.NoError(t, payer.refresh())
	shop.settleAcrossALoss(witness)
	height := fixture.Must(shop.Height(w.live.Roster()))
	require.NotEqual(t, device.Confirmed, fixture.Must(shop.Receipts())[0].Progress)
	require.LessOrEqual(t, height, w.live.Height())
}

func TestAnUpdateConfirmsNoLostSaleThoughOnlyTheDeviceHasHeardOfTheLoss(t *testing.T) {
	w := newBackedUp(t)
	shop, payer := w.open(0), w.open(100_00)
	w.taken.Store(true)
	shop.sellsTo(payer, 40_00)
	require.NoError(t, payer.refresh())
	shop.settleAcrossALoss(shop)
	require.NotEqual(t, device.Confirmed, fixture.Must(shop.Receipts())[0].Progress)
}

func TestAConfirmationThatALossOvertakesLeavesThePaymentToBeHandedOverAgain(t *testing.T) {
	w := newBackedUp(t)
	shop, payer := w.open(0), w.open(0)
	w.taken.Store(true)
	raiseLimit := func() {
		w.live.Order(protocol.Action{Kind: protocol.SetLimit, Account: payer.number(), Amount: 100_00})
	}
	raiseLimit()
	require.NoError(t, payer.refresh())
	fixture.Must(payer.Pay(device.Bill{To: shop.number(), Amount: 40_00}))
	late := w.live.Confirm(fixture.Must(payer.Report()).Command)
	w.acceptLoss()
	fixture.WantCode(t, payer.refresh(), protocol.Ahead)

	_, _ = payer.Adopt(late)
	require.Zero(t, fixture.Must(payer.Status()).Confirmed)
	raiseLimit()
	require.NoError(t, payer.refresh())
	require.EqualValues(t, 40_00, shop.balance())
}

func TestASyncCountsAReceiptThatOthersHandInAfterItsRead(t *testing.T) {
	for _, c := range []struct {
		name             string
		paidAfter        int // so many of the sync's requests
		rush             bool
		offers, requests int
	}{
		{"before the read", 1, false, 1, 2},
		{"after the read", 3, false, 2, 6},
		{"after the read in a rush", 3, true, 2, 6},
	} {
		t.Run(c.name, func(t *testing.T) {
			n := newNetwork(t)
			shop, payer := n.newMember(0), n.newMember(100)
			fixture.Must(shop.Receive(payer.pay(shop, 10)))
			if c.rush {
				n.rush()
			}
			client, offers, requests := n.client(), 0, 0
			r := fixture.Must(Plan{Why: Urgent}.Run(shop.Device, time.Now(), func(r Request) Answer {
				if requests++; r.Kind == Offer {
					offers++
				}
				if requests == c.paidAfter {
					defer payer.sync()
				}
				r.Query.HandIns = nil // so the answer comes before they are confirmed
				return client.Send(n.soon(), r)
			}))
			require.Len(t, r.Paid, 1)
			require.EqualValues(t, 10, r.Account.Balance)
			require.Equal(t, []any{c.offers, c.requests, c.offers > 1}, []any{offers, requests, r.Synced.Remaining > 0})
		})
	}
}
