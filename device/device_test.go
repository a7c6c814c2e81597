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

func errOf[T any](_ T, err error) error { return err }

// expectStopped checks that the phone signs nothing, and takes no answer.
func (p *phone) expectStopped(answer *protocol.Confirmation, want protocol.Code) {
	p.t.Helper()
	p.restart()
	before := fixture.Must(p.Status())
	require.Zero(p.t, before.Remaining)
	for i, err := range []error{
		errOf(p.Pay(Bill{To: 1, Amount: 1})), errOf(p.Spend(Bill{To: 1, Amount: 1})), errOf(p.AskToPay(5)), p.Surrender(),
	} {
		require.Equal(p.t, want, protocol.CodeOf(err), "operation %d", i)
	}
	_, _ = p.Adopt(answer)
	require.Equal(p.t, before.Stopped, fixture.Must(p.Status()).Stopped)
	p.expectRemaining(0)
}

func TestADeviceDoesNothingUntilItIsEnrolledAndIsEnrolledOnce(t *testing.T) {
	c, payer, _ := newPair(t)
	key := ledgertest.NewKey()
	p := &phone{t: t, committee: c, memory: new(Memory)}
	fixture.Must(Create(p.memory, p.config(), Identity{Key: key}))
	p.expectStopped(payer.ask(), NotEnrolled)
	fixture.WantCode(t, errOf(p.Invoice(1)), NotEnrolled)
	p.expectReceive(payer.pay(p, 1).Receipt, NotEnrolled)

	require.NoError(t, p.Enrolled(5, 6, protocol.Origin{}))
	p.restart()
	require.EqualValues(t, 6, p.Identity().Device)
	require.NoError(t, p.Enrolled(5, 6, protocol.Origin{}))
	fixture.WantCode(t, p.Enrolled(5, 7, protocol.Origin{}), protocol.AlreadyEnrolled)
	fixture.WantCode(t, p.Enrolled(4, 6, protocol.Origin{}), protocol.AlreadyEnrolled)
	require.Equal(t, Identity{key, 5, 6}, p.Identity())
	require.Equal(t, Status{Account: 5, Device: 6, Want: Automatic}, fixture.Must(p.Status()))
	require.Nil(t, p.Certificate())
	require.NotEqual(t, payer.log.base.Head, p.log.base.Head, "each log starts from a secret of its own")

	c.Pass(2 * lifetime)
	require.False(t, fixture.Must(p.Status()).Expired, "it has no grant to expire")
	require.ErrorIs(t, errOf(p.Spend(Bill{To: 1, Amount: 1})), errNoGrant)
}

func TestTheStatusGivesDatesByTheDevicesOwnClock(t *testing.T) {
	c, payer, shop := newPair(t)
	payer.setClock(year)
	asked := c.Now().Add(year)
	fixture.Must(payer.Adopt(c.Confirm(fixture.Must(payer.Ask(1000)).Command)))
	synced := c.Now().Add(year)
	require.Equal(t, protocol.Amount(990), payer.pay(shop, 10).Remaining)
	require.ErrorContains(t, errOf(payer.Spend(Bill{To: 1, Amount: 991})), "9.90 left")
	require.Equal(t, synced.Unix(), fixture.Must(payer.Payments())[0].Time)

	payer.offset += asked.Add(lifetime).Sub(synced)
	s := fixture.Must(payer.Status())
	require.Equal(t, []any{asked.Add(lifetime), true, synced, protocol.Amount(1000)}, []any{s.Expires, s.Expired, s.Synced, s.Want})
}

func TestAWildDateStopsNoPayment(t *testing.T) {
	_, payer, shop := newPair(t)
	config := payer.config()
	config.Now = func() time.Time { return time.Unix(1<<41, 0) }
	payer.Device = fixture.Must(Open(payer.memory.Clone(), config))
	payer.sync()
	payer.pay(shop, 1)
	payer.sync()
	payer.Device = fixture.Must(Open(payer.storage.(*Memory).Clone(), Config{Roster: config.Roster, Light: true})) // on the real clock
	shop.expectBalance(1)
}

func TestADeviceThatHearsThatItIsLostStopsForGoodAndGivesItsGrantBack(t *testing.T) {
	c, payer, _ := newPair(t)
	earlier := payer.ask()
	c.Order(protocol.Action{Kind: protocol.ReportLost, Account: payer.Account, Device: payer.Identity().Device})
	for range 2 {
		s := payer.sync()
		require.Equal(t, []bool{true, true}, []bool{s.Stopped == protocol.Lost, s.Expires.IsZero()})
		fixture.Must(payer.Adopt(earlier))
		payer.restart()
		payer.expectRefusal(1, protocol.Lost)
	}
	require.Zero(t, c.Account(payer.Account).Escrow)
}

func TestARetiredDevicePaysNoMore(t *testing.T) {
	_, payer, _ := newPair(t)
	require.NoError(t, payer.Retire())
	payer.restart()
	payer.expectRemaining(0)
	payer.expectRefusal(1, protocol.Lost)
}

func TestABarredDeviceKeepsItsGrantUntilItExpires(t *testing.T) {
	_, payer, _ := newPair(t)
	answer := payer.ask()
	fixture.Must(payer.Adopt(answer))
	answer.Outcome.Time, answer.Result.Code = answer.Result.Standing.Expires, protocol.Paused // which may yet be lifted
	require.NotZero(t, fixture.Must(payer.Adopt(answer)).Expires)
	answer.Result.Code = protocol.Barred
	for i, early := range []protocol.Time{1, 0} {
		answer.Outcome.Time = answer.Result.Standing.Expires - early
		require.Equal(t, i == 1, fixture.Must(payer.Adopt(answer)).Expires.IsZero(), "surrendered")
	}
}

func TestThereIsNothingToGiveBackTwice(t *testing.T) {
	_, payer, _ := newPair(t)
	require.Zero(t, payer.giveBack(1000))
	require.Equal(t, protocol.Amount(1000), payer.giveBack(0))
	require.NoError(t, payer.Surrender())
	require.NoError(t, payer.Surrender())
	offer := fixture.Must(payer.Report())
	sync := fixture.Must(protocol.DecodeCommand(payer.Ledger, offer.Command)).Sync
	require.Equal(t, []any{0, protocol.Release{Through: 1}}, []any{sync.Segment.Count, sync.Request.Release})
}

func TestOnlyAnUnconfirmedSpendOfThePresentGrantHasAReceipt(t *testing.T) {
	_, payer, shop := newPair(t)
	expect := func(codes ...protocol.Code) {
		t.Helper()
		for seq, code := range codes {
			require.Equal(t, code, protocol.CodeOf(errOf(payer.Receipt(uint64(seq)))), "entry %d", seq)
		}
	}
	payer.pay(shop, 1)
	payer.sync()
	payer.pay(shop, 1)
	payer.giveBack(500)
	expect(NoReceipt, protocol.AlreadyConfirmed, protocol.OK, NoReceipt, NoReceipt)
	require.NoError(t, payer.Surrender())
	expect(NoReceipt, protocol.AlreadyConfirmed, NoReceipt)
	require.ErrorContains(t, errOf(payer.Receipt(0)), "no payment numbered 0")
	require.ErrorContains(t, errOf(payer.Receipt(9)), "no payment numbered 9")
}

func TestTextThatIsNoReceiptGetsANamedError(t *testing.T) {
	_, payer, shop := newPair(t)
	good := payer.pay(shop, 1).Receipt
	for text, want := range map[string]protocol.Code{
		"hello": protocol.BadReceipt, good[:len(ReceiptPrefix)+40]: Unreadable, good + "!": Unreadable, ReceiptPrefix + "Ag": protocol.NewerVersion,
		good + strings.Repeat(" ", maxReceiptText-len(good)):   protocol.OK,
		good + strings.Repeat(" ", maxReceiptText-len(good)+1): protocol.TooLarge,
	} {
		fixture.WantCode(t, errOf(ParseReceipt(text)), want)
	}
}

func TestAnInvoiceAsksForAnAmountInRangeOrLeavesItToThePayer(t *testing.T) {
	_, _, shop := newPair(t)
	for _, amount := range []protocol.Amount{0, protocol.MaxAmount} {
		uri := fixture.Must(shop.StandingInvoice(amount))
		require.Equal(t, amount > 0, strings.Contains(uri, "amount"))
		require.Equal(t, Bill{To: shop.Account, Amount: amount}, fixture.Must(ParseInvoice(shop.Ledger, uri+"&committees=9999999999")))
	}
	for _, amount := range []protocol.Amount{-2, protocol.MaxAmount + 1} {
		fixture.WantCode(t, errOf(shop.Invoice(amount)), protocol.BadAmount)
		fixture.WantCode(t, errOf(shop.Ask(amount)), protocol.BadAmount)
	}
	require.NoError(t, shop.SetWant(protocol.MaxAmount))
	for _, ref := range []string{"till", "till-7", "bill-7-x", "till-9999999999-x"} {
		require.Zero(t, sales.TillOf(ref), ref)
	}
}

func TestAReleaseGoesWithEveryOfferUntilANewGrantAndNoLateAnswerUndoesIt(t *testing.T) {
	c, payer, _ := newPair(t)
	require.Zero(t, payer.offered().Request.Release)
	late := payer.ask()
	fixture.Must(payer.Adopt(late))
	payer.giveBack(600)
	require.EqualValues(t, 600, fixture.Must(payer.Adopt(late)).Remaining)
	require.Equal(t, protocol.Release{Through: 2, Keep: 600, Stays: true}, payer.offered().Request.Release)
	payer.pay(payer, 1)
	offer := fixture.Must(payer.Ask(1000))
	require.EqualValues(t, 1, offer.Through)
	require.EqualValues(t, 1000, fixture.Must(payer.Adopt(c.Confirm(offer.Command))).Remaining)
	require.Zero(t, payer.offered().Request.Release)
}
