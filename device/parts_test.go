package device

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A sale is a request for 1000 from a shop with two tills, to a member with two phones.
type sale struct {
	*testing.T
	shop, otherTill, phone, tablet *phone
	whole                          string
}

func newSale(t *testing.T) sale {
	c := ledgertest.New(t)
	tills, phones := newAccount(t, c, 0, 2), newAccount(t, c, 100_000, 2)
	for _, p := range phones {
		require.NoError(t, p.SetWant(2000))
		p.sync()
	}
	return sale{t, tills[0], tills[1], phones[0], phones[1], fixture.Must(tills[0].Invoice(1000))}
}

func (p *phone) read(invoice string) Bill { return fixture.Must(ParseInvoice(p.Ledger, invoice)) }

func (p *phone) payPart(invoice string, amount protocol.Amount) (Paid, error) {
	bill := p.read(invoice)
	bill.Amount = amount
	return p.Pay(bill)
}

// take has a part paid and shown, and returns what the shop then has.
func (s sale) take(from *phone, invoice string, amount protocol.Amount) sales.Collected {
	s.shop.expectReceive(fixture.Must(from.payPart(invoice, amount)).Receipt, protocol.OK)
	s.shop.restart()
	return fixture.Must(s.shop.Collect(s.shop.read(s.whole).Ref, 1000))
}

// statement gives a device its account's history.
func (p *phone) statement() *phone {
	q := protocol.Query{Kind: protocol.QueryStatement, Newest: true, Height: p.committee.Height(), Account: p.Account, Key: protocol.PublicKeyOf(p.Key[:])}
	page := sales.Page{Stamp: p.Roster().Stamp(q.Height), Lines: fixture.Must(p.committee.View(&q)).Statement.Entries}
	require.NoError(p.t, p.Keep(nil, func(t *sales.Table) { t.KeepNews(sales.News{Page: page, Limit: protocol.MaxPage}) }))
	p.restart()
	return p
}

func TestPartsAddUpAndNoDevicePaysMoreThanItKnowsToBeLeft(t *testing.T) {
	s := newSale(t)
	s.take(s.phone, fixture.Must(s.shop.Invoice(7)), 7)
	got := s.take(s.phone, s.whole, 600)
	require.Equal(t, sales.Tally{Asked: 1000, Paid: 600, Parts: 1, Due: 400}, got.Tally)
	fixture.WantCode(t, errOf(s.phone.payPart(s.whole, 401)), AlreadyPaid)
	got = s.take(s.tablet, got.Rest, 100)
	require.EqualValues(t, 300, s.phone.read(got.Rest).Amount)
	fixture.WantCode(t, errOf(s.phone.payPart(got.Rest, 301)), AlreadyPaid)
	last := got.Rest
	end := s.take(s.phone, last, 300)
	require.Equal(t, []any{sales.Tally{Asked: 1000, Paid: 1000, Parts: 3}, got.Ref, ""}, []any{end.Tally, end.Ref, end.Rest})
	for _, request := range []string{last, s.whole} {
		fixture.WantCode(t, errOf(s.phone.payPart(request, 1)), AlreadyPaid)
	}
}

func TestARequestHasADefaultAmountOnlyIfItCountsEveryPartThatThePayerKnowsOf(t *testing.T) {
	s := newSale(t)
	unpaid := func(p *phone, invoice string) sales.Unpaid { return fixture.Must(p.Unpaid(p.read(invoice))) }
	require.Equal(t, sales.Unpaid{Most: protocol.MaxAmount}, unpaid(s.phone, s.whole))
	require.EqualValues(t, 950, fixture.Must(s.tablet.payPart(s.whole, 50)).Owed) // and the receipt is not shown
	rest := s.take(s.phone, s.whole, 100).Rest
	require.Equal(t, sales.Unpaid{Earlier: 100, Most: 900, Unsure: false}, unpaid(s.phone, rest))
	require.Equal(t, sales.Unpaid{Earlier: 100, Most: 900, Unsure: true}, unpaid(s.phone, s.whole))
	require.Equal(t, sales.Unpaid{Earlier: 50, Most: 900, Unsure: true}, unpaid(s.tablet, rest))
	s.phone.sync()
	s.tablet.sync()
	s.tablet.statement()
	require.Equal(t, sales.Unpaid{Earlier: 150, Most: 850, Unsure: true}, unpaid(s.tablet, rest))
}

func TestARequestForAnyAmountIsPaidOnce(t *testing.T) {
	s := newSale(t)
	request := fixture.Must(s.shop.Invoice(0))
	require.Zero(t, fixture.Must(s.phone.payPart(request, 5)).Owed)
	fixture.WantCode(t, errOf(s.phone.payPart(request, 1)), AlreadyPaid)
}

func TestNothingThatATillRefusedOrDoubtsCountsAsPaid(t *testing.T) {
	s := newSale(t)
	s.shop.settle(Confirmed, fixture.Must(s.shop.Receive(s.phone.pay(s.shop, 1).Receipt)))
	s.phone.committee.Pass(lifetime + day)
	s.phone.sync()
	s.shop.sync()
	real := fixture.Must(s.phone.payPart(s.whole, 1)).Receipt
	forge := func(seq uint64) string {
		r, key := fixture.Must(ParseReceipt(real)), ledgertest.NewKey()
		g, p := r.Grant.Result.Standing, &r.Payment
		r.Grant.Outcome.Epoch, r.Payment.Epoch, g.Key, g.Tip = 9, 9, protocol.PublicKeyOf(key), 0
		p.Key, p.Since, p.Seq, p.Entry.Amount, p.Total = g.Key, 0, seq, 999, 999
		p.Entry.Ref = sales.FirstRef(p.Entry.Ref) + "/0.01"
		r.Grant.Path, r.Grant.Outcome.Results = protocol.Path{}, r.Grant.Result.Leaf()
		p.Sign(s.shop.Ledger, key)
		return FormatReceipt(r)
	}
	tally := func() sales.Tally { return fixture.Must(s.shop.Collect(s.shop.read(s.whole).Ref, 1000)).Tally }
	s.shop.expectReceive(forge(1), AlreadyReceived)
	s.shop.expectReceive(real, protocol.OK)
	require.Equal(t, sales.Tally{Asked: 1000, Paid: 1, Parts: 1, Due: 999}, tally())
	doubted := fixture.Must(s.shop.Receive(forge(7)))
	require.Equal(t, sales.Tally{Asked: 1000, Paid: 1, Pending: 999, Parts: 2}, tally())
	s.shop.settle(Refused, doubted)
	require.Equal(t, sales.Tally{Asked: 1000, Paid: 1, Parts: 1, Due: 999}, tally())
	require.EqualValues(t, 999, s.shop.openBills()[0].Due)
}

func TestAPartThatIsRefusedAfterTheRestWasPaidIsOwedAgain(t *testing.T) {
	for _, first := range []protocol.Amount{600, 500, 300} { // what is owed again is more than the rest, the same, or less
		s := newSale(t)
		owed := func() (sum protocol.Amount) {
			for _, bill := range s.shop.openBills() {
				sum += bill.Due
			}
			return sum
		}
		rest := s.take(s.phone, s.whole, first).Rest
		bad := fixture.Must(s.shop.Receipts())[0]
		s.take(s.tablet, rest, 1000-first)
		s.shop.settle(Refused, bad)
		require.Equal(t, first, owed())

		again := fixture.Must(s.shop.Collect(bad.Ref, 0)).Rest
		require.Equal(t, sales.Unpaid{Most: protocol.MaxAmount}, fixture.Must(s.tablet.Unpaid(s.tablet.read(again))))
		again = s.take(s.tablet, again, 100).Rest
		require.Equal(t, first-100, owed())
		fixture.WantCode(t, errOf(s.tablet.payPart(again, first-99)), AlreadyPaid)
		require.Zero(t, s.take(s.tablet, again, first-100).Due)
		require.Zero(t, owed())
		fixture.WantCode(t, errOf(s.tablet.payPart(s.whole, 1)), AlreadyPaid)
	}
}

func TestWhatIsStillOwedStaysInBothHistoriesUntilItIsPaid(t *testing.T) {
	s := newSale(t)
	rest := s.take(s.phone, s.whole, 600).Rest
	open := []sales.OpenBill{{To: s.shop.Account, Ref: sales.FirstRef(s.phone.read(rest).Ref), Due: 400}}
	for _, p := range []*phone{s.shop, s.phone} {
		require.Equal(t, open, p.openBills())
	}
	s.shop.settle(Confirmed, fixture.Must(s.shop.Receipts())...)
	s.phone.committee.Pass(lifetime + day)
	all := []*phone{s.phone, s.tablet, s.shop, s.otherTill}
	for _, p := range all {
		p.sync()
	}
	require.Equal(t, open, s.shop.openBills())
	require.Zero(t, s.take(s.tablet, rest, 400).Due, "the first part is not asked for again")
	require.Empty(t, s.tablet.openBills())
	for _, p := range []*phone{s.phone, s.otherTill} {
		require.Equal(t, open, p.statement().openBills())
	}
	s.tablet.sync()
	for _, p := range all {
		require.Empty(t, p.statement().openBills())
	}
}

func TestATillDoubtsAReceiptThatItsHistoryHasHadForAWhile(t *testing.T) {
	s := newSale(t)
	fresh, stale, own := s.phone.pay(s.shop, 1), s.phone.pay(s.shop, 2), fixture.Must(s.phone.payPart(s.whole, 3))
	s.phone.sync()
	unsynced := s.phone.pay(s.shop, 4)
	s.shop.statement()
	require.Equal(t, Confirmed, fixture.Must(s.shop.Receive(fresh.Receipt)).Progress) // both have signal, and the payer was quicker
	s.phone.committee.Pass(ShowWithin.Std() + time.Second)
	s.shop.expectPending(stale.Receipt, WrongTill)
	s.shop.expectPending(own.Receipt, WrongTill) // the stallholder may have gone by the statement
	s.shop.expectReceive(unsynced.Receipt, protocol.OK)

	s.phone.offset = day
	postdated := s.phone.pay(s.shop, 5)
	s.phone.sync()
	s.shop.statement()
	s.shop.expectPending(postdated.Receipt, WrongTill)
	s.phone.committee.Pass(day)
	s.otherTill.sync()
	s.otherTill.statement()
	s.otherTill.expectPending(postdated.Receipt, WrongTill) // its date has come
}

func TestATillRefusesAReceiptWhoseNumberItsHistoryGivesToAnotherPayment(t *testing.T) {
	s := newSale(t)
	twin := s.phone.backup()
	s.phone.pay(s.shop, 1)
	s.phone.sync()
	s.shop.statement()
	fork := twin.pay(s.shop, 2).Receipt
	s.shop.expectReceive(fork, protocol.Forked)
	s.shop.expectReceive(fork, protocol.Forked)
	require.Len(t, fixture.Must(s.shop.Rivals()), 1, "it is kept once, as the proof")
	s.shop.expectReceive(s.tablet.pay(s.shop, 3).Receipt, protocol.OK)
	s.shop.expectReceive(s.phone.pay(s.shop, 4).Receipt, protocol.OK)
}

func TestAnOldRequestHasNoDefaultAmount(t *testing.T) {
	s := newSale(t)
	s.take(s.phone, s.whole, 600)
	s.phone.committee.Pass(ShowWithin.Std() - time.Minute)
	require.False(t, fixture.Must(s.tablet.Unpaid(s.tablet.read(s.whole))).Unsure)
	s.phone.committee.Pass(time.Minute + time.Second)
	require.Equal(t, sales.Unpaid{Most: 1000, Unsure: true}, fixture.Must(s.tablet.Unpaid(s.tablet.read(s.whole))))
	rest := fixture.Must(s.shop.Collect(s.shop.read(s.whole).Ref, 0)).Rest
	require.False(t, fixture.Must(s.tablet.Unpaid(s.tablet.read(rest))).Unsure)
	require.EqualValues(t, 300, fixture.Must(s.tablet.payPart(rest, 100)).Owed)
}

// rewritten is the request as a cheat would have it, with another end to its reference.
func (s sale) rewritten(due string) string {
	return strings.NewReplacer("%2F10.00", due, "?check=", "?unchecked=").Replace(s.whole)
}

func TestATillGoesOnShowingWhatIsOwedWhateverThePayerWritesInTheReference(t *testing.T) {
	for _, c := range []struct {
		due  string
		paid protocol.Amount
	}{{"%2F5.00", 500}, {"%2F5.00", 200}, {"", 200}} {
		s := newSale(t)
		owed := func() (sum protocol.Amount) {
			for _, bill := range s.shop.statement().openBills() {
				sum += bill.Due
			}
			return sum
		}
		rest := s.take(s.phone, s.rewritten(c.due), c.paid).Rest
		s.shop.settle(Confirmed, fixture.Must(s.shop.Receipts())...)
		s.phone.committee.Pass(lifetime + day)
		s.phone.sync()
		s.shop.sync()
		require.Equal(t, 1000-c.paid, owed())
		again := fixture.Must(s.shop.Collect(s.shop.read(s.whole).Ref, 1000)).Rest
		require.Equal(t, s.shop.read(rest).Ref, s.shop.read(again).Ref, "it asks for the rest only once")
		s.take(s.phone, rest, 1)
		require.Equal(t, 999-c.paid, owed())
		s.take(s.phone, rest, 999-c.paid)
		require.Zero(t, owed())
	}
}

func TestNoPaymentLowersWhatATillIsOwedByMoreThanItsAmount(t *testing.T) {
	for _, due := range []string{"%2F0.01", "%2F0.01%2B"} {
		s := newSale(t)
		s.take(s.phone, s.whole, 100)
		fixture.Must(s.tablet.payPart(s.rewritten(due), 1)) // and it is never shown
		s.tablet.sync()
		open := s.shop.statement().openBills()
		require.Len(t, open, 1)
		require.EqualValues(t, 899, open[0].Due)
	}
}

func TestWhatWasRefundedOfAPartIsOwedAgain(t *testing.T) {
	for _, back := range []protocol.Amount{900, 50} {
		s := newSale(t)
		rest := s.take(s.phone, s.whole, 900).Rest
		refund := Refunding(fixture.Must(s.shop.Receipts())[0])
		refund.Amount = back
		s.phone.pay(s.shop, 1000) // so that the shop has enough to refund with
		s.phone.sync()
		s.shop.sync()
		fixture.Must(s.shop.Pay(refund))
		got := s.take(s.tablet, rest, 100)
		require.Equal(t, sales.Tally{Asked: 1000, Paid: 1000 - back, Parts: 2, Due: back}, got.Tally)
		require.Zero(t, s.take(s.tablet, got.Rest, back).Due)
	}
}

func TestAPendingReceiptCannotBeRefunded(t *testing.T) {
	s := newSale(t)
	r := fixture.Must(s.otherTill.Receive(fixture.Must(s.phone.payPart(s.whole, 1000)).Receipt))
	fixture.WantCode(t, errOf(s.otherTill.Refunds(r.SpendID)), WrongTill)
}

func TestATillDoesNotKeepThePartsOfAPaidBillForGood(t *testing.T) {
	s := newSale(t)
	s.take(s.phone, s.take(s.phone, s.whole, 600).Rest, 400)
	s.shop.settle(Confirmed, fixture.Must(s.shop.Receipts())...)
	s.shop.committee.Pass(365 * day)
	s.shop.sync()
	require.Empty(t, s.shop.rows())
}
