package node_test

import (
	"net"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/node/health"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestLong_NothingThatOnlyBrowsersNeedKeepsANodeFromVoting(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	c.Stop()
	absent := filepath.Join(t.TempDir(), "absent.pem")
	c.Nodes[0].Config.WebCertificate = home.WebCertificate{CertFile: absent, KeyFile: absent}
	require.NoError(t, c.Nodes[0].SaveConfig())
	taken := fixture.Must(net.Listen("tcp", c.Nodes[1].Config.Listen.Web))
	defer taken.Close()

	require.NoError(t, c.Start(c.ctx))
	require.NoError(t, m.sync(c.ctx))
	require.Equal(t, &api.WebCertificate{Overdue: true, BadFiles: true}, c.health(0).WebCertificate)
	taken.Close()
	c.await("the port to be opened", func() bool { return health.CallWeb(c.ctx, c.Roster.Charter.Nodes[1], 0) == nil })
}
