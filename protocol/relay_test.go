package protocol_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

// version4 is the sample cooperative, as if it had been founded under those rules.
var version4 = func() *fixture.Coop {
	c := fixture.NewUnder(4, "Test Exchange", 7)
	c.Ledger, c.Verifier.Ledger = coop.Ledger, coop.Ledger
	return c
}()

// relayedLog is just long enough for its last receipt to have a signed tail.
func relayedLog() *fixture.Log {
	log := shapesLog()
	log.Coop = version4
	log.Add(typedLog().Entries[:2]...)
	return log
}

func cuttableSync(log *fixture.Log, request Request) []byte {
	return (&Sync{Segment: log.Segment(1, log.Last()), Request: request, Packed: true, From: 1}).Sign(coop.Ledger, log.Key, log.Head(log.Last()))
}

func after(log *fixture.Log, tip uint64, raw []byte) *Verified {
	return version4.Verifier.After(fixture.Must(version4.Verifier.Verify(raw)), tip, log.Head(tip))
}

func TestWhatIsLeftOfASyncOrAHandInIsTheRestOfItsLogWhereverItIsCut(t *testing.T) {
	log := relayedLog()
	sync, handIn := cuttableSync(log, Request{}), log.HandIn(0, 12)
	for tip := range log.Last() {
		for _, short := range []*Verified{after(log, tip+1, sync), after(log, tip, handIn)} {
			v := fixture.Must(version4.Verifier.Verify(short.Raw))
			require.Equal(t, log.Head(12), v.Head)
			require.Equal(t, string(log.Segment(v.Segment.First, 12).Data), string(v.Segment.Data))
		}
	}
	require.Nil(t, after(log, 0, sync), "there is nothing to leave out")
	require.Nil(t, after(log, 12, handIn), "there is nothing to relay")
}

func TestEveryCutOfASyncHasItsNameAndNoOtherCommandThatVerifiesDoes(t *testing.T) {
	log := relayedLog()
	sync := cuttableSync(log, Request{Number: 1})
	for tip := range log.Last() {
		require.Equal(t, CommandID(sync), after(log, tip+1, sync).ID())
	}
	require.NotEqual(t, CommandID(sync), CommandID(cuttableSync(log, Request{Number: 2})))

	twin := log.Backup()
	twin.Entries[0].Amount++
	for name, change := range map[string]func(*Sync){
		"another request": func(s *Sync) { s.Request.Number++ },
		"another device":  func(s *Sync) { s.Segment.Device++ },
		"another log":     func(s *Sync) { s.Segment = twin.Segment(5, 12) },
		"an earlier end":  func(s *Sync) { s.Segment = log.Segment(1, 11) },
		"other numbers":   func(s *Sync) { s.Segment.First++ },
		"a hidden cut":    func(s *Sync) { s.Segment, s.From = log.Segment(5, 12), 5 },
	} {
		m := fixture.Must(DecodeCommand(coop.Ledger, sync))
		change(m.Sync)
		raw := m.Encode(coop.Ledger)
		require.Equal(t, CommandID(sync), CommandID(raw), name)
		_, err := version4.Verifier.Verify(raw)
		fixture.WantCode(t, err, BadSignature)
		require.Nil(t, version4.Verifier.VerifyAll([][]byte{sync, raw})[1], name)
	}
}

func TestASignedTailThatIsNotWholeIsRubbishAndOneWithAFalseSignatureIsNotRelayed(t *testing.T) {
	log := relayedLog()
	payment := log.Payment(0, 12)
	good := version4.Verifier.Unseal(payment)
	const signatureAt, countAt = 1, 1 + len(Signature{}) + len(Hash{})
	with := func(at int, b byte) []byte { return slices.Concat(good[:at], []byte{b}, good[at+1:]) }
	verify := func(plain []byte) *Verified {
		payment.SealBytes(version4.Roster, plain)
		payment.Sign(coop.Ledger, log.Key)
		return fixture.Must(version4.Verifier.Verify(Command{HandIn: payment}.Encode(coop.Ledger)))
	}
	require.EqualValues(t, 11, good[countAt])
	for name, plain := range map[string][]byte{
		"only its mark": {0}, "cut short": good[:len(good)-1], "a byte more": append(slices.Clone(good), 0),
		"more than it says": with(countAt, 10), "from before entry 1": with(countAt, 12),
	} {
		require.Nil(t, verify(plain).Segment, name)
	}
	require.NotNil(t, version4.Verifier.After(verify(good), 0, Hash{}))
	v := verify(with(signatureAt, good[signatureAt]^1))
	require.Equal(t, log.Head(12), v.Head, "it settles as it is")
	require.Nil(t, version4.Verifier.After(v, 0, Hash{}))
}

// FuzzSignedTail has a tampered device seal anything. What a node relays of that must verify at every other node.
func FuzzSignedTail(f *testing.F) {
	log := relayedLog()
	f.Add(version4.Verifier.Unseal(log.Payment(0, 12)), uint8(3))
	f.Fuzz(func(t *testing.T, plain []byte, tip uint8) {
		payment := log.Payment(0, 12)
		payment.SealBytes(version4.Roster, plain)
		payment.Sign(coop.Ledger, log.Key)
		v, err := version4.Verifier.Verify(Command{HandIn: payment}.Encode(coop.Ledger))
		if err != nil || v.Segment == nil {
			return
		}
		require.EqualValues(t, 12, v.Segment.Last())
		if relay := version4.Verifier.After(v, uint64(tip), v.Segment.HeadAt(uint64(tip))); relay != nil {
			require.Equal(t, log.Head(12), version4.Verifier.VerifyAll([][]byte{relay.Raw})[0].Head)
		}
	})
}

func TestAHandInGetsOneVerdictAloneAndInABatch(t *testing.T) {
	log := logOfPayments(5)
	raw := log.HandIn(0, 5)
	alone := fixture.Must(coop.Verifier.Verify(raw))
	require.NotNil(t, alone.Segment)
	for i := range raw {
		changed := slices.Clone(raw)
		changed[i] ^= 1
		require.Equal(t, []*Verified{alone, nil, alone}, coop.Verifier.VerifyAll([][]byte{raw, changed, raw}), "byte %d", i)
	}
}

func BenchmarkShortHandIns(b *testing.B) {
	commands := slices.Repeat([][]byte{logOfPayments(5).HandIn(0, 5)}, 64)
	for b.Loop() {
		coop.Verifier.VerifyAll(commands)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(commands)), "ns/hand-in")
}
