package device

import (
	"cmp"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/ordered/orderedtest"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// sellMany has a new payer show the shop receipts with long tails.
func (p *phone) sellMany(count int) (list []Received) {
	payer := newAccount(p.t, p.committee, 1000, 1)[0]
	payer.sync()
	for range 400 {
		fixture.Must(payer.Spend(Bill{To: payer.Account, Amount: 1, Ref: strings.Repeat("x", protocol.MaxRefBytes)}))
	}
	for range count {
		list = append(list, fixture.Must(p.Receive(payer.pay(p, 1).Receipt)))
	}
	return list
}

func (p *phone) hearOfALoss() {
	c := p.committee
	next := c.Roster().Committee().Next()
	next.Nodes = fixture.Committee(next.Epoch, 7).Nodes
	c.Order(protocol.Action{Kind: protocol.Recover, Committee: next, Archives: []int{0, 1, 2, 3, 4, 5, 6}})
	c.Pass(time.Second)
	require.NoError(p.t, p.Learn(c.Roster()))
}

func (p *phone) handIns() map[protocol.SpendID]string {
	commands := map[protocol.SpendID]string{}
	for _, r := range fixture.Must(p.Unsettled()) {
		commands[r.SpendID] = string(fixture.Must(p.HandIn(r)))
	}
	return commands
}

// Two sales were confirmed in blocks that are lost, so this ledger has neither. Their payers are never heard of again.
func TestAfterALossABusyTillCanHandInEveryReceiptAgain(t *testing.T) {
	c, early, shop := newPair(t)
	late := newAccount(t, c, 1000, 1)[0]
	late.sync()
	first := fixture.Must(shop.Receive(early.pay(shop, 4_00).Receipt))
	shop.settle(Confirmed, first)
	c.Pass(time.Hour)
	others := shop.sellMany(50)
	shop.settle(Confirmed, others...)
	shop.settle(Confirmed, fixture.Must(shop.Receive(late.pay(shop, 2_00).Receipt)))
	shop.sync()
	shop.restart()
	require.Less(t, len(shop.memory.Bytes()), 2500, "the record that every command reads")

	shop.hearOfALoss()
	shop.restart()
	pending := fixture.Must(shop.Unsettled())
	require.Len(t, pending, 2+len(others))
	for _, r := range pending {
		if command := fixture.Must(shop.HandIn(r)); len(command) > 0 && r.Amount > 1 {
			c.Confirm(command)
		}
	}
	if paid := c.Account(shop.Account).Balance; paid != 6_00 {
		t.Errorf("the till has %s of 6.00, and says: %v", paid, pending[0].Doubt())
	}
}

// A mortal is a storage whose program dies in one of its writes, to its list or its table, which takes effect or not.
type mortal struct {
	Home
	fate *fate
}

type fate struct {
	writes      int // that succeed
	takesEffect bool
}

func (m mortal) write(write func([]byte) error, record []byte) error {
	if m.fate.writes--; m.fate.writes >= 0 {
		return write(record)
	} else if m.fate.writes == -1 && m.fate.takesEffect {
		_ = write(record)
	}
	return errDisk
}

func (m mortal) Append(record []byte) error  { return m.write(m.Home.Append, record) }
func (m mortal) Replace(record []byte) error { return m.write(m.Home.Replace, record) }
func (m mortal) Store() ordered.Store        { return mortalStore{m.Home.Store(), m} }

type mortalStore struct {
	ordered.Store
	of mortal
}

func (s mortalStore) Update(f func(ordered.Writer) error) (died error) {
	err := s.Store.Update(func(w ordered.Writer) (rollback error) {
		watched := &watchedWriter{Writer: w}
		if rollback = f(watched); rollback == nil && watched.wrote {
			rollback = errDisk
			died = s.of.write(func([]byte) error { rollback = nil; return nil }, nil)
		}
		return rollback
	})
	return cmp.Or(err, died)
}

type watchedWriter struct {
	ordered.Writer
	wrote bool
}

func (w *watchedWriter) Put(key, value []byte) { w.wrote = true; w.Writer.Put(key, value) }

// dieAtEachWrite does some work on copies of a device, and checks each after a restart. It returns how many writes the work makes.
func (p *phone) dieAtEachWrite(work, check func(*phone)) int {
	for writes := 0; ; writes++ {
		for _, takesEffect := range []bool{false, true} {
			twin, f := p.backup(), &fate{writes, takesEffect}
			twin.storage = mortal{twin.memory, f}
			work(twin)
			twin.restart()
			if check(twin); f.writes >= 0 {
				return writes
			}
		}
	}
}

func TestATillThatDiesWhileItSettlesLosesNoHandIn(t *testing.T) {
	c, _, shop := newPair(t)
	list := shop.sellMany(5)
	want := shop.handIns()
	shop.backup().hearOfALoss()
	require.NotZero(t, shop.dieAtEachWrite(func(p *phone) { _ = p.answer(Confirmed, list...) }, func(p *phone) {
		again := p.backup()
		again.settle(Confirmed, list...)
		for _, p := range []*phone{p, again} {
			require.NoError(t, p.Learn(c.Roster()))
			require.True(t, maps.Equal(want, p.handIns()))
		}
	}))
}

// A part must never pass for the whole sale, nor the rest of a bill for all of it, because a later write has failed.
func TestAReceiptIsKeptTogetherWithItsSumOrNotAtAll(t *testing.T) {
	s := newSale(t)
	request := s.whole
	for _, step := range []struct{ pays, due protocol.Amount }{{990, 10}, {10, 0}} {
		receipt := fixture.Must(ParseReceipt(fixture.Must(s.phone.payPart(request, step.pays)).Receipt))
		at := &sales.Counter{Ref: s.shop.read(request).Ref, Amount: s.shop.read(request).Amount, Untold: true}
		var told bool
		writes := s.shop.dieAtEachWrite(func(p *phone) {
			taken, err := p.Take(receipt, at)
			if told = err == nil; told {
				require.Equal(t, []protocol.Amount{1000, step.due}, []protocol.Amount{taken.Bill.Asked, taken.Bill.Due})
			}
		}, func(p *phone) {
			taken := fixture.Must(p.Take(receipt, at))
			require.True(t, taken.Again || !told)
			require.Equal(t, []any{Saved, step.due}, []any{taken.Progress, taken.Bill.Due})
			require.Empty(t, fixture.Must(p.Notices()), "it takes its table for an old one")
		})
		require.NotZero(t, writes)
		request = fixture.Must(s.shop.Take(receipt, at)).Bill.Rest
	}
}

// oldPart leaves a sale of which 500 was paid long ago, under a reference that says that no more was due. The shop has yet to hear the date.
func oldPart(t *testing.T) (s sale, ref string) {
	s = newSale(t)
	ref = s.take(s.phone, s.rewritten("%2F5.00"), 500).Ref
	s.shop.settle(Confirmed, fixture.Must(s.shop.Receipts())...)
	s.phone.committee.Pass(lifetime + day)
	s.phone.sync()
	return s, ref
}

func TestATillThatDiesWhileItTidiesStillKnowsWhatItAskedFor(t *testing.T) {
	s, ref := oldPart(t)
	answer := s.shop.ask()
	s.shop.committee.Pass(time.Minute)
	later := s.shop.ask()
	require.NotZero(t, s.shop.dieAtEachWrite(func(p *phone) { _, _ = p.Adopt(answer) }, func(p *phone) {
		for range 2 {
			require.Equal(t, sales.Tally{Asked: 1000, Paid: 500, Parts: 1, Due: 500}, fixture.Must(p.Collect(ref, 0)).Tally)
			require.Equal(t, []sales.OpenBill{{To: p.Account, Ref: ref, Due: 500}}, p.statement().openBills())
			require.Empty(t, fixture.Must(p.Notices()))
			fixture.Must(p.Adopt(later))
			require.Empty(t, fixture.Must(p.Receipts()))
		}
	}))
}

// A damagedStore can be neither read nor written.
type damagedStore struct{ ordered.Store }

func (damagedStore) Update(func(ordered.Writer) error) error { return ordered.ErrCorrupt }

func TestADeviceWhoseTableIsDamagedSaysSoAndGoesOnPayingAndSyncing(t *testing.T) {
	_, payer, shop := newPair(t)
	payer.memory.Rows = damagedStore{}
	fixture.Must(payer.payPart(fixture.Must(shop.Invoice(7)), 7))
	require.EqualValues(t, 1, payer.sync().Confirmed)
	want := []Notice{{Kind: ListUnreadable}}
	require.Equal(t, want, fixture.Must(payer.Notices()))
	require.NoError(t, payer.Seen(want))
	require.Empty(t, fixture.Must(payer.Notices()))
	shop.sync()
	fixture.WantCode(t, errOf(payer.Receive(shop.pay(payer, 1).Receipt)), CorruptLog)
}

func TestATillWhoseTableIsGoneOrOlderSaysSoAndCallsNoEarlierReceiptGood(t *testing.T) {
	for _, gone := range []bool{false, true} {
		c, payer, shop := newPair(t)
		shop.expectReceive(payer.pay(shop, 1).Receipt, protocol.OK)
		older, receipt := shop.memory.Clone().Rows, payer.pay(shop, 2).Receipt
		shop.expectReceive(receipt, protocol.OK)
		if shop.memory.Rows = older; gone {
			shop.memory.Rows = nil
		}
		shop.restart()
		require.Equal(t, []Notice{{Kind: ListUnreadable}}, fixture.Must(shop.Notices()))
		shop.backup().expectPending(receipt, RestoredCopy)
		view := c.Account(shop.Account)
		require.NoError(t, shop.Keep(view, func(t *sales.Table) { t.KeepNews(sales.News{Limit: 1, Account: view}) }))
		shop.restart()
		unseen := fixture.Must(shop.Notices())
		require.Equal(t, []Notice{{Kind: ListUnreadable}}, unseen, "a sync is not a person")
		require.NoError(t, shop.Seen(unseen))
		shop.restart()
		require.Empty(t, fixture.Must(shop.Notices()))
		shop.expectPending(receipt, RestoredCopy)
		c.Pass(time.Minute)
		payer.sync()
		shop.expectReceive(payer.pay(shop, 3).Receipt, protocol.OK)
	}
}

func TestATillWhoseTableIsGoneDoubtsOnlyRequestsThatMayHaveBeenPaid(t *testing.T) {
	c, payer, shop := newPair(t)
	sell := func() string {
		c.Pass(time.Hour)
		shop.sync()
		return fixture.Must(payer.payPart(fixture.Must(shop.Invoice(7)), 7)).Receipt
	}
	taken, fresh := sell(), sell()
	shop.expectReceive(taken, protocol.OK)
	shop.memory.Rows = nil
	shop.restart()
	shop.expectPending(taken, RestoredCopy)
	require.Equal(t, Saved, fixture.Must(shop.Receive(fresh)).Progress)
	shop.memory.Rows = nil
	shop.restart()
	shop.expectPending(fresh, RestoredCopy)
}

func TestAfterALossAnOldPartIsPaidOnlyIfTheHistoryHasIt(t *testing.T) {
	s, ref := oldPart(t)
	s.shop.sync()
	s.shop.hearOfALoss()
	require.Equal(t, sales.Tally{Asked: 1000, Pending: 500, Parts: 1, Due: 500}, fixture.Must(s.shop.Collect(ref, 0)).Tally)
	s.shop.statement()
	require.Equal(t, sales.Tally{Asked: 1000, Paid: 500, Parts: 1, Due: 500}, fixture.Must(s.shop.Collect(ref, 0)).Tally)
}

func TestAnOldPartIsNeverGoodOrRefundedAgain(t *testing.T) {
	s := newSale(t)
	s.shop.window = 10
	s.shop.restart()
	receipt := fixture.Must(s.phone.payPart(s.whole, 500)).Receipt
	r := fixture.Must(s.shop.Receive(receipt))
	s.shop.settle(Confirmed, r)
	require.NoError(t, s.shop.SetWant(500))
	s.phone.sync()
	s.shop.sync()
	fixture.Must(s.shop.Pay(Refunding(r)))
	s.shop.sync()
	s.shop.committee.Pass(lifetime + day)
	s.shop.sync()
	s.shop.statement()
	require.Empty(t, fixture.Must(s.shop.Receipts()))
	for _, mishap := range []func(){func() {}, func() { s.shop.memory.Rows = nil }, s.shop.hearOfALoss} {
		mishap()
		p := s.shop.backup().statement()
		again, err := p.Receive(receipt)
		require.True(t, err != nil || again.Progress == Pending && again.Why == WrongTill)
		require.Zero(t, fixture.Must(p.Refunds(r.SpendID)).Rest.Amount)
		require.Zero(t, fixture.Must(p.Collect(r.Ref, 0)).Paid)
	}
}

func TestAWalletKeepsItsReceiptsThoughAnyPageIsDamaged(t *testing.T) {
	for _, count := range []int{0, 20} {
		_, payer, shop := newPair(t)
		pages := new(orderedtest.Pages)
		shop.memory.Rows = ordered.TwinIn(pages)
		shop.expectReceive(payer.pay(shop, 1).Receipt, protocol.OK)
		shop.sellMany(count)
		want, whole := shop.handIns(), maps.Clone(pages.Stored)
		for number := range whole {
			pages.Stored = maps.Clone(whole)
			pages.Stored[number], shop.memory.Rows = []byte{}, ordered.TwinIn(pages)
			require.True(t, maps.Equal(want, shop.handIns()), "page %d", number)
		}
	}
}

func TestATillWhoseRowsHaveGoneBackReportsNoSaleAsNewAgain(t *testing.T) {
	_, payer, shop := newPair(t)
	r := fixture.Must(shop.Receive(payer.pay(shop, 1).Receipt))
	older := shop.memory.Clone().Rows
	shop.settle(Confirmed, r)
	shop.expectReceive(payer.pay(shop, 2).Receipt, protocol.OK)
	shop.memory.Rows = older
	require.NotEmpty(t, shop.handIns()[r.SpendID])
	shop.settle(Confirmed, r)
	require.Equal(t, WrongTill, fixture.Must(shop.Receipts())[0].Why)
}

func TestADeviceTakesNothingFromAnothersTable(t *testing.T) {
	s := newSale(t)
	r := fixture.Must(s.shop.Receive(s.phone.pay(s.shop, 1).Receipt))
	other := s.otherTill
	other.memory.Rows = s.shop.memory.Clone().Rows
	fixture.WantCode(t, errOf(other.Refunds(r.SpendID)), CorruptLog)
	other.memory.Rows = ordered.TwinIn(new(orderedtest.Pages))
	require.NoError(t, other.memory.Rows.Update(ordered.CopyOf(s.shop.memory.Rows)))
	fixture.WantCode(t, errOf(other.Refunds(r.SpendID)), NoReceipt)
}
