package steward_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/app/steward"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestAnImportLosesNoBalanceAndOpensNoTotal(t *testing.T) {
	const two = "name,limit\nUpper,500\nLower,250\n"
	for file, want := range map[string]string{
		"name,balance,limit\nUpper,0,500\nLower,-120.00,500": `line 3: the column "balance" has "-120.00"`,
		"name,limit,Opening Balance\nUpper,500,(12.00)":      `line 2: the column "Opening Balance"`,
		two + "Total,750":              `line 4: "Total", with 750.00, looks like a total`,
		two + "GRAND TOTAL:,9\nMill,5": "line 4",
		two + "All members,750":        "line 4",
		two + "Mill,50\nИтого,800":     "line 5",
	} {
		_, err := steward.ParseMembers([]byte(file))
		require.ErrorContains(t, err, want, file)
	}
	for _, member := range []string{"Suma,100", "Total Farm Supplies,100", "Mill,750"} {
		require.Len(t, fixture.Must(steward.ParseMembers([]byte(two+member))).Members, 3)
	}
	list := fixture.Must(steward.ParseMembers([]byte("member_no,name,balance,limit,\nOLD1,Upper,0.00,500,\nOLD2,Lower,,5,")))
	require.Equal(t, []string{"member_no", "balance"}, list.Unused)
}

func BenchmarkReadingAWholeCooperative(b *testing.B) {
	file := []byte("Members\r\nName;Credit limit;Village\r\n")
	for i := range 300_000 {
		file = fmt.Appendf(file, "José García %d;1.250,00;Ferrowmere\r\n", i)
	}
	for b.Loop() {
		fixture.Must(steward.ParseMembers(file))
	}
}
