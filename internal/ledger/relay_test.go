package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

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
	s := p.Sync{Segment: d.Segment(first, d.Last()), Request: p.Request{Number: d.requests, Demand: p.Demand{Want: 50}}, Packed: true, From: first}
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
	for _, spends := range []int{10, 120} { // within its grant, and beyond
		var want p.Result
		for tip := range uint64(11) {
			w, d, _ := payerWith(t, spends)
			w.apply(d.HandIn(0, 10))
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
	}
}

func TestASyncThatALiarCutsShortHasNoAnswer(t *testing.T) {
	w, d, _ := payerWith(t, 10)
	sync := d.cuttableSync()
	short := d.cutAt(4, sync)
	require.Error(t, w.Admit(short))
	require.Empty(t, w.Apply(w.Height()+1, w.now, []*p.Verified{short}).Results)
	equal(t, w.Apply(w.Height()+1, w.now, verify(t, [][]byte{sync})).Results[0].Standing.Tip, 10)
}

func TestARelayOnlyEverConfirms(t *testing.T) {
	for name, relay := range map[string]func(*world, *phone, *household) *p.Verified{
		"with a gap": func(_ *world, d *phone, _ *household) *p.Verified { return d.cutAt(4, d.HandIn(0, 8)) },
		"beyond the grant": func(_ *world, d *phone, shop *household) *p.Verified {
			d.pay(shop, 95)
			return d.cutAt(0, d.HandIn(0, 11))
		},
		"of a fork": func(w *world, d *phone, shop *household) *p.Verified {
			twin := d.backup()
			d.pay(shop, 1)
			twin.pay(shop, 2)
			twin.pay(shop, 2)
			w.apply(d.HandIn(0, 11))
			return twin.cutAt(11, twin.HandIn(0, 12))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, d, shop := payerWith(t, 10)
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
	_, d, _ := payerWith(t, 10)
	for _, whole := range [][]byte{d.HandIn(0, 10), d.cuttableSync()} {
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

func TestAForkIsNotCutAndARelayIsHalfOfItsProof(t *testing.T) {
	w, d, shop := payerWith(t, 3)
	twin := d.backup()
	twin.pay(shop, 2)
	d.pay(shop, 1)
	d.pay(shop, 1)
	relay := d.cutAt(0, d.HandIn(0, 5))
	w.apply(relay.Raw)
	accusation := func(other []byte) []byte {
		return p.Command{Accusation: &p.Accusation{A: relay.Raw, B: other}}.Encode(coop.Ledger)
	}
	for tip := range uint64(4) {
		_, err := coop.Verifier.Verify(accusation(d.cutAt(tip, d.HandIn(0, 4)).Raw))
		fixture.WantCode(t, err, p.BadProof)
	}
	w.apply(accusation(twin.HandIn(0, 4)))
	equal(t, w.barred(d), p.Forked)

	twin.pay(shop, 1)
	twin.pay(shop, 1)
	for _, raw := range [][]byte{twin.HandIn(0, 6), twin.cuttableSync()} {
		require.Nil(t, d.cutAt(5, raw))
	}
}

func TestATailOfAnEarlierVersionStillSettlesAndIsNotRelayed(t *testing.T) {
	w, d, shop := payerWith(t, 5)
	roster := fixture.NewUnder(3, "version 3", 4).Roster // Fixtures share their seal keys.
	roster.Ledger = coop.Ledger
	raw := p.Command{HandIn: fixture.Must(p.SignPayment(roster, d.Key, d.Segment(1, 4), d.Entries[4], 0, 5))}.Encode(coop.Ledger)
	require.Nil(t, d.cutAt(0, raw))
	equal(t, w.apply(raw).Code, p.OK)
	equal(t, w.view(shop.id).Balance, 5)
}

func TestEarlierRulesHaveNoRelaysOrCuts(t *testing.T) {
	_, d, _ := payerWith(t, 5)
	earlier := coop.Verifier
	earlier.Rules = 3
	for _, raw := range [][]byte{d.cutAt(2, d.HandIn(0, 5)).Raw, d.cuttableSync()} {
		_, err := earlier.Verify(raw)
		fixture.WantCode(t, err, p.NewerVersion)
	}
	require.Nil(t, fixture.Must(earlier.Verify(d.HandIn(0, 5))).Segment, "as a build of version 3 finds it")
}
