package node_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestLinesAreDeflatedOnlyForThoseWhoAskAndInflateToWhatNodesSign(t *testing.T) {
	const lines = 300
	c := startCommittee(t, 4, nil)
	m, shop := c.enrol(), c.enrol()
	fixture.Must(c.client.Sync(c.ctx, m.device, protocol.MaxAmount))
	for range lines {
		fixture.Must(m.device.Spend(device.Bill{To: shop.Account, Amount: 1, Ref: fmt.Sprintf("Order of the dairy %08x", rand.Uint32())}))
	}
	fixture.Must(c.client.Sync(c.ctx, m.device, 0))
	for _, kind := range []protocol.QueryKind{protocol.QueryStatement, protocol.QueryUpdate} {
		for _, only := range []protocol.Filter{"", protocol.OrDeflated} {
			query := c.query(0, shop.Key, protocol.Query{Kind: kind, Account: shop.Account, Height: c.client.Newest().Height, Newest: true, Limit: lines, Only: only})
			var raw []byte
			c.await("an answer", func() bool {
				var err error
				raw, err = c.transport.Read(c.ctx, c.Roster.Committee().Nodes[0], query)
				return err == nil
			})
			require.Equal(t, only != "", len(raw) < 30*lines, "%s: %d bytes", kind, len(raw))
			if only != "" {
				raw = fixture.Must(protocol.Inflate(raw))
			}
			fixture.Must(c.Roster.VerifyAnswer(fixture.Must(protocol.VerifyQuery(c.Roster.Ledger, query)), raw))
		}
	}
}
