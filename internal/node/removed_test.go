package node_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// The stewards replace a dishonest node. Its key must not go on reading the payments that are made afterwards: neither
// until the next handover, nor for good from a node that was once given it as a seed.
func TestLong_ANodeThatWasRemovedReadsNoLaterBlock(t *testing.T) {
	c := startCommittee(t, 4, nil)
	payer, shop, removed := c.enrol(), c.enrol(), c.Roster.Charter.Nodes[3]
	c.Nodes[0].Stop()
	c.Nodes[0].Config.Seeds = map[protocol.PublicKey]string{removed.Key: removed.Peer}
	require.NoError(t, c.Nodes[0].SaveConfig())
	c.revive(0)
	mesh := fixture.Must(peer.Listen(peer.Config{Key: c.Nodes[3].Key, Listen: "127.0.0.1:0"}))
	defer mesh.Close()

	nodes := append(slices.Clone(c.Roster.Charter.Nodes[:3]), c.newcomer())
	for epoch, asked := range []int{1, 0} {
		_, err := c.client.SubmitOrder(c.ctx, c.change(nodes), c.Steward)
		require.NoError(t, err)
		c.awaitEpoch(uint32(epoch+1), 0, 1, 2, 4)
		c.Nodes[3].Kill()
		require.NoError(t, payer.sync(c.ctx))
		require.NoError(t, payer.pay(shop, 7))
		require.NoError(t, payer.sync(c.ctx))
		height := payer.device.Certificate().Outcome.Height
		c.await("a node to have the payment", func() bool { return c.health(asked).Certified >= height })
		for _, topic := range []peer.Topic{catchup.TopicBlock, catchup.TopicSpan, catchup.TopicRun} {
			reply, _ := mesh.CallAt(c.ctx, peer.ID(nodes[asked].Key), nodes[asked].Peer, topic, binary.BigEndian.AppendUint64(nil, height))
			parts, _ := catchup.Unpack(reply)
			if slices.ContainsFunc(parts, func(raw []byte) bool { b, err := protocol.DecodeBlock(raw); return err == nil && b.Epoch > 0 }) {
				t.Errorf("%d handovers on, node %d sent it new blocks on %q", epoch+1, asked, topic)
			}
		}
	}
}
