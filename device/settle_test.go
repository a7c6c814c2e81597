package device

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// answer has the ledger say that some receipts are paid, or are forks, or nothing.
func (p *phone) answer(progress Progress, list ...Received) error {
	a := sales.Answers{Stamp: p.Roster().Stamp(p.committee.Height()), At: protocol.TimeOf(p.committee.Now())}
	questions, err := p.Unsettled()
	for _, q := range questions {
		if slices.ContainsFunc(list, func(r Received) bool { return r.SpendID == q.SpendID && r.Entry == q.Entry }) {
			q.Facts = sales.Facts{Confirmed: progress.Settled(), Paid: progress == Confirmed, PaidBy: q.From, Barred: progress == Refused}
			q.HandedIn, q.Sequenced = true, true
			a.Questions = append(a.Questions, &q)
		}
	}
	if err == nil {
		_, _, err = p.Settle(a)
	}
	return err
}

func (p *phone) settle(progress Progress, list ...Received) {
	require.NoError(p.t, p.answer(progress, list...))
}

func (p *phone) openBills() []sales.OpenBill {
	return fixture.Must(FromTable(p.Device, (*sales.Table).OpenBills))
}

// rows lists all the payments to the account that the table has.
func (p *phone) rows() []*sales.Payment {
	return fixture.Must(FromTable(p.Device, func(t *sales.Table) []*sales.Payment {
		all, _ := t.List(sales.Query{Limit: math.MaxInt, Keep: func(p *sales.Payment) bool { return p.Incoming }})
		return all
	}))
}

func TestAReceiptIsPaidOnlyByALineThatIsThatVerySpend(t *testing.T) {
	r := Received{SpendID: protocol.SpendID{Device: 1, Seq: 2}, Entry: protocol.Entry{To: 3, Amount: 4, Time: 5, Ref: "eggs", Refund: protocol.SpendID{Device: 6, Seq: 7}}}
	for i, change := range []func(*protocol.Line){
		func(*protocol.Line) {},
		func(l *protocol.Line) { l.Kind = protocol.MovedByBounce },
		func(l *protocol.Line) { l.Seq++ },
		func(l *protocol.Line) { l.Amount-- },
	} {
		line := protocol.Line{Kind: protocol.MovedBySpend, Device: 1, Seq: 2, To: 3, Amount: 4, Time: 5, Ref: "eggs", Refund: r.Refund}
		change(&line)
		require.Equal(t, i == 0, r.Is(&line))
	}
	require.False(t, r.Is(nil))
	require.NoError(t, r.Doubt())
	require.NoError(t, r.Problem())
}

func TestReceiptsAreListedOldestFirstUntilTheySettleAndSettleOnce(t *testing.T) {
	c, payer, shop := newPair(t)
	c.Pass(time.Hour)
	later := payer.pay(shop, 1).Receipt
	first := fixture.Must(shop.Receive(payer.pay(shop, 2).Receipt))
	shop.setClock(time.Hour)
	shop.setClock(0) // which takes nothing off the wait
	second := fixture.Must(shop.Receive(later))
	shop.restart()
	claims := fixture.Must(shop.Unsettled())
	require.Equal(t, []any{first, second}, []any{claims[0].Received, claims[1].Received})

	shop.settle(Pending, first)
	shop.settle(Confirmed, second, Received{})
	shop.settle(Refused, second)
	shop.restart()
	second.Progress = Confirmed
	require.EqualExportedValues(t, []Received{first, second}, fixture.Must(shop.Receipts()))
	require.Equal(t, claims[:1], fixture.Must(shop.Unsettled()))
	require.Equal(t, 1, fixture.Must(shop.Status()).Waiting)
	require.NotEmpty(t, fixture.Must(shop.HandIn(claims[1])), "the ledger may yet lose it")
}

func TestForgettingOneReceiptNeverMakesAnotherNew(t *testing.T) {
	c, payer, shop := newPair(t)
	other := newAccount(t, c, 1000, 1)[0]
	other.sync()
	early := payer.pay(shop, 1).Receipt
	receipts := []string{payer.pay(shop, 1).Receipt, early, other.pay(shop, 1).Receipt}
	var kept []Received
	for _, text := range receipts {
		kept = append(kept, fixture.Must(shop.Receive(text)))
	}
	for _, r := range kept {
		shop.settle(Confirmed, r)
		c.Pass(lifetime)
		shop.sync()
	}
	for _, text := range receipts {
		shop.expectReceive(text, AlreadyReceived)
	}
}

func TestAReceiptWhoseVerdictWasNeverToldGetsItAgainHoweverMuchLater(t *testing.T) {
	c, payer, shop := newPair(t)
	untold, receipt := &sales.Counter{Untold: true}, fixture.Must(ParseReceipt(payer.pay(shop, 30).Receipt))
	taken := fixture.Must(shop.Take(receipt, untold))
	shop.settle(Confirmed, taken.Received)
	c.Pass(2 * lifetime)
	shop.sync()
	shop = shop.backup()
	require.True(t, fixture.Must(shop.Take(receipt, untold)).Again)

	require.NoError(t, shop.Table(func(t *sales.Table) error { t.Told(taken.Ticket); return nil }))
	c.Pass(day)
	shop.sync()
	require.Empty(t, shop.rows())
	fixture.WantCode(t, errOf(shop.Take(receipt, untold)), AlreadyReceived)
}

func TestAPendingReceiptKeepsItsReasonAndItsNumber(t *testing.T) {
	_, payer, shop := newPair(t)
	twin, receipt := payer.backup(), payer.pay(shop, 30).Receipt
	shop.setClock(lifetime + day)
	shop.expectPending(receipt, ReceiptExpired)
	shop.setClock(0)
	shop.expectReceive(receipt, AlreadyReceived)
	fixture.WantCode(t, fixture.Must(shop.Receipts())[0].Doubt(), ReceiptExpired)
	shop.expectReceive(twin.pay(shop, 31).Receipt, protocol.Forked)
}

func TestADeviceThatHasNeverSyncedJudgesExpiryByItsOwnDate(t *testing.T) {
	c, payer, _ := newPair(t)
	shop := newAccount(t, c, 0, 1)[0]
	grant := payer.ask()
	fixture.Must(payer.Adopt(grant))
	shop.offset = grant.Result.Standing.Expires.Std().Sub(c.Now()) - time.Millisecond
	shop.expectReceive(payer.pay(shop, 1).Receipt, protocol.OK)
	shop.offset += time.Millisecond
	shop.expectPending(payer.pay(shop, 1).Receipt, ReceiptExpired)
}

func TestALongLogsReceiptCarriesAFullTailAndNoMore(t *testing.T) {
	c, payer, shop := newPair(t)
	payer.pay(shop, 1)
	payer.sync()
	require.False(t, fixture.Must(shop.Receive(payer.pay(shop, 1).Receipt)).NeedsPayer)
	for range protocol.MaxTailEntries - 1 {
		fixture.Must(payer.Spend(Bill{To: shop.Account, Amount: 1}))
	}
	fits, tooLong := payer.pay(shop, 1).Receipt, payer.pay(shop, 1).Receipt
	require.False(t, fixture.Must(shop.Receive(fits)).NeedsPayer)
	handIn := protocol.Command{HandIn: &fixture.Must(ParseReceipt(tooLong)).Payment}.Encode(shop.Ledger)
	fixture.WantCode(t, c.Confirm(handIn).Result.Code.Err(), protocol.Gap) // and not bad_tail
}

func TestAReceiptCarriesNoHandoverThatFollowsItsGrant(t *testing.T) {
	c, payer, shop := newPair(t)
	c.HandOver()
	require.NoError(t, payer.Learn(c.Roster()))
	require.Empty(t, fixture.Must(ParseReceipt(payer.pay(shop, 1).Receipt)).Handovers)
}

func TestAReceiptKeptUnseenIsMadeOnceAndOnlyWhenItIsHandedIn(t *testing.T) {
	c, payer, shop := newPair(t)
	r := fixture.Must(shop.backup().Receive(payer.pay(shop, 30).Receipt))
	failure := errDisk
	shop.Device.config.Recall = func(id protocol.SpendID) (*protocol.Receipt, error) {
		return fixture.Must(ParseReceipt(fixture.Must(payer.Receipt(id.Seq)))), failure
	}
	require.NoError(t, shop.KeepUnseen([]Received{r}))
	claim := fixture.Must(shop.Unsettled())[0]
	r.Name = ""
	require.Equal(t, r, claim.Received)
	require.Equal(t, failure, errOf(shop.HandIn(claim)))
	failure = nil
	command := fixture.Must(shop.HandIn(claim))
	require.Equal(t, command, fixture.Must(shop.HandIn(fixture.Must(shop.Unsettled())[0])))
	fixture.Must(shop.HandIn(claim))                                                  // as another process might
	fixture.Must(shop.HandIn(sales.Question{Received: Received{SpendID: r.SpendID}})) // one that it does not keep
	require.Equal(t, command, fixture.Must(shop.backup().HandIn(claim)))
	c.Confirm(command)
	shop.expectBalance(30)
}

func TestAReceiptWithAFalseHandoverOrSignatureIsRefusedOutright(t *testing.T) {
	_, payer, shop := newPair(t)
	receipt := fixture.Must(ParseReceipt(payer.pay(shop, 1).Receipt))
	receipt.Handovers = []protocol.Confirmation{receipt.Grant}
	shop.expectReceive(FormatReceipt(receipt), protocol.BadProof)
	receipt.Handovers = nil
	receipt.Payment.Signature[0]++
	shop.expectReceive(FormatReceipt(receipt), protocol.BadSignature)
}

func TestNoSpendIsSavedWithoutItsReceipt(t *testing.T) {
	_, payer, _ := newPair(t)
	payer.proof = nil
	payer.expectRefusal(1, CorruptLog)
	payer.expectRemaining(1000)
}

func TestAReceiptFromAnUnknownCommitteeIsJudgedOnceThatCommitteeIsKnown(t *testing.T) {
	c, payer, shop := newPair(t)
	resigned := func(epoch uint32, height uint64, votes int) string {
		r := fixture.Must(ParseReceipt(payer.pay(shop, 1).Receipt))
		r.Grant.Outcome.Epoch, r.Grant.Outcome.Height, r.Payment.Epoch = epoch, height, epoch
		r.Payment.Sign(payer.Ledger, payer.Key[:])
		r.Grant.Certificate = fixture.New("Test", 7).Certify(r.Grant.Outcome, votes, c.Roster().HandoversSince(0)...)
		return FormatReceipt(r)
	}
	shop.expectReceive(payer.pay(shop, 1).Receipt, protocol.OK)
	c.HandOver()
	real := c.Height()
	c.HandOver()
	for _, text := range []string{resigned(1, real, 5), resigned(1, 1000, 5), resigned(1, real, 4)} {
		shop.expectPending(text, protocol.UnknownCommittee)
	}
	shop.restart()
	var forged []bool
	for _, claim := range fixture.Must(shop.Unsettled()) {
		forged = append(forged, claim.Forged(c.Roster()))
		require.Equal(t, claim.Progress == Pending, claim.Unproven())
	}
	require.Equal(t, []bool{false, false, false, true}, forged)

	require.NoError(t, shop.Learn(c.Roster()))
	lost := fixture.Must(shop.Receive(resigned(1, 1000, 5)))
	require.True(t, lost.Why == protocol.RolledBackGrant && lost.Unproven())
}

func TestARivalOutlastsTheReceiptThatHasItsNumber(t *testing.T) {
	c, payer, shop := newPair(t)
	twin := payer.backup()
	shop.settle(Confirmed, fixture.Must(shop.Receive(payer.pay(shop, 1).Receipt)))
	shop.expectReceive(twin.pay(shop, 2).Receipt, protocol.Forked)
	c.Pass(lifetime + day)
	shop.sync()
	require.NoError(t, shop.do(shop.compact))
	shop.restart()
	require.Len(t, fixture.Must(shop.Rivals()), 1)
}

func TestATillKeepsOnlyTheNewestRivals(t *testing.T) {
	const maxRivals = 100
	_, payer, shop := newPair(t)
	twin := payer.backup()
	shop.expectReceive(payer.pay(shop, 1).Receipt, protocol.OK)
	for amount := range protocol.Amount(maxRivals + 1) {
		shop.expectReceive(twin.backup().pay(shop, amount+2).Receipt, protocol.Forked)
	}
	shop.restart()
	rivals := fixture.Must(shop.Rivals())
	require.Len(t, rivals, maxRivals)
	require.EqualValues(t, 3, rivals[0].Amount)
}

// As when a payer whose device was lost with some blocks regains its number, and syncs.
func TestARefusedReceiptIsAskedAboutAgainOnceTheStatementHasIt(t *testing.T) {
	for _, then := range []Progress{Confirmed, Refused} { // it may be a forged copy of a true payment
		_, payer, shop := newPair(t)
		r := fixture.Must(shop.Receive(payer.pay(shop, 30).Receipt))
		shop.settle(Refused, r)
		payer.sync()
		shop.statement()
		require.Empty(t, fixture.Must(shop.Notices()))
		require.Len(t, fixture.Must(shop.Unsettled()), 1)
		shop.settle(then, r)
		require.Equal(t, then, fixture.Must(shop.Receipts())[0].Progress)
		require.Zero(t, fixture.Must(shop.Status()).Waiting)
	}
}
