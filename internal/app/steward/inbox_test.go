package steward_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/internal/app/steward"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAnApprovedOrderThatGotNoAnswerCannotUndoALaterOne(t *testing.T) {
	committee := ledgertest.New(t)
	c, ledger := client.New(committee.Founding, clienttest.Nodes{Committee: committee}, client.Options{}), committee.Founding.Ledger
	account := committee.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{Name: "Ada"}}}).Account
	signed := func(kind protocol.ActionKind) steward.Orders {
		fixture.Must(c.Recent(t.Context()))
		orders := steward.Draft(protocol.Action{Kind: kind, Account: account}, committee.Now()).After(c)
		orders.Sign(ledger, committee.Stewards...)
		return orders
	}
	late := signed(protocol.Suspend)
	committee.Order(protocol.Action{
		Kind: protocol.Propose, Key: protocol.PublicKeyOf(committee.Stewards[0]),
		Batch: protocol.BatchOf(ledger, late), Proposed: protocol.Command{Order: late[0]}.Encode(ledger),
	})
	fixture.Must(signed(protocol.Reinstate).Propose(t.Context(), c, committee.Stewards...))
	_, err := c.SubmitOrder(t.Context(), late[0])
	fixture.WantCode(t, err, protocol.Superseded)
	require.False(t, committee.Account(account).Suspended)
}
