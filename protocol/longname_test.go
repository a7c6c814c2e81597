package protocol_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

func TestANameHas64LettersInAnyScript(t *testing.T) {
	for _, letter := range []string{"x", "Ж", "ก", "ที่", "कि", "李", "𠮷", "e\u0302\u0301", "ی\u200c"} {
		name := strings.Repeat(letter, 64)
		require.NoError(t, CheckName(name, 2))
		require.Equal(t, name, FitName(name+letter, 2))
		require.Equal(t, TooLarge, CodeOf(CheckName(name+letter, 2)))

		result := Result{Standing: &Standing{Name: name}}.WithShortName()
		require.Equal(t, name, result.Name())
		require.LessOrEqual(t, len(result.Standing.Name), MaxNameBytes, "release 1.0.0 reads no more")
		for tag := range result.Extension.Fields() {
			require.EqualValues(t, 1, tag%2, "release 1.0.0 skips only an odd field")
		}
	}
}

func TestVersion1OfTheRulesTakesNoLongName(t *testing.T) {
	long := strings.Repeat("Ж", 33)
	require.ErrorContains(t, CheckName(long, 1), "rules change --to 2")
	for rules, want := range map[int]Code{1: NewerVersion, 2: OK} {
		coop := fixture.NewUnder(rules, "Test", 4)
		for _, action := range []Action{
			{Kind: OpenAccounts, Openings: []Opening{{Name: "Ada"}, {Name: long}}},
			{Kind: OpenAccounts, Openings: []Opening{{Devices: []Enrolment{{Name: long}}}}},
			{Kind: AddDevice, Name: long},
			{Kind: AcceptInvitation, Name: long},
		} {
			for _, order := range [][]byte{coop.Order(action, 1), coop.Order(Action{Kind: Propose, Proposed: coop.Order(action, 1)}, 1)} {
				_, err := coop.Verifier.Verify(order)
				require.Equal(t, want, CodeOf(err))
			}
		}
	}
}

func TestATypedNameMatchesByItsWholeWords(t *testing.T) {
	for typed, want := range map[string]bool{
		"María José O'Neill-Ruiz": true, "ruiz, maria": true, "maria oneill": true, "MariaJose ONeill Ruiz": true,
		"María": false, "Maria Maria": false, "Mar Ruiz": false, "Maria Ruiz Lopez": false, "": false, "- -": false,
	} {
		require.Equal(t, want, NameMatches("María José O'Neill-Ruiz", typed), typed)
	}
	require.True(t, NameMatches("Mill", "mill") && NameMatches("李 明", "李明"))
	require.False(t, NameMatches("", "."), "a vacant number")
}
