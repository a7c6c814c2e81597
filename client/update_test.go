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
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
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

// Connect shows so good a line that only the nodes' limits bound a query.
func (watcher) Connect(context.Context, protocol.Node) (time.Duration, error) {
	return time.Millisecond, nil
}

func (w watcher) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	w.mu.Lock()
	w.see(fixture.Must(protocol.VerifyQuery(w.Founding.Ledger, query)))
	w.mu.Unlock()
	return w.network.Read(ctx, node, query)
}

func TestWithNoRoomOneUpdateAtTheSyncsHeightTellsAPayeeEverything(t *testing.T) {
	n := newNetwork(t)
	early, late, shop := n.newMember(1000), n.newMember(1000), n.newMember(0)
	for _, payer := range []member{late, early, late, early} {
		fixture.Must(shop.Receive(payer.pay(shop, 5)))
		n.Pass(time.Second)
	}
	early.sync()
	n.rush()
	n.set(full, all...)
	var queries []*protocol.Query
	r := fixture.Must(n.watched(func(q *protocol.Query) { queries = append(queries, q) }).Exchange(n.soon(), shop.Device, Plan{}))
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

func TestAnExchangeFollowsAHandoverThatComesAfterItsSync(t *testing.T) {
	n := newNetwork(t)
	shop := n.newMember(0)
	r := fixture.Must(n.client().Exchange(n.soon(), shop.Device, Plan{Refilled: func(Synced) { n.HandOver() }}))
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
		s := fixture.Must(n.watched(func(q *protocol.Query) { batches += min(len(q.HandIns), 1) }).Exchange(n.soon(), shop.Device, Plan{ReceiptsOnly: true}))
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

func TestAPayeeWhoseReceiptIsHandedInAndStillWaitsComesBackSoon(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(1000), n.newMember(0)
	for range protocol.MaxTailEntries + 1 {
		fixture.Must(payer.Spend(device.Bill{To: payer.account(), Amount: 1}))
	}
	fixture.Must(shop.Receive(device.WithoutStretches(payer.pay(shop, 1))))
	r := fixture.Must(n.client().Exchange(n.soon(), shop.Device, Plan{}))
	require.InDelta(t, 15, r.ComeBack.Seconds(), 7.5)
	require.False(t, r.Appointment.PutOff())
}

func TestALostDeviceAsksForNoUpdateAndLearnsWhoPaidIt(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(10), n.newMember(0)
	shop.rank(protocol.ReportLost, 0)
	shop.sync()
	c := n.watched(func(q *protocol.Query) { require.NotEqual(t, protocol.QueryUpdate, q.Kind) })
	for _, settle := range []func() Settled{
		func() Settled {
			return fixture.Must(c.Exchange(n.soon(), shop.Device, Plan{ReceiptsOnly: true})).Settled
		},
		func() Settled { return fixture.Must(c.Exchange(n.soon(), shop.Device, Plan{})).Settled },
	} {
		fixture.Must(shop.Receive(payer.pay(shop, 1)))
		n.rush()
		n.set(full, all...) // A lost device hands in all the same, since it may not be back.
		require.Equal(t, payer.account(), settle().Paid[0].From)
	}
}

func TestUpdatesAddUpToTheNewestNewsWithItsNamesAndNeverGoBack(t *testing.T) {
	n := newNetwork(t)
	early, late, shop := n.newMember(10), n.newMember(10), n.newMember(0)
	early.pay(shop, 1)
	early.pay(shop, 2)
	early.sync()
	fixture.Must(shop.Receive(late.pay(shop, 3)))
	var heights []uint64
	c := n.watched(func(q *protocol.Query) { heights = append(heights, q.Height) })
	r := fixture.Must(c.Exchange(n.soon(), shop.Device, Plan{Lines: 2, Till: true}))
	require.Len(t, r.News, 2)
	require.Equal(t, []protocol.Amount{3, 2}, []protocol.Amount{r.News[0].Amount, r.News[1].Amount})
	require.Len(t, shop.namesIn(r.News), 2)
	require.Equal(t, late.account(), r.Settled.Paid[0].From)
	require.Equal(t, n.Height(), heights[len(heights)-1], "the last update must count the last sync")
}

func TestAnUpdateIsNoOlderThanTheOneBefore(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(10), n.newMember(0)
	fixture.Must(shop.Receive(payer.pay(shop, 1)))
	var asked, answered []uint64
	c := n.watched(func(q *protocol.Query) {
		n.Heartbeat()
		asked, answered = append(asked, q.Height), append(answered, n.Height())
	})
	fixture.Must(c.Exchange(n.soon(), shop.Device, Plan{ReceiptsOnly: true}))
	require.Equal(t, answered[0], asked[1])
}

func TestACallerThatWantsMoreNewsThanAPageGetsAPage(t *testing.T) {
	n := newNetwork(t)
	c := n.watched(func(q *protocol.Query) { require.Equal(t, protocol.MaxPage, q.Limit) })
	fixture.Must(c.Exchange(n.soon(), n.newMember(0).Device, Plan{Lines: protocol.MaxPage + 1}))
}

func TestEveryForkIsReportedAndAProofIsKeptIfSignalIsLost(t *testing.T) {
	n := newNetwork(t)
	shop, cheats := n.newMember(0), []member{n.newMember(10), n.newMember(10)}
	for _, cheat := range cheats {
		twin := cheat.backup()
		fixture.Must(shop.Receive(cheat.pay(shop, 1)))
		fixture.WantCode(t, errOf(shop.Receive(twin.pay(shop, 2))), protocol.Forked)
	}
	n.rush()
	n.set(full, all...)
	shop.settle(false)
	require.Len(t, fixture.Must(shop.Rivals()), 2, "the receipts that they contradict must go first")
	for _, cheat := range cheats {
		cheat.sync()
	}
	ctx, loseSignal := context.WithCancel(n.soon())
	cut := scripted{network: n, submit: func(protocol.Node, []byte, func() (Reply, error)) (Reply, error) {
		loseSignal()
		return Reply{}, ctx.Err()
	}}
	fixture.WantCode(t, errOf(cut.client().Exchange(ctx, shop.Device, Plan{ReceiptsOnly: true})), protocol.Unavailable)
	require.Len(t, fixture.Must(shop.Rivals()), 2)
	shop.settle(false)
	require.Empty(t, fixture.Must(shop.Rivals()))
}

func TestALostDeviceHandsInEachPayersReceiptsInTurnAndPayersSideBySide(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		shop := n.newMember(0)
		for range 17 {
			payer := n.newMember(10)
			fixture.Must(shop.Receive(payer.pay(shop, 1)))
			fixture.Must(shop.Receive(payer.pay(shop, 1)))
		}
		shop.rank(protocol.ReportLost, 0)
		shop.sync()
		n.set(manner{delay: 100 * ms}, all...)
		start := time.Now()
		s := shop.settle(true)
		// Five calls are reads. Two are for each of sixteen payers, and two for the last.
		require.Equal(t, []any{34, 900 * ms}, []any{len(s.Paid), time.Since(start)})
	})
}

// The update that settles the receipt is signed, is dated after the grant's expiry, and even says that the grant is held.
func TestTheTimeOfAnUpdateEndsAnExpiredGrant(t *testing.T) {
	n := newNetwork(t)
	var behind time.Duration
	customer, shop := n.newMember(1000), n.newMember(1000).setBack(&behind)
	fixture.Must(shop.Receive(customer.pay(shop, 5)))
	n.Pass(2 * ledgertest.Lifetime)
	behind = 2*ledgertest.Lifetime - time.Hour
	require.Len(t, shop.settle(true).Paid, 1)
	fixture.WantCode(t, errOf(shop.Pay(device.Bill{To: customer.account(), Amount: 1})), device.GrantExpired)
}
