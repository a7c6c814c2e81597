package client_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// longRef makes an entry, and so each tail that has it, as large as it can be.
var longRef = strings.Repeat("x", protocol.MaxRefBytes)

// countHandIns settles a till's receipts, and returns how many hand-ins that sent. It must run on a simulated clock, or hedging sends copies.
func countHandIns(t *testing.T, nodes clienttest.Nodes, till *device.Device) int {
	var sent atomic.Int64
	nodes.Overhear = func(command []byte) {
		if m, err := protocol.DecodeCommand(till.Roster().Ledger, command); err == nil && m.HandIn != nil {
			sent.Add(1)
		}
	}
	fixture.Must(New(till.Roster(), nodes, Options{}).Exchange(t.Context(), till, Plan{Why: Urgent, ReceiptsOnly: true}))
	return int(sent.Load())
}

func (m member) spendMany(count int) {
	for range count {
		fixture.Must(m.Spend(device.Bill{To: m.account(), Amount: 1, Ref: longRef}))
	}
}

func TestAfterALossOneHandInForEachGrantSettlesARegularsReceipts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newBackedUp(t)
		shop, regular := w.open(0), w.open(100_00)
		w.taken.Store(true)
		const grants, each = 4, 6
		for range grants {
			for range each {
				shop.sellsTo(regular, 1)
			}
			require.NoError(t, regular.refresh())
			require.NoError(t, shop.refresh())
		}
		w.acceptLoss()
		require.NoError(t, shop.Learn(w.live.Roster()))
		require.Equal(t, grants, countHandIns(t, clienttest.Nodes{Committee: w.live}, shop.Device))
		require.EqualValues(t, grants*each, shop.balance())
		require.Empty(t, fixture.Must(shop.Unsettled()))
	})
}

func TestReceiptsBeyondTheirGrantsReachAreHandedInWithNoGapBetween(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, shop := n.newMember(100_00), n.newMember(0)
		for _, others := range []int{0, 398, 399, 49, 349} { // entries 1, 400, 800, 850 and 1,200
			payer.spendMany(others)
			fixture.Must(shop.Receive(payer.pay(shop, 1)))
		}
		require.Equal(t, 3, countHandIns(t, clienttest.Nodes{Committee: n.Committee}, shop.Device))
		shop.expectBalance(5)
	})
}

// One by one, these hand-ins would take more than a payer's budget, and the last of them would wait for hours.
func TestManyReceiptsOfOnePayerSettleAtOnceWithoutABatch(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, shop := n.newMember(100_00), n.newMember(0)
		const sales = 130
		payer.spendMany(protocol.MaxTailEntries - sales)
		for range sales {
			fixture.Must(shop.Receive(fixture.Must(payer.Pay(device.Bill{To: shop.account(), Amount: 1, Ref: longRef})).Receipt))
		}
		sent := countHandIns(t, clienttest.Nodes{Committee: n.Committee, Fault: clienttest.Fault{Idle: true}}, shop.Device)
		shop.expectBalance(sales)
		require.Equal(t, 2, sent, "one in the batch that a lying node dropped, and one by itself")
	})
}

func TestReceiptsBehindAGapDoNotUseUpASlowLink(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		stuck, late, shop := n.newMember(100_00), n.newMember(100_00), n.newMember(0)
		stuck.spendMany(protocol.MaxTailEntries + 1)
		for range 30 {
			fixture.Must(shop.Receive(device.WithoutStretches(stuck.pay(shop, 1))))
		}
		fixture.Must(shop.Receive(late.pay(shop, 40_00)))
		require.Less(t, countHandIns(t, clienttest.Nodes{Committee: n.Committee}, shop.Device), 10)
		shop.expectBalance(40_00)
		stuck.sync()
		require.Len(t, shop.settle(true).Paid, 30)
	})
}

func TestASyncSaysThatItMakesProgressAfterEachBatch(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		shop := n.newMember(0)
		const payers, step = 9, time.Second / 2
		for range payers {
			payer := n.newMember(100_00)
			payer.spendMany(protocol.MaxTailEntries)
			fixture.Must(shop.Receive(payer.pay(shop, 1)))
		}
		n.set(manner{delay: step}, all...)
		ctx, giveUp := Patiently(t.Context(), step*3/2)
		defer giveUp()
		c := New(n.Founding, n, Options{Patience: time.Minute})
		require.Len(t, fixture.Must(c.Exchange(ctx, shop.Device, Plan{Why: Urgent})).Settled.Paid, payers)
	})
}

// Nodes turn away a hand-in that would change nothing while its payer's allowance is used up, as by a flood of replays.
func TestASyncMakesProgressWhileItsHandInsAreTurnedAway(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		stuck, shop, cheat := n.newMember(100_00), n.newMember(0), n.newMember(100_00)
		for range protocol.MaxTailEntries + 1 {
			fixture.Must(stuck.Spend(device.Bill{To: stuck.account(), Amount: 1}))
		}
		for range 12 {
			fixture.Must(shop.Receive(device.WithoutStretches(stuck.pay(shop, 1))))
		}
		twin := cheat.backup()
		fixture.Must(shop.Receive(cheat.pay(shop, 1)))
		_, _ = shop.Receive(twin.pay(shop, 2))
		require.Len(t, fixture.Must(shop.Rivals()), 1)

		var refused atomic.Int64
		nodes := scripted{network: n, submit: func(_ protocol.Node, command []byte, honest func() (Reply, error)) (Reply, error) {
			reply, err := honest()
			if m := fixture.Must(protocol.DecodeCommand(n.Founding.Ledger, command)); m.HandIn != nil && m.HandIn.Device == stuck.Identity().Device {
				refused.Add(1)
				return Reply{}, protocol.NothingNew.Err()
			}
			return reply, err
		}}
		n.set(manner{delay: time.Second / 2}, all...)
		ctx, giveUp := Patiently(t.Context(), 5*time.Second)
		defer giveUp()
		_, err := New(n.Founding, nodes, Options{}).Exchange(ctx, shop.Device, Plan{Why: Urgent, ReceiptsOnly: true})
		require.NoError(t, err)
		require.GreaterOrEqual(t, refused.Load(), int64(12))
		require.Equal(t, protocol.Forked, n.Account(cheat.account()).Devices[0].Barred)
	})
}

// The payer paid while a sync was on its way, so that receipt alone reaches back past the next grant.
func TestAfterALossAReceiptMadeDuringASyncIsHandedInBeforeTheNextGrants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newBackedUp(t)
		shop, regular := w.open(0), w.open(100_00)
		w.taken.Store(true)
		fixture.Must(regular.Spend(device.Bill{To: regular.number(), Amount: 1}))
		var once sync.Once
		nodes := clienttest.Nodes{Committee: w.live, Overhear: func([]byte) { once.Do(func() { shop.sellsTo(regular, 1) }) }}
		fixture.Must(New(regular.Roster(), nodes, Options{}).Sync(t.Context(), regular.Device, 0))
		const later = 10
		for range later {
			shop.sellsTo(regular, 1)
		}
		require.NoError(t, shop.refresh())
		w.acceptLoss()
		require.NoError(t, shop.Learn(w.live.Roster()))
		require.Equal(t, 2, countHandIns(t, clienttest.Nodes{Committee: w.live}, shop.Device))
		require.EqualValues(t, 1+later, shop.balance())
	})
}
