package catchup

import (
	"context"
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
