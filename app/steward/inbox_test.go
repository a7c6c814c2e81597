package steward_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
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

func TestAProposalThatALaterOneHasSupersededWaitsNoLonger(t *testing.T) {
	committee := ledgertest.New(t)
	c, ledger := client.New(committee.Founding, clienttest.Nodes{Committee: committee}, client.Options{}), committee.Founding.Ledger
	ada := committee.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{Name: "Ada"}, {Name: "Ben"}}}).Account
	limit := func(account protocol.AccountID, limit protocol.Amount) steward.Orders {
		fixture.Must(c.Recent(t.Context()))
		orders := steward.Draft(protocol.Action{Kind: protocol.SetLimit, Account: account, Amount: limit}, committee.Now()).After(c)
		orders.Sign(ledger, committee.Stewards...)
		return orders
	}
	list := func(orders steward.Orders) protocol.ShortHash {
		id := protocol.BatchOf(ledger, orders)
		committee.Order(protocol.Action{Kind: protocol.Propose, Key: protocol.PublicKeyOf(committee.Stewards[0]), Batch: id, Proposed: protocol.Command{Order: orders[0]}.Encode(ledger)})
		return id
	}
	stands := func(id protocol.ShortHash) protocol.Code {
		return fixture.Must(steward.ReadInbox(t.Context(), c, committee.Stewards[0])).Find(id).Refusal
	}
	old := limit(ada+1, 5_00)
	fixture.Must(c.SubmitOrder(t.Context(), old[0]))
	first, bens := limit(ada, 10_00), list(limit(ada+1, 10_00))
	overtaken := list(first)
	list(old) // it was carried out before Ben's was drafted
	fixture.Must(limit(ada, 20_00).Propose(t.Context(), c, committee.Stewards...))
	after := list(limit(ada, 30_00))

	require.Equal(t, []protocol.Code{protocol.Superseded, protocol.OK, protocol.OK}, []protocol.Code{stands(overtaken), stands(bens), stands(after)})
	_, err := c.SubmitOrder(t.Context(), first[0])
	fixture.WantCode(t, err, protocol.Superseded)
}
