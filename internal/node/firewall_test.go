package node_test

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// forward passes calls on to an address. Those that stand outlive the listener, as they do a firewall's new rule.
func forward(listener net.Listener, address string) {
	for {
		in, err := listener.Accept()
		if err != nil {
			return
		}
		out, err := net.Dial("tcp", address)
		if err != nil {
			in.Close()
			continue
		}
		go func() { io.Copy(in, out); in.Close() }()
		go func() { io.Copy(out, in); out.Close() }()
	}
}

func TestLong_AReadyNodeAnswersItsFirstReadThoughNewCallsToItAreRefused(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	require.NoError(t, m.sync(c.ctx))
	port, release, err := local.ReservePorts()
	require.NoError(t, err)
	defer release()
	n := c.Nodes[0]
	n.Stop()
	firewall := fixture.Must(net.Listen("tcp", n.Config.Listen.Peer))
	defer firewall.Close()
	n.Config.Listen.Peer = local.ListenAddresses(port, 0).Peer
	require.NoError(t, n.SaveConfig())
	go forward(firewall, n.Config.Listen.Peer)
	c.revive(0)

	firewall.Close()
	c.update(0, m, protocol.Query{})
}

// Its peers' other links to it stand.
func TestLong_ANodeIsNotReadyWithoutTheLinksThatBringSignatures(t *testing.T) {
	for _, quirk := range []string{"loses links for votes", "loses links for co-signatures"} {
		t.Run(quirk, func(t *testing.T) {
			c := startCommittee(t, 4, nil)
			m := c.enrol()
			c.Nodes[0].Stop()
			c.Nodes[0].Env = []string{quirkVariable + "=" + quirk}
			c.start(0)
			for h := c.health(0); !h.Voting || h.State != api.NoQuorum; h = c.health(0) {
				require.NotEqual(t, api.Ready, h.State)
				require.NoError(t, m.sync(c.ctx))
			}
		})
	}
}
