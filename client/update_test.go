package client_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/fixture"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/protocol"
)

// watched returns a client whose queries are shown to see before any node answers them.
func (n *network) watched(see func(*protocol.Query)) *Client {
	return New(n.Founding, watcher{n, see}, Options{Random: n.random, Patience: time.Hour})
}

type watcher struct {
	*network
	see func(*protocol.Query)
}

func (w watcher) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	w.mu.Lock()
	w.see(fixture.Must(protocol.VerifyQuery(w.Founding.Ledger, query)))
	w.mu.Unlock()
	return w.network.Read(ctx, node, query)
}

func TestInARushOneUpdateAtTheSyncsHeightTellsAPayeeEverything(t *testing.T) {
	n := newNetwork(t)
	early, late, shop := n.newMember(1000), n.newMember(1000), n.newMember(0)
	for _, payer := range []member{late, early, late, early} {
		fixture.Must(shop.Receive(payer.pay(shop, 5)))
		n.Pass(time.Second)
	}
	early.sync()
	n.rush()
	var queries []*protocol.Query
	r := fixture.Must(n.watched(func(q *protocol.Query) { queries = append(queries, q) }).Reconnect(n.soon(), shop.Device, ReconnectOptions{}))
	require.Equal(t, []int{1, 2, 2}, []int{len(queries), len(r.Settled.Paid), r.Settled.Waiting})
	require.Equal(t, n.Height(), queries[0].Height)
	require.True(t, slices.IsSortedFunc(queries[0].Spends, func(a, b protocol.SpendID) int { return int(a.Device) - int(b.Device) }))
}

func TestAForkToTheSamePayeeIsFoundAmongReceiptsThatArePaid(t *testing.T) {
	n := newNetwork(t)
	first, cheat, last, shop := n.newMember(1000), n.newMember(1000), n.newMember(1000), n.newMember(0)
	twin := cheat.backup()
	twin.pay(shop, 1)
	twin.sync()
	for _, payer := range []member{first, cheat, last} {
		fixture.Must(shop.Receive(payer.pay(shop, 500)))
	}
	first.sync()
	last.sync()
	n.rush()
	s := shop.settle(false)
	require.Equal(t, []int{2, 1}, []int{len(s.Paid), len(s.Refused)})
	require.Equal(t, cheat.account(), s.Refused[0].From)
}

func TestAReconnectFollowsAHandoverThatComesAfterItsSync(t *testing.T) {
	n := newNetwork(t)
	shop := n.newMember(0)
	r := fixture.Must(n.client().Reconnect(n.soon(), shop.Device, ReconnectOptions{Refilled: func(Synced) { n.HandOver() }}))
	require.NotNil(t, r.Account)
}

func TestHandInsGoInBatchesThatANodeWillRead(t *testing.T) {
	for name, c := range map[string]struct{ payers, earlier, batches int }{"many": {protocol.MaxHandIns + 1, 0, 2}, "large": {5, 499, 2}} {
		n := &network{Committee: ledgertest.Found(ledgertest.Options{Nodes: 1}), t: t, manners: map[int]manner{}, rng: newRandom()}
		shop := n.newMember(0)
		for range c.payers {
			payer := n.newMember(1000)
			for range c.earlier {
				fixture.Must(payer.Spend(device.Bill{To: payer.account(), Amount: 1, Ref: strings.Repeat("x", 32)}))
			}
			fixture.Must(shop.Receive(payer.pay(shop, 1)))
		}
		batches := 0
		s := fixture.Must(n.watched(func(q *protocol.Query) { batches += min(len(q.HandIns), 1) }).Settle(n.soon(), shop.Device, false))
		require.Equal(t, []int{c.batches, c.payers, c.payers}, []int{batches, s.HandedIn, len(s.Paid)}, name)
	}
}

func TestOnePayersReceiptsAreHandedInATailApart(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(1000), n.newMember(0)
	for seq := 1; seq <= protocol.MaxTailEntries+2; seq++ {
		if seq == 1 || seq > protocol.MaxTailEntries {
			fixture.Must(shop.Receive(payer.pay(shop, 1)))
		} else {
			fixture.Must(payer.Spend(device.Bill{To: payer.account(), Amount: 1}))
		}
	}
	n.count()
	s := shop.settle(false)
	_, submits := n.count()
	require.Equal(t, []int{3, 2, 0}, []int{len(s.Paid), s.HandedIn, submits})
}

func TestOutsideARushAPayeeThatStillWaitsComesBackSoon(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(1000), n.newMember(0)
	for range protocol.MaxTailEntries + 1 {
		fixture.Must(payer.Spend(device.Bill{To: payer.account(), Amount: 1}))
	}
	fixture.Must(shop.Receive(payer.pay(shop, 1)))
	r := fixture.Must(n.client().Reconnect(n.soon(), shop.Device, ReconnectOptions{}))
	require.InDelta(t, 15, r.ComeBack.Seconds(), 7.5)

	// That wait was for a gap, so it does not use up the payers' turn in a later rush.
	fixture.Must(shop.Receive(n.newMember(10).pay(shop, 1)))
	n.Pass(2 * time.Hour)
	n.rush()
	require.Zero(t, shop.settle(false).HandedIn)
}
