package steward_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/app/table"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// lagging nodes show an old certificate until they have been asked about one account.
type lagging struct {
	clienttest.Nodes
	old      protocol.Certificate
	caughtUp *atomic.Bool
}

func (n lagging) Status(ctx context.Context, node protocol.Node, epoch uint32) (client.Status, error) {
	if !n.caughtUp.Load() {
		n.Show = &n.old
	}
	return n.Nodes.Status(ctx, node, epoch)
}

func (n lagging) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	if fixture.Must(protocol.VerifyQuery(n.Committee.Founding.Ledger, query)).Kind == protocol.QueryAccount {
		n.caughtUp.Store(true)
	}
	return n.Nodes.Read(ctx, node, query)
}

func TestAFileOfLimitsIsNotRefusedForAnAccountThatHasJustBeenOpened(t *testing.T) {
	committee := ledgertest.New(t)
	old := committee.Latest()
	account, _ := committee.Open(10_00)
	preview := func(id protocol.AccountID) (steward.LimitChanges, error) {
		c := client.New(committee.Founding, lagging{clienttest.Nodes{Committee: committee}, old, new(atomic.Bool)}, client.Options{})
		rows := fixture.Must(steward.ParseLimits([]byte("account,limit\n"+id.String()+",25.00\n"), ""))
		return rows.Preview(t.Context(), c.Reader(committee.Stewards[0]), func() {})
	}
	changes, err := preview(account)
	require.NoError(t, err)
	require.Len(t, changes, 1)
	require.Equal(t, protocol.Amount(10_00), changes[0].Was)
	_, err = preview(account + 1)
	fixture.WantCode(t, err, table.BadCSV)
}
