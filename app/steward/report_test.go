package steward_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/protocol"
)

func TestASearchFindsAnOldNumberThatIsTypedWithSeparators(t *testing.T) {
	committee := ledgertest.New(t)
	committee.Order(protocol.Action{Kind: protocol.MoveIn, Openings: []protocol.Opening{
		{Name: "Flat 17", MemberNo: "1"}, {Name: "Cy", MemberNo: "A17"}, {Name: "Unit A17", MemberNo: "2"}, {Name: "Di", MemberNo: "A-17"}, {Name: "Bo", MemberNo: "B18"},
	}})
	reader := client.New(committee.Founding, clienttest.Nodes{Committee: committee}, client.Options{}).Reader(committee.Stewards[0])
	for search, want := range map[string][]string{"A-17": {"Flat 17", "Cy", "Unit A17", "Di"}, "b 18": {"Bo"}, "A17": {"Cy", "Unit A17"}, "C-19": nil} {
		for most := 1; most <= 5; most++ {
			var names []string
			for account, err := range steward.Find(t.Context(), reader, protocol.Query{Search: search, Limit: most}) {
				require.NoError(t, err)
				if names = append(names, account.Name); len(names) == most {
					break
				}
			}
			require.Equal(t, want[:min(most, len(want))], names, search)
		}
	}
	var errors []error
	for _, err := range steward.Find(t.Context(), client.New(committee.Founding, clienttest.Nodes{Committee: committee}, client.Options{}).Reader(ledgertest.NewKey()), protocol.Query{Search: "A-17"}) {
		errors = append(errors, err)
	}
	require.Len(t, errors, 1, "a stranger is refused once")
	require.Error(t, errors[0])
}
