package device

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// sellPages has a new payer show the shop receipts whose hand-ins fill some pages.
func (p *phone) sellPages(pages int) (sales []Received) {
	payer := newAccount(p.t, p.committee, 1000, 1)[0]
	payer.sync()
	for range 400 {
		fixture.Must(payer.Spend(Bill{To: payer.Account, Amount: 1, Ref: strings.Repeat("x", protocol.MaxRefBytes)}))
	}
	for size := 0; size < pages*pageBytes+pageBytes/2; {
		r := fixture.Must(p.Receive(payer.pay(p, 1).Receipt))
		size += len(p.inbox.byID[r.key()].handIn)
		r.Progress = Confirmed
		sales = append(sales, r)
	}
	return sales
}

func (p *phone) settleAll(sales []Received) error {
	return errOf(p.Settle(p.Roster().Epoch(), protocol.TimeOf(p.committee.Now()), sales))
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
	others := shop.sellPages(3)
	require.NoError(t, shop.settleAll(others))
	shop.settle(Confirmed, fixture.Must(shop.Receive(late.pay(shop, 2_00).Receipt)))
	shop.sync()
	shop.restart()
	require.Empty(t, shop.inbox.byID[first.key()].handIn, "the other sales leave no room for it in the record")
	require.Less(t, shop.inbox.spare, pageBytes)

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

// A mortal is a storage whose program dies in one of its writes, to any list, which takes effect or not.
type mortal struct {
	Storage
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

func (m mortal) Append(record []byte) error  { return m.write(m.Storage.Append, record) }
func (m mortal) Replace(record []byte) error { return m.write(m.Storage.Replace, record) }
func (m mortal) Shelf(name string) Storage   { return mortal{m.Storage.(Shelved).Shelf(name), m.fate} }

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

func TestATillThatDiesWhileItShelvesHandInsLosesNone(t *testing.T) {
	c, _, shop := newPair(t)
	require.NoError(t, shop.settleAll(shop.sellPages(1)))
	c.Pass(lifetime + day)
	shop.sync() // which frees that page
	earlier := shop.sellPages(1)
	want := shop.handIns()
	require.NoError(t, shop.settleAll(earlier))
	sales := shop.sellPages(2)
	maps.Copy(want, shop.handIns())
	shop.backup().hearOfALoss()

	writes := shop.dieAtEachWrite(func(p *phone) { _ = p.settleAll(sales) }, func(p *phone) {
		again := p.backup()
		require.NoError(t, again.settleAll(sales))
		require.Less(t, again.inbox.spare, pageBytes)
		require.LessOrEqual(t, len(again.memory.shelf), 4, "pages that are free are used again")
		for _, p := range []*phone{p, again} {
			require.NoError(t, p.Learn(c.Roster()))
			require.True(t, maps.Equal(want, p.handIns()))
		}
	})
	require.Greater(t, writes, 2)
}

// A shelfFault is a storage whose shelf fails in one of its lists, or in all.
type shelfFault struct {
	*Memory
	name string
	err  error
}

type unlockable struct {
	Storage
	err error
}

func (u unlockable) Lock() ([][]byte, bool, error) { return nil, false, u.err }

func (s shelfFault) Shelf(name string) Storage {
	if strings.HasPrefix(name, s.name) {
		return unlockable{err: s.err}
	}
	return s.Memory.Shelf(name)
}

func (p *phone) breakShelf(name string, err error) {
	p.memory = p.memory.Clone()
	p.Device = fixture.Must(Open(shelfFault{p.memory, name, err}, p.config()))
}

func TestAShelfThatCannotBeWrittenStopsNoSaleAndLosesNoHandIn(t *testing.T) {
	c, _, shop := newPair(t)
	sales := shop.sellPages(1)
	want := shop.handIns()
	shop.backup().hearOfALoss()
	for name, err := range map[string]error{"": errDisk, pageName(1): ErrCorrupt} {
		p := shop.backup()
		p.breakShelf(name, err)
		require.NoError(t, p.settleAll(sales))
		require.Equal(t, err == errDisk, p.inbox.spare > pageBytes)
		require.NoError(t, p.Learn(c.Roster()))
		require.True(t, maps.Equal(want, p.handIns()))
	}
}

func TestAReceiptWhoseHandInIsLostSaysThatItNeedsItsPayer(t *testing.T) {
	_, _, shop := newPair(t)
	sales := shop.sellPages(2)
	require.NoError(t, shop.settleAll(sales))
	shop.hearOfALoss()
	needsPayer := func() (ids []protocol.SpendID) {
		shop.restart()
		for _, r := range fixture.Must(shop.Receipts()) {
			if r.NeedsPayer {
				require.ErrorContains(t, r.Doubt(), "it needs its payer's device to sync, since this one no longer has it")
				ids = append(ids, r.SpendID)
			}
		}
		return ids
	}
	for _, lose := range []func(){
		func() { shop.breakShelf(pageName(1), ErrCorrupt) },
		func() { delete(shop.memory.shelf, pageName(1)) },
		func() { shop.memory.shelf[pageName(1)] = shop.memory.shelf[pageName(2)] }, // as with a log from a backup
	} {
		page := shop.memory.shelf[pageName(1)]
		lose()
		lost := shop.handIns()
		maps.DeleteFunc(lost, func(_ protocol.SpendID, command string) bool { return command != "" })
		require.NotEmpty(t, lost)
		require.Less(t, len(lost), len(sales))
		require.ElementsMatch(t, slices.Collect(maps.Keys(lost)), needsPayer())

		shop.memory.shelf[pageName(1)] = page
		shop.handIns()
		require.Empty(t, needsPayer(), "the page is back")
	}
}

// oldPart leaves a sale of which 500 was paid long ago, under a reference that says that no more was due. The shop has yet to hear the date.
func oldPart(t *testing.T) (s sale, ref string) {
	s = newSale(t)
	ref = s.take(s.phone, strings.Replace(s.whole, "%2F10.00", "%2F5.00", 1), 500).Ref
	s.shop.settle(Confirmed, fixture.Must(s.shop.Receipts())...)
	s.phone.committee.Pass(lifetime + day)
	s.phone.sync()
	return s, ref
}

func TestATillThatDiesWhileItShelvesAPartStillKnowsWhatItAskedFor(t *testing.T) {
	s, ref := oldPart(t)
	answer := s.shop.ask()
	s.shop.committee.Pass(time.Minute)
	later := s.shop.ask()
	writes := s.shop.dieAtEachWrite(func(p *phone) { _, _ = p.Adopt(answer) }, func(p *phone) {
		for range 2 {
			require.Equal(t, Tally{Asked: 1000, Paid: 500, Parts: 1, Due: 500}, fixture.Must(p.Collect(ref, 0)).Tally)
			p.statement()
			require.Equal(t, []OpenBill{{To: p.Account, Ref: ref, Due: 500}}, fixture.Must(p.AllOpenBills()))
			fixture.Must(p.Adopt(later))
			require.NoError(t, p.compact())
			p.history = nil
			p.restart()
			require.Empty(t, p.inbox.byID)
		}
	})
	require.Equal(t, 2, writes)
}

func TestAPartStaysInTheRecordUntilTheShelfHasIt(t *testing.T) {
	s, ref := oldPart(t)
	s.shop.breakShelf("", errDisk)
	s.shop.sync()
	s.shop.restart()
	require.Len(t, s.shop.inbox.byID, 1)
	s.shop.committee.Pass(time.Minute)
	s.shop.sync()
	require.Empty(t, s.shop.inbox.byID)
	require.EqualValues(t, 500, fixture.Must(s.shop.Collect(ref, 0)).Due)
}

// Only the shelf knows that 500 is still owed on the old bill.
func TestATillThatCannotReadItsShelfSaysSoAndStillAddsUpNewBills(t *testing.T) {
	split := func(p *phone) {
		for n := range 20 {
			require.NoError(t, p.bills().Set(fmt.Sprint(n), strings.Repeat("\x00", nodeBytes/10)))
		}
		require.Greater(t, len(p.memory.shelf), len(digits))
	}
	for name, lose := range map[string]func(*phone){
		"whole":      nil,
		"unreadable": func(p *phone) { p.breakShelf("", errDisk) },
		"damaged":    func(p *phone) { p.breakShelf("", ErrCorrupt) },
		"gone":       func(p *phone) { clear(p.memory.shelf) },
		"partly gone": func(p *phone) {
			split(p)
			maps.DeleteFunc(p.memory.shelf, func(name string, _ *Memory) bool { return name != "bills" })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, ref := oldPart(t)
			s.shop.sync()
			s.shop.statement()
			var want []Notice
			if lose != nil {
				lose(s.shop)
				want = []Notice{{Kind: ListUnreadable}}
			}
			for _, ask := range []func(*phone) error{
				func(p *phone) error { return errOf(p.AllOpenBills()) },
				func(p *phone) error { return errOf(p.OpenBills(p.history)) },
				func(p *phone) error { return errOf(p.Collect(ref, 0)) },
			} {
				s.shop.damage = unnoticed // as in a new process
				require.NoError(t, ask(s.shop))
				require.ElementsMatch(t, want, fixture.Must(s.shop.Notices()))
				require.NoError(t, s.shop.Seen(want))
				require.NoError(t, ask(s.shop))
				require.Empty(t, fixture.Must(s.shop.Notices()))
			}
			r := fixture.Must(s.shop.Receive(fixture.Must(s.phone.payPart(fixture.Must(s.shop.Invoice(7)), 2)).Receipt))
			require.Equal(t, Tally{Asked: 7, Paid: 2, Parts: 1, Due: 5}, fixture.Must(s.shop.Collect(r.Ref, 7)).Tally)

			if s.shop.settle(Confirmed, r); lose != nil {
				s.shop.committee.Pass(lifetime + day)
				s.shop.sync()
				require.Len(t, s.shop.inbox.byID, 1, "a list that was started afresh would hide the loss")
			}
		})
	}
}

func TestAfterALossAPartOnTheShelfIsPaidOnlyIfTheHistoryHasIt(t *testing.T) {
	s, ref := oldPart(t)
	s.shop.sync()
	s.shop.hearOfALoss()
	require.Equal(t, Tally{Asked: 1000, Pending: 500, Parts: 1, Due: 500}, fixture.Must(s.shop.Collect(ref, 0)).Tally)
	s.shop.statement()
	require.Equal(t, Tally{Asked: 1000, Paid: 500, Parts: 1, Due: 500}, fixture.Must(s.shop.Collect(ref, 0)).Tally)
}

func TestWhatIsOwedOnManyOldBillsIsListedThoughOnlyTheShelfKnowsOfIt(t *testing.T) {
	c, payer, shop := newPair(t)
	var want []OpenBill
	require.NoError(t, shop.do(func() error {
		for n := range partsAtOnce + 1 {
			ref := fmt.Sprintf("till-1-%09d", n)
			r := Received{SpendID: protocol.SpendID{Device: 99, Seq: uint64(n + 1)}, From: payer.Account, Progress: Confirmed}
			r.Entry = protocol.Entry{To: shop.Account, Amount: 1, Ref: ref + "/0.01"}
			shop.keep(&kept{Received: r, asked: 3})
			shop.history, want = append(shop.history, r.Line(r.From, r.SpendID)), append(want, OpenBill{To: shop.Account, Ref: ref, Due: 2})
		}
		return nil
	}))
	c.Pass(time.Minute)
	shop.sync()
	shop.restart()
	require.Empty(t, shop.inbox.byID)
	require.Less(t, len(shop.memory.Bytes()), 2500)
	require.Equal(t, want, fixture.Must(shop.AllOpenBills()))
}

func TestAPartOnTheShelfIsNeverGoodOrRefundedAgain(t *testing.T) {
	s := newSale(t)
	receipt := fixture.Must(s.phone.payPart(s.whole, 500)).Receipt
	r := fixture.Must(s.shop.Receive(receipt))
	s.shop.settle(Confirmed, r)
	require.NoError(t, s.shop.SetWant(500))
	s.phone.sync()
	s.shop.sync()
	fixture.Must(s.shop.Pay(r.Refunding()))
	s.shop.sync()
	s.shop.committee.Pass(lifetime + day)
	s.shop.sync()
	s.shop.statement()
	require.Empty(t, s.shop.inbox.byID)
	for _, mishap := range []func(){func() {}, func() { clear(s.shop.memory.shelf) }, s.shop.hearOfALoss} {
		mishap()
		p := s.shop.backup()
		again, err := p.Receive(receipt)
		require.True(t, err != nil || again.Progress == Pending && again.Why == WrongTill)
		require.Zero(t, fixture.Must(p.Refunds(r.SpendID, WholeHistory)).Rest.Amount)
		require.Zero(t, fixture.Must(p.Collect(r.Ref, 0)).Paid)
	}
}

// Somebody puts back a backup of the shelf, or of one list in it, from before the last bill moved there.
func TestATillWhoseShelfIsOlderThanItsRecordSaysSo(t *testing.T) {
	for _, fillers := range []int{0, 20} {
		s, _ := oldPart(t)
		s.shop.sync()
		for n := range fillers {
			require.NoError(t, s.shop.bills().Set(fmt.Sprint(n), strings.Repeat("\x00", nodeBytes/10)))
		}
		backup := s.shop.memory.Clone().shelf
		s.whole = fixture.Must(s.shop.Invoice(1000))
		ref := s.take(s.phone, strings.Replace(s.whole, "%2F10.00", "%2F2.00", 1), 200).Ref
		s.shop.settle(Confirmed, fixture.Must(s.shop.Receipts())...)
		s.shop.committee.Pass(lifetime + day)
		s.shop.sync()
		require.Empty(t, s.shop.inbox.byID)

		truth := maps.Clone(s.shop.memory.shelf)
		ask := func(old map[string]*Memory) (due protocol.Amount, warned bool) {
			maps.Copy(s.shop.memory.shelf, truth)
			maps.Copy(s.shop.memory.shelf, old)
			s.shop.restart()
			return fixture.Must(s.shop.Collect(ref, 0)).Due, slices.Contains(fixture.Must(s.shop.Notices()), Notice{Kind: ListUnreadable})
		}
		for range 2 {
			due, warned := ask(backup)
			require.True(t, warned, "%s of 8.00 is shown as owed, with no warning", due)
			for name, list := range backup {
				due, warned = ask(map[string]*Memory{name: list})
				require.Equal(t, due != 800, warned, "%s is owed with an old %s", due, name)
			}
			due, warned = ask(nil)
			require.True(t, due == 800 && !warned)
			require.NoError(t, s.shop.compact())
		}
	}
}

func TestATillThatDiesWhileItDatesItsShelfDoesNotTakeItForOld(t *testing.T) {
	s, ref := oldPart(t)
	for n := range 20 {
		require.NoError(t, s.shop.bills().Set(fmt.Sprint(n), strings.Repeat("\x00", nodeBytes/10)))
	}
	answer := s.shop.ask()
	s.shop.committee.Pass(time.Minute)
	later := s.shop.ask()
	writes := s.shop.dieAtEachWrite(func(p *phone) { _, _ = p.Adopt(answer) }, func(p *phone) {
		for range 2 {
			require.EqualValues(t, 500, fixture.Must(p.Collect(ref, 0)).Due)
			require.Empty(t, fixture.Must(p.Notices()))
			fixture.Must(p.Adopt(later))
			p.restart()
			require.Empty(t, p.inbox.byID)
		}
	})
	require.Equal(t, 3, writes, "the bill's list, the first list and the record")
}
