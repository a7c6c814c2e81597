package protocol_test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

// These tests show this build what a later one might write. No version will use these tags.
var (
	skippable = Extension("").With(1001, []byte("a hint"))
	required  = Extension("").With(1002, []byte{0xff})
)

// laterResult has a verdict, a reason and a field that this build does not know, and need not.
func laterResult() Result {
	result := grantOf(sampleLog(), 3, 500)
	result.Code, result.Standing.Why, result.Extension = NewerVersion, 99, skippable
	return result
}

// laterLog ends in entry 5, which is of a later kind.
func laterLog(kind Extension) *fixture.Log {
	log := sampleLog()
	log.Add(Entry{To: 2, Amount: 9, Time: 1_800_000_003, Extension: kind})
	return log
}

func laterUpdate() *Update {
	_, u, _ := sampleUpdate()
	u.News = append(u.News, Line{Kind: "a_later_kind", From: 2, To: 1, Amount: 300}, laterLog(required).Entries[4].Line(12, SpendID{7, 5}))
	u.Extension = skippable
	return u
}

func TestALaterResultStillVerifiesAndItsVerdictIsNeverOK(t *testing.T) {
	raw := confirm(laterResult(), firstOutcome, 6).Encode()
	f := fixture.Must(DecodeConfirmation(raw))
	require.NoError(t, coop.Verify(f))
	require.Equal(t, raw, f.Encode())
	require.Equal(t, NewerVersion, f.Result.Code)
	require.Equal(t, "newer_version", f.Result.Standing.Why.String())

	f.Result.Extension = ""
	fixture.WantCode(t, coop.Verify(f), BadProof)
}

func TestOnlyTheCommitteeCanSayThatAResultMustBeUnderstood(t *testing.T) {
	for _, result := range []Result{grantOf(sampleLog(), 3, 500), {Committee: fixture.Committee(1, 7)}} {
		forged := confirm(result, firstOutcome, 2)
		forged.Result.Extension = required
		fixture.WantCode(t, coop.Verify(forged), BadProof)

		result.Extension = skippable + required
		signed := fixture.Must(DecodeConfirmation(confirm(result, firstOutcome, 2).Encode()))
		require.Equal(t, ErrNewer, coop.Verify(signed))
		_, err := coop.Follow(*signed)
		require.Equal(t, ErrNewer, err)
	}
}

func TestALaterHandoverIsFollowed(t *testing.T) {
	next := fixture.Committee(1, 7)
	next.Rules = NewestRules + 1
	handover := confirm(Result{Committee: next, Extension: skippable}, firstOutcome, 2)
	later := coop.FollowText(fixture.Must(coop.Follow(*handover)).HandoversText())
	require.True(t, later.Outdated())
	require.False(t, coop.Outdated())
}

func TestALaterUpdateIsReadUnlessItMustBeUnderstood(t *testing.T) {
	read := func(u *Update) (*Update, error) { return (&Answer{Body: u.Encode()}).Update() }
	u := laterUpdate()
	require.Equal(t, u, fixture.Must(read(u)))
	var lines []Line
	require.NoError(t, json.Unmarshal(fixture.Must(json.Marshal(u.News)), &lines))
	require.Equal(t, u.News, lines)

	for _, change := range []func(*Update){func(u *Update) { u.Extension = required }, func(u *Update) { u.Fates[0] = Elsewhere + 1 }} {
		u := laterUpdate()
		change(u)
		_, err := read(u)
		require.Equal(t, ErrNewer, err)
	}
}

func TestALaterKindOfTransferIsInBothStatements(t *testing.T) {
	p, _, err := ReadPosting((&Posting{Height: 3, Kind: "a_later_kind", Account: 5, To: 1, Amount: 300}).Append(nil))
	require.NoError(t, err)
	lines := slices.Collect(p.Lines())
	require.Equal(t, []Line{{Kind: "a_later_kind", From: 5, To: 1, Amount: 300, Height: 3}}, lines)
	require.Equal(t, []bool{true, true, false}, []bool{p.Shows(&lines[0], 5), p.Shows(&lines[0], 1), p.Shows(&lines[0], Reserve)})
}

// Nodes of two builds share a committee during an upgrade, so both must refuse what the rules in force do not have.
func TestALaterCommandIsRefusedAlikeByEveryBuildUntilItsRulesBegin(t *testing.T) {
	log, twin := laterLog(skippable), laterLog(skippable)
	twin.Entries[4].Amount++
	log.Add(fixture.Spend(2, 1))
	commands := map[string][]byte{
		"a sync":        log.Sync(1, 5, Request{}),
		"an accusation": Command{Accusation: &Accusation{log.Sync(5, 5, Request{}), twin.Sync(5, 5, Request{})}}.Encode(coop.Ledger),
		"an order":      coop.Order(Action{Kind: "merge_accounts"}, fixture.Founded),
	}
	handIn, inTail := log.HandIn(0, 5), log.HandIn(0, 6)
	expect := func(verifier Verifier, want Code) {
		for name, raw := range commands {
			_, err := verifier.Verify(raw)
			require.Equal(t, want, CodeOf(err), name)
			require.Equal(t, want == OK, verifier.VerifyAll([][]byte{raw})[0] != nil, name)
		}
		require.Equal(t, want == OK, fixture.Must(verifier.Verify(handIn)).Segment != nil, "a hand-in, whose payee needs a verdict")
		require.Equal(t, want == OK, fixture.Must(verifier.Verify(inTail)).Segment != nil, "a sealed tail")
	}
	expect(coop.Verifier, NewerVersion)

	KnowField(t, 1001, 2)
	defer func(known []ActionSpec) { ActionSpecs = known }(ActionSpecs)
	ActionSpecs = append(slices.Clip(ActionSpecs), ActionSpec{Kind: "merge_accounts", Since: 2})
	expect(coop.Verifier, NewerVersion)

	later := coop.Verifier
	later.Rules = 2
	expect(later, OK)
}

func TestALaterKindOfCommandIsNotCalledMalformed(t *testing.T) {
	raw := sampleLog().Sync(1, 4, Request{})
	raw[5] = 99
	_, err := coop.Verifier.Verify(raw)
	fixture.WantCode(t, err, NewerVersion)
}

func TestTheLongestEntriesFitATailAndAnAccusation(t *testing.T) {
	longest := Entry{To: 1<<32 - 1, Amount: MaxAmount, Ref: string(slices.Repeat([]byte("x"), MaxRefBytes)), Refund: SpendID{1<<32 - 1, 1<<62 - 1}}
	for longest.Check() == nil {
		longest.Extension = Extension("").With(2, make([]byte, max(len(longest.Extension)-1, 0)))
	}
	longest.Extension = Extension("").With(2, make([]byte, len(longest.Extension)-3))
	require.NoError(t, longest.Check())
	log := sampleLog()
	for i := range MaxSegmentEntries {
		longest.Time = int64(i%2) << 40
		log.Add(longest)
	}
	for _, sync := range [][]byte{log.Sync(5, log.Last(), Request{}), log.PackedSync(5, log.Last(), Request{})} {
		fixture.Must(DecodeCommand(coop.Ledger, Command{Accusation: &Accusation{sync, sync}}.Encode(coop.Ledger)))
		require.Equal(t, log.Head(log.Last()), fixture.Must(version2().Verify(sync)).Head)
	}
	payment := fixture.Must(SignPayment(coop.Roster, log.Key, log.Segment(5, 4+MaxTailEntries), longest, 4, 1))
	fixture.Must(DecodeCommand(coop.Ledger, Command{HandIn: payment}.Encode(coop.Ledger)))

	payment = fixture.Must(SignPayment(version4.Roster, log.Key, log.Segment(5, 4+MaxTailEntries), longest, 4, 1))
	stretch := fixture.Must(payment.SignStretch(version4.Roster, log.Key, log.Segment(5, 4+StretchEntries)))
	for _, payment.Sealed = range [][]byte{payment.Sealed, stretch.Sealed} {
		fixture.Must(DecodeCommand(version4.Ledger, Command{HandIn: payment}.Encode(version4.Ledger)))
	}
}
