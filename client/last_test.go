package client_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A narrow is a line whose handshakes are slow, and which loses every query or answer of more than most bytes, after some seconds of it.
type narrow struct {
	*network
	most int

	lock    sync.Mutex
	queries []*protocol.Query // those that were answered
	nodes   map[protocol.PublicKey]bool
}

func (n *network) narrowTo(most int) (*narrow, *Client) {
	line := &narrow{network: n, most: most, nodes: map[protocol.PublicKey]bool{}}
	return line, New(n.Founding, line, Options{Random: n.random})
}

func (l *narrow) Connect(_ context.Context, node protocol.Node) (time.Duration, error) {
	l.lock.Lock()
	defer l.lock.Unlock()
	l.nodes[node.Key] = true
	return time.Second, nil
}

func (l *narrow) Read(ctx context.Context, node protocol.Node, query []byte) (answer []byte, err error) {
	if len(query) <= l.most {
		answer, err = l.network.Read(ctx, node, query)
	}
	if len(query) > l.most || len(answer) > l.most {
		lasts, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		<-lasts.Done()
		return nil, dead.err
	}
	l.lock.Lock()
	defer l.lock.Unlock()
	l.queries = append(l.queries, fixture.Must(protocol.VerifyQuery(l.Founding.Ledger, query)))
	return answer, err
}

func (s *stall) catching() *sales.Catching {
	return fixture.Must(device.FromTable(s.Device, (*sales.Table).Catching))
}

func TestHistoryComesFromOneNodeInPagesThatTheLineCarriesAndEachIsKept(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		s := newStall(n)
		s.sell(1500)
		require.NoError(t, s.refresh(10))
		line, c := n.narrowTo(64 << 10) // These nodes deflate nothing, as those of earlier releases do not.
		for fetched := 0; s.catching() != nil; {
			require.Equal(t, fetched, s.catching().Fetched)
			fixture.Must(c.Fill(n.soon(), s.Device))
			fetched += line.queries[len(line.queries)-1].Limit
		}
		require.Len(t, s.lines(), 1500)
		require.Len(t, line.nodes, 1)
	})
}

func TestAStatementComesInPagesThatTheLineCarries(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		s := newStall(n)
		s.sell(1500)
		for _, alone := range []bool{false, true} {
			_, c := n.narrowTo(64 << 10)
			reader, count := c.ReaderOf(s.Device), 0
			if alone {
				reader = reader.From(0)
			}
			for line, err := range reader.Extract(n.soon(), &Extract{Account: s.account()}) {
				require.NoError(t, err)
				count++
				require.EqualValues(t, count, line.Amount)
			}
			require.Equal(t, 1500, count)
		}
	})
}

// takeFrom gives a shop some receipts from each of some new payers.
func (n *network) takeFrom(shop member, payers, each int) (all []member) {
	for range payers {
		payer := n.newMember(1e6)
		for range each {
			fixture.Must(shop.Receive(payer.pay(shop, 1)))
		}
		all = append(all, payer)
	}
	return all
}

func TestHandInsGoInBatchesThatTheLineCarries(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		shop := n.newMember(0)
		n.takeFrom(shop, 150, 1)
		_, c := n.narrowTo(20 << 10)
		require.Len(t, fixture.Must(c.Exchange(n.soon(), shop.Device, Plan{ReceiptsOnly: true})).Paid, 150)
	})
}

func TestNoPageOfHistoryBeginsWhileARefillIsOut(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		s := newStall(n)
		s.sell(20)
		require.NoError(t, s.refresh(10))
		_, c := n.narrowTo(1 << 20)
		n.set(manner{delay: 2 * time.Second}, all...)
		var jobs sync.WaitGroup
		var refilled, filled time.Time
		jobs.Go(func() { fixture.Must(c.Sync(n.soon(), s.Device, 0)); refilled = time.Now() })
		synctest.Wait()
		jobs.Go(func() { fixture.Must(c.Fill(n.soon(), s.Device)); filled = time.Now() })
		jobs.Wait()
		require.Len(t, s.lines(), 20)
		require.GreaterOrEqual(t, filled.Sub(refilled), 2*time.Second)
	})
}

func TestHandInsGiveWayToASyncThatIsWaitingUnlessTheyAreUrgent(t *testing.T) {
	for _, why := range []Reason{ForNews, Urgent} {
		t.Run(fmt.Sprint(why), func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				shop := n.newMember(0)
				n.takeFrom(shop, 150, 1)
				_, c := n.narrowTo(1 << 20)
				r := fixture.Must(c.Exchange(n.soon(), shop.Device, Plan{Why: why, Awaited: func() bool { return true }}))
				require.Positive(t, r.HandedIn)
				require.Equal(t, []bool{why != Urgent, why == Urgent}, []bool{r.Waiting > 0, r.Quiet})
				require.Zero(t, fixture.Must(c.Exchange(n.soon(), shop.Device, Plan{})).Waiting)
			})
		})
	}
}

func TestASyncThatATimerBeganGivesWayBeforeItHandsInAnything(t *testing.T) {
	n := newNetwork(t)
	shop := n.newMember(0)
	n.takeFrom(shop, 1, 1)
	r := fixture.Must(n.client().Exchange(n.soon(), shop.Device, Plan{Why: Returning, Awaited: func() bool { return true }}))
	require.Equal(t, []int{0, 1}, []int{r.HandedIn, r.Waiting})
}

func TestABatchOfHandInsIsDroppedForASyncThatBeginsToWait(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		shop := n.newMember(0)
		n.takeFrom(shop, 150, 1)
		_, c := n.narrowTo(1 << 20)
		var waiting atomic.Bool
		plan, batches := Plan{Awaited: waiting.Load}, 0
		plan.Behind = func(device.Status) {
			if batches++; batches == 2 {
				n.set(silent, all...)
				waiting.Store(true)
			}
		}
		r := fixture.Must(c.Exchange(n.soon(), shop.Device, plan))
		require.Equal(t, []int{2, 150}, []int{batches, len(r.Paid) + r.Waiting})
		n.set(manner{}, all...)
		require.Len(t, fixture.Must(c.Exchange(n.soon(), shop.Device, Plan{})).Paid, r.Waiting)
	})
}
