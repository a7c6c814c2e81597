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

func TestSpacesAroundAReferenceDoNotMakeItAnother(t *testing.T) {
	for _, kind := range []protocol.ActionKind{protocol.PayOut, protocol.WriteOff, protocol.ChargeDues} {
		a := protocol.Action{Kind: kind, Amount: 1, Ref: " inv7 "}
		require.NoError(t, steward.Name(&a, time.Time{}))
		require.Equal(t, "inv7", a.Ref)
	}
	fixture.WantCode(t, steward.Name(&protocol.Action{Kind: protocol.PayOut, Ref: " "}, time.Time{}), "no_reference")
}

func TestAReferenceWithAnInvisibleCharacterIsRefused(t *testing.T) {
	for _, ref := range []string{"inv7\u200b", "\ufeffinv7", "inv\u00a07", "inv7\ufe0f", "inv7\u3164"} {
		fixture.WantCode(t, steward.Name(&protocol.Action{Kind: protocol.PayOut, Ref: ref}, time.Time{}), "no_reference")
	}
	require.NoError(t, steward.Name(&protocol.Action{Kind: protocol.PayOut, Ref: "Cafe #7/2027, (no. 1-b)"}, time.Time{}))
}

func TestAReferenceThatCouldPassForAnotherIsRefusedWhoeverDraftedIt(t *testing.T) {
	committee := ledgertest.New(t)
	c, ledger := client.New(committee.Founding, clienttest.Nodes{Committee: committee}, client.Options{}), committee.Founding.Ledger
	now := fixture.Must(c.Recent(t.Context())).Time.Std()
	for _, ref := range []string{"inv7\u2800", "Cafe\u0301 7", "Caf\u00e9 7", "inv  8", "p\u0430y", "inv\u20107", "inv\uff17", "inv7 "} {
		action := protocol.Action{Kind: protocol.PayOut, To: 1, Amount: 1, Ref: ref}
		orders := steward.Draft(action, now).After(c)
		orders.Sign(ledger, committee.Stewards[0])
		_, err := steward.ParseOrders(ledger, fixture.Must(orders.Encode()))
		fixture.WantCode(t, err, "no_reference")
		_, err = orders.Propose(t.Context(), c, committee.Stewards[0])
		fixture.WantCode(t, err, "no_reference")
		if ref != "inv7 " { // which is trimmed
			fixture.WantCode(t, steward.Name(&action, now), "no_reference")
		}
	}
}

func TestDuesThatChargeNothingNowAreRefusedWhoeverDraftedThem(t *testing.T) {
	committee := ledgertest.New(t)
	c, ledger := client.New(committee.Founding, clienttest.Nodes{Committee: committee}, client.Options{}), committee.Founding.Ledger
	now := fixture.Must(c.Recent(t.Context())).Time.Std()
	for _, ref := range []string{"", "q"} {
		action := protocol.Action{Kind: protocol.ChargeDues, Ref: ref}
		orders := steward.Draft(action, now).After(c)
		orders.Sign(ledger, committee.Stewards[0])
		_, err := steward.ParseOrders(ledger, fixture.Must(orders.Encode()))
		fixture.WantCode(t, err, protocol.BadAmount)
		_, err = orders.Propose(t.Context(), c, committee.Stewards[0])
		fixture.WantCode(t, err, protocol.BadAmount)
	}
	require.NoError(t, steward.Name(&protocol.Action{Kind: protocol.SetLevy, Levy: protocol.Levy{Share: 100}}, now))
}
