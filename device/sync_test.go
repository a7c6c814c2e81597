package device

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestADeviceSpendsAllOfItsGrantAndNoMore(t *testing.T) {
	c := ledgertest.New(t)
	payer, shop := newAccount(t, c, 1000, 1)[0], newAccount(t, c, 0, 1)[0]
	payer.expectRefusal(1, protocol.OverGrant)
	payer.sync()
	payer.pay(shop, 999)
	payer.restart()
	payer.expectRefusal(2, protocol.OverGrant)
	if paid := payer.pay(shop, 1); paid.Seq != 2 || paid.Remaining != 0 {
		t.Fatalf("paid %+v", paid)
	}
	payer.sync()
	shop.expectBalance(1000)
}

func TestABadBillIsRefusedAndLeavesTheLogAlone(t *testing.T) {
	_, payer, shop := newPair(t)
	for code, bill := range map[protocol.Code]Bill{
		protocol.BadAmount: {To: shop.Account, Amount: -1},
		protocol.TooLarge:  {To: shop.Account, Amount: 1, Ref: string(make([]byte, 33))},
		protocol.Malformed: {To: shop.Account, Amount: 1, Ref: "\x1b[2J"},
	} {
		_, err := payer.Pay(bill)
		fixture.WantCode(t, err, code)
	}
	payer.expectRefusal(protocol.MaxAmount+1, protocol.BadAmount)
	if s := payer.sync(); s.Saved != 0 {
		t.Fatalf("the log ends at %d", s.Saved)
	}
}

func TestPaymentsMadeWhileASyncIsInFlightCountAgainstItsGrant(t *testing.T) {
	_, payer, shop := newPair(t)
	payer.pay(shop, 100)
	answer := payer.ask()
	payer.pay(shop, 50)
	if s := fixture.Must(payer.Adopt(answer)); s.Confirmed != 1 || s.Saved != 2 || s.Remaining != 850 {
		t.Fatalf("status %+v", s)
	}
}

func TestLateAndRepeatedAnswersChangeNothing(t *testing.T) {
	c, payer, shop := newPair(t)
	first := payer.ask()
	c.Order(protocol.Action{Kind: protocol.SetLimit, Account: payer.Account, Amount: 2000})
	c.Pass(day)
	sameTip := payer.ask()
	fixture.Must(payer.Adopt(sameTip))
	payer.pay(shop, 100)
	for _, answers := range [][]*protocol.Confirmation{{first, sameTip, first}, {payer.ask(), first, sameTip}} {
		fixture.Must(payer.Adopt(answers[0]))
		want := fixture.Must(payer.Status())
		for _, f := range answers {
			if got := fixture.Must(payer.Adopt(f)); got != want || got.Remaining != 1900 {
				t.Fatalf("status went from %+v to %+v", want, got)
			}
		}
	}
}

func TestAGrantFromBeforeASurrenderIsIgnored(t *testing.T) {
	_, payer, _ := newPair(t)
	late := payer.ask()
	fixture.WantCode(t, payer.Surrender(), protocol.OK)
	payer.restart()
	fixture.Must(payer.Adopt(late))
	payer.expectRemaining(0)
	payer.sync()
	payer.expectRemaining(1000)
}

func TestAGrantThatTheDeviceCannotDateIsIgnored(t *testing.T) {
	c := ledgertest.New(t)
	p := newAccount(t, c, 1000, 1)[0]
	forgotten := p.ask()
	for range len(p.Requests) {
		fixture.Must(p.Ask(0))
	}
	fixture.Must(p.Adopt(forgotten))
	p.expectRemaining(0)
}

func TestAnotherDevicesGrantIsRefused(t *testing.T) {
	_, payer, shop := newPair(t)
	for _, s := range []*protocol.Standing{nil, {Device: shop.Identity().Device}, {Key: shop.ask().Result.Standing.Key}, payer.ask().Result.Standing} {
		_, err := shop.Adopt(&protocol.Confirmation{Result: protocol.Result{Standing: s}})
		fixture.WantCode(t, err, protocol.BadProof)
	}
}

func TestALogOfAnyLengthSyncsAndIsThenCompactedAway(t *testing.T) {
	c, payer, shop := newPair(t)
	const spends = 3 * protocol.MaxSegmentEntries
	c.Order(protocol.Action{Kind: protocol.SetLimit, Account: payer.Account, Amount: spends})
	payer.sync()
	for range spends {
		fixture.Must(payer.Spend(Bill{To: shop.Account, Amount: 1}))
	}
	offers, asked := 0, payer.LastRequest
	for more := true; more; offers++ {
		payer.restart()
		offer := fixture.Must(payer.Ask(0))
		answer := c.Confirm(offer.Command)
		fixture.Must(payer.Adopt(answer))
		more = offer.More
		require.Equal(t, more, answer.Result.Standing.Request == asked, "only the last asks")
	}
	shop.expectBalance(spends)
	if size := len(payer.memory.list); offers != 3 || size > spends {
		t.Fatalf("%d offers left %d bytes", offers, size)
	}
}

func TestAdviceCountsFromItsAnswersTipWhateverTheDeviceHasDoneSince(t *testing.T) {
	c, payer, shop := newPair(t)
	require.NoError(t, payer.SetWant(600))
	answer := payer.ask()
	payer.pay(shop, 100)
	fixture.Must(payer.AskToPay(5000))
	fixture.Must(payer.Adopt(answer))
	payer.restart()
	payer.expectRemaining(500)
	c.Confirm(fixture.Must(payer.Report()).Command)
	require.EqualValues(t, 400, c.Account(payer.Account).Free)
}

func TestADeviceAsksForWhatItsMemberWantedUntilThatIsChanged(t *testing.T) {
	c, payer, _ := newPair(t)
	asked := func(want protocol.Amount) protocol.Amount {
		payer.restart()
		return fixture.Must(protocol.DecodeCommand(c.Founding.Ledger, fixture.Must(payer.Ask(want)).Command)).Sync.Request.Want
	}
	got := []protocol.Amount{asked(800), asked(0), asked(300), asked(0)}
	fixture.WantCode(t, payer.SetWant(-2), protocol.BadAmount)
	fixture.WantCode(t, payer.SetWant(0), protocol.OK)
	if got = append(got, asked(0)); !slices.Equal(got, []protocol.Amount{800, 800, 300, 300, 0}) {
		t.Fatalf("it asked for %d", got)
	}
}

func TestToCarryNothingIsNotAutomatic(t *testing.T) {
	c, payer, _ := newPair(t)
	for _, want := range []string{"0", "auto"} {
		require.NoError(t, payer.SetWant(fixture.Must(ParseWant(want))))
		payer.restart()
		answer := payer.ask()
		fixture.Must(payer.Adopt(answer))
		require.Equal(t, protocol.OK, payer.ask().Result.Code)
		require.Equal(t, want == "0", c.Account(payer.Account).Escrow == 0)
	}
}

func TestHandoversThatCameWithTheRosterAreSavedToo(t *testing.T) {
	c, payer, shop := newPair(t)
	for range 300 { // so that the next writes are appended, not compacted
		fixture.Must(payer.Spend(Bill{To: shop.Account, Amount: 1}))
	}
	c.HandOver()
	payer.memory = payer.memory.Clone()
	payer.Device = fixture.Must(Open(payer.memory, Config{Roster: c.Roster(), Now: c.Now, Light: true}))
	c.HandOver()
	fixture.WantCode(t, payer.Learn(c.Roster()), protocol.OK)
	if payer.restart(); payer.Roster().Epoch() != 2 {
		t.Fatalf("it knows epoch %d", payer.Roster().Epoch())
	}
}

func TestARestoredCopyStopsPaying(t *testing.T) {
	for name, diverge := range map[string]bool{"behind": false, "different": true} {
		t.Run(name, func(t *testing.T) {
			_, payer, shop := newPair(t)
			restored := payer.backup()
			payer.pay(shop, 10)
			payer.sync()
			if diverge {
				restored.pay(shop, 20)
			}
			_, err := restored.Adopt(restored.ask())
			fixture.WantCode(t, err, RestoredCopy)
			restored.expectStopped(payer.ask(), RestoredCopy)
			require.True(t, fixture.Must(restored.Status()).Stopped == RestoredCopy)
			if list := fixture.Must(restored.Payments()); diverge && list[0].Progress != Refused {
				t.Fatalf("payments: %+v", list)
			}
		})
	}
}

func TestRecentPaymentsShowHowFarTheyHaveGot(t *testing.T) {
	_, payer, shop := newPair(t)
	payer.recent = 2
	payer.restart()
	for amount := range protocol.Amount(3) {
		payer.pay(shop, amount+1)
	}
	payer.sync()
	payer.syncLater()
	payer.pay(shop, 4)
	payer.restart()
	list := fixture.Must(payer.Payments())
	if len(list) != 3 || list[0].Amount != 2 || list[1].Progress != Confirmed || list[2].Progress != Saved {
		t.Fatalf("payments: %+v", list)
	}
}

func BenchmarkSpend(b *testing.B) {
	c, payer, shop := newPair(b)
	c.Order(protocol.Action{Kind: protocol.SetLimit, Account: payer.Account, Amount: 1e14})
	payer.sync()
	for b.Loop() {
		fixture.Must(payer.Spend(Bill{To: shop.Account, Amount: 123}))
	}
	b.ReportMetric(float64(len(payer.memory.list))/float64(b.N), "stored-B/op")
}

func TestALateAnswerBringsBackNothingThatWasGivenBack(t *testing.T) {
	c, payer, shop := newPair(t)
	answer := payer.ask()
	fixture.Must(payer.Adopt(answer))
	payer.giveBack(30)
	payer.pay(shop, 10)
	payer.restart()
	fixture.Must(payer.Adopt(answer))
	payer.expectRemaining(20)
	c.Confirm(fixture.Must(payer.Report()).Command)
	require.EqualValues(t, 20, c.Account(payer.Account).Escrow)
}

func TestAReleaseKeepsWhatTheSpendsBeyondItsSegmentNeed(t *testing.T) {
	c := ledgertest.New(t)
	payer := newAccount(t, c, 5000, 1)[0]
	payer.sync()
	for range protocol.MaxSegmentEntries + 100 {
		fixture.Must(payer.Spend(Bill{To: protocol.Reserve, Amount: 1}))
	}
	require.NoError(t, payer.Surrender())
	require.EqualValues(t, 100, c.Confirm(fixture.Must(payer.Report()).Command).Result.Standing.Allowance)
}

func TestADeviceWhoseCopyGaveBackMoreStopsPayingAndStillHandsOver(t *testing.T) {
	c, payer, shop := newPair(t)
	payer.giveBack(900)
	twin := payer.backup()
	require.NoError(t, twin.Surrender())
	payer.pay(shop, 100)
	fixture.Must(payer.Adopt(c.Confirm(fixture.Must(twin.Report()).Command)))
	payer.expectRemaining(0)
	c.Confirm(fixture.Must(payer.Report()).Command)
	shop.expectBalance(100)
}

func TestAStoppedCopyDoubtsWhatItsOriginalMayHaveTaken(t *testing.T) {
	_, shop, payee := newPair(t)
	payer := newAccount(t, shop.committee, 1000, 1)[0]
	payer.sync()
	twin, receipt := shop.backup(), payer.pay(shop, 30).Receipt
	shop.pay(payee, 1)
	shop.sync()
	_, err := twin.Adopt(twin.ask())
	fixture.WantCode(t, err, RestoredCopy)
	twin.expectPending(receipt, RestoredCopy)
}

func TestASurrenderClosesEveryOpenRequest(t *testing.T) {
	_, p, _ := newPair(t)
	late := p.ask()
	fixture.WantCode(t, p.Surrender(), protocol.OK)
	p.restart()
	fixture.Must(p.Adopt(late))
	p.expectRemaining(0)
}
