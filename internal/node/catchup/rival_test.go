package catchup

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestOnlyMoreThanFPeersTurnANodeFromItsHandovers(t *testing.T) {
	handover := func(height uint64, votes int) *protocol.Confirmation {
		h := &protocol.Confirmation{Result: protocol.Result{Committee: coop.Committee().Next()}}
		h.Certificate = coop.Certify(protocol.Outcome{Height: height, Results: h.Path.Root(h.Result.Leaf())}, votes)
		return h
	}
	ours, rival := handover(1, 5), handover(2, 5)
	shown := map[rune][][]byte{'=': {ours.Encode()}, 'r': {rival.Encode()}, 't': {handover(3, 5).Encode()}, 'f': {handover(2, 4).Encode()}}
	for peers, turns := range map[string]bool{"rrr...": true, "rrr==.": true, "rr....": false, "rrt...": false, "rrr===": false, "ffffff": false} {
		t.Run(peers, func(t *testing.T) {
			members, ctx := link(t, coop.Roster, asSent)
			for i, shows := range peers {
				members[i+1].mesh.Serve(TopicHandovers, func(context.Context, peer.ID, []byte) ([]byte, error) { return Pack(shown[shows]), nil })
			}
			found := NewPeers(members[0].mesh, func(peer.ID) {}).Rival(ctx, fixture.Must(coop.Roster.Follow(*ours)), 0)
			if require.Equal(t, turns, found != nil); turns {
				require.Equal(t, rival.Outcome, found.HandoversSince(0)[0].Outcome)
			}
		})
	}
}

// The stewards accepted a loss, and later replaced a node. That node, whose key may be anybody's now, and two liars show
// the lost handover while the honest nodes are out of reach. They are more than f of the first committee.
func TestNodesThatHaveLeftCannotTurnANodeBackToALostHandover(t *testing.T) {
	handover := func(o protocol.Outcome, result protocol.Result, earlier ...protocol.Confirmation) protocol.Confirmation {
		h := protocol.Confirmation{Result: result}
		o.Results = h.Path.Root(h.Result.Leaf())
		h.Certificate = protocol.Certificate{Outcome: o}
		for i := range 5 {
			h.Votes = append(h.Votes, protocol.Vote{Node: i, Signature: o.Sign(fixture.Must(coop.Follow(earlier...)).EpochID(o.Epoch), fixture.NodeKey(0, i))})
		}
		return h
	}
	replaced := coop.Committee().Next().Next()
	replaced.Nodes = slices.Clone(replaced.Nodes)
	replaced.Nodes[1] = fixture.Committee(2, 7).Nodes[1]
	lost := handover(protocol.Outcome{Height: 9}, protocol.Result{Committee: coop.Committee().Next()})
	accepted := handover(protocol.Outcome{Height: 1}, protocol.Result{Committee: coop.Committee().Next(), LossAccepted: true})
	roster := fixture.Must(coop.Follow(accepted, handover(protocol.Outcome{Epoch: 1, Height: 2}, protocol.Result{Committee: replaced}, accepted)))

	members, ctx := link(t, coop.Roster, asSent)
	peers := NewPeers(members[0].mesh, func(peer.ID) {})
	for _, m := range members[1:4] {
		m.roster.Store(fixture.Must(coop.Follow(lost)))
	}
	require.Nil(t, peers.Rival(ctx, roster, 0, coop.Committee()))
	// Three of the present committee include an honest one, so the accepted loss was itself rolled back.
	members[4].roster.Store(fixture.Must(coop.Follow(lost)))
	require.NotNil(t, peers.Rival(ctx, roster, 0))
}
