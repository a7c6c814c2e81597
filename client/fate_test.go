package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAReceiptThatBouncedIsRefusedAndItsPayerIsNotBarred(t *testing.T) {
	for later := range 2 { // so that a hand-in would end at the tip, or below it
		n := newNetwork(t)
		payer := n.newMember(1000)
		receipt := fixture.Must(payer.Pay(device.Bill{To: payer.account() + 1, Amount: 900})).Receipt
		for range later {
			payer.pay(payer, 1)
		}
		payer.sync()
		shop := n.newMember(0)
		fixture.WantCode(t, fixture.Must(shop.Receive(receipt)).Doubt(), device.NewAccount)
		s := shop.settle(true)
		if len(s.Refused) != 1 || s.Refused[0].Why != device.Bounced || n.Account(payer.account()).Devices[0].Barred != protocol.OK {
			t.Fatalf("%+v", s)
		}
	}
}

func TestAPayerCallsConfirmedOnlyWhatItsPayeeGot(t *testing.T) {
	n := newNetwork(t)
	payer := n.newMember(1000)
	reopen := func() {
		config := n.config()
		config.Recent, payer.memory = 10, payer.memory.Clone()
		payer.Device = fixture.Must(device.Open(payer.memory, config))
	}
	expect := func(want ...device.Progress) {
		t.Helper()
		reopen()
		got := fixture.Must(payer.Payments())
		if !slices.EqualFunc(got, want, func(p device.Payment, want device.Progress) bool { return p.Progress == want }) {
			t.Fatalf("its payments are %+v; want %v", got, want)
		}
	}
	reopen()
	next := payer.account() + 1
	fixture.Must(payer.Spend(device.Bill{To: next, Amount: 1}))
	n.Confirm(fixture.Must(payer.Report()).Command) // it bounces, and the answer is lost
	shop := n.newMember(0)
	for _, to := range []protocol.AccountID{next, next + 1, payer.account()} {
		fixture.Must(payer.Spend(device.Bill{To: to, Amount: 20}))
	}
	payer.sync()
	expect(device.Saved, device.Saved, device.Refused, device.Confirmed)
	payer.settle(false)
	expect(device.Refused, device.Confirmed, device.Refused, device.Confirmed)
	shop.expectBalance(20)

	for range 10 { // enough to rewrite the storage
		payer.sync()
	}
	expect(device.Refused, device.Confirmed, device.Refused, device.Confirmed)
	n.count()
	if payer.settle(false); n.calls > 0 {
		t.Fatal("it asked again")
	}
}

func TestAPendingReceiptIsPaidIfItIsRealAndRefusedIfItIsForged(t *testing.T) {
	n := newNetwork(t)
	shop, payer := n.newMember(0), n.newMember(1000)
	n.HandOver()
	n.Pass(2 * ledgertest.Lifetime)
	payer.sync()
	real := payer.pay(shop, 30)
	forged, key := fixture.Must(device.ParseReceipt(real)), ledgertest.NewKey()
	forged.Grant.Result.Standing.Key = protocol.PublicKeyOf(key)
	forged.Grant.Outcome.Results = forged.Grant.Path.Root(forged.Grant.Result.Leaf())
	forged.Payment.Sign(n.Founding.Ledger, key)
	for _, text := range []string{real, device.FormatReceipt(forged)} {
		fixture.WantCode(t, fixture.Must(shop.Receive(text)).Doubt(), protocol.UnknownCommittee)
	}
	payer.sync()
	if s := shop.settle(false); len(s.Paid) != 1 || len(s.Refused) != 1 || s.Refused[0].Why != protocol.UnknownDevice {
		t.Fatalf("%+v", s)
	}
	shop.expectBalance(30)
}

func TestALostDeviceLearnsTheFateOfItsReceiptsAndNothingElse(t *testing.T) {
	n := newNetwork(t)
	shop, payer := n.newMember(0), n.newMember(1000)
	r := fixture.Must(shop.Receive(payer.pay(shop, 5)))
	payer.pay(shop, 7)
	payer.sync()
	n.Order(protocol.Action{Kind: protocol.ReportLost, Account: shop.account(), Device: shop.Identity().Device})
	if s := shop.settle(true); len(s.Paid) != 1 || s.Waiting != 0 {
		t.Fatalf("%+v", s)
	}

	thief := n.client().Reader(shop.Identity().Key)
	q := protocol.Query{Kind: protocol.QuerySpends, Account: shop.account(), Spends: []protocol.SpendID{{Device: r.Device, Seq: r.Seq + 1}}}
	_, err := thief.Read(n.soon(), q)
	fixture.WantCode(t, err, protocol.NotAllowed)
	q.ShortHashes = []protocol.ShortHash{r.Entry.ShortHash()}
	if line := fixture.Must(thief.Read(n.soon(), q)).Spends[0].Line; line != nil {
		t.Fatalf("it read %+v", line)
	}
	_, err = n.client().Reader(payer.Identity().Key).Read(n.soon(), q)
	fixture.WantCode(t, err, protocol.NotAllowed)
}

// These nodes share a ledger and have no archive, so none of them ever accuses.
func TestAPayeeGivesAForkToSeveralNodesAndKeepsItUntilTheCheatIsBarred(t *testing.T) {
	n := newNetwork(t)
	shop, payer := n.newMember(0), n.newMember(1000)
	twin := payer.backup()
	fixture.Must(shop.Receive(payer.pay(shop, 500)))
	twin.pay(twin, 1)
	twin.pay(twin, 1)
	other := fixture.Must(twin.Report()).Command
	n.Confirm(other)
	for range 2 {
		n.count()
		s := shop.settle(false)
		if _, submits := n.count(); s.Waiting != 1 || submits <= n.Roster().Committee().F() {
			t.Fatalf("after %d hand-ins: %+v", submits, s)
		}
	}
	n.Confirm(protocol.Command{Accusation: &protocol.Accusation{A: other, B: fixture.Must(shop.HandIn(fixture.Must(shop.Unsettled())[0]))}}.Encode(n.Founding.Ledger))
	if s := shop.settle(false); len(s.Refused) != 1 || s.Refused[0].Why != protocol.Forked {
		t.Fatalf("%+v", s)
	}
}

func TestARestoredCopyLearnsWhichOfItsPaymentsItsOriginalHandedOver(t *testing.T) {
	n := newNetwork(t)
	shop, payer := n.newMember(0), n.newMember(1000)
	payer.pay(shop, 1)
	restored := payer.backup()
	for range 3 {
		payer.pay(shop, 2)
	}
	payer.sync()
	restored.pay(shop, 3)
	_, err := n.client().Exchange(n.soon(), restored.Device, Plan{})
	fixture.WantCode(t, err, device.RestoredCopy)
	list := fixture.Must(restored.backup().Payments())
	if list[0].Progress != device.Confirmed || list[1].Progress != device.Refused || list[1].Why != device.RestoredCopy {
		t.Fatalf("its payments are %+v", list)
	}
}

func TestABackupThatMissedOneSyncHasItsGrantRenewed(t *testing.T) {
	n := newNetwork(t)
	original := n.newMember(1000)
	restored := original.backup()
	original.sync()
	n.Pass(ledgertest.Lifetime - time.Minute)
	restored.sync()
	if n.Pass(time.Hour); n.Account(original.account()).Held > 0 {
		t.Error("the ledger holds a grant that the device has just been told is new")
	}
}

func TestAGrantThatAMemberForgesForItsOwnKeyIsFoundOutWithSignal(t *testing.T) {
	// The committee that it names may have come to be. If not, no secret opens the tail, which bars the device.
	for handovers, barred := range []protocol.Code{protocol.BadTail, protocol.OK} {
		n := newNetwork(t)
		shop, cheat := n.newMember(0), n.newMember(1)
		r, id := fixture.Must(device.ParseReceipt(cheat.pay(shop, 1))), cheat.Identity()
		s, e := r.Grant.Result.Standing, protocol.Entry{To: shop.account(), Amount: 500}
		s.Tip, s.Allowance = 1000, e.Amount
		r.Grant.Outcome.Epoch, r.Grant.Outcome.Results = 1, r.Grant.Path.Root(r.Grant.Result.Leaf())
		for range handovers {
			n.HandOver()
		}
		r.Payment = *fixture.Must(protocol.SignPayment(n.Roster(), id.Key, protocol.NewSegment(id.Device, s.Tip+1, protocol.Hash{}, nil), e, s.Tip, e.Amount))
		r.Payment.Epoch = 1
		r.Payment.Sign(n.Founding.Ledger, id.Key)
		fixture.WantCode(t, fixture.Must(shop.Receive(device.FormatReceipt(r))).Doubt(), protocol.UnknownCommittee)
		if s := shop.backup().settle(true); len(s.Refused) != 1 || s.Refused[0].Why != device.Forged {
			t.Fatalf("%+v", s)
		}
		if got := n.Account(cheat.account()).Devices[0].Barred; got != barred {
			t.Fatalf("the cheat's device is barred as %q, want %q", got, barred)
		}
	}
}

func TestARealReceiptFromAnUnknownCommitteeWaitsForTheEntriesBeforeIt(t *testing.T) {
	n := newNetwork(t)
	shop, payer := n.newMember(0), n.newMember(1000)
	n.HandOver()
	n.Pass(2 * ledgertest.Lifetime)
	payer.sync()
	for range protocol.MaxTailEntries + 1 {
		fixture.Must(payer.Spend(device.Bill{To: payer.account(), Amount: 1}))
	}
	fixture.WantCode(t, fixture.Must(shop.Receive(device.WithoutStretches(payer.pay(shop, 30)))).Doubt(), protocol.UnknownCommittee)
	if s := shop.settle(true); s.Waiting != 1 {
		t.Fatalf("%+v", s)
	}
	if payer.sync(); len(shop.settle(true).Paid) != 1 {
		t.Fatal("it was not paid")
	}
}

// Test committees share a charter, so a second stands for the first after a recovery that lost blocks.
func TestAReceiptOnAGrantThatARecoveryLostIsPendingAndThenPaid(t *testing.T) {
	lost, kept := newNetwork(t), newNetwork(t)
	shop, key := kept.newMember(0), ledgertest.NewKey()
	lost.Open(0, shop.Identity().Key)
	lost.Open(1000, key)
	account, id := kept.Open(1000, key)
	for range 20 {
		lost.Heartbeat()
	}
	payer := lost.newDevice(device.Identity{Key: key, Account: account, Device: id})
	payer.sync()
	kept.HandOver()
	shop.sync()
	fixture.WantCode(t, fixture.Must(shop.Receive(payer.pay(shop, 500))).Doubt(), protocol.RolledBackGrant)
	if s := shop.settle(true); s.Waiting != 1 {
		t.Fatalf("%+v", s)
	}
	payer.n = kept
	payer.sync()
	if s := shop.settle(true); len(s.Paid) != 1 {
		t.Fatalf("%+v", s)
	}
}

func TestAnOverspendThatACutTailHidesIsProvedAndOneOnALostGrantIsNot(t *testing.T) {
	for total, want := range map[protocol.Amount]protocol.Code{9_500: protocol.OverGrant, 18_499: protocol.OverGrant, 18_500: protocol.Ahead} {
		n := newNetwork(t)
		shop, payer := n.newMember(0), n.newMember(10_007)
		payer.pay(shop, 7)
		payer.sync()
		payer.pay(shop, 9_000)
		for range protocol.MaxTailEntries {
			fixture.Must(payer.Spend(device.Bill{To: shop.account(), Amount: 1}))
		}
		p := fixture.Must(device.ParseReceipt(payer.backup().pay(shop, 1))).Payment
		payer.sync() // a newer grant must not hide the older
		p.Entry.Amount, p.Total = 9_000, total
		p.Sign(n.Founding.Ledger, payer.Identity().Key)
		if got := n.Confirm(protocol.Command{HandIn: &p}.Encode(n.Founding.Ledger)).Result.Code; got != want {
			t.Errorf("with a total of %d, it is %q", total, got)
		}
	}
}

func TestAfterARecoveryASpendHasTheFateThatTheNewHistoryGivesIt(t *testing.T) {
	for _, want := range []device.Progress{device.Refused, device.Confirmed} {
		lost, kept := newNetwork(t), newNetwork(t)
		key, config := ledgertest.NewKey(), lost.config()
		lost.Open(1000, key)
		account, id := kept.Open(1000, key)
		shop := map[device.Progress]*network{device.Refused: lost, device.Confirmed: kept}[want].newMember(0) // in one history only
		config.Recent = 10
		payer := member{n: lost, Device: fixture.Must(device.Create(new(device.Memory), config, device.Identity{Key: key, Account: account, Device: id}))}
		payer.sync()
		payer.pay(shop, 500)
		payer.sync()
		kept.HandOver()
		fixture.Must(kept.client().Exchange(kept.soon(), payer.Device, Plan{}))
		if p := fixture.Must(payer.Payments())[0]; p.Progress != want {
			t.Errorf("it is listed as %s, and was %s", p.Progress, want)
		}
	}
}

func TestARestoredTillCallsGoodOnlyWhatItsOriginalCannotHaveTaken(t *testing.T) {
	for _, stopped := range []bool{false, true} {
		n := newNetwork(t)
		till, payer := n.newMember(1), n.newMember(1000)
		restored := till.backup()
		answer := func(m member) string {
			return fixture.Must(payer.Pay(fixture.Must(device.ParseInvoice(n.Founding.Ledger, fixture.Must(m.Invoice(5)))))).Receipt
		}
		used := []string{answer(till), payer.pay(till, 5)}
		if stopped {
			till.pay(payer, 1)
		}
		till.sync()
		till.sync()
		_, _ = n.client().Sync(n.soon(), restored.Device, 0)
		restored = restored.backup() // a restart
		for _, receipt := range used {
			fixture.WantCode(t, fixture.Must(restored.Receive(receipt)).Doubt(), device.RestoredCopy)
		}
	}
}

func TestABarredDeviceThatIsReportedLostStops(t *testing.T) {
	n := newNetwork(t)
	phone := n.newMember(1000)
	twin := phone.backup()
	phone.pay(phone, 1)
	phone.sync()
	twin.pay(twin, 2)
	n.Confirm(fixture.Must(twin.Report()).Command)
	n.Order(protocol.Action{Kind: protocol.ReportLost, Account: phone.account(), Device: phone.Identity().Device})
	if s := phone.sync(); s.Stopped != protocol.Lost || s.Remaining > 0 {
		t.Fatalf("%+v", s)
	}
}

// A till that knows that it is lost gets no updates, and so hears of a handover only while it asks about its receipts.
func TestALostTillNamesNobodyForARetiredCommitteesGrant(t *testing.T) {
	n := newNetwork(t)
	cheat, other, shop := n.newMember(100_00), n.newMember(0), n.newMember(0)
	r := fixture.Must(device.ParseReceipt(cheat.backup().pay(shop, 20_00)))
	cheat.pay(other, 1)
	cheat.sync()
	shop.rank(protocol.ReportLost, 0)
	require.NoError(t, shop.Retire())
	n.resign(&r.Grant, func(r *protocol.Result) { r.Standing.Account = other.account() })
	n.HandOver()
	fixture.Must(shop.Receive(device.FormatReceipt(r)))
	refused := shop.settle(true).Refused
	require.Len(t, refused, 1)
	require.True(t, refused[0].Anonymous(), "%v", refused[0].Problem())
}

// The till first checks the grant after the payment is confirmed, and perhaps after a loss.
func TestAnHonestPaymentUnderACommitteeThatTheTillLearnsOfLateIsNew(t *testing.T) {
	for _, c := range []struct {
		before, after int
		loss          bool
	}{{1, 0, false}, {protocol.MaxReceiptHandovers + 1, 2, false}, {1, 0, true}, {2, 1, true}} {
		for _, payerSyncs := range []bool{false, true} {
			n := newNetwork(t)
			shop, payer := n.newMember(0), n.newMember(1000)
			for range c.before {
				n.HandOver()
			}
			n.Pass(2 * ledgertest.Lifetime)
			payer.sync()
			fixture.WantCode(t, fixture.Must(shop.Receive(payer.pay(shop, 30))).Doubt(), protocol.UnknownCommittee)
			if payerSyncs {
				payer.sync()
			}
			if c.loss {
				next := n.Roster().Committee().Next()
				next.Nodes = fixture.Committee(next.Epoch, 7).Nodes
				n.Order(protocol.Action{Kind: protocol.Recover, Committee: next, Archives: []int{0, 1, 2, 3, 4, 5, 6}})
				n.Pass(time.Second)
			}
			for range c.after {
				n.HandOver()
			}
			paid := shop.settle(true).Paid
			require.Len(t, paid, 1, "%+v", c)
			require.Empty(t, paid[0].Why, "%+v", c)
		}
	}
}
