package export

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func frozen(name string) string {
	return string(fixture.Must(os.ReadFile("../../testdata/frozen/version2/exports/" + name)))
}

func verifyFrozen(journal string) error {
	roster := fixture.Must(protocol.ParseCharter([]byte(frozen("charter.json"))))
	_, err := VerifyJournal(strings.NewReader(journal), roster.FollowText([]byte(frozen("charter.json.handovers"))))
	return err
}

func TestAFrozenExportVerifiesInEitherReleasesWordingButNotInBoth(t *testing.T) {
	first, second := frozen("by-version1.journal"), frozen("by-version2.journal")
	require.NoError(t, verifyFrozen(first))
	require.NoError(t, verifyFrozen(second))
	for _, changed := range []string{
		strings.Replace(second, ", member_no: A17\n", "\n", 1),
		strings.Replace(second, ", member_no: A17\n", ", member_no: A18\n", 1),
		strings.Replace(first, "name: Upper Farm\n", "name: Upper Farm, member_no: A17\n", 1),
		first[:strings.Index(first, "name: Upper Farm")],
	} {
		require.ErrorContains(t, verifyFrozen(changed), "changed or cut short")
	}
}

func TestAFrozenExportOfLostBlocksIsRefusedForThatReason(t *testing.T) {
	lost := frozen("lost.journal")
	err := verifyFrozen(lost)
	fixture.WantCode(t, err, BadExport)
	require.ErrorContains(t, err, "accepted a loss")
	require.NotContains(t, err.Error(), "changed or cut short")
	require.ErrorContains(t, verifyFrozen(strings.Replace(lost, "  1.00\n", "  2.00\n", 1)), "changed or cut short")
}
