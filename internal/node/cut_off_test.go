package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

func TestANodeThatIsCutOffRefusesAReadWithoutWaitingForSignatures(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	c.update(0, m, p.Query{})
	now := fixture.Must(c.client.Recent(c.ctx)).Time
	for _, node := range c.Nodes[1:] {
		node.Kill()
	}
	c.await("its links to end", func() bool { return len(c.health(0).Unreachable) == 3 })

	q := p.Query{Kind: p.QueryUpdate, Account: m.Account, Time: now}
	_, err := c.transport.Read(c.ctx, c.Roster.Charter.Nodes[0], c.query(0, m.Key, q))
	require.Equal(t, p.Unavailable, p.CodeOf(err))
	require.ErrorContains(t, err, "cut off")
}
