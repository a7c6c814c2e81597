package steward_test

import (
	"crypto/ed25519"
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

// willingPayer opens an account whose one device signs whatever it is told to, and has a grant of 500.00.
func willingPayer(committee *ledgertest.Committee) *fixture.Log {
	key := ledgertest.NewKey()
	_, device := committee.Open(1000_00, key)
	log := &fixture.Log{Coop: &fixture.Coop{Roster: committee.Founding}, Device: device, Key: key}
	committee.Confirm(log.Sync(1, 0, protocol.Request{Number: 1, Demand: protocol.Demand{Want: 500_00}}))
	return log
}

// fundCooperative has a member pay the cooperative 500.00.
func fundCooperative(committee *ledgertest.Committee) {
	patron := willingPayer(committee)
	patron.Add(fixture.Spend(protocol.Reserve, 500_00))
	committee.Confirm(patron.Sync(1, 1, protocol.Request{}))
}

// The member was told that the order failed, and has since paused the account with a device.
func TestAnOrderRefusedAsTooManyIsNotCarriedOutLater(t *testing.T) {
	committee := ledgertest.New(t)
	recovery, phone := ledgertest.NewKey(), ledgertest.NewKey()
	account := committee.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{
		Name: "Ada", Recovery: protocol.PublicKeyOf(recovery), Devices: []protocol.Enrolment{{Key: protocol.PublicKeyOf(phone)}},
	}}}).Account
	var overheard []byte
	c := client.New(committee.Founding, clienttest.Nodes{Committee: committee, Overhear: func(command []byte) { overheard = command }}, client.Options{})
	order := func(kind protocol.ActionKind, key ed25519.PrivateKey) error {
		_, err := c.Order(t.Context(), protocol.Action{Kind: kind, Account: account}, key)
		return err
	}
	for range 256 {
		require.NoError(t, order(protocol.Pause, recovery))
	}
	committee.Pass(12 * time.Hour)
	fixture.WantCode(t, order(protocol.Resume, recovery), protocol.TooManyOrders)
	refused := overheard
	require.NoError(t, order(protocol.Pause, phone))
	committee.Pass(13 * time.Hour)
	_, _ = committee.Submit(refused) // by the node that was asked
	require.True(t, committee.Account(account).Paused, "the order that was refused has lifted a later pause")
}

// docs/cli.md: a draft takes effect once, and submitting it again only repeats the answer. A steward whose first answer was lost,
// and who submits the file again after it has expired, must not be told to draft it again.
func TestAPayOutThatWasMadeIsNeverCalledExpired(t *testing.T) {
	committee := ledgertest.New(t)
	fundCooperative(committee)
	shop, _ := committee.Open(0)
	c := client.New(committee.Founding, clienttest.Nodes{Committee: committee}, client.Options{})
	orders := steward.Draft(protocol.Action{Kind: protocol.PayOut, To: shop, Amount: 30_00, Ref: "invoice 7"}, committee.Now())
	orders.Sign(committee.Founding.Ledger, committee.Stewards...)
	committee.Pass(steward.DraftLife - time.Hour) // The last signature came late.
	fixture.Must(c.SubmitOrder(t.Context(), orders[0]))
	committee.Pass(2 * time.Hour)
	_, err := c.SubmitOrder(t.Context(), orders[0])
	require.NoError(t, err, "the shop has %s", committee.Account(shop).Balance)
}
