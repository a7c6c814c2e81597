package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A sharedList is a storage for any number of handles. Its fuse fails one write.
type sharedList struct {
	mu      sync.Mutex
	records [][]byte
	disk    *fuse
}

func (l *sharedList) Lock() ([][]byte, bool, error) { l.mu.Lock(); return l.records, true, nil }
func (l *sharedList) Unlock()                       { l.mu.Unlock() }
func (l *sharedList) Append(record []byte) error    { return l.write(append(l.records, record)) }
func (l *sharedList) Replace(record []byte) error   { return l.write([][]byte{record}) }

func (l *sharedList) write(records [][]byte) error {
	if l.disk.step() {
		return errDisk
	}
	l.records = records
	return nil
}

// A stall has a history, and one customer, who pays it 0.01, 0.02 and so on.
type stall struct {
	member
	history  *History
	lists    sync.Map
	disk     fuse
	customer member
	sales    int
}

func newStall(n *network) *stall {
	s := &stall{member: n.newMember(1e6), customer: n.newMember(1e12)}
	s.history = s.openHistory()
	config := n.config()
	config.History = s.history
	s.Device = fixture.Must(device.Open(s.memory.Clone(), config))
	return s
}

func (s *stall) list(name string) *sharedList {
	list, _ := s.lists.LoadOrStore(name, &sharedList{disk: &s.disk})
	return list.(*sharedList)
}

func (s *stall) openHistory() *History {
	return OpenHistory(func(name string) device.Storage { return s.list(name) })
}

func (s *stall) sell(count int) {
	for range count {
		s.sales++
		fixture.Must(s.customer.Spend(device.Bill{To: s.account(), Amount: protocol.Amount(s.sales)}))
	}
	s.customer.sync()
}

func (s *stall) refresh(h *History, news int) error {
	return errOf(s.n.client().Refresh(s.n.soon(), s.Device, h, ReconnectOptions{MaxNews: news, Read: true}))
}

// bury makes enough sales to push all that is in the history into its older pages.
func (s *stall) bury() {
	s.sell(2 * NewestLines)
	s.catchUp()
}

func (s *stall) catchUp() {
	require.NoError(s.n.t, s.refresh(s.history, NewestLines))
	for s.history.Lines(device.WholeHistory); s.history.Lacks(); { // reading finds any page that is lost
		require.NoError(s.n.t, s.n.client().Fill(s.n.soon(), s.Device, s.history))
	}
}

func TestAHistoryEndsUpWithEachLineOnceDespiteTabsFailedWritesAndLostLists(t *testing.T) {
	for seed := range uint64(4) {
		s, random := newStall(newNetwork(t)), rand.New(rand.NewPCG(seed, 1))
		for range 16 {
			s.sell([]int{1, 99, 100, 101, NewestLines, 450, protocol.MaxPage + 100}[random.IntN(7)])
			s.disk.left.Store(random.Int64N(8))
			var tabs sync.WaitGroup
			for range 1 + random.IntN(2) {
				news, fills := []int{0, 100, NewestLines}[random.IntN(3)], random.IntN(2) == 0
				tabs.Go(func() {
					if h := s.openHistory(); s.refresh(h, news) == nil && fills {
						_ = s.n.client().Fill(s.n.soon(), s.Device, h)
					}
				})
			}
			if tabs.Wait(); random.IntN(5) == 0 {
				s.list([]string{"statement", fmt.Sprint("statement-", 1+random.IntN(5))}[random.IntN(2)]).records = nil
			}
		}
		s.disk.left.Store(0)
		s.catchUp()
		lines := s.history.Lines(device.WholeHistory)
		require.Equal(t, s.sales, len(lines), "seed %d", seed)
		for i, line := range lines {
			require.EqualValues(t, s.sales-i, line.Amount, "seed %d", seed)
		}
	}
}

func TestAPartOfABillCountsHoweverDeepItLies(t *testing.T) {
	n := newNetwork(t)
	s := newStall(n)
	first := fixture.Must(ReadRequest(s.customer.Device, fixture.Must(Invoice(s.Device, 90, false)))).Bill
	part := func(request string, amount protocol.Amount) string {
		bill := first
		if bill.Amount = amount; request != "" {
			bill.Ref = fixture.Must(ReadRequest(s.customer.Device, request)).Ref
		}
		return fixture.Must(s.customer.Pay(bill)).Receipt
	}
	rest := fixture.Must(Receive(s.Device, s.history, part("", 20), first.Ref, 90)).Bill.Rest
	part(rest, 30) // its receipt is never shown
	s.sell(0)
	s.catchUp()
	rest = fixture.Must(s.Collect(first.Ref, 90)).Rest
	s.bury()
	require.EqualValues(t, 40, fixture.Must(s.AllOpenBills())[0].Due)
	require.Zero(t, fixture.Must(Receive(s.Device, s.history, part(rest, 40), first.Ref, 90)).Bill.Due)
}

func TestARequestThatWasPaidLongAgoIsKnownToBePaid(t *testing.T) {
	n := newNetwork(t)
	s := newStall(n)
	request := fixture.Must(Invoice(s.customer.Device, 90, false))
	fixture.Must(s.Pay(fixture.Must(ReadRequest(s.Device, request)).Bill))
	s.catchUp()
	n.Pass(time.Hour)
	s.bury()
	require.Zero(t, fixture.Must(ReadRequest(s.Device, request)).Most)
}

func TestASyncDoesNotFailForWantOfTheNameCard(t *testing.T) {
	n := newNetwork(t)
	s := newStall(n)
	fixture.Must(New(n.Founding, refusesNames{n}, Options{}).Refresh(n.soon(), s.Device, s.history, ReconnectOptions{}))
	require.True(t, fixture.Must(s.NeedsName()))
}

type refusesNames struct{ *network }

func (r refusesNames) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	if fixture.Must(protocol.VerifyQuery(r.Founding.Ledger, query)).Kind == protocol.QueryName {
		return nil, protocol.Malformed.Err()
	}
	return r.network.Read(ctx, node, query)
}

func TestAKeptReceiptDoesNotFailIfItsPartsCannotBeAddedUp(t *testing.T) {
	n := newNetwork(t)
	s, disk := newStall(n), new(fuse)
	bill := fixture.Must(ReadRequest(s.customer.Device, fixture.Must(Invoice(s.Device, 90, false)))).Bill
	d := fixture.Must(device.Open(failing{s.memory.Clone(), disk}, n.config()))
	disk.left.Store(2)
	r, err := Receive(d, s.history, fixture.Must(s.customer.Pay(bill)).Receipt, bill.Ref, 90)
	require.NoError(t, err)
	require.Equal(t, []any{true, device.Saved, true}, []any{disk.blown(), r.Progress, r.Bill == nil})
}

func TestNewsThatArrivesAfterTheStatementWasLostLeavesAGap(t *testing.T) {
	s := newStall(newNetwork(t))
	s.sell(3)
	s.catchUp()
	s.sell(2)
	lose := func(Synced) { s.list("statement").records = nil }
	fixture.Must(s.n.client().Refresh(s.n.soon(), s.Device, s.history, ReconnectOptions{MaxNews: NewestLines, Refilled: lose}))
	s.catchUp()
	require.Len(t, s.history.Lines(device.WholeHistory), 5)
}

func TestAfterAnAcceptedRollbackAHistoryHasOnlyWhatTheCommitteeKept(t *testing.T) {
	lost, kept := newStall(newNetwork(t)), newStall(newNetwork(t))
	for range 5 {
		lost.sell(1)
	}
	lost.catchUp()
	kept.history = lost.history // with lines that this ledger lacks, at heights that it will use again
	kept.sell(2)
	next := kept.n.Roster().Committee().Next()
	next.Nodes = fixture.Committee(next.Epoch, 7).Nodes
	kept.n.Order(protocol.Action{Kind: protocol.Recover, Committee: next, Archives: []int{0, 1, 2, 3, 4, 5, 6}})
	kept.n.Pass(0)
	kept.catchUp()
	kept.catchUp()
	require.Len(t, kept.history.Lines(device.WholeHistory), 2)
	kept.sell(1)
	require.Len(t, fixture.Must(kept.n.client().Refresh(kept.n.soon(), kept.Device, kept.history, ReconnectOptions{MaxNews: 9})).News, 1, "it starts afresh only once")
	require.Len(t, kept.history.Lines(device.WholeHistory), 3)
}

func TestARefundOfAPartCountsHoweverDeepItLies(t *testing.T) {
	s := newStall(newNetwork(t))
	bill := fixture.Must(ReadRequest(s.customer.Device, fixture.Must(Invoice(s.Device, 90, false)))).Bill
	bill.Amount = 80
	first := fixture.Must(Receive(s.Device, s.history, fixture.Must(s.customer.Pay(bill)).Receipt, bill.Ref, 90))
	s.sell(0)
	s.catchUp()
	fixture.Must(s.Pay(first.Refunding()))
	s.catchUp()
	s.bury()
	rest := fixture.Must(ReadRequest(s.customer.Device, first.Bill.Rest)).Bill
	require.EqualValues(t, 80, fixture.Must(Receive(s.Device, s.history, fixture.Must(s.customer.Pay(rest)).Receipt, bill.Ref, 90)).Bill.Due)
}

func TestABillsEarlierPaymentCountsThoughOnlyAnOlderPageHasIt(t *testing.T) {
	for _, amounts := range [][2]protocol.Amount{{60, 40}, {100, 100}} {
		for _, shown := range []bool{true, false} {
			n := newNetwork(t)
			s, friend := newStall(n), n.newMember(100)
			s.catchUp()
			bill := fixture.Must(ReadRequest(s.customer.Device, fixture.Must(Invoice(s.Device, 100, false)))).Bill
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
			got := fixture.Must(Receive(s.Device, s.history, fixture.Must(friend.Pay(bill)).Receipt, ref, asked))
			require.Equal(t, device.Tally{Asked: 100, Paid: amounts[0] + amounts[1], Parts: 2}, got.Bill.Tally)
			require.Equal(t, amounts[1] == 100, got.Surplus())
		}
	}
}

func TestABillIsNotOwedThoughItsFirstPartIsDaysOlder(t *testing.T) {
	n := newNetwork(t)
	s := newStall(n)
	s.catchUp()
	bill := fixture.Must(ReadRequest(s.customer.Device, fixture.Must(Invoice(s.Device, 100, false)))).Bill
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
	require.Empty(t, fixture.Must(s.OpenBills(s.history.Lines(device.NewestOnly))))
}

func TestASaleReadsNoPageFromBeforeItsRequest(t *testing.T) {
	n := newNetwork(t)
	s := newStall(n)
	s.bury()
	n.Pass(time.Hour)
	s.sell(1)
	s.catchUp()
	s.list("statement-1").records = nil // a search would find it lost
	bill := fixture.Must(ReadRequest(s.customer.Device, fixture.Must(Invoice(s.Device, 100, false)))).Bill
	require.EqualValues(t, 100, fixture.Must(Receive(s.Device, s.history, fixture.Must(s.customer.Pay(bill)).Receipt, "", 0)).Bill.Paid)
	require.False(t, s.history.Lacks())
	s.history.Lines(device.WholeHistory)
	require.True(t, s.history.Lacks())
}
