package steward_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestADraftOutlivesAHandoverButNotTheLossOfItsEpoch(t *testing.T) {
	for name, online := range map[string]bool{"with a network": true, "with none": false} {
		t.Run(name, func(t *testing.T) {
			recovered := func() (*ledgertest.Committee, *client.Client, protocol.AccountID) {
				committee := ledgertest.New(t)
				committee.Order(protocol.Action{Kind: protocol.Recover, Committee: fixture.Committee(1, 7), Archives: []int{0, 1, 2, 3, 4}})
				committee.Pass(time.Second)
				account, _ := committee.Open(0, ledgertest.NewKey())
				return committee, client.New(committee.Roster(), clienttest.Nodes{Committee: committee}, client.Options{}), account
			}
			submit := func(orders steward.Orders, committee *ledgertest.Committee, c *client.Client) error {
				orders.Sign(committee.Founding.Ledger, committee.Stewards...)
				read := fixture.Must(steward.ParseOrders(committee.Founding.Ledger, fixture.Must(orders.Encode())))
				_, err := c.SubmitOrder(t.Context(), read[0])
				return err
			}
			lost, drafter, ada := recovered()
			if online {
				fixture.Must(drafter.Recent(t.Context()))
			} else { // It can name only those who were members at the last handover that it knows.
				lost.HandOver()
				drafter = client.New(lost.Roster(), clienttest.Nodes{Committee: lost}, client.Options{})
			}
			draft := steward.Draft(protocol.Action{Kind: protocol.SetLimit, Account: ada, Amount: 50_00}, lost.Now()).After(drafter)
			lost.HandOver()
			require.False(t, draft.Outdated(lost.Roster()))
			require.NoError(t, submit(draft, lost, drafter))

			kept, c, bo := recovered()
			require.Equal(t, ada, bo)
			if kept.Pass(time.Hour); !online {
				kept.HandOver()
			}
			require.True(t, draft.Outdated(kept.Roster()))
			fixture.WantCode(t, submit(draft, kept, c), protocol.Superseded)
			require.Zero(t, kept.Account(bo).Limit)
			require.NoError(t, submit(draft.Afresh(c), kept, c))
		})
	}
}
