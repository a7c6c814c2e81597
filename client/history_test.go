package client_test

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A stall has a history, and one customer, who pays it 0.01, 0.02 and so on.
type stall struct {
	member
	customer member
	sales    int
}

func newStall(n *network) *stall {
	s := &stall{member: n.newMember(1e6), customer: n.newMember(1e12)}
	config := n.config()
	config.Light, s.memory = false, s.memory.Clone()
	s.Device = fixture.Must(device.Open(s.memory, config))
	return s
}

func (s *stall) sell(count int) {
	for range count {
		s.sales++
		fixture.Must(s.customer.Spend(device.Bill{To: s.account(), Amount: protocol.Amount(s.sales)}))
	}
	s.customer.sync()
}

func (s *stall) refresh(news int) error {
	return errOf(s.n.client().Exchange(s.n.soon(), s.Device, Plan{Lines: news, Why: ForNews, Card: true}))
}

func (s *stall) catchUp() {
	require.NoError(s.n.t, s.refresh(NewestLines))
	for fixture.Must(s.Statement()).Lacks() {
		fixture.Must(s.n.client().Fill(s.n.soon(), s.Device))
	}
}

func TestAHistoryEndsUpWithEachLineOnceDespiteTabsFailedWritesAndLostTables(t *testing.T) {
	for seed := range uint64(4) {
		s, random := newStall(newNetwork(t)), rand.New(rand.NewPCG(seed, 1))
		disk := new(fuse)
		s.memory.Rows = failingStore{ordered.Memory(), disk}
		for range 16 {
			s.sell([]int{1, 99, 100, 101, NewestLines, 450, protocol.MaxPage + 100}[random.IntN(7)])
			disk.left.Store(random.Int64N(16))
			var tabs sync.WaitGroup
			for range 1 + random.IntN(2) {
				news, fills := []int{0, 100, NewestLines}[random.IntN(3)], random.IntN(2) == 0
				tabs.Go(func() {
					if s.refresh(news) == nil && fills {
						_, _ = s.n.client().Fill(s.n.soon(), s.Device)
					}
				})
			}
			if tabs.Wait(); random.IntN(5) == 0 {
				s.memory.Rows = failingStore{ordered.Memory(), disk}
			}
		}
		disk.left.Store(0)
		s.catchUp()
		lines := s.lines()
		require.Equal(t, s.sales, len(lines), "seed %d", seed)
		for i, line := range lines {
			require.EqualValues(t, s.sales-i, line.Amount, "seed %d", seed)
		}
	}
}

func TestASyncDoesNotFailForWantOfTheNameCard(t *testing.T) {
	n := newNetwork(t)
	s := newStall(n)
	fixture.Must(New(n.Founding, refusesNames{n}, Options{}).Exchange(n.soon(), s.Device, Plan{Lines: NewestLines, Card: true}))
	require.True(t, fixture.Must(s.NeedsName()))
}

type refusesNames struct{ *network }

func (r refusesNames) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	if fixture.Must(protocol.VerifyQuery(r.Founding.Ledger, query)).Kind == protocol.QueryName {
		return nil, protocol.Malformed.Err()
	}
	return r.network.Read(ctx, node, query)
}

func TestNewsThatArrivesAfterTheStatementWasLostLeavesAGap(t *testing.T) {
	s := newStall(newNetwork(t))
	s.sell(3)
	s.catchUp()
	s.sell(2)
	lose := func(Synced) { s.memory.Rows = nil }
	fixture.Must(s.n.client().Exchange(s.n.soon(), s.Device, Plan{Lines: NewestLines, Refilled: lose, Card: true}))
	s.catchUp()
	require.Len(t, s.lines(), 5)
}

func (s *stall) lines() []*sales.Payment {
	return fixture.Must(device.FromTable(s.Device, func(t *sales.Table) []*sales.Payment {
		all, _ := t.List(sales.Query{Limit: math.MaxInt})
		return all
	}))
}

// A failingStore fails one transaction, at its end.
type failingStore struct {
	ordered.Store
	*fuse
}

func (s failingStore) Update(f func(ordered.Writer) error) error {
	return s.Store.Update(func(w ordered.Writer) error {
		if err := f(w); err != nil || !s.step() {
			return err
		}
		return errDisk
	})
}

// A handshake that has waited in a node's queue makes the line seem slow at first.
func TestOnAFastLineAHistorysPagesGrowToTheLongest(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		s := newStall(n)
		s.sell(4 * protocol.MaxPage)
		require.NoError(t, s.refresh(NewestLines))
		var pages []int
		c := New(n.Founding, queued{watcher{n, func(q *protocol.Query) { pages = append(pages, q.PageSize()) }}}, Options{Random: n.random})
		for fixture.Must(s.Statement()).Lacks() {
			fixture.Must(c.Fill(n.soon(), s.Device))
		}
		require.Less(t, pages[0], protocol.MaxPage)
		require.True(t, slices.IsSorted(pages), pages)
		require.Equal(t, protocol.MaxPage, pages[len(pages)-2])
	})
}

// A queued is a watcher whose handshakes are slow, and whose answers take no time.
type queued struct{ watcher }

func (queued) Connect(context.Context, protocol.Node) (time.Duration, error) { return time.Second, nil }

func (q queued) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	answer, err := q.watcher.Read(ctx, node, query)
	Receiving(ctx, len(answer), len(answer))
	return answer, err
}
