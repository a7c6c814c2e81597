package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A slip shows one history's certificate, and has gone on to another by the time that a command comes.
type slip struct {
	clienttest.Nodes
	before  *ledgertest.Committee
	verdict protocol.Code // on that certificate
	slipped atomic.Bool
}

func (s *slip) Status(ctx context.Context, node protocol.Node, epoch uint32) (Status, error) {
	if s.slipped.Load() {
		return s.Nodes.Status(ctx, node, epoch)
	}
	return clienttest.Nodes{Committee: s.before}.Status(ctx, node, epoch)
}

func (s *slip) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (Reply, error) {
	if s.slipped.Store(true); protocol.DecodeEvidence(s.before.Founding.Ledger, command) != nil {
		return Reply{}, s.verdict.Err()
	}
	return s.Nodes.Submit(ctx, node, command, epoch)
}

func TestAnOrderThatWaitedWhileBlocksWereLostIsNotSignedAgainForWhoeverHasItsNumber(t *testing.T) {
	for _, accepted := range []bool{false, true} {
		simulate(t, func(t *testing.T, n *network) {
			lost := ledgertest.New(t)
			ada, _ := lost.Open(1)
			nodes := &slip{Nodes: clienttest.Nodes{Committee: n.Committee}, before: lost, verdict: protocol.RolledBack}
			if accepted {
				next := n.Roster().Committee().Next()
				next.Nodes = fixture.Committee(next.Epoch, 7).Nodes
				n.Order(protocol.Action{Kind: protocol.Recover, Committee: next, Archives: []int{0, 1, 2, 3, 4}})
				nodes.verdict = protocol.NoConflict // it is written off
			}
			n.Pass(time.Minute)
			bo, _ := n.Open(2)
			require.Equal(t, ada, bo)
			c := New(n.Founding, nodes, Options{})
			_, err := c.Order(n.soon(), protocol.Action{Kind: protocol.SetLimit, Account: ada, Amount: 500}, n.Stewards...)
			require.EqualValues(t, 2, n.Account(bo).Limit, "Ada's order fell on Bo")
			fixture.WantCode(t, err, protocol.Superseded)
		})
	}
}

func TestAnOrderForADeviceThatItsBlockLackedIsSignedAgain(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		n.Heartbeat()
		n.set(manner{status: new(n.Latest())}, all...)
		key := ledgertest.NewKey()
		account, id := n.Open(0, key)
		var shown sync.Once
		asked := false
		c := scripted{network: n, submit: func(_ protocol.Node, command []byte, honest func() (Reply, error)) (Reply, error) {
			if protocol.DecodeEvidence(n.Founding.Ledger, command) == nil {
				return honest()
			}
			shown.Do(func() { asked = true })
			return Reply{}, protocol.NoConflict.Err()
		}}.client()
		fixture.Must(c.Order(n.soon(), protocol.Action{Kind: protocol.ReportLost, Account: account, Device: id}, key))
		require.True(t, asked, "the first draft was not superseded")
		require.True(t, n.Account(account).Devices[0].Lost)
	})
}
