package node_test

import (
	"context"
	"testing"

	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// The node was away while the rules changed, and while a second handover set a bylaw that only the new rules have.
func TestAnOldBuildSaysToUpgradeItThoughItCannotReadALaterHandover(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.Stop()
	var handovers [][]byte
	epochID := c.Roster.Ledger
	for epoch, extension := range []protocol.Extension{"", protocol.Extension("").With(1000, []byte("a new bylaw"))} {
		h := protocol.Confirmation{Result: protocol.Result{Committee: c.Roster.Committee().Next(), Extension: extension}}
		h.Result.Committee.Epoch, h.Result.Committee.Rules = uint32(epoch)+1, protocol.NewestRules+1
		h.Outcome = protocol.Outcome{Epoch: uint32(epoch), Height: 1000 + uint64(epoch), Results: h.Path.Root(h.Result.Leaf())}
		for i := range 3 {
			h.Votes = append(h.Votes, protocol.Vote{Node: i, Signature: h.Outcome.Sign(epochID, c.Nodes[i].Key)})
		}
		handovers, epochID = append(handovers, h.Encode()), h.Outcome.Hash(c.Roster.Ledger)
	}
	for _, n := range c.Nodes[1:] {
		mesh := fixture.Must(peer.Listen(peer.Config{Key: n.Key, Listen: n.Config.Listen.Peer}))
		defer mesh.Close()
		mesh.SetPeers(map[peer.ID]string{peer.ID(c.Nodes[0].PublicKey()): c.Nodes[0].Config.Listen.Peer})
		mesh.Serve(catchup.TopicNews, func(_ context.Context, _ peer.ID, request []byte) ([]byte, error) {
			known := min(int(request[7]), len(handovers))
			return catchup.Pack(append([][]byte{nil}, handovers[known:]...)), nil
		})
	}
	c.start(0)
	c.await("the node to stop and say why", func() bool { return c.Nodes[0].PID() == 0 && c.logged(0, "upgrade it") })
}
