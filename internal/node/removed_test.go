package node_test

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/membership"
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
			request := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, height), 1) // The count is for TopicBlock.
			reply, _ := mesh.CallAt(c.ctx, peer.ID(nodes[asked].Key), nodes[asked].Peer, topic, request)
			parts, _ := catchup.Unpack(reply)
			if slices.ContainsFunc(parts, func(raw []byte) bool { b, err := protocol.DecodeBlock(raw); return err == nil && b.Epoch > 0 }) {
				t.Errorf("%d handovers on, node %d sent it new blocks on %q", epoch+1, asked, topic)
			}
		}
	}
}

// A node is invited to fetch blocks whenever an order that names it is put up for clearance. The dishonest node keeps
// doing that with an earlier order, while the handover that removes it is made.
func TestLong_ANodeCannotHaveItselfInvitedWhileItIsBeingRemoved(t *testing.T) {
	c := startCommittee(t, 4, nil)
	payer := c.enrol()
	mesh := fixture.Must(peer.Listen(peer.Config{Key: c.Nodes[3].Key, Listen: "127.0.0.1:0"}))
	defer mesh.Close()
	present := c.Roster.Charter.Nodes
	earlier := c.change(present).SubmittedBy(c.Roster.Ledger, c.Steward, protocol.TimeOf(time.Now().Add(3*time.Minute)))
	request := protocol.Command{Order: earlier}.Encode(c.Roster.Ledger)
	next := append(slices.Clone(present[:3]), c.newcomer())

	ctx, stop := context.WithCancel(c.ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer stop()
	var cleared atomic.Bool
	addresses := map[peer.ID]string{}
	for _, node := range present[:3] {
		addresses[peer.ID(node.Key)] = node.Peer
	}
	mesh.SetPeers(addresses)
	for id := range addresses {
		asking.Go(func() {
			for ctx.Err() == nil {
				if _, err := mesh.Call(ctx, id, membership.TopicClearance, request); err != nil {
					time.Sleep(time.Millisecond)
				} else {
					cleared.Store(true)
				}
			}
		})
	}
	c.await("the earlier order to be answered", cleared.Load)
	_, err := c.client.SubmitOrder(c.ctx, c.change(next), c.Steward)
	require.NoError(t, err)
	c.awaitEpoch(1, 0, 1, 2, 4)
	require.NoError(t, payer.sync(c.ctx))
	for id := range addresses {
		_, err := mesh.Call(c.ctx, id, catchup.TopicBlock, binary.BigEndian.AppendUint64(nil, 1))
		require.ErrorContains(t, err, "only for the committee")
	}
}

func TestLong_APeerWithNoSeatIsToldNothingInARecovery(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.enrol()
	outsider, asked := fixture.Key("removed"), c.Roster.Charter.Nodes[0]
	c.Nodes[0].Stop()
	c.Nodes[0].Config.Seeds = map[protocol.PublicKey]string{protocol.PublicKeyOf(outsider): "127.0.0.1:1"}
	require.NoError(t, c.Nodes[0].SaveConfig())
	c.freeze(0)
	c.start(0)
	askAs := func(key ed25519.PrivateKey) error {
		mesh := fixture.Must(peer.Listen(peer.Config{Key: key, Listen: "127.0.0.1:0"}))
		defer mesh.Close()
		_, err := mesh.CallAt(c.ctx, peer.ID(asked.Key), asked.Peer, "frozen/tip", []byte{0})
		return err
	}
	c.await("it to tell a peer where its archive ends", func() bool { return askAs(c.Nodes[1].Key) == nil })
	require.Error(t, askAs(outsider))
}

// The order lasts an hour, but is refused, and its steward gives it up.
func TestLong_ANodeWhoseChangeWasGivenUpReadsNoMoreBlocks(t *testing.T) {
	c := startCommittee(t, 4, nil)
	payer, newcomer, asked := c.enrol(), c.newcomer(), c.Roster.Charter.Nodes[0]
	c.Nodes[4].Kill()
	order := c.change(append(slices.Clone(c.Roster.Charter.Nodes[:3]), newcomer))
	submitFor := func(life time.Duration) {
		c.await("the nodes to try the change", func() bool {
			require.NoError(t, payer.sync(c.ctx)) // which brings the ledger's time up to date
			submitted := order.SubmittedBy(c.Roster.Ledger, c.Steward, protocol.TimeOf(time.Now().Add(life)))
			_, err := c.submit(0, protocol.Command{Order: submitted}.Encode(c.Roster.Ledger))
			return protocol.CodeOf(err) == protocol.NodeNotReady
		})
	}
	mesh := fixture.Must(peer.Listen(peer.Config{Key: c.Nodes[4].Key, Listen: "127.0.0.1:0"}))
	defer mesh.Close()
	reads := func() bool {
		_, err := mesh.CallAt(c.ctx, peer.ID(asked.Key), asked.Peer, catchup.TopicSpan, binary.BigEndian.AppendUint64(nil, 1))
		return err == nil
	}

	submitFor(8 * time.Second)
	c.await("the newcomer to be turned away", func() bool { return !reads() })
	submitFor(5 * time.Minute)
	c.await("the newcomer to be let in again", reads)
}
