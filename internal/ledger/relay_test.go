package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// payerWith has a grant of 100, and has paid 1 so many times.
func payerWith(t *testing.T, spends int) (*world, *phone, *household) {
	w := newWorld(t)
	shop, d := w.open(0, 0), w.open(100, 1).phones[0]
	d.sync(100)
	for range spends {
		d.pay(shop, 1)
	}
	return w, d, shop
}

// cutAt is what a node makes of a command, if it goes by a tip which may be false.
func (d *phone) cutAt(tip uint64, raw []byte) *p.Verified {
	return coop.Verifier.After(fixture.Must(coop.Verifier.Verify(raw)), tip, d.Head(tip))
}

func (d *phone) cuttableSync() []byte {
	d.requests++
	first := d.grant.Tip + 1
	s := p.Sync{Segment: d.Segment(first, d.Last()), Request: p.Request{Number: d.requests, Demand: p.Demand{Want: 50}, Basis: p.Basis{Allowance: d.grant.Allowance}}, Packed: true, From: first}
	return s.Sign(coop.Ledger, d.Key, d.Head(d.Last()))
}

func (w *world) barred(d *phone) p.Code { return w.view(d.grant.Account).Devices[0].Barred }

func TestEachEntryIsStoredOnceHoweverManyBringIt(t *testing.T) {
	w, d, shop := payerWith(t, 60)
	sync, stored := d.cuttableSync(), 0
	for _, seq := range []uint64{20, 21, 50, 0} {
		raw := sync
		if seq > 0 {
			raw = d.HandIn(0, seq)
		}
		tip, _ := w.EndOf(d.Device)
		cut := d.cutAt(tip, raw)
		equal(t, w.apply(cut.Raw).Code, p.OK)
		require.Empty(t, w.last.Block.TailKeys)
		stored += cut.Segment.Count
	}
	equal(t, stored, 60)
	equal(t, w.view(shop.id).Balance, 60)
	f := w.last.Confirmation(0, p.Certificate{Outcome: w.last.Outcome})
	require.True(t, coop.Roster.Answers(f, sync), "the device knows the answer to its sync, though that was cut")
	equal(t, *f.Balance(sync), -60)
}

func TestASyncGetsTheSameAnswerWhereverItIsCut(t *testing.T) {
	for verdict, before := range map[p.Code]func(*world, *phone, *household){
		p.OK: func(*world, *phone, *household) {},
		p.OverGrant: func(_ *world, d *phone, shop *household) {
			d.pay(shop, 101)
		},
		p.Ahead: func(_ *world, d *phone, shop *household) {
			d.pay(shop, 101)
			d.grant.Allowance = 200 // as after a rollback
		},
		p.NoCredit: func(w *world, d *phone, shop *household) {
			w.apply(d.Log.Sync(11, 10, p.Request{Release: p.Release{Through: 1}}))
			w.order(p.Action{Kind: p.SetLimit, Account: d.grant.Account, Amount: 10})
			d.pay(shop, 5)
		},
		p.Forked: func(_ *world, d *phone, shop *household) {
			d.Entries[3].Amount++
			d.pay(shop, 1)
		},
	} {
		var want p.Result
		for tip := range uint64(11) {
			w, d, shop := payerWith(t, 10)
			w.apply(d.HandIn(0, 10))
			before(w, d, shop)
			raw := d.cuttableSync()
			if tip > 0 {
				raw = d.cutAt(tip, raw).Raw
			}
			if got := w.apply(raw); tip == 0 {
				want = got
			} else {
				require.Equal(t, want, got)
			}
		}
		equal(t, want.Code, verdict)
	}
}

// Only the whole sync shows that it exceeds the allowance that it states. A cheat could as well have stated more.
func TestACutThatHidesAnOverspendConfirmsNoMoreAndTheWholeSyncStillBars(t *testing.T) {
	w, d, shop := payerWith(t, 120)
	w.apply(d.HandIn(0, 50))
	whole := d.cuttableSync()
	equal(t, w.EffectOf(fixture.Must(coop.Verifier.Verify(whole))), ledger.Bars) // so an honest node does not cut it
	equal(t, w.apply(d.cutAt(50, whole).Raw).Code, p.Ahead)
	equal(t, w.view(shop.id).Balance, 100)
	equal(t, w.apply(whole).Code, p.OverGrant)
	equal(t, w.barred(d), p.OverGrant)
}

func TestASyncThatALiarCutsShortHasNoAnswer(t *testing.T) {
	w, d, _ := payerWith(t, 10)
	sync := d.cuttableSync()
	short := d.cutAt(4, sync)
	require.Error(t, w.Admit(short))
	require.Empty(t, w.Apply(w.Height()+1, w.now, []*p.Verified{short}).Results)
	results := w.Apply(w.Height()+1, w.now, verify(t, [][]byte{short.Raw, sync})).Results
	require.Len(t, results, 1)
	equal(t, results[0].Standing.Tip, 10)
}

func TestARelayOnlyEverConfirms(t *testing.T) {
	for name, relay := range map[string]func(*world, *phone, *household) *p.Verified{
		"with a gap": func(_ *world, d *phone, _ *household) *p.Verified { return d.cutAt(4, d.HandIn(0, 18)) },
		"beyond the grant": func(_ *world, d *phone, shop *household) *p.Verified {
			d.pay(shop, 95)
			return d.cutAt(0, d.HandIn(0, 21))
		},
		"whose credit has gone since it was admitted": func(w *world, d *phone, _ *household) *p.Verified {
			w.apply(d.Log.Sync(1, 0, p.Request{Release: p.Release{Through: 1}}))
			w.order(p.Action{Kind: p.SetLimit, Account: d.grant.Account, Amount: 10})
			return d.cutAt(0, d.HandIn(0, 20))
		},
		"of a fork": func(w *world, d *phone, shop *household) *p.Verified {
			twin := d.backup()
			d.pay(shop, 1)
			twin.pay(shop, 2)
			twin.pay(shop, 2)
			w.apply(d.HandIn(0, 21))
			return twin.cutAt(21, twin.HandIn(0, 22))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, d, shop := payerWith(t, 20)
			v := relay(w, d, shop)
			require.False(t, w.Confirms(v))
			require.Error(t, w.Admit(v))
			w.apply(v.Raw)
			require.Empty(t, w.last.Block.Commands)
			equal(t, w.barred(d), p.OK)
		})
	}
}

func TestNobodyCanChangeWhatIsRelayedOrCut(t *testing.T) {
	_, d, _ := payerWith(t, 20)
	for _, whole := range [][]byte{d.HandIn(0, 20), d.cuttableSync()} {
		raw := d.cutAt(4, whole).Raw
		for i := range raw {
			changed := slices.Clone(raw)
			changed[i] ^= 1
			_, err := coop.Verifier.Verify(changed)
			require.Error(t, err, "byte %d", i)
			require.Nil(t, coop.Verifier.VerifyAll([][]byte{changed, raw})[0], "byte %d", i)
		}
	}
}

// It could otherwise make each of an honest payer's receipts as long as a full tail, until the payer's budget kept the rest out (bug 3460).
func TestALiarCannotAddEntriesFromBeforeWhatWasSent(t *testing.T) {
	_, d, _ := payerWith(t, 60)
	d.grant.Tip = 40
	relay, sync := d.cutAt(40, d.HandIn(40, 60)).Relay, d.cutAt(50, d.cuttableSync()).Sync
	for _, from := range []uint64{1, 41} {
		relay.Segment, relay.From = d.Segment(1, 60), from
		sync.Segment, sync.From = d.Segment(1, 60), from
		for _, longer := range []p.Command{{Relay: relay}, {Sync: sync}} {
			_, err := coop.Verifier.Verify(longer.Encode(coop.Ledger))
			require.Error(t, err)
		}
	}
}

func TestARelayUsesTheBudgetOfHandInsAndACutSyncThatOfSyncs(t *testing.T) {
	w, d, _ := payerWith(t, 60)
	before := w.BudgetUsed(d.Device)
	relay := d.cutAt(0, d.HandIn(0, 50)).Raw
	w.apply(relay)
	equal(t, w.BudgetUsed(d.Device), [2]uint32{before[0], uint32(len(relay)) + 128})
	sync := d.cutAt(50, d.cuttableSync()).Raw
	w.apply(sync)
	equal(t, w.BudgetUsed(d.Device), [2]uint32{before[0] + uint32(len(sync)) + 128, uint32(len(relay)) + 128})
}

func TestAForkIsNotCutAndARelayIsHalfOfItsProof(t *testing.T) {
	w, d, shop := payerWith(t, 13)
	twin := d.backup()
	twin.pay(shop, 2)
	d.pay(shop, 1)
	d.pay(shop, 1)
	relay := d.cutAt(0, d.HandIn(0, 15))
	w.apply(relay.Raw)
	accusation := func(other []byte) []byte {
		return p.Command{Accusation: &p.Accusation{A: relay.Raw, B: other}}.Encode(coop.Ledger)
	}
	for tip := range uint64(14) {
		for _, own := range []*p.Verified{d.cutAt(tip, d.HandIn(0, 14)), d.cutAt(tip+2, d.cuttableSync())} {
			_, err := coop.Verifier.Verify(accusation(own.Raw))
			fixture.WantCode(t, err, p.BadProof)
		}
	}
	proof := accusation(twin.HandIn(0, 14))
	w.apply(proof)
	equal(t, w.barred(d), p.Forked)
	shown := fixture.Must((&p.Proof{Device: d.Device, Commands: [][]byte{proof}}).Exhibits(coop.Ledger, w.view(d.grant.Account)))
	require.Equal(t, []p.Exhibit{{Receipt: true, First: 1, Entries: d.Entries}, {Receipt: true, First: 14, Entries: twin.Entries[13:]}}, shown)

	twin.pay(shop, 1)
	twin.pay(shop, 1)
	for _, raw := range [][]byte{twin.HandIn(0, 16), twin.cuttableSync()} {
		require.Nil(t, d.cutAt(15, raw))
	}
}

func TestASyncThatIsCutToNothingIsStillHalfOfAProof(t *testing.T) {
	w, d, shop := payerWith(t, 3)
	twin := d.backup()
	twin.pay(shop, 2)
	d.pay(shop, 1)
	empty := d.cutAt(4, d.cuttableSync())
	equal(t, empty.Segment.Count, 0)
	w.apply(p.Command{Accusation: &p.Accusation{A: empty.Raw, B: twin.HandIn(0, 4)}}.Encode(coop.Ledger))
	equal(t, w.barred(d), p.Forked)
}

// under returns a hand-in as a payer makes it whose grant is of some epoch and rules.
func (d *phone) under(rules int, epoch uint32, seq uint64) []byte {
	roster := fixture.NewUnder(rules, "another", 4).Roster // Fixtures share their seal keys.
	roster.Ledger = coop.Ledger
	payment := fixture.Must(p.SignPayment(roster, d.Key, d.Segment(1, seq-1), d.Entries[seq-1], 0, d.spent(seq)))
	payment.Epoch = epoch
	payment.Sign(coop.Ledger, d.Key)
	return p.Command{HandIn: payment}.Encode(coop.Ledger)
}

func TestAShortTailOrOneOfAnEarlierVersionSettlesAndIsNotRelayed(t *testing.T) {
	w, d, shop := payerWith(t, 20)
	require.NotNil(t, d.cutAt(0, d.HandIn(0, p.LongestUnsignedTail+2)))
	for _, raw := range [][]byte{d.HandIn(0, p.LongestUnsignedTail+1), d.under(3, 0, 20)} {
		require.Nil(t, d.cutAt(0, raw))
		equal(t, w.apply(raw).Code, p.OK)
	}
	equal(t, w.view(shop.id).Balance, 20)
}

func TestEarlierRulesHaveNoRelaysOrCuts(t *testing.T) {
	_, d, _ := payerWith(t, 20)
	earlier := coop.Verifier
	earlier.Rules = 3
	for _, raw := range [][]byte{d.cutAt(2, d.HandIn(0, 20)).Raw, d.cuttableSync()} {
		_, err := earlier.Verify(raw)
		fixture.WantCode(t, err, p.NewerVersion)
	}
	require.Nil(t, fixture.Must(earlier.Verify(d.HandIn(0, 20))).Segment, "as a build of version 3 finds it")
}

// Under version 3 a cheat could otherwise pay with such tails, and never be barred.
func TestATailOfVersion4IsKeptOutOnlyWhileItCouldBeFromAnEpochThatWasLost(t *testing.T) {
	underVersion(t, 3)
	w, d, _ := payerWith(t, 20)
	admit := func(raw []byte) error {
		verifier := coop.Verifier
		if w.Epoch() > 0 {
			roster := fixture.Must(coop.FollowAgain(p.Confirmation{Result: p.Result{Committee: nextCommittee()}}))
			verifier = fixture.Must(roster.Verifiers(p.SecretsOf(fixture.Seal))(1))
		}
		return w.Admit(fixture.Must(verifier.Verify(raw)))
	}
	require.NoError(t, admit(d.under(4, 0, 20)))
	next := coop.Committee().Next()
	equal(t, w.order(p.Action{Kind: p.Recover, Committee: next, Archives: []int{0, 1, 2}}).Code, p.OK)
	fixture.WantCode(t, admit(d.under(4, 1, 20)), p.NewerVersion)
	require.NoError(t, admit(d.under(4, 0, 20)), "that epoch was not lost, and had version 3")
	require.NoError(t, admit(d.under(3, 1, 20)))
	w.wait(fixture.Lifetime)
	require.NoError(t, admit(d.under(4, 1, 20)))
}
