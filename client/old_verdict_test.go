package client_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A replayer is a network in which one node has each command sequenced only once, and gives that reply ever after.
type replayer struct {
	*network
	node protocol.Node

	mu   sync.Mutex
	said map[string]client.Reply
}

func (p *replayer) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (client.Reply, error) {
	if node.Key != p.node.Key {
		return p.network.Submit(ctx, node, command, epoch)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if reply, ok := p.said[string(command)]; ok {
		return reply, nil
	}
	reply, err := p.network.Submit(ctx, node, command, epoch)
	if err == nil {
		p.said[string(command)] = reply
	}
	return reply, err
}

func TestALiarCannotKeepAReceiptUnpaidWithAnOldVerdict(t *testing.T) {
	n := newNetwork(t)
	payer, market, shop := n.newMember(100_00), n.newMember(0), n.newMember(0)
	payer.spendOften(market, 502, "")
	fixture.Must(shop.Receive(payer.pay(shop, 7_00)))

	n.set(manner{idle: true}, 0)
	p := &replayer{network: n, node: n.Founding.Committee().Nodes[0], said: map[string]client.Reply{}}
	kept := client.New(n.Founding, p, client.Options{Random: n.random, Patience: n.patience(), First: p.node})
	settled := fixture.Must(kept.Exchange(n.soon(), shop.Device, client.Plan{Why: client.Urgent, ReceiptsOnly: true}))
	require.NotEmpty(t, p.said, "the liar was never asked")
	require.Len(t, settled.Paid, 1)
	shop.expectBalance(7_00)
}
