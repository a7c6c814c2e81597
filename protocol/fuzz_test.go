package protocol_test

import (
	"bytes"
	"encoding/json"
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

// fuzz holds a decoder to two rules: it never panics, and what it accepts is
// the one encoding of its value. reencode returns nil if it refuses.
func fuzz(f *testing.F, reencode func([]byte) []byte, seeds ...string) {
	vectors := goldenVectors(f)
	for _, name := range seeds {
		if reencode(vectors[name]) == nil {
			f.Fatalf("the seed %s is refused", name)
		}
		f.Add(vectors[name])
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if again := reencode(b); again != nil && !bytes.Equal(again, b) {
			t.Fatalf("%x was accepted, but its encoding is %x", b, again)
		}
	})
}

func roundTrip[T interface{ Encode() []byte }](decode func([]byte) (T, error), use func(T)) func([]byte) []byte {
	return func(b []byte) []byte {
		v, err := decode(b)
		if err != nil {
			return nil
		}
		use(v)
		return v.Encode()
	}
}

func FuzzCommand(f *testing.F) {
	honest := goldenVectors(f)["sync"]
	fuzz(f, func(b []byte) []byte {
		for _, verifier := range []Verifier{version2(), version4.Verifier} {
			alone, _ := verifier.Verify(b)
			if batch := verifier.VerifyAll([][]byte{honest, b}); batch[0] == nil || (batch[1] == nil) != (alone == nil) {
				panic("a command gets another verdict in a batch")
			}
		}
		m, err := DecodeCommand(coop.Ledger, b)
		if err != nil {
			return nil
		}
		return m.Encode(coop.Ledger)
	}, "sync", "hand_in", "order", "accusation", "recall", "later_sync", "packed_sync", "cuttable_sync", "cut_sync", "relay", "signed_hand_in")
}

func FuzzCertificate(f *testing.F) {
	fuzz(f, roundTrip(DecodeCertificate, func(t *Certificate) { _ = coop.VerifyCertificate(t) }), "certificate")
}

func FuzzConfirmation(f *testing.F) {
	fuzz(f, roundTrip(DecodeConfirmation, func(c *Confirmation) { _, _ = coop.Follow(*c) }), "confirmation", "handover", "later_confirmation")
}

func FuzzReceipt(f *testing.F) {
	fuzz(f, roundTrip(DecodeReceipt, func(r *Receipt) { _, _, _ = coop.VerifyReceipt(r) }), "receipt")
}

func FuzzBlock(f *testing.F) {
	fuzz(f, roundTrip(DecodeBlock, func(b *Block) { b.Outcome(coop.Ledger, Hash{}) }), "block")
}

func FuzzQuery(f *testing.F) {
	fuzz(f, func(b []byte) []byte {
		q, err := VerifyQuery(coop.Ledger, b)
		if err != nil || q.Key != fixture.Public("phone") {
			return nil
		}
		return SignQuery(coop.Ledger, fixture.Key("phone"), *q)
	}, "query")
}

func FuzzEntry(f *testing.F) {
	for _, e := range laterLog(skippable + required).Entries {
		f.Add(AppendEntry(nil, &e, 0))
	}
	fuzz(f, func(b []byte) []byte {
		e := Entry{Time: 1000}
		rest, err := ReadEntry(b, &e)
		if err != nil {
			return nil
		}
		return append(AppendEntry(nil, &e, 1000), rest...)
	})
}

// FuzzUpdate cannot ask for the same bytes again, since an update has JSON in it. It asks for the same value.
func FuzzUpdate(f *testing.F) {
	f.Add(goldenVectors(f)["update"])
	f.Add(laterUpdate().Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if u, err := (&Answer{Body: b}).Update(); err == nil {
			again, err := (&Answer{Body: u.Encode()}).Update()
			if err != nil || !bytes.Equal(again.Encode(), u.Encode()) {
				t.Fatalf("%x does not survive being written again: %v", b, err)
			}
		}
	})
}

func FuzzCharter(f *testing.F) {
	text, _ := json.Marshal(coop.Charter)
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		if r, err := ParseCharter(text); err == nil && r.Ledger != coop.Ledger {
			t.Fatalf("another charter passes under the stewards' signatures: %s", text)
		}
	})
}

func FuzzTyped(f *testing.F) {
	f.Add("12.50")
	f.Add(AccountID(77).String())
	f.Fuzz(func(t *testing.T, s string) {
		if a, err := ParseAmount(s); err == nil {
			if again, err := ParseAmount(a.String()); err != nil || again != a || a < 0 {
				t.Fatalf("%q is read as %s", s, a)
			}
		}
		if id, err := ParseAccount(s); err == nil {
			if again, err := ParseAccount(id.String()); err != nil || again != id {
				t.Fatalf("%q is read as %s", s, id)
			}
		}
	})
}

// FuzzSealedTail is for what a cheating device can put inside the seal, which FuzzCommand never opens.
func FuzzSealedTail(f *testing.F) {
	log := sampleLog()
	tail := log.Segment(1, log.Last())
	f.Add(tail.First, tail.Count, tail.Data)
	f.Fuzz(func(t *testing.T, first uint64, count int, data []byte) {
		payment, err := SignPayment(coop.Roster, log.Key, Segment{Device: 1, First: first, Count: count, Data: data}, fixture.Spend(1, 1), 0, 1)
		if err != nil {
			t.Fatal(err)
		}
		v, err := coop.Verifier.Verify(Command{HandIn: payment}.Encode(coop.Ledger))
		if err == nil && v.Segment != nil && (v.Segment.Last() != payment.Seq || v.Segment.HeadAt(payment.Seq) != v.Head) {
			t.Fatalf("the tail opens to %+v", v.Segment)
		}
	})
}
