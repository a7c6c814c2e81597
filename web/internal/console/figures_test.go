package console

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/app/table"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// counted states the number of members in a clean file.
func counted(file MemberFile) MemberFile {
	file.Members = fmt.Sprint(strings.Count(file.Text, "\n") - 1)
	return file
}

func TestNothingIsDraftedFromAFileWithoutItsFigures(t *testing.T) {
	committee := ledgertest.New(t)
	ada, file := browserOf(committee, 0), MemberFile{Text: "name,limit,member_no\nElm,100,49\nOak,250,50\n"}
	for stated, want := range map[steward.Figures]protocol.Code{{Members: "2"}: table.TotalNeeded, {Total: "350"}: steward.MembersNeeded, {Members: "2", Total: "350.50"}: table.BadCSV} {
		file.Figures = stated
		_, err := ada.Import(t.Context(), file)
		fixture.WantCode(t, err, want)
	}
	account, _ := committee.Open(10_00)
	limits := LimitFile{Text: "account,limit,plot\n" + account.String() + ",250,50\n"}
	_, err := ada.DraftLimits(t.Context(), limits)
	fixture.WantCode(t, err, table.TotalNeeded)
	require.Empty(t, fixture.Must(ada.Papers(t.Context(), None{})))
	limits.Total = "250"
	fixture.Must(ada.DraftLimits(t.Context(), limits))
}
