package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAPayeeHandsInWhatIsMissingOnceThereIsRoom(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		prompt, drowned, shop := n.newMember(1000), n.newMember(1000), n.newMember(0)
		if shop.settle(true); n.calls > 0 {
			t.Fatal("used the network with nothing to settle")
		}
		fixture.Must(shop.Receive(prompt.pay(shop, 1)))
		fixture.Must(shop.Receive(drowned.pay(shop, 20)))
		prompt.sync()
		n.rush()
		n.set(full, all...)
		if s := shop.settle(false); len(s.Paid) != 1 || s.Waiting != 1 || s.HandedIn != 0 {
			t.Fatalf("at first: %+v", s)
		}
		n.set(roomy, all...)
		if s := shop.backup().settle(false); len(s.Paid) != 1 || s.Waiting != 0 || s.HandedIn != 1 {
			t.Fatalf("after a while: %+v", s)
		}
		drowned.sync()
		shop.expectBalance(21)
	})
}

func TestAReceiptWithoutItsStretchesWaitsForTheGapToBeFilled(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(1000), n.newMember(0)
	early := payer.pay(shop, 1)
	for range protocol.MaxTailEntries {
		fixture.Must(payer.Spend(device.Bill{To: payer.account(), Amount: 1}))
	}
	fixture.Must(shop.Receive(device.WithoutStretches(payer.pay(shop, 20))))
	if s := shop.settle(true); s.Waiting != 1 {
		t.Fatalf("with a gap: %+v", s)
	}
	fixture.WantCode(t, n.client().Retire(n.soon(), shop.Device), client.ReceiptsWaiting)
	fixture.Must(shop.Receive(early))
	if s := shop.settle(true); len(s.Paid) != 2 {
		t.Fatalf("with the gap filled: %+v", s)
	}
}

func TestACheatedPayeeIsToldWhy(t *testing.T) {
	// resign alters a receipt as a tampered device could.
	resign := func(payer member, text string, alter func(*protocol.Payment)) string {
		r := fixture.Must(device.ParseReceipt(text))
		alter(&r.Payment)
		r.Payment.Sign(payer.Roster().Ledger, payer.Identity().Key)
		return device.FormatReceipt(r)
	}
	for why, cheat := range map[protocol.Code]func(payer, shop member) string{
		protocol.Forked: func(payer, shop member) string {
			twin := payer.backup()
			twin.pay(shop, 1) // the same payee and number, but not the same spend
			twin.sync()
			return payer.pay(shop, 500)
		},
		protocol.OverGrant: func(payer, shop member) string {
			payer.pay(payer, 900)
			return resign(payer, payer.pay(shop, 1), func(p *protocol.Payment) { p.Entry.Amount, p.Total = 500, 500 })
		},
		protocol.BadTail: func(payer, shop member) string {
			return resign(payer, payer.pay(shop, 500), func(p *protocol.Payment) { p.Sealed[40] ^= 1 })
		},
	} {
		n := newNetwork(t)
		payer, honest, shop := n.newMember(1000), n.newMember(1000), n.newMember(0)
		fixture.Must(shop.Receive(cheat(payer, shop)))
		fixture.Must(shop.Receive(honest.pay(shop, 5)))
		if s := shop.settle(true); len(s.Refused) != 1 || len(s.Paid) != 1 || s.Waiting != 0 {
			t.Fatalf("%s: %+v", why, s)
		}
		for _, r := range fixture.Must(shop.backup().Receipts()) {
			if r.Amount == 500 {
				fixture.WantCode(t, r.Problem(), why)
			}
		}
		if barred := n.Account(payer.account()).Devices[0].Barred; barred != why {
			t.Fatalf("barred for %q; want %q", barred, why)
		}
	}
}

func TestTwoLiarsCannotTellAPayeeThatItIsPaidOrCheated(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(1000), n.newMember(0)
	r := fixture.Must(shop.Receive(payer.pay(shop, 5)))
	n.rush()
	n.set(full, all...)
	lie := func(v *protocol.View) {
		v.Spends[0].Confirmed = true
		v.Spends[0].Line = &protocol.Line{Kind: protocol.MovedBySpend, From: r.From, To: r.To, Amount: 5, Device: r.Device, Seq: r.Seq, Time: r.Time}
	}
	for i := range 40 {
		n.set(manner{view: lie, alone: i >= 20, room: full.room}, 0, 1)
		if s := shop.settle(false); s.Waiting != 1 {
			t.Fatalf("%+v", s)
		}
	}
}

func TestReceiptsOnADeviceThatWasReportedLostStillSettle(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(1000), n.newMember(0)
	fixture.Must(shop.Receive(payer.pay(shop, 5)))
	n.Order(protocol.Action{Kind: protocol.ReportLost, Account: shop.account(), Device: shop.Identity().Device})
	if s := shop.settle(true); len(s.Paid) != 1 {
		t.Fatalf("%+v", s)
	}
	shop.expectBalance(5)
}

func TestAnAnswerAboutOtherSpendsSettlesNothing(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(1000), n.newMember(0)
	fixture.Must(shop.Receive(payer.pay(shop, 5)))
	n.Order(protocol.Action{Kind: protocol.ReportLost, Account: shop.account(), Device: shop.Identity().Device})
	n.set(manner{view: func(v *protocol.View) { v.Spends = nil }}, all...)
	fixture.WantCode(t, errOf(n.client().Exchange(n.soon(), shop.Device, client.Plan{Why: client.Urgent, ReceiptsOnly: true})), protocol.Malformed)
}

func TestPayersReceiptsAreHandedInSideBySide(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		shop := n.newMember(0)
		for range 8 {
			fixture.Must(shop.Receive(n.newMember(10).pay(shop, 1)))
		}
		n.set(manner{delay: 100 * time.Millisecond}, all...)
		start := time.Now()
		if s := shop.settle(true); len(s.Paid) != 8 || time.Since(start) > 600*time.Millisecond {
			t.Fatalf("%+v after %v", s, time.Since(start))
		}
	})
}

func TestATillWithMoreThanAPageOfReceiptsSettlesThemAll(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(50_000), n.newMember(0)
	var unseen []device.Received
	for range protocol.MaxUpdateSpends + 1 {
		fixture.Must(payer.Spend(device.Bill{To: shop.account(), Amount: 1}))
	}
	for _, p := range fixture.Must(payer.Payments()) {
		unseen = append(unseen, device.Received{SpendID: protocol.SpendID{Device: payer.Identity().Device, Seq: p.Seq}, Entry: p.Entry})
	}
	fixture.WantCode(t, shop.KeepUnseen(unseen), protocol.OK)
	payer.sync()
	refusesFullPages := scripted{network: n, read: func(q *protocol.Query) (*protocol.View, error) {
		if len(q.Spends) > 1 {
			return nil, protocol.TooLarge.Err()
		}
		return n.View(q)
	}}
	fixture.WantCode(t, errOf(refusesFullPages.client().Exchange(n.soon(), shop.backup().Device, client.Plan{ReceiptsOnly: true})), protocol.TooLarge)
	if s := shop.settle(false); len(s.Paid) != len(unseen) {
		t.Fatalf("%d are paid, and %d wait", len(s.Paid), s.Waiting)
	}
}

func TestAReceiptThatCannotBeHandedInIsReportedAndKept(t *testing.T) {
	n := newNetwork(t)
	shop, config := n.newMember(0), n.config()
	config.Recall = func(protocol.SpendID) (*protocol.Receipt, error) { return nil, errDisk }
	d := fixture.Must(device.Open(shop.memory.Clone(), config))
	fixture.WantCode(t, d.KeepUnseen([]device.Received{{SpendID: protocol.SpendID{Device: 1, Seq: 1}, Entry: fixture.Spend(1, 1)}}), protocol.OK)
	if s, err := n.client().Exchange(n.soon(), d, client.Plan{Why: client.Urgent, ReceiptsOnly: true}); err != errDisk || s.Waiting != 1 || s.HandedIn != 0 {
		t.Fatalf("%+v, %v", s, err)
	}
}

func TestSettlingAsksNoCommitteeThatTheDeviceKnowsToHaveRetired(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, shop := n.newMember(1000), n.newMember(0)
		calls := func() int {
			fixture.Must(shop.Receive(payer.pay(shop, 5)))
			n.count()
			require.Len(t, shop.settle(false).Paid, 1)
			calls, _ := n.count()
			return calls
		}
		before := calls()
		n.HandOver()
		fixture.WantCode(t, shop.Learn(n.Roster()), protocol.OK)
		if after := calls(); after != before {
			t.Fatalf("%d calls, and %d before the handover", after, before)
		}
	})
}

func TestManyPayersReceiptsGoInOneCallAndOnlyTheLastOfEach(t *testing.T) {
	n := newNetwork(t)
	shop := n.newMember(0)
	for range 25 {
		payer := n.newMember(10)
		fixture.Must(shop.Receive(payer.pay(shop, 1)))
		fixture.Must(shop.Receive(payer.pay(shop, 2)))
	}
	n.count()
	r := fixture.Must(n.client().Exchange(n.soon(), shop.Device, client.Plan{Lines: 30}))
	// A sync and an update, the hand-ins, then a refill and an update that count the income.
	calls, _ := n.count()
	require.Equal(t, []int{5, 25, 50, 30, 75}, []int{calls, r.Settled.HandedIn, len(r.Settled.Paid), len(r.News), int(r.Account.Balance)})
}

func TestHandInsThatANodeDropsAreSubmittedOneByOne(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(10), n.newMember(0)
	fixture.Must(shop.Receive(payer.pay(shop, 1)))
	n.set(manner{idle: true}, all...)
	if s := shop.settle(false); len(s.Paid) != 1 || s.HandedIn != 1 {
		t.Fatalf("%+v", s)
	}
}

func TestARushAloneKeepsNoPayeeWaiting(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(10), n.newMember(0)
	fixture.Must(shop.Receive(payer.pay(shop, 1)))
	n.rush()
	require.Len(t, shop.settle(false).Paid, 1)
}

func TestAPayeeWhoCannotWaitHandsInThoughNoNodeHasRoom(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(10), n.newMember(0)
	fixture.Must(shop.Receive(payer.pay(shop, 1)))
	n.rush()
	n.set(full, all...)
	require.Empty(t, shop.settle(false).Paid)
	require.Len(t, shop.settle(true).Paid, 1)
}

func TestATillThatOnlySettlesRemembersALostDeviceForTheNewLifetime(t *testing.T) {
	n := newNetwork(t)
	customer, thief, shop := n.newMember(1000), n.newMember(1000), n.newMember(0)
	fixture.Must(shop.Receive(customer.pay(shop, 1)))
	n.Amend(func(b *protocol.Bylaws) { b.GrantLifetime *= 2 })
	thief.sync()
	n.Order(protocol.Action{Kind: protocol.ReportLost, Account: thief.account(), Device: thief.Identity().Device})
	n.Pass(time.Minute)
	shop.settle(true)

	for range 2 { // The second hears nothing new of the thief, and forgets what has expired.
		n.Pass(ledgertest.Lifetime * 3 / 5)
		customer.sync()
		fixture.Must(shop.Receive(customer.pay(shop, 1)))
		shop.settle(true)
	}
	require.Equal(t, device.PayerLost, fixture.Must(shop.Receive(thief.pay(shop, 500))).Why)
}

// The payer is honest, and is never heard of again. The payee is shown only its last payment.
func TestAPayeesSignalIsEnoughHoweverLongThePayerHadNone(t *testing.T) {
	for _, others := range []int{protocol.MaxTailEntries, protocol.MaxTailEntries + 1, 2*protocol.StretchEntries - 1, 2 * protocol.StretchEntries, 4000} {
		n := newNetwork(t)
		payer, market, shop := n.newMember(100_00), n.newMember(0), n.newMember(0)
		for range others {
			fixture.Must(payer.Spend(device.Bill{To: market.account(), Amount: 1}))
		}
		fixture.Must(shop.Receive(payer.pay(shop, 20_00)))
		for range 3 {
			shop.settle(true)
			n.Pass(ledgertest.Lifetime)
		}
		if paid := n.Account(shop.account()).Balance; paid != 20_00 {
			t.Errorf("after %d other payments, the payee has %s of 20.00", others, paid)
		}
	}
}

// The device is honest, and has had no signal since it was capped.
func TestACapHoldsADeviceThatAlreadyHasAGrant(t *testing.T) {
	if knownbug.Shown(t, 355, "capped at 20.00, it paid 100.00 at once") {
		return
	}
	n := newNetwork(t)
	phone, shop := n.newMember(100_00), n.newMember(0)
	n.Order(protocol.Action{Kind: protocol.CapDevice, Account: phone.account(), Device: phone.Identity().Device, Amount: 20_00})
	n.Pass(48 * time.Hour)
	if paid, err := phone.Pay(device.Bill{To: shop.account(), Amount: 100_00}); err == nil {
		fixture.Must(shop.Receive(paid.Receipt))
		shop.settle(true)
	}
	if paid := n.Account(shop.account()).Balance; paid > 20_00 {
		t.Errorf("capped at 20.00, it paid %s at once", paid)
	}
}
