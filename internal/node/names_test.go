package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// A spend to an account that does not exist yet bounces, so it costs nothing and its payee never sees it. It must not
// tell the name of whoever gets that number later, or any member has a directory of all who join after them.
func TestABouncedPaymentTellsNoName(t *testing.T) {
	c := startCommittee(t, 1, nil)
	eve := c.enrol()
	fixture.Must(c.client.Submit(c.ctx, c.signSync(eve.Key, eve.Device, 1)))
	fixture.Must(c.client.Submit(c.ctx, c.signSync(eve.Key, eve.Device, 2, p.Entry{To: eve.Account + 1, Amount: 1})))
	newcomer := c.enrol()
	view := fixture.Must(c.client.Reader(eve.Key).Read(c.ctx, p.Query{Kind: p.QueryStatement, Account: eve.Account, Named: true}))
	require.Equal(t, p.MovedByBounce, view.Statement.Entries[1].Kind)
	require.NotContains(t, view.Names, newcomer.Account)
}
