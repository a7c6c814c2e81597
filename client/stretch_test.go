package client_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// spendOften makes payments of 0.01 whose receipts nobody is shown.
func (m member) spendOften(to member, times int, ref string) {
	for range times {
		fixture.Must(m.Spend(device.Bill{To: to.account(), Amount: 1, Ref: ref}))
	}
}

func TestAWholeReceiptIsGoodAndSettlesWhateverTheLedgerHasOfItsLog(t *testing.T) {
	for name, meanwhile := range map[string]func(shop, market member, earlier string){
		"nothing": func(member, member, string) {},
		"another payee was first": func(_, market member, earlier string) {
			fixture.Must(market.Receive(earlier))
			require.Len(t, market.settle(true).Paid, 1)
		},
		"the till is lost, and gets no updates": func(shop, _ member, _ string) { shop.rank(protocol.ReportLost, 0) },
		"the committee has changed":             func(shop, _ member, _ string) { shop.n.HandOver() },
	} {
		n := newNetwork(t)
		payer, market, shop := n.newMember(100_00), n.newMember(0), n.newMember(0)
		payer.pay(market, 7)
		payer.sync()
		payer.spendOften(market, 700, "")
		earlier := payer.pay(market, 1)
		payer.spendOften(market, 900, "")
		r := fixture.Must(shop.Receive(payer.pay(shop, 20_00)))
		require.Equal(t, []any{device.Saved, false}, []any{r.Progress, r.NeedsPayer}, name)
		meanwhile(shop, market, earlier)
		require.Len(t, shop.backup().settle(true).Paid, 1, name)
		shop.expectBalance(20_00)
		market.expectBalance(7 + 1601)
		require.Equal(t, protocol.OK, payer.barred(), name)
		require.NoError(t, errOf(n.client().Sync(n.soon(), payer.Device, 0)), name)
		market.expectBalance(7 + 1601)
	}
}

func TestAReceiptMayBeAsLongAsItsGrantAllows(t *testing.T) {
	n := newNetwork(t)
	shop, payer := n.newMember(0), n.newMember(100_00)
	payer.spendOften(payer, 6000, strings.Repeat("x", protocol.MaxRefBytes))
	text := payer.pay(shop, 20_00)
	require.Greater(t, len(text), protocol.MaxCommandBytes)
	fixture.WantCode(t, errOf(shop.Receive(text[:len(text)-1000])), device.Unreadable)
	fixture.WantCode(t, errOf(shop.Receive(text+strings.Repeat(" ", device.LongestReceipt(text)))), protocol.TooLarge)
	fixture.Must(shop.Receive(text))
	n.count()
	require.Len(t, shop.settle(true).Paid, 1)
	_, submits := n.count()
	require.Zero(t, submits, "all goes with updates, which a payer cannot hold up")
}

func TestAReceiptShownShortSaysWhatItLacksAndTheWholeTextCompletesIt(t *testing.T) {
	for _, doubt := range []protocol.Code{device.NeedsPayer, device.ReceiptExpired} {
		n := newNetwork(t)
		shop, payer := n.newMember(0), n.newMember(100_00)
		payer.spendOften(payer, 1200, "")
		whole := payer.pay(shop, 20_00)
		if doubt == device.ReceiptExpired {
			n.Pass(2 * ledgertest.Lifetime)
		}
		short := device.WithoutStretches(whole)
		r := fixture.Must(shop.Receive(short))
		fixture.WantCode(t, r.Doubt(), doubt)
		for _, said := range []error{r.Doubt(), errOf(shop.Receive(short))} {
			require.ErrorContains(t, said, "may never settle unless the payer syncs, or passes you the whole receipt")
			require.NotContains(t, said.Error(), "will settle")
		}
		require.Equal(t, 1, shop.settle(true).Waiting)

		fixture.WantCode(t, errOf(shop.Receive(whole)), device.AlreadyReceived)
		fixture.WantCode(t, errOf(shop.Receive(short)), device.AlreadyReceived)
		require.NotEqual(t, device.NeedsPayer, fixture.Must(shop.Receipts())[0].Why)
		require.Len(t, shop.backup().settle(true).Paid, 1)
		shop.expectBalance(20_00)
	}
}

func TestARegularsEarlierEntriesAreSentOnce(t *testing.T) {
	n := newNetwork(t)
	shop, payer := n.newMember(0), n.newMember(100_00)
	for range 5 {
		payer.spendOften(payer, 600, "")
		fixture.Must(shop.Receive(payer.pay(shop, 1)))
		fixture.Must(shop.Receive(payer.pay(shop, 1)))
	}
	for range 90 {
		fixture.Must(shop.Receive(payer.pay(shop, 1)))
	}
	for _, r := range fixture.Must(shop.Unsettled()) {
		stretches, _, err := shop.HandIns(r)
		require.NoError(t, err)
		require.NotEmpty(t, stretches)
	}
	n.count()
	require.Len(t, shop.settle(true).Paid, 100)
	calls, submits := n.count()
	require.Zero(t, submits)
	require.Less(t, calls, 90, "a call for each receipt")
}

// A till calls a whole receipt good without reading its stretches. So whatever they hold must pay it, or bar the payer.
func TestACheatsStretchesProveItsCheating(t *testing.T) {
	const limit, each = 100_00, protocol.StretchEntries
	cases := map[string]struct {
		first, count int // of the second stretch, which should be 502 and 501
		amount       protocol.Amount
		fork         bool
		want         protocol.Code
	}{
		"none":             {each + 1, each, 1, false, protocol.OK},
		"a hole":           {each + 2, each - 1, 1, false, protocol.BadTail},
		"no entries":       {2*each + 1, 0, 1, false, protocol.BadTail},
		"too many entries": {each, each + 1, 1, false, protocol.BadTail},
		"the wrong end":    {each, each, 1, false, protocol.BadTail},
		"another log":      {each + 1, each, 1, true, protocol.Forked},
		"an overspend":     {each + 1, each, 19, false, protocol.OverGrant},
	}
	for name, c := range cases {
		n := newNetwork(t)
		till, cheat := n.newMember(0), n.newMember(limit)
		id, r := cheat.Identity(), fixture.Must(device.ParseReceipt(cheat.backup().pay(till, 1)))
		run := func(first, count int, amount protocol.Amount, before protocol.Hash) (protocol.Segment, protocol.Hash) {
			s := protocol.NewSegment(id.Device, uint64(first), before, slices.Repeat([]protocol.Entry{fixture.Spend(id.Account, amount)}, count))
			return s, s.HeadAt(s.Last())
		}
		one, head := run(1, each, 1, protocol.Hash{})
		if c.fork {
			head = protocol.Hash{1}
		}
		two, head := run(c.first, c.count, c.amount, head)
		tail, _ := run(2*each+1, each-1, 1, head)
		p := fixture.Must(protocol.SignPayment(n.Founding, id.Key, tail, r.Payment.Entry, 0, limit))
		r.Payment, r.Stretches = *p, []protocol.Stretch{fixture.Must(p.SignStretch(n.Founding, id.Key, one)), fixture.Must(p.SignStretch(n.Founding, id.Key, two))}
		fixed := r.HandIns()[1]
		fixed.Sign(n.Founding.Ledger, id.Key)
		r.Stretches[1].Signature = fixed.Signature

		require.Equal(t, device.Saved, fixture.Must(till.Receive(device.FormatReceipt(r))).Progress, name)
		s := till.settle(true)
		require.Equal(t, c.want, cheat.barred(), name)
		if c.want == protocol.OK {
			require.Len(t, s.Paid, 1, name)
		} else {
			require.Len(t, s.Refused, 1, name)
			require.Equal(t, c.want, s.Refused[0].Why, name)
			require.ErrorContains(t, s.Refused[0].Problem(), "from account "+id.Account.String(), name)
		}
		require.GreaterOrEqual(t, n.Account(id.Account).Balance, protocol.Amount(-limit), name)
	}
}

func TestNobodyCanAlterOrMisuseAReceiptsStretches(t *testing.T) {
	n := newNetwork(t)
	shop, payer := n.newMember(0), n.newMember(100_00)
	payer.spendOften(payer, 1200, "")
	text := payer.pay(shop, 1)
	for name, alter := range map[string]func(*protocol.Receipt){
		"a byte":             func(r *protocol.Receipt) { r.Stretches[0].Sealed[40]++ },
		"their order":        func(r *protocol.Receipt) { slices.Reverse(r.Stretches) },
		"one too few":        func(r *protocol.Receipt) { r.Stretches = r.Stretches[1:] },
		"one too many":       func(r *protocol.Receipt) { r.Stretches = append(r.Stretches, r.Stretches[0]) },
		"one as the payment": func(r *protocol.Receipt) { r.Payment, r.Stretches = *r.HandIns()[0], nil },
	} {
		r := fixture.Must(device.ParseReceipt(text))
		alter(r)
		require.Error(t, errOf(shop.Receive(device.FormatReceipt(r))), name)
	}
	require.Empty(t, fixture.Must(shop.Receipts()))
}

func TestAForkIsRefusedInItsPayersNameHoweverLongItsReceipt(t *testing.T) {
	for _, earlier := range []int{0, protocol.MaxTailEntries + 1} {
		n := newNetwork(t)
		cheat, market, shop := n.newMember(100_00), n.newMember(0), n.newMember(0)
		cheat.spendOften(market, earlier, "")
		taken := fixture.Must(shop.Receive(cheat.backup().pay(shop, 20_00)))
		cheat.pay(market, 1)
		cheat.sync()
		refused := shop.settle(true).Refused
		require.Len(t, refused, 1)
		require.NotEmpty(t, refused[0].Name, "after %d entries", earlier)
		require.Equal(t, taken.Name, refused[0].Name)
		require.ErrorContains(t, refused[0].Problem(), cheat.account().String())
	}
}

// The cheat has a retired committee's keys, and puts another member's name in the grant of the short receipt.
func TestAWholeReceiptDoesNotVouchForTheNameInAnotherGrant(t *testing.T) {
	n := newNetwork(t)
	cheat, market, shop := n.newMember(100_00), n.newMember(0), n.newMember(0)
	retired := fixture.Must(device.ParseReceipt(cheat.backup().pay(shop, 1))).Grant
	n.resign(&retired, func(r *protocol.Result) { r.Standing.Name = "Tom" })
	n.HandOver()
	cheat.sync()
	cheat.spendOften(market, protocol.MaxTailEntries+1, "")
	whole := cheat.backup().pay(shop, 20_00)
	short := fixture.Must(device.ParseReceipt(device.WithoutStretches(whole)))
	short.Grant, short.Handovers, short.Payment.Epoch = retired, nil, 0
	short.Payment.Sign(n.Founding.Ledger, cheat.Identity().Key)
	require.Equal(t, "Tom", fixture.Must(shop.Receive(device.FormatReceipt(short))).Name)
	fixture.WantCode(t, errOf(shop.Receive(whole)), device.AlreadyReceived)
	cheat.pay(market, 1)
	cheat.sync()
	refused := shop.settle(true).Refused
	require.Len(t, refused, 1)
	require.Empty(t, refused[0].Name)
}

// A till with poor signal may never stay connected for long enough to send a whole receipt.
func TestAReceiptThatWasPartlyHandedInGoesOnFromThere(t *testing.T) {
	for _, lost := range []bool{false, true} {
		n := newNetwork(t)
		shop, payer := n.newMember(0), n.newMember(100_00)
		payer.spendOften(payer, 6*protocol.StretchEntries, "")
		fixture.Must(shop.Receive(payer.pay(shop, 20_00)))
		if lost {
			shop.rank(protocol.ReportLost, 0)
		}
		for try := 1; fixture.Must(shop.Status()).Waiting > 0; try++ {
			require.LessOrEqual(t, try, 4, "two stretches get through each time, and there are six")
			ctx, cut := context.WithCancel(t.Context())
			var sent atomic.Int64
			nodes := clienttest.Nodes{Committee: n.Committee, Overhear: func(command []byte) {
				if m, err := protocol.DecodeCommand(n.Founding.Ledger, command); err == nil && m.HandIn != nil && m.HandIn.IsStretch() && sent.Add(1) > 2 {
					cut()
				}
			}, Link: func(_ context.Context, _ protocol.Node, _ []byte, deliver func()) error {
				if ctx.Err() == nil {
					deliver()
				}
				return ctx.Err()
			}}
			_, _ = client.New(n.Founding, nodes, client.Options{Patience: n.patience()}).Exchange(ctx, shop.Device, client.Plan{Why: client.Urgent, ReceiptsOnly: true})
			cut()
		}
		shop.expectBalance(20_00)
	}
}

// Anyone can make this, and it fits in QR codes.
func TestAForgedReceiptsStretchesAreNeitherSentNorKept(t *testing.T) {
	n := newNetwork(t)
	shop, payer, forger := n.newMember(0), n.newMember(100_00), fixture.Key("forger")
	r := fixture.Must(device.ParseReceipt(payer.pay(shop, 1)))
	p := &r.Payment
	r.Grant.Outcome.Epoch, r.Grant.Result.Standing.Key, r.Grant.Result.Standing.Allowance = 9, protocol.PublicKeyOf(forger), protocol.MaxAmount
	p.Epoch, p.Key, p.Meter, p.Seq, p.Total = 9, protocol.PublicKeyOf(forger), r.Grant.Result.Standing.Meter, 1+300*protocol.StretchEntries, protocol.MaxAmount
	r.Grant.Outcome.Results = r.Grant.Path.Root(r.Grant.Result.Leaf())
	r.Stretches = make([]protocol.Stretch, p.Stretches())
	for i, h := range r.HandIns() {
		if h.Sign(n.Founding.Ledger, forger); h.IsStretch() {
			r.Stretches[i].Signature = h.Signature
		}
	}
	fixture.WantCode(t, fixture.Must(shop.Receive(device.FormatReceipt(r))).Doubt(), protocol.UnknownCommittee)
	question := fixture.Must(shop.Unsettled())[0]
	n.count()
	s := shop.settle(true)
	calls, _ := n.count()
	assert.Less(t, calls, 30)
	require.Len(t, s.Refused, 1)
	kept, command, err := shop.backup().HandIns(question)
	require.NoError(t, err)
	require.NotEmpty(t, command)
	require.Zero(t, len(kept), "stretches are kept for good")
}

func TestARivalIsKeptWithoutItsStretches(t *testing.T) {
	n := newNetwork(t)
	shop, cheat := n.newMember(0), n.newMember(100_00)
	cheat.spendOften(cheat, protocol.StretchEntries, "")
	twin := cheat.backup()
	fixture.Must(shop.Receive(cheat.pay(shop, 1)))
	fixture.WantCode(t, errOf(shop.Receive(twin.pay(shop, 2))), protocol.Forked)
	kept, _, err := shop.HandIns(fixture.Must(shop.Rivals())[0])
	require.NoError(t, err)
	require.Zero(t, len(kept))
	require.Len(t, shop.settle(true).Paid, 1)
	require.Equal(t, protocol.Forked, cheat.barred())
}

// cheatedTwice shows a till two long receipts, of which the first is called good, and is of a log that has lost a fork.
func cheatedTwice(t *testing.T, sameLog bool, show func(string) string) (shop, cheat member, second device.Received) {
	n := newNetwork(t)
	shop, market, cheat := n.newMember(0), n.newMember(0), n.newMember(100_00)
	twin := cheat.backup()
	cheat.pay(market, 2)
	later := cheat.backup()
	cheat.sync()
	twin.spendOften(twin, 600, "")
	fixture.Must(shop.Receive(twin.pay(shop, 1)))
	if sameLog {
		later = twin
	} else {
		later.spendOften(later, 600, "")
	}
	return shop, cheat, fixture.Must(shop.Receive(show(later.pay(shop, 20_00))))
}

func TestARegularsLaterReceiptIsDecidedThoughItsEarlierOneIsRefused(t *testing.T) {
	for sameLog, paid := range map[bool]protocol.Amount{true: 0, false: 20_00} {
		shop, cheat, second := cheatedTwice(t, sameLog, strings.Clone)
		require.Equal(t, device.Saved, second.Progress)
		require.Zero(t, shop.settle(true).Waiting, "of the same log: %v", sameLog)
		require.Equal(t, protocol.Forked, cheat.barred())
		shop.expectBalance(paid)
	}
}

// waiting returns the one receipt that a till still has open after a sync, as it is on the disk.
func (m member) waiting(t *testing.T) device.Received {
	t.Helper()
	require.Equal(t, 1, m.settle(true).Waiting)
	return fixture.Must(m.backup().Unsettled())[0].Received
}

// The cheat gives no help: what a till calls good, a sync alone must decide.
func TestAShortReceiptThatWasCalledGoodIsDecidedThoughItsEarlierOneIsRefused(t *testing.T) {
	for _, sameLog := range []bool{true, false} {
		shop, cheat, second := cheatedTwice(t, sameLog, device.WithoutStretches)
		require.NotEmpty(t, shop.settle(true).Refused)
		require.Equal(t, protocol.Forked, cheat.barred())
		if shop.settle(true).Waiting > 0 {
			require.Equal(t, device.Pending, second.Progress, "the later receipt was called good, and still waits")
			require.ErrorContains(t, second.Doubt(), "may never settle")
		}
	}
}

// Without its stretches nobody can tell which log the later receipt is of, so to refuse it could be wrong.
func TestAShortReceiptBehindARefusedOneIsDecidedByItsWholeText(t *testing.T) {
	for sameLog, paid := range map[bool]protocol.Amount{true: 0, false: 20_00} {
		for _, textFirst := range []bool{false, true} {
			var whole string
			shop, cheat, _ := cheatedTwice(t, sameLog, func(text string) string { whole = text; return device.WithoutStretches(text) })
			if !textFirst {
				require.NotEmpty(t, shop.settle(true).Refused)
				r := shop.waiting(t)
				fixture.WantCode(t, r.Delay(), device.NeedsPayer)
				for _, said := range []error{r.Delay(), errOf(shop.Receive(device.WithoutStretches(whole)))} {
					require.ErrorContains(t, said, "its whole text")
					require.ErrorContains(t, said, "stewards")
				}
				fixture.Must(shop.n.client().Exchange(shop.n.soon(), shop.Device, client.Plan{Till: true})) // it hears of the bar
				shop.n.Pass(2 * ledgertest.Lifetime)
			}
			fixture.WantCode(t, errOf(shop.Receive(whole)), device.AlreadyReceived)
			if shop.settle(true).Waiting > 0 {
				t.Error("the later receipt still waits")
			}
			require.Equal(t, protocol.Forked, cheat.barred())
			shop.expectBalance(paid)
			for _, r := range fixture.Must(shop.Receipts()) {
				require.NoError(t, r.Delay())
			}
		}
	}
}

func TestATillThatACheatKeepsWaitingCanRetireAnywayAndLosesNoReceipt(t *testing.T) {
	var whole string
	shop, _, _ := cheatedTwice(t, false, func(text string) string { whole = text; return device.WithoutStretches(text) })
	n := shop.n
	fixture.Must(shop.Receive(n.newMember(100_00).pay(shop, 3_00)))
	fixture.WantCode(t, n.client().Retire(n.soon(), shop.Device), client.ReceiptsWaiting)
	for range 2 {
		require.Equal(t, 1, fixture.Must(n.client().RetireAnyway(n.soon(), shop.Device)))
	}
	require.Equal(t, protocol.Lost, fixture.Must(shop.Status()).Stopped)
	shop.expectBalance(3_00)
	fixture.WantCode(t, errOf(shop.Receive(whole)), device.AlreadyReceived)
	require.Len(t, shop.settle(true).Paid, 1)
	shop.expectBalance(23_00)
}

func TestEveryReceiptThatHandingInLeavesOpenSaysWhy(t *testing.T) {
	for name, c := range map[string]struct {
		want protocol.Code
		show func(n *network, shop member) (end func())
	}{
		"in another doubt, behind a gap": {device.NeedsPayer, func(n *network, shop member) func() {
			payer := n.newMember(100_00)
			payer.spendOften(payer, 600, "")
			short := device.WithoutStretches(payer.pay(shop, 1))
			n.Pass(2 * ledgertest.Lifetime)
			shop.sync()
			fixture.WantCode(t, fixture.Must(shop.Receive(short)).Doubt(), device.ReceiptExpired)
			return func() { payer.sync() }
		}},
		"no credit": {protocol.NoCredit, func(n *network, shop member) func() {
			phone, other := n.outrun(), n.newMember(1000)
			fixture.Must(shop.Receive(phone.pay(shop, 600)))
			return func() { other.pay(phone, 700); other.sync() }
		}},
		"a fork that has not barred its payer": {protocol.Forked, func(n *network, shop member) func() {
			payer := n.newMember(1000)
			twin := payer.backup()
			fixture.Must(shop.Receive(payer.pay(shop, 500)))
			twin.spendOften(twin, 2, "")
			other := fixture.Must(twin.Report()).Command
			n.Confirm(other)
			return func() {
				n.Confirm(protocol.Command{Accusation: &protocol.Accusation{A: other, B: fixture.Must(shop.HandIn(fixture.Must(shop.Unsettled())[0]))}}.Encode(n.Founding.Ledger))
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			shop := n.newMember(0)
			end := c.show(n, shop)
			before := fixture.Must(shop.Receipts())[0]
			require.NoError(t, before.Delay())
			r := shop.waiting(t)
			fixture.WantCode(t, r.Delay(), c.want)
			require.Equal(t, []any{before.Progress, before.Why}, []any{r.Progress, r.Why}, "no doubt is added or lost")
			if doubt := r.Doubt(); doubt != nil {
				require.ErrorContains(t, doubt, r.Delay().Error())
			}
			end()
			require.Zero(t, shop.settle(true).Waiting)
			require.NoError(t, fixture.Must(shop.backup().Receipts())[0].Delay())
		})
	}
}

func TestReceiptsThatArePutOffSayWhyToo(t *testing.T) {
	n := newNetwork(t)
	shop, payer := n.newMember(0), n.newMember(100_00)
	payer.spendMany(protocol.StretchEntries)
	for range 8 {
		fixture.Must(shop.Receive(device.WithoutStretches(payer.pay(shop, 1))))
	}
	require.Equal(t, 8, shop.settle(true).Waiting)
	for _, r := range fixture.Must(shop.Receipts()) {
		fixture.WantCode(t, r.Delay(), device.NeedsPayer)
	}
}

func TestNoReceiptVouchesForAShortOne(t *testing.T) {
	n := newNetwork(t)
	shop, phone := n.newMember(0), n.outrun()
	phone.spendOften(shop, 300, "")
	fixture.Must(shop.Receive(phone.pay(shop, 1)))
	phone.spendOften(shop, 300, "")
	fixture.WantCode(t, fixture.Must(shop.Receive(device.WithoutStretches(phone.pay(shop, 1)))).Doubt(), device.NeedsPayer)
	require.Equal(t, 2, shop.settle(true).Waiting)
	phone.spendOften(shop, 300, "")
	fixture.WantCode(t, fixture.Must(shop.Receive(device.WithoutStretches(phone.pay(shop, 1)))).Doubt(), device.NeedsPayer)
}

func TestAStrangerCannotMakeATillReadAndKeepAsMuchAsHeLikes(t *testing.T) {
	n := newNetwork(t)
	shop, payer, forger := n.newMember(0), n.newMember(100_00), fixture.Key("forger")
	r := fixture.Must(device.ParseReceipt(payer.pay(shop, 1)))
	p := &r.Payment
	r.Grant.Outcome.Epoch, r.Grant.Result.Standing.Key, r.Grant.Result.Standing.Allowance = 9, protocol.PublicKeyOf(forger), protocol.MaxAmount
	p.Epoch, p.Key, p.Meter, p.Seq, p.Total = 9, protocol.PublicKeyOf(forger), r.Grant.Result.Standing.Meter, 1<<40, protocol.MaxAmount
	r.Grant.Outcome.Results = r.Grant.Path.Root(r.Grant.Result.Leaf())
	if most := device.LongestReceipt(device.FormatReceipt(r)); most > 1<<30 {
		t.Errorf("a till would read %d bytes of a forgery", most)
	}

	p.Seq = 1 + 64*protocol.StretchEntries
	r.Stretches = slices.Repeat([]protocol.Stretch{{Sealed: make([]byte, 40<<10)}}, int(p.Stretches()))
	for i, h := range r.HandIns() {
		if h.Sign(n.Founding.Ledger, forger); h.IsStretch() {
			r.Stretches[i].Signature = h.Signature
		}
	}
	_, _ = shop.Receive(device.FormatReceipt(r))
	shop = shop.backup()
	for _, k := range fixture.Must(shop.Unsettled()) {
		stretches, _, err := shop.HandIns(k)
		require.NoError(t, err)
		if kept := len(slices.Concat(stretches...)); kept > 2<<20 {
			t.Errorf("the till keeps %d bytes of a forgery", kept)
		}
	}
	require.Zero(t, shop.settle(true).Waiting)
}
