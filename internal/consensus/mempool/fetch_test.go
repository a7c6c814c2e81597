package mempool_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/consensus/mempool"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/committee"
	"ferrowmere.coop/tallyline/internal/testkit/memlog"
)

// Nodes that fetched a bundle in order to vote for it do not announce it, so announcements may all be false.
func TestAMissingBundleIsAskedOfPeersThatDoNotAnnounceIt(t *testing.T) {
	c := committee.New(t, 4)
	asker, holder, liar := c.Nodes[0], c.Nodes[1], c.Nodes[3]
	wanted := memlog.BundleIn(3, 1, 100)
	liar.SayItHolds(wanted)
	liar.Config.Mesh.Serve(mempool.FetchTopic, func(context.Context, peer.ID, []byte) ([]byte, error) { return nil, nil })
	committee.Start(c.Nodes[:3]...)
	committee.Sequence(c.Nodes[:3]...)
	require.NoError(t, holder.Engine.Voter().Blocks.Store(wanted))

	x := asker.Engine.Voter().Mempool
	c.Await("only the liar seems to hold it", func() bool { return !x.MayHold(1, wanted.Digest) })
	require.True(t, x.Gather(t.Context(), []bundle.Digest{wanted.Digest}, liar.ID(), committee.Patience))
}
