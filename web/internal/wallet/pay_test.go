package wallet

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAPaymentThatIsNotMadeMovesNoCredit(t *testing.T) {
	for name, attempt := range map[string]func(spare, shop *phone){
		"a request that is only looked at": func(spare, shop *phone) {
			height := spare.Height()
			gap := fixture.Must(spare.Prepare(t.Context(), spare.scan(shop.ask("60"))))
			require.True(t, gap.Signal && gap.Free >= gap.Missing && gap.OfferMain)
			require.Equal(t, height, spare.Height(), "it gives the committee no command")
		},
		"a fetch that falls short": func(spare, shop *phone) {
			fixture.WantCode(t, errOf(spare.Pay(t.Context(), spare.scan(shop.ask("450")))), protocol.OverGrant)
		},
		"a slip of the thumb": func(spare, shop *phone) {
			spare.use(noSignal)
			fixture.WantCode(t, errOf(spare.Pay(t.Context(), spare.scan(shop.ask("10000287")))), protocol.OverGrant)
			spare.use(nil)
		},
	} {
		// Two members do the same, but for the attempt.
		var grants [2][]int64
		for i := range grants {
			n := newTown(t)
			main, spare := n.household()
			if shop := n.member(); i == 1 {
				attempt(spare, shop)
			}
			for range 3 {
				grants[i] = append(grants[i], int64(main.sync().Remaining), int64(spare.view().Remaining), int64(spare.sync().Remaining))
				n.Pass(day)
			}
		}
		require.InDeltaSlice(t, grants[0], grants[1], 5, name)
	}
}

func TestAFetchThatFallsShortGivesASpareThatSurrenderedNoGrant(t *testing.T) {
	n := newTown(t)
	main, spare := n.household()
	require.NoError(t, spare.device.Surrender())
	fixture.Must(n.Submit(fixture.Must(spare.device.Report()).Command))
	before := main.sync().Remaining
	fixture.WantCode(t, errOf(spare.Pay(t.Context(), spare.scan(n.member().ask("10000287")))), protocol.OverGrant)
	require.Zero(t, spare.view().Remaining)
	require.Equal(t, before, main.sync().Remaining)
}

func TestFetchingNeverLowersTheGrantOfTheDeviceThatFetches(t *testing.T) {
	n := newTown(t)
	main, _ := n.household()
	shop, before := n.member(), main.view().Remaining
	n.Pass(ledgertest.Lifetime + day)
	main.pay(shop.ask("2"), 0)
	require.GreaterOrEqual(t, main.view().Remaining, before-2_00)
}

func TestAFetchHandsReceiptsInThoughTheNodesHaveNoRoom(t *testing.T) {
	n := newTown(t)
	stall, customer, mill := n.member(), n.member(), n.member()
	stall.take(customer.pay(stall.ask("100"), 0), nil)
	request := mill.ask("600")
	n.rush()
	stall.nodes.Room = &client.Room{ComeBack: time.Minute}
	stall.sync()
	require.Zero(t, stall.funds().Balance, "a routine sync comes back later")
	stall.pay(request, 0)
}

func TestToCarryNothingIsAChoiceAndEachFallOfAGrantSaysWhy(t *testing.T) {
	n := newTown(t)
	sheet := n.account()
	p := n.join(sheet)
	expect := func(why protocol.Code, fall func() View) {
		t.Helper()
		before, after := p.view(), fall()
		require.Equal(t, []device.Notice{{Kind: device.GaveBack, Why: why, Amount: before.Remaining - after.Remaining}}, after.Notices)
		fixture.Must(p.Seen(t.Context(), Shown{after.Notices}))
	}
	expect("carry", func() View { return p.carry("0") })
	require.Equal(t, []protocol.Amount{0, 0}, []protocol.Amount{p.sync().Remaining, *p.view().Want})
	require.Nil(t, p.carry("auto").Want)
	expect("credit", func() View { fixture.Must(p.SetOnline(t.Context(), Signal{true})); return p.sync() })
	fixture.Must(p.SetOnline(t.Context(), Signal{false}))
	p.sync()
	expect("shared", func() View { n.join(sheet); return p.sync() })
	expect("cap", func() View {
		n.Order(protocol.Action{Kind: protocol.CapDevice, Account: p.Wallet.account(), Device: p.id(), Amount: 10_00})
		return p.sync()
	})
}

func TestARefusalSaysWhatALostPhoneHasTiedUp(t *testing.T) {
	n := newTown(t)
	sheet := n.account()
	lost := n.join(sheet)
	p := n.join(sheet, lost)
	p.use(noSignal)
	gap := fixture.Must(p.Prepare(t.Context(), p.scan(n.member().ask("400"))))
	require.Equal(t, []any{false, lost.view().Remaining}, []any{gap.Signal, gap.TiedUp})
}

func TestABillInPartsIsNotOverpaidAndWhatIsOwedStaysInBothHistories(t *testing.T) {
	n := newTown(t)
	main, tablet := n.household()
	stall := n.member()
	whole := new(fixture.Must(stall.Request(t.Context(), Asking{Amount: "100", Note: "flour"})))
	parts := stall.take(main.pay(whole, 10_00), whole).Parts
	require.Equal(t, sales.Tally{Asked: 100_00, Paid: 10_00, Parts: 1, Due: 90_00}, parts.Tally)
	require.EqualValues(t, 90_00, main.scan(&parts.Next).Amount)
	n.Pass(time.Hour)
	unheard := tablet.scan(whole)
	require.Equal(t, []protocol.Amount{0, 0, 100_00}, []protocol.Amount{unheard.Amount, unheard.Earlier, unheard.Most})

	n.Pass(ledgertest.Lifetime + day)
	main.sync()
	for _, payer := range []*phone{main, tablet} {
		require.EqualValues(t, 90_00, payer.sync().Payments[0].Owed)
		old, rest := payer.scan(whole), payer.scan(&parts.Next)
		require.Equal(t, []protocol.Amount{0, 10_00, 90_00}, []protocol.Amount{old.Amount, old.Earlier, old.Most}, "the old code has no default")
		require.Equal(t, []any{protocol.Amount(0), protocol.Amount(90_00), "flour"}, []any{rest.Amount, rest.Most, rest.Note}, "nor has any that is two weeks old")
	}
	stall.sync()
	n.Pass(ledgertest.Lifetime + day)
	require.EqualValues(t, 90_00, stall.sync().Payments[0].Owed)

	parts = stall.take(main.pay(&parts.Next, 90_00), nil).Parts
	require.Equal(t, sales.Tally{Asked: 100_00, Paid: 100_00, Parts: 2}, parts.Tally)
	for _, p := range append(stall.view().Payments, main.view().Payments...) {
		require.Zero(t, p.Owed)
	}
	again := main.scan(whole)
	again.Amount = 1
	require.Zero(t, again.Most)
	require.Equal(t, main.view().Payments[0].ID, again.PaidBy)
	fixture.WantCode(t, errOf(main.Pay(t.Context(), again)), device.AlreadyPaid)
}

func TestATillSaysWhenAReceiptIsNotWhatItAskedFor(t *testing.T) {
	n := newTown(t)
	stall, payer := n.member(), n.member()
	fare := new(fixture.Must(stall.Request(t.Context(), Asking{Amount: "5", Standing: true})))
	bill, anything := stall.ask("5"), stall.ask("")
	require.False(t, stall.take(payer.pay(fare, 0), fare).Unasked)
	require.True(t, stall.take(payer.pay(fare, 4_00), fare).Unasked)
	require.True(t, stall.take(payer.pay(fare, 0), bill).Unasked)
	for _, r := range []*Request{anything, stall.ask("5")} {
		got := stall.take(payer.pay(r, 5_00), r)
		require.True(t, !got.Unasked && got.Parts == nil)
	}
	got := stall.take(payer.pay(bill, 6_00), bill)
	require.Equal(t, sales.Tally{Asked: 5_00, Paid: 6_00, Parts: 1}, got.Parts.Tally)
}

func TestAPayerCannotLowerABillByRewritingItsReference(t *testing.T) {
	n := newTown(t)
	stall, payer := n.member(), n.member()
	bill := stall.ask("100")
	draft := payer.scan(bill)
	draft.Amount, draft.Reference = 1, bill.Reference+"/0.01"
	fixture.Must(payer.Pay(t.Context(), draft))
	next := stall.take(fixture.Must(payer.Receipt(t.Context(), Made{1})), bill).Parts.Next
	require.EqualValues(t, 99_99, next.Amount)
	require.EqualValues(t, 1, stall.take(payer.pay(&next, 99_98), &next).Parts.Due, "nor does the first part count towards the rest")
}

func TestANewTillDoubtsAReceiptThatItsHistoryShowsAsPaidLongAgo(t *testing.T) {
	n := newTown(t)
	sheet := n.account()
	till, payer := n.join(sheet), n.member()
	fare := new(fixture.Must(till.Request(t.Context(), Asking{Amount: "40", Standing: true})))
	receipt := payer.pay(fare, 0)
	till.take(receipt, fare)
	till.sync()
	n.Pass(5 * day)
	require.Equal(t, device.WrongTill, n.join(sheet, till).take(receipt, fare).Pending)
}

func TestLookingForCreditCountsNoReceiptTwice(t *testing.T) {
	n := newTown(t)
	stall, payer := n.member(), n.member()
	stall.take(payer.pay(stall.ask("100"), 0), nil)
	payer.sync()
	fixture.Must(stall.Prepare(t.Context(), stall.scan(payer.ask("900"))))
	v := stall.view()
	require.EqualValues(t, 100_00, v.Balance+v.Arriving)
}

func TestAPendingReceiptIsNeitherArrivingNorRefundable(t *testing.T) {
	n := newTown(t)
	till, otherTill := n.household()
	require.Equal(t, device.WrongTill, otherTill.take(n.member().pay(till.ask("100"), 0), nil).Pending)
	v := otherTill.view()
	require.Zero(t, v.Arriving)
	require.Zero(t, fixture.Must(otherTill.Payment(t.Context(), Lookup{v.Payments[0].ID})).Refundable)
}

func TestOnlyThePayeesRefundCallsABillOff(t *testing.T) {
	n := newTown(t)
	stall, payer := n.member(), n.member()
	bill := stall.ask("100")
	part := stall.take(payer.pay(bill, 60_00), bill)
	owed := func() (sum protocol.Amount) {
		stall.sync()
		for _, p := range append(payer.sync().Payments, stall.sync().Payments...) {
			sum += p.Owed
		}
		return sum
	}
	payer.lists["device"] = payer.lists["device"].Clone()
	unchecked := fixture.Must(device.Open(payer.lists["device"], device.Config{Roster: n.Founding, Now: n.Now, Light: true}))
	fixture.Must(unchecked.Spend(device.Bill{To: stall.Wallet.account(), Amount: 1, Refund: protocol.SpendID{Device: payer.id(), Seq: 1}}))
	payer = payer.backup()
	require.EqualValues(t, 2*40_00, owed())
	fixture.Must(stall.Pay(t.Context(), fixture.Must(stall.DraftRefund(t.Context(), Refunding{part.ID, "60"}))))
	require.Zero(t, owed())
}

func TestASyncThatIsCutShortCountsNoReceiptTwice(t *testing.T) {
	for calls := range int32(12) {
		n := newTown(t)
		stall, payer := n.member(), n.member()
		stall.take(payer.pay(stall.ask("100"), 0), nil)
		payer.sync()
		var made atomic.Int32
		stall.use(func(deliver func()) error {
			if made.Add(1) > calls {
				return errNoSignal
			}
			deliver()
			return nil
		})
		_, _ = stall.Sync(t.Context(), SyncWish{})
		v := stall.view()
		require.LessOrEqual(t, v.Balance+v.Arriving, protocol.Amount(100_00), "after %d calls", calls)
	}
}

func TestAReceiptThatWasDatedAheadIsNotNewWhenItsDateComes(t *testing.T) {
	n := newTown(t)
	till, payer := n.member(), n.member()
	config := payer.config
	config.Now = func() time.Time { return n.Now().Add(2 * day) }
	ahead := &phone{Wallet: fixture.Must(Open(config)), town: n}
	fare := fixture.Must(till.Request(t.Context(), Asking{Amount: "20", Standing: true}))
	receipt := ahead.pay(&fare, 0)
	for range 2 * client.NewestLines { // the device itself sees only the newest lines
		fixture.Must(ahead.device.Spend(device.Bill{To: till.Wallet.account(), Amount: 1}))
	}
	ahead.sync()
	till.sync()
	for till.view().HistoryLacks {
		fixture.Must(till.FillHistory(t.Context(), None{}))
	}
	n.Pass(2 * day)
	require.Equal(t, device.WrongTill, till.take(receipt, &fare).Pending)
}

func TestAPaidBillIsNotOwedAgainWhenItsLastPartScrollsAway(t *testing.T) {
	n := newTown(t)
	main, tablet := n.household()
	stall := n.member()
	whole := stall.ask("10")
	tablet.pay(&stall.take(main.pay(whole, 6_00), whole).Parts.Next, 0)
	tablet.sync() // the last part is confirmed first
	for range client.NewestLines - 1 {
		fixture.Must(main.device.Spend(device.Bill{To: stall.Wallet.account(), Amount: 1}))
	}
	main.sync()
	fixture.Must(main.FillHistory(t.Context(), None{}))
	for _, p := range everyPayment(main.Wallet) {
		require.Zero(t, p.Owed)
	}
}

func TestAReadBetweenSyncsCutsACappedGrant(t *testing.T) {
	n := newTown(t)
	p := n.member()
	require.Greater(t, p.view().Remaining, protocol.Amount(10_00))
	n.Order(protocol.Action{Kind: protocol.CapDevice, Account: p.Wallet.account(), Device: p.id(), Amount: 10_00})
	fixture.Must(p.HasNews(t.Context(), None{}))
	require.Equal(t, protocol.Amount(10_00), p.view().Remaining)
}
