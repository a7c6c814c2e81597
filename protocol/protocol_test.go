package protocol_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

func TestNoBitOfASignedMessageCanChange(t *testing.T) {
	vectors := goldenVectors(t)
	command := func(b []byte) error { _, err := coop.Verifier.Verify(b); return err }
	for name, verify := range map[string]func([]byte) error{
		"sync": command, "hand_in": command, "order": command, "accusation": command,
		"query": func(b []byte) error { _, err := VerifyQuery(coop.Ledger, b); return err },
		"answer": func(b []byte) error {
			_, err := coop.VerifyAnswer(fixture.Must(VerifyQuery(coop.Ledger, vectors["query"])), b)
			return err
		},
		"salted_query": func(b []byte) error { _, err := VerifyQuery(coop.Ledger, b); return err },
		"batched_update": func(b []byte) error {
			_, err := coop.VerifyUpdate(fixture.Must(VerifyQuery(coop.Ledger, vectors["salted_query"])), b)
			return err
		},
		"receipt": func(b []byte) error {
			r, err := DecodeReceipt(b)
			if err == nil {
				_, _, err = coop.VerifyReceipt(r)
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			good := vectors[name]
			fixture.WantCode(t, verify(good), OK)
			fixture.WantCode(t, verify(append(slices.Clone(good), 0)), Malformed)
			for i := range good {
				bad := slices.Clone(good)
				bad[i] ^= 1 << (i % 8)
				if verify(bad) == nil || verify(good[:i]) == nil {
					t.Errorf("accepted with byte %d changed, or cut there", i)
				}
			}
		})
	}
}

func TestBadCommandsAreRefusedByName(t *testing.T) {
	sync := func(entries ...Entry) []byte {
		return (&fixture.Log{Coop: coop, Device: 1, Key: fixture.Key("a"), Entries: entries}).Sync(1, uint64(len(entries)), Request{})
	}
	other := sampleLog()
	other.Coop = fixture.New("Another Exchange", 7)
	foreign := other.Sync(1, 4, Request{})
	relabelled := slices.Concat(sync()[:5], foreign[5:])
	honest := sampleLog()
	short := honest.Segment(1, 4)
	short.Count--
	twice := sampleOrder()
	twice.Signatures = append(twice.Signatures, twice.Signatures[0])

	for name, c := range map[string]struct {
		raw  []byte
		want Code
	}{
		"empty":                     {nil, Malformed},
		"oversized":                 {make([]byte, MaxCommandBytes+1), TooLarge},
		"of no known kind":          {append(sync()[:5:5], 99), NewerVersion},
		"more entries than it says": {SignSync(coop.Ledger, honest.Key, short, honest.Head(3), Request{}), Malformed},
		"from the future":           {append([]byte{Version + 1}, sync()[1:]...), NewerVersion},
		"for another ledger":        {foreign, WrongLedger},
		"relabelled for this one":   {relabelled, BadSignature},
		"zero amount":               {sync(fixture.Spend(1, 0)), BadAmount},
		"overflowing amount":        {sync(fixture.Spend(1, MaxAmount+1)), BadAmount},
		"too many entries":          {sync(slices.Repeat([]Entry{fixture.Spend(1, 1)}, MaxSegmentEntries+1)...), TooLarge},
		"escape in a reference":     {sync(Entry{To: 1, Amount: 1, Ref: "\x1b[2J"}), Malformed},
		"long reference":            {sync(Entry{To: 1, Amount: 1, Ref: strings.Repeat("x", MaxRefBytes+1)}), TooLarge},
		"one steward twice":         {Command{Order: twice}.Encode(coop.Ledger), BadSignature},
		"committee of five":         {coop.Order(Action{Kind: ChangeCommittee, Committee: fixture.Committee(1, 5)}, 1), BadCharter},
		"accusing an honest log":    {Command{Accusation: &Accusation{honest.Sync(1, 4, Request{}), honest.HandIn(0, 1)}}.Encode(coop.Ledger), BadProof},
		"accusing across a gap":     {Command{Accusation: &Accusation{honest.Sync(1, 1, Request{}), honest.Sync(4, 4, Request{})}}.Encode(coop.Ledger), BadProof},
		"accusation in accusation":  {Command{Accusation: &Accusation{vectors(t)["accusation"], sync()}}.Encode(coop.Ledger), BadProof},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := coop.Verifier.Verify(c.raw)
			fixture.WantCode(t, err, c.want)
			require.Nil(t, coop.Verifier.VerifyAll([][]byte{c.raw})[0])
		})
	}
}

func TestAConfirmationTakesAQuorumOfDifferentNodes(t *testing.T) {
	f := confirm(Result{Code: Paused}, firstOutcome, 3)
	fixture.WantCode(t, coop.Verify(f), OK)
	f.Votes = f.Votes[:4]
	fixture.WantCode(t, coop.Verify(f), BadProof)
	f.Votes = append(f.Votes, f.Votes[3])
	fixture.WantCode(t, coop.Verify(f), BadProof)
	f.Votes[4].Node = 7
	fixture.WantCode(t, coop.Verify(f), BadProof)
	f.Votes[4].Node = 6
	fixture.WantCode(t, coop.Verify(f), BadSignature)
}

func TestEveryLeafHasAPathToTheRoot(t *testing.T) {
	var leaves []Hash
	for n := range 40 {
		leaves = append(leaves, Hash{1, byte(n)})
		tree := NewTree(leaves)
		for i, leaf := range leaves {
			if path := tree.Path(i); path.Root(leaf) != tree.Root() || path.Root(Hash{2}) == tree.Root() {
				t.Fatalf("leaf %d of %d", i, n+1)
			}
		}
	}
}

func TestAnEmptyTreeAddsNothingToAPath(t *testing.T) {
	require.Equal(t, Path{}, Path{}.Up(NewTree(nil).Root(), true))
}

func TestACommitteeSignsOnlyWhileInOffice(t *testing.T) {
	handover := *confirm(Result{Committee: fixture.Committee(1, 7)}, firstOutcome, 2)
	at := func(epoch uint32, height uint64) *Confirmation {
		return confirm(Result{}, Outcome{Epoch: epoch, Height: height}, 1, handover)
	}
	fixture.WantCode(t, coop.Verify(at(1, 10)), UnknownCommittee)
	next, err := coop.Follow(handover, handover)
	fixture.WantCode(t, err, OK)
	fixture.WantCode(t, next.Verify(at(0, 9)), OK)
	fixture.WantCode(t, next.Verify(at(1, 10)), OK)
	fixture.WantCode(t, next.Verify(at(0, 10)), BadProof)
	fixture.WantCode(t, next.Verify(at(1, 9)), BadProof)
	_, err = next.Follow(*at(1, 10))
	fixture.WantCode(t, err, BadProof)

	// The retired keys can still forge an old grant, but not one that lasts.
	log := sampleLog()
	forged := grantOf(log, 3, 500)
	forged.Standing.Expires += 1e9
	_, expires, err := next.VerifyReceipt(&Receipt{Grant: *confirm(forged, firstOutcome, 1), Payment: *log.Payment(3, 4)})
	if err != nil || expires != firstOutcome.Time.Add(fixture.Lifetime) {
		t.Errorf("a retired committee's grant lasts until %d (%v)", expires, err)
	}
}

func TestAReceiptWithTenEarlierEntriesFits1200Bytes(t *testing.T) {
	log := &fixture.Log{Coop: coop, Device: 899_999, Key: fixture.Key("phone")}
	for i := range int64(5011) {
		log.Add(Entry{To: 299_999, Amount: 45_000, Time: 1_800_000_000 + i*40_000})
	}
	log.Entries[5010].Ref = "invoice 2027-001"
	outcome := Outcome{Height: 200_000_000, Time: fixture.Founded}
	r := Receipt{Grant: *confirm(grantOf(log, 5000, 10_000_000), outcome, MaxBlockCommands), Payment: *log.Payment(5000, 5011)}
	if n := len(r.Encode()); n > 1200 {
		t.Errorf("with a grant from a full block it takes %d bytes", n)
	} else {
		t.Logf("%d bytes", n)
	}
}

func TestAMistypedAccountNumberIsCaught(t *testing.T) {
	for _, id := range []AccountID{Reserve, 1, 299_999, 1<<32 - 1} {
		good := id.String()
		if got, err := ParseAccount(good[:4] + " " + good[4:]); got != id || err != nil {
			t.Errorf("%s is read as %d (%v)", good, got, err)
		}
		for i := range good {
			typos := []string{good[:i] + string('0'+(good[i]-'0'+3)%10) + good[i+1:]}
			if i > 0 && good[i] != good[i-1] {
				typos = append(typos, good[:i-1]+good[i:i+1]+good[i-1:i]+good[i+1:])
			}
			for _, typo := range typos {
				_, err := ParseAccount(typo)
				fixture.WantCode(t, err, BadAccountNumber)
			}
		}
	}
}

func TestAnAccountsNumberIsReadAsASpreadsheetGroupsIt(t *testing.T) {
	for _, text := range []string{"10,000,119", "10.000.119", "10\u00a0000\u00a0119", "10'000'119", "1,00,00,119"} {
		require.Equal(t, AccountID(1), fixture.Must(ParseAccount(text)))
	}
	for _, amount := range []string{"100001.19", "100,001.19", "10,000.119"} {
		_, err := ParseAccount(amount)
		fixture.WantCode(t, err, BadAccountNumber)
	}
}

func TestAmountsAreReadAsPeopleTypeThem(t *testing.T) {
	for text, want := range map[string]Amount{
		"12": 1200, "12.5": 1250, "0.07": 7, "10000000000000": MaxAmount,
		".5": 50, "1.": 100, "1,50": 150, "1,250.00": 1250_00, "1.250,5": 1250_50, "1 250": 1250_00, "1\u202f250,00": 1250_00,
		"1'250.05": 1250_05, "1,250,000": 1250000_00, "1.250.000": 1250000_00, "12,50,000.00": 1250000_00,
	} {
		if got, err := ParseAmount(text); got != want || err != nil {
			t.Errorf("%s is read as %d (%v)", text, got, err)
		}
	}
	for _, text := range []string{
		"", "-1", "1.234", "1e3", "10000000000000.01", "99999999999999999999", ".", "1,500", "1.2.3", "1,250,00", "1,25.00", "0,250.00",
		"12 50", "1250,000.00", "1,250 000.00", "1,250.000", "1 250.000", ",250.00", "1,,250.00", "1,2345.00", "12..", "1,250,00,000",
	} {
		_, err := ParseAmount(text)
		fixture.WantCode(t, err, BadAmount)
	}
	_, err := ParseAmount("1,500")
	require.ErrorContains(t, err, "1500 or 1.50")
	for text, want := range map[string]Amount{"-7.25": -725, "\u22121,250.00": -1250_00, "+40": 40_00, "3": 300} {
		require.Equal(t, want, fixture.Must(ParseSignedAmount(text)))
	}
}

func TestAmountsAndAccountsAreShownAsOnPaper(t *testing.T) {
	require.Equal(t, "0.00 -0.07 12.50 10000119", fmt.Sprint(Amount(0), Amount(-7), Amount(1250), AccountID(1)))
	for _, text := range []string{"x", "9999900", "429506729600"} {
		_, err := ParseAccount(text)
		require.ErrorContains(t, err, "not an account number")
	}
	for _, e := range sampleLog().Entries {
		var again Entry
		require.NoError(t, json.Unmarshal(fixture.Must(json.Marshal(e)), &again))
		require.Equal(t, e, again)
	}
	require.Equal(t, Code("failed"), CodeOf(errors.New("no name")))
	require.Error(t, new(ShortHash).UnmarshalText([]byte("00")))
	require.Error(t, new(ShortHash).UnmarshalText([]byte(strings.Repeat("x", 32))))
}

func TestABlockSaysWhereItsCommandsAre(t *testing.T) {
	for _, count := range []int{0, 5, 127, 128} {
		block := Block{Height: 1 << count, Results: Hash{1}, TailKeys: make([]TailKey, count)}
		for i := range count {
			block.Commands = append(block.Commands, bytes.Repeat([]byte{byte(0x40 + i%5)}, []int{1, 127, 128, 16383, 16384}[i%5]))
		}
		encoded, offsets := block.Encode(), block.Offsets()
		require.Len(t, offsets, count)
		for i, at := range offsets {
			require.True(t, bytes.HasPrefix(encoded[at:], block.Commands[i]), "command %d of %d", i, count)
		}
	}
}

func BenchmarkVerifySyncOf500(b *testing.B) {
	log := logOfPayments(500)
	for name, raw := range map[string][]byte{"plain": log.Sync(1, 500, Request{Number: 1}), "packed": log.PackedSync(1, 500, Request{Number: 1})} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				fixture.Must(version2().Verify(raw))
			}
			b.ReportMetric(float64(len(raw))/500, "bytes/spend")
		})
	}
}
