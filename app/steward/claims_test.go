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

// A copied device shows one shop two sales under one number. The stewards make one good, and the first is then confirmed.
func TestOnlyTheSaleThatWasMadeGoodIsRecouped(t *testing.T) {
	first := protocol.Entry{Amount: 20_00, Time: 1}
	for name, c := range map[string]struct {
		claimed  protocol.Entry
		audience protocol.Audience
		want     protocol.Amount
	}{
		"a larger one":                    {protocol.Entry{Amount: 70_00, Time: 1}, protocol.Unsaid, 90_00},
		"an equal one":                    {protocol.Entry{Amount: 20_00, Time: 2}, protocol.Unsaid, 40_00},
		"that very sale":                  {first, protocol.Unsaid, 20_00},
		"an equal one, by a new number":   {protocol.Entry{Amount: 20_00, Time: 2}, protocol.ForStaff, 40_00},
		"that very sale, by a new number": {first, protocol.NotForStaff, 20_00},
	} {
		t.Run(name, func(t *testing.T) {
			committee, key := ledgertest.New(t), ledgertest.NewKey()
			shop, _ := committee.Open(0)
			payer, _ := committee.Open(500_00)
			added := committee.Order(protocol.Action{Kind: protocol.AddDevice, Account: payer, Key: protocol.PublicKeyOf(key)})
			phone := &fixture.Log{Coop: &fixture.Coop{Roster: committee.Founding}, Key: key, Device: added.Device}
			committee.Confirm(phone.Sync(1, 0, protocol.Request{Number: 1, Demand: protocol.Demand{Want: 500_00}}))
			clone, sale := phone.Backup(), first
			sale.To, c.claimed.To = shop, shop
			phone.Add(fixture.Spend(protocol.Reserve, 100_00), sale)
			clone.Add(fixture.Spend(protocol.Reserve, 2_00), c.claimed)
			committee.Confirm(phone.Sync(1, 1, protocol.Request{}))
			require.Equal(t, protocol.Forked, committee.Confirm(clone.Sync(1, 2, protocol.Request{})).Result.Code)

			reader := client.New(committee.Founding, clienttest.Nodes{Committee: committee}, client.Options{}).Reader(committee.Stewards[0])
			action := protocol.Action{Kind: protocol.MakeGood, To: shop, Amount: c.claimed.Amount, Spend: protocol.SpendID{Device: phone.Device, Seq: 2}}
			require.ErrorContains(t, steward.CheckClaim(t.Context(), reader, &action), "receipt number")

			claim := protocol.ClaimName(action.Spend, clone.Entries[1].ShortHash().For(c.audience), nil)
			fixture.WantCode(t, action.ReadClaim(claim[:len(claim)-1]), protocol.Malformed)
			require.NoError(t, action.ReadClaim(claim))
			require.NoError(t, steward.CheckClaim(t.Context(), reader, &action))
			committee.Order(action)
			committee.Confirm(phone.Sync(2, 2, protocol.Request{}))
			require.Equal(t, c.want, committee.Account(shop).Balance)
		})
	}
}
