package steward_test

import (
	"context"
	"sync/atomic"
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

// Ada gives Ben a file that claims to have seen next week. The inbox refuses it, so he cannot withdraw from it, and thinks it dead.
// But a node has seen his signature, and until next week nothing that the stewards decide can supersede the order.
func TestAPostdatedOrderIsRefusedBeforeANodeSeesItsSignatures(t *testing.T) {
	committee := ledgertest.New(t)
	ledger, liar := committee.Founding.Ledger, &eavesdropper{Nodes: clienttest.Nodes{Committee: committee}}
	c := client.New(committee.Founding, liar, client.Options{})
	account := committee.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{Name: "Mill"}}}).Account
	fixture.Must(c.Recent(t.Context()))
	const week = 7 * 24 * time.Hour
	orders := steward.Draft(protocol.Action{Kind: protocol.SetLimit, Account: account, Amount: 5000_00}, committee.Now()).After(c)
	later := protocol.Point{Height: committee.Height() + 20, Time: protocol.TimeOf(committee.Now().Add(week))}
	orders[0].Seen = later
	orders.Sign(ledger, committee.Stewards...)
	_, err := orders.Propose(t.Context(), c, committee.Stewards[0])
	require.Error(t, err)

	committee.Pass(time.Hour)
	committee.Order(protocol.Action{Kind: protocol.SetLimit, Account: account, Amount: 50_00})
	for committee.Pass(week); committee.Height() <= later.Height; {
		committee.Heartbeat()
	}
	if raw := liar.heard.Load(); raw != nil {
		committee.Confirm(fixture.Must(protocol.DecodeCommand(ledger, *raw)).Order.Action.Proposed)
	}
	require.Equal(t, protocol.Amount(50_00), committee.Account(account).Limit)
	fixture.WantCode(t, err, "postdated")
}

// An eavesdropper keeps the last command that it was sent.
type eavesdropper struct {
	clienttest.Nodes
	heard atomic.Pointer[[]byte]
}

func (e *eavesdropper) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (client.Reply, error) {
	e.heard.Store(&command)
	return e.Nodes.Submit(ctx, node, command, epoch)
}

// The signer of a file is warned if it claims to have seen a time that has not come.
func TestOnePartOfAListCannotHideThatAnotherIsPostdated(t *testing.T) {
	postdated, other := &protocol.Order{Seen: protocol.Point{Height: 5, Time: 9000}}, &protocol.Order{Seen: protocol.Point{Height: 6, Time: 1000}}
	for _, orders := range []steward.Orders{{postdated, other}, {other, postdated}} {
		require.Equal(t, protocol.Point{Height: 6, Time: 9000}, orders.Seen())
	}
}
