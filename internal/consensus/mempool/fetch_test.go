package mempool_test

import (
	"context"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/consensus/mempool"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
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

// However much time there is to fetch it, what a proposal names beyond a block's worth is not stored.
func TestAProposalIsFetchedNoFurtherThanABlockHolds(t *testing.T) {
	c := committee.New(t, 4)
	liar, hoard := c.Nodes[3], map[bundle.Digest][]byte{}
	for range 2 * bundle.MaxBlock.Bytes / bundle.Max.Bytes {
		b := memlog.BundleIn(3, 1, bundle.Max.Bytes)
		hoard[b.Digest] = b.Data
	}
	liar.Config.Mesh.Serve(mempool.FetchTopic, func(_ context.Context, _ peer.ID, request []byte) ([]byte, error) {
		items, _ := codec.Unpack(request[:len(request)-1], len(hoard))
		for i := range items {
			items[i] = hoard[bundle.Digest(items[i])]
		}
		return codec.Pack(items), nil
	})
	committee.Start(c.Nodes[:3]...)
	committee.Sequence(c.Nodes[:3]...)

	asker, names := c.Nodes[0].Engine.Voter(), slices.Collect(maps.Keys(hoard))
	require.False(t, asker.Mempool.Gather(t.Context(), names, liar.ID(), committee.Patience))
	require.Equal(t, bundle.MaxBlock.Bytes+bundle.Max.Bytes, asker.Blocks.LoadOf(names).Bytes)
}
