package steward_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/app/steward"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAnImportLosesNoBalanceAndOpensNoTotal(t *testing.T) {
	const two = "name,limit\nUpper,500\nLower,250\n"
	for file, want := range map[string]string{
		"name,balance,limit\nUpper,0,500\nLower,-120.00,500": "the balances add up to -120.00",
		"name,limit,Opening Balance\nUpper,500,(12.00)":      "the balances add up to -12.00",
		"name,limit,Balance in May\nUpper,500,12.00":         `line 2: the column "Balance in May" has "12.00"`,
		"name,balance,limit\nUpper,9,0\nLower,9-,8.99":       "line 3: Lower has a balance of -9.00, beyond the limit of 8.99",
		"name,balance,limit\nUpper,lots,0":                   `line 2: the balance "lots" is not an amount`,
		"name,limit,Member No.\nUpper,1,a7\nLower,2,A7":      `line 3: the member number "A7" is on line 2 too`,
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
	require.Empty(t, list.Unused)
	require.Equal(t, []string{"member_no"}, fixture.Must(list.Under(1)).Unused)
	_, err := fixture.Must(steward.ParseMembers([]byte("name,balance,limit\nUpper,5,0\nLower,-5,5"))).Under(1)
	require.ErrorContains(t, err, "line 2: a balance needs version 2")
}

func TestAStewardSignsOnlyAllThePartsOfBalancesThatAddUp(t *testing.T) {
	members := make([]protocol.Opening, 2*protocol.MaxOpenings+1)
	members[0], members[1] = protocol.Opening{Limit: 5, Balance: -5}, protocol.Opening{Balance: 5}
	whole := steward.Import{Members: members}.Orders()
	require.NoError(t, whole.Check(protocol.Hash{}))
	for _, orders := range []steward.Orders{whole[:2], whole[1:], {whole[0], whole[2], whole[1]}, steward.Import{Members: members[1:]}.Orders()} {
		require.Equal(t, protocol.Unbalanced, protocol.CodeOf(orders.Check(protocol.Hash{})))
	}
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

func TestAnAmountThatACommaMayHaveCutIsRefusedButNumbersSideBySideAreNot(t *testing.T) {
	for file, isCut := range map[string]bool{
		"name,limit,balance\nAda,1,000.00":                                              true,
		"name,limit,member_no\nAda,1,250.00":                                            true,
		"name,limit,member_no\nAda,1,000":                                               true,
		"name,balance,limit,village\nAda,1,250.00,2000\nBen,-1,250.00,2000":             true,
		"name,limit,balance,member_no\nAda,500,120.5,17\nBen,500,-120.5,018":            false,
		"name,balance,limit,member_no\nAda,120,500,17\nBen,-120,500,018":                false,
		"member_no,balance,limit,name\n1,120,500.00,Ada\n2,-120,500.00,Ben":             false,
		"account,limit,name\n10000119,1,250.00":                                         true,
		"account,name,balance,limit,credit_left,last_used\n10000119,Ada,-95,600,120.5,": false,
	} {
		_, err := steward.ParseMembers([]byte(file))
		if strings.HasPrefix(file, "account") {
			_, err = steward.ParseLimits([]byte(file))
		}
		if isCut {
			require.ErrorContains(t, err, "line 2: 1,", file)
		} else {
			require.NoError(t, err, file)
		}
	}
}
