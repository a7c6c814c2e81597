package client_test

import (
	"context"
	"math"
	"math/rand/v2"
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
	return errOf(s.n.client().Refresh(s.n.soon(), s.Device, ReconnectOptions{MaxNews: news, Read: true}))
}

// bury makes enough sales to push all that is in the history into its older pages.
func (s *stall) bury() {
	s.sell(2 * NewestLines)
	s.catchUp()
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

func TestAPartOfABillCountsHoweverDeepItLies(t *testing.T) {
	n := newNetwork(t)
	s := newStall(n)
	first := fixture.Must(readRequest(s.customer.Device, fixture.Must(invoice(s.Device, 90, false)))).Bill
	part := func(request string, amount protocol.Amount) string {
		bill := first
		if bill.Amount = amount; request != "" {
			bill.Ref = fixture.Must(readRequest(s.customer.Device, request)).Ref
		}
		return fixture.Must(s.customer.Pay(bill)).Receipt
	}
	rest := fixture.Must(receive(s.Device, part("", 20), first.Ref, 90)).Bill.Rest
	part(rest, 30) // its receipt is never shown
	s.sell(0)
	s.catchUp()
	rest = fixture.Must(s.Collect(first.Ref, 90)).Rest
	s.bury()
	require.EqualValues(t, 40, openBills(s.Device)[0].Due)
	require.Zero(t, fixture.Must(receive(s.Device, part(rest, 40), first.Ref, 90)).Bill.Due)
}

func TestARequestThatWasPaidLongAgoIsKnownToBePaid(t *testing.T) {
	n := newNetwork(t)
	s := newStall(n)
	request := fixture.Must(invoice(s.customer.Device, 90, false))
	fixture.Must(s.Pay(fixture.Must(readRequest(s.Device, request)).Bill))
	s.catchUp()
	n.Pass(time.Hour)
	s.bury()
	require.Zero(t, fixture.Must(readRequest(s.Device, request)).Most)
}

func TestASyncDoesNotFailForWantOfTheNameCard(t *testing.T) {
	n := newNetwork(t)
	s := newStall(n)
	fixture.Must(New(n.Founding, refusesNames{n}, Options{}).Refresh(n.soon(), s.Device, ReconnectOptions{}))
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
	fixture.Must(s.n.client().Refresh(s.n.soon(), s.Device, ReconnectOptions{MaxNews: NewestLines, Refilled: lose}))
	s.catchUp()
	require.Len(t, s.lines(), 5)
}

func TestARefundOfAPartCountsHoweverDeepItLies(t *testing.T) {
	s := newStall(newNetwork(t))
	bill := fixture.Must(readRequest(s.customer.Device, fixture.Must(invoice(s.Device, 90, false)))).Bill
	bill.Amount = 80
	first := fixture.Must(receive(s.Device, fixture.Must(s.customer.Pay(bill)).Receipt, bill.Ref, 90))
	s.sell(0)
	s.catchUp()
	fixture.Must(s.Pay(device.Refunding(first.Received)))
	s.catchUp()
	s.bury()
	rest := fixture.Must(readRequest(s.customer.Device, first.Bill.Rest)).Bill
	require.EqualValues(t, 80, fixture.Must(receive(s.Device, fixture.Must(s.customer.Pay(rest)).Receipt, bill.Ref, 90)).Bill.Due)
}

func TestABillsEarlierPaymentCountsThoughOnlyAnOlderPageHasIt(t *testing.T) {
	for _, amounts := range [][2]protocol.Amount{{60, 40}, {100, 100}} {
		for _, shown := range []bool{true, false} {
			n := newNetwork(t)
			s, friend := newStall(n), n.newMember(100)
			s.catchUp()
			bill := fixture.Must(readRequest(s.customer.Device, fixture.Must(invoice(s.Device, 100, false)))).Bill
			bill.Amount = amounts[0]
			fixture.Must(s.customer.Pay(bill))
			s.bury()
			n.Pass(time.Hour)
			s.bury()
			bill.Amount = amounts[1]
			ref, asked := bill.Ref, protocol.Amount(100)
			if !shown {
				ref, asked = "", 0
			}
			got := fixture.Must(receive(s.Device, fixture.Must(friend.Pay(bill)).Receipt, ref, asked))
			require.Equal(t, sales.Tally{Asked: 100, Paid: amounts[0] + amounts[1], Parts: 2}, got.Bill.Tally)
			require.Equal(t, amounts[1] == 100, got.Surplus())
		}
	}
}

func TestABillIsNotOwedThoughItsFirstPartIsDaysOlder(t *testing.T) {
	n := newNetwork(t)
	s := newStall(n)
	s.catchUp()
	bill := fixture.Must(readRequest(s.customer.Device, fixture.Must(invoice(s.Device, 100, false)))).Bill
	bill.Amount = 60
	fixture.Must(s.customer.Pay(bill))
	s.bury()
	s.bury()
	n.Pass(48 * time.Hour)
	friend := n.newMember(100)
	bill.Amount = 40
	fixture.Must(friend.Pay(bill))
	friend.sync()
	s.catchUp()
	require.Empty(t, openBills(s.Device))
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
