package protocol_test

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

// version2 is coop's verifier once the stewards have moved it on.
func version2() Verifier {
	later := coop.Verifier
	later.Rules = 2
	return later
}

// shapesLog has an entry of each shape.
func shapesLog() *fixture.Log {
	log := typedLog()
	for _, ref := range []string{"", "till-7-eKq3x9TbwB7K/12.50", "till-900000-eKq3zzZ00A27", "Fare @till7", "till-7-eKq3x9TbwB7K/20.00+"} {
		log.Add(Entry{To: 3, Amount: 12_50, Time: 1_800_000_100, Ref: ref})
	}
	log.Add(Entry{To: 3, Amount: 1, Refund: SpendID{9, 5}})
	return log
}

// logOfPayments has entries as wallets make them: half are typed, and half answer the request of a till that synced in the last week.
func logOfPayments(count int) *fixture.Log {
	log, random := &fixture.Log{Coop: coop, Device: 1, Key: fixture.Key("a")}, rand.New(rand.NewPCG(1, 2))
	for i := range count {
		e := fixture.Spend(AccountID(i*599), Amount(1+i%400))
		if random.IntN(2) == 0 {
			e.GrantedAt = fixture.Founded
		} else {
			till := device.Identity{Device: DeviceID(1 + random.IntN(900_000)), Key: fixture.Key(e.To.String())}
			e.Ref = device.DrawnRef(till, fixture.Founded-Time(random.IntN(7*86_400_000)), random.Uint32(), e.Amount)
		}
		log.Add(e)
	}
	return log
}

func TestRealPaymentsPackIntoHalfTheirSize(t *testing.T) {
	log := logOfPayments(500)
	require.Less(t, len(log.PackedSync(1, 500, Request{})), len(log.Sync(1, 500, Request{}))/2)
}

func FuzzAPackedSyncHasTheSameEntriesAndHead(f *testing.F) {
	for _, ref := range []string{
		"till-07-eKq3x9TbwB7K/0.01", "till-0-eKq3x9TbwB7K", "till-4294967295-ZZZZZZZZZ777", "till-4294967296-000000000AAA", "7-eKq3x9TbwB7K",
		"till-7-eKq3x9TbwB71/0.01", "till-7-eKq3x9TbwB7K/00.01", "till-7-000000000AAA/0.01", "@till7", "@till07", "@till", "a@till1@till2", "@till18446744073709551623",
	} {
		f.Add(ref, int64(1), int64(0))
	}
	f.Fuzz(func(t *testing.T, ref string, amount, granted int64) {
		log, e := shapesLog(), Entry{To: 1, Amount: Amount(amount), Ref: ref, GrantedAt: Time(granted)}
		if e.Check() != nil {
			return
		}
		log.Add(e, e)
		plain := fixture.Must(version2().Verify(log.Sync(1, log.Last(), Request{})))
		packed := fixture.Must(version2().Verify(log.PackedSync(1, log.Last(), Request{})))
		require.Equal(t, plain.Segment.Data, packed.Segment.Data)
		require.Equal(t, log.Head(log.Last()), packed.Head)
	})
}

func TestNoChangeToAPackedSyncIsTaken(t *testing.T) {
	log := shapesLog()
	raw := log.PackedSync(1, log.Last(), Request{})
	packed := fixture.Must(DecodeCommand(coop.Ledger, raw)).Sync.Segment.Packed
	for i := range packed {
		for range 255 {
			packed[i]++
			if m, err := DecodeCommand(coop.Ledger, raw); err == nil {
				require.True(t, bytes.Equal(raw, m.Encode(coop.Ledger)), "byte %d has a second encoding", i)
				require.NotEqual(t, log.Head(log.Last()), m.Sync.Segment.HeadAt(log.Last()))
			}
		}
		packed[i]++
	}
	m := fixture.Must(DecodeCommand(coop.Ledger, raw))
	m.Sync.Packed = false
	_, err := version2().Verify(m.Encode(coop.Ledger))
	fixture.WantCode(t, err, BadSignature)
}

func TestAPackedSyncIsRefusedUnderVersion1(t *testing.T) {
	old, raw := coop.Verifier, shapesLog().PackedSync(1, 4, Request{})
	_, err := old.Verify(raw)
	fixture.WantCode(t, err, NewerVersion)
	require.Nil(t, old.VerifyAll([][]byte{raw})[0])
}

func TestANodeFollowsEntriesOfEverySizeToTheDevicesHead(t *testing.T) {
	log := shapesLog()
	for size := range 47 {
		log.Add(Entry{To: 1, Amount: 1, Time: 1 << (size % 41), Extension: LongNote(strings.Repeat("x", size))}, Entry{To: 1, Amount: 1, Ref: strings.Repeat("x", size%33)})
	}
	require.Equal(t, log.Head(log.Last()), fixture.Must(version2().Verify(log.PackedSync(1, log.Last(), Request{}))).Head)
}

func FuzzPackedEntriesHaveOneEncodingAndUnpackToLittle(f *testing.F) {
	log := shapesLog()
	for last := range log.Last() {
		s := fixture.Must(DecodeCommand(coop.Ledger, log.PackedSync(max(last, 3)-2, last+1, Request{}))).Sync.Segment
		f.Add(s.Packed, uint8(s.Count))
	}
	f.Fuzz(func(t *testing.T, packed []byte, count uint8) {
		plain, err := UnpackEntries(nil, packed, int(count))
		if err != nil {
			return
		}
		require.LessOrEqual(t, len(plain), 6*len(packed))
		segment, sound := Segment{Device: 1, First: 1, Count: int(count), Data: plain}, []Entry(nil)
		for _, e := range segment.All() {
			sound = append(sound, e)
		}
		if len(sound) >= int(count) {
			require.Equal(t, NewSegment(1, 1, Hash{}, sound), segment)
			raw := Command{Sync: &Sync{Segment: segment, Packed: true}}.Encode(coop.Ledger)
			require.True(t, bytes.Equal(packed, fixture.Must(DecodeCommand(coop.Ledger, raw)).Sync.Segment.Packed))
		}
	})
}
