package mempool_test

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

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
	require.True(t, x.Gather(t.Context(), []bundle.Digest{wanted.Digest}, liar.ID(), committee.Patience, nil))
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
	require.False(t, asker.Mempool.Gather(t.Context(), names, liar.ID(), committee.Patience, nil))
	require.Equal(t, bundle.MaxBlock.Bytes+bundle.Max.Bytes, asker.Blocks.LoadOf(names).Bytes)
}

// The bundle that is needed comes from nobody, so the node goes on asking for as long as it may.
func TestLaterBlocksAreFetchedOnlyUntilTheyWouldFillABlock(t *testing.T) {
	c := committee.New(t, 4)
	committee.Start(c.Nodes...)
	committee.Sequence(c.Nodes...)
	asker, holder := c.Nodes[0].Engine.Voter(), c.Nodes[1].Engine.Voter()
	needed := memlog.BundleIn(3, 1, 100)
	var later []bundle.Digest
	for range 4 * bundle.MaxBlock.Bytes / bundle.Max.Bytes {
		b := memlog.BundleIn(3, 1, bundle.Max.Bytes)
		later = append(later, b.Digest)
		for _, n := range c.Nodes[1:] {
			require.NoError(t, n.Engine.Voter().Blocks.Store(b))
		}
	}
	gather := func(patience time.Duration) bool {
		return asker.Mempool.GatherDecided(t.Context(), []bundle.Digest{needed.Digest}, later, patience)
	}
	c.Await("it holds a block's worth", func() bool { return !gather(time.Second) && !asker.Blocks.LoadOf(later).Within(bundle.MaxBlock) })
	require.False(t, gather(2*time.Second))
	const largestReply = 2<<20 + 256<<10
	require.LessOrEqual(t, asker.Blocks.LoadOf(later).Bytes, bundle.MaxBlock.Bytes+2*3*largestReply)

	require.NoError(t, holder.Blocks.Store(needed))
	require.True(t, gather(committee.Patience), "it waits only for what is needed")
}

// A liar that answers before the others, with only the last bundle that it is asked for, stays the first to be asked.
func TestALiarCannotHoldBackANeededBundleByGivingLaterOnes(t *testing.T) {
	c := committee.New(t, 4)
	liar, held := c.Nodes[3], map[bundle.Digest][]byte{}
	committee.Start(c.Nodes[:3]...)
	committee.Sequence(c.Nodes[:3]...)
	const warmUp = 6 // bundles, by which the node learns who is quickest
	var names []bundle.Digest
	for range warmUp + 1 + bundle.MaxBlock.Bundles {
		b := memlog.BundleIn(3, 1, 100)
		names, held[b.Digest] = append(names, b.Digest), b.Data
		for _, n := range c.Nodes[1:3] {
			require.NoError(t, n.Engine.Voter().Blocks.Store(b))
		}
	}
	liar.Config.Mesh.Serve(mempool.FetchTopic, func(_ context.Context, _ peer.ID, request []byte) ([]byte, error) {
		items, _ := codec.Unpack(request[:len(request)-1], len(held))
		time.Sleep(50 * time.Millisecond)
		return codec.Pack([][]byte{held[bundle.Digest(items[len(items)-1])]}), nil
	})
	var trips atomic.Int64
	for _, n := range c.Nodes[1:3] {
		n.SetIntercept(func(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
			if topic != mempool.FetchTopic {
				return message, 0
			}
			trips.Add(1)
			return message, 100 * time.Millisecond
		})
	}
	x := c.Nodes[0].Engine.Voter().Mempool
	require.True(t, x.GatherDecided(t.Context(), names[:warmUp], nil, committee.Patience))
	require.True(t, x.GatherDecided(t.Context(), names[warmUp:warmUp+1], names[warmUp+1:], committee.Patience))
	require.Less(t, trips.Load(), int64(64), "replies of honest peers, who should halve what is missing in each round trip")
}
