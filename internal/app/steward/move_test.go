package steward_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/internal/app/steward"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestLong_AProposalToMoveOrUndoIsDoneOnlyOnceEveryAccountIsSettled(t *testing.T) {
	members := slices.Repeat([]protocol.Opening{{Name: "Ada", Balance: 1}}, 2*protocol.MoveStep+protocol.MaxOpenings)
	members = append(members, protocol.Opening{Name: "Mill", Limit: 1000_00, Balance: -protocol.Amount(len(members))})
	for _, isUndone := range []bool{false, true} {
		ctx, committee := t.Context(), ledgertest.New(t)
		c, key := client.New(committee.Founding, clienttest.Nodes{Committee: committee}, client.Options{}), committee.Stewards[0]
		now := fixture.Must(c.Recent(ctx))
		orders := steward.Import{Members: members, Seen: c.Point(), Expires: now.Time.Add(client.OrderLife)}.Orders()
		orders.Sign(c.Roster().Ledger, committee.Stewards...)
		if isUndone {
			fixture.Must(orders[:len(orders)-1].Submit(ctx, c, func(int, protocol.Result) {}))
			orders = steward.Draft(protocol.Action{Kind: protocol.UndoMove}, now.Time.Std()).After(c)
			orders.Sign(c.Roster().Ledger, committee.Stewards...)
		}
		require.Equal(t, steward.Done, fixture.Must(orders.Propose(ctx, c, key)).State)
		assert.Zero(t, fixture.Must(c.Reader(key).Overview(ctx)).RowsToSettle, "undone: %v", isUndone)
	}
}
