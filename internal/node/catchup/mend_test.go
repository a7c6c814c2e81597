package catchup

import (
	"context"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// offer has a member serve these blocks, by height, whatever its store holds. A nil block is a damaged one.
func offer(m *member, blocks [][]byte) {
	from := func(height uint64) [][]byte {
		rest := blocks[height:]
		if end := slices.IndexFunc(rest, func(b []byte) bool { return b == nil }); end >= 0 {
			return rest[:end]
		}
		return rest
	}
	new(Server).serve(m.mesh, TopicBlock, 2, func(_ context.Context, args []uint64) ([][]byte, error) { return from(args[0]), nil })
	new(Server).serve(m.mesh, TopicDigest, 1, func(_ context.Context, args []uint64) (digests [][]byte, _ error) {
		for _, block := range from(args[0]) {
			digest := protocol.HashOf(block)
			digests = append(digests, digest[:])
		}
		return digests, nil
	})
}

func TestALostFileIsMendedManyBlocksAtATime(t *testing.T) {
	members, ctx := link(t, coop.Roster, asSent)
	c := archive(t, members[1:], mendBlocks+10)
	peers := NewPeers(members[0].mesh, func(peer.ID) { t.Error("nobody lied") })
	require.Equal(t, c.blocks[1:1+mendBlocks], fixture.Must(peers.Blocks(ctx, coop.Committee(), 1)))
	require.Equal(t, c.blocks[1+mendBlocks:], fixture.Must(peers.Blocks(ctx, coop.Committee(), 1+mendBlocks)))
}

func TestEachMendedBlockNeedsAnHonestNodeThoughNoPeerHasThemAll(t *testing.T) {
	members, ctx := link(t, coop.Roster, asSent)
	c := archive(t, nil, 50)
	for i, m := range members[1:5] {
		blocks := slices.Clone(c.blocks)
		blocks[10*(i+1)] = nil
		offer(m, blocks)
	}
	lies := slices.Concat(c.blocks[:3], slices.Repeat([][]byte{[]byte("false")}, 60))
	offer(members[5], lies)
	offer(members[6], lies)

	peers, mended := NewPeers(members[0].mesh, func(peer.ID) {}), [][]byte{nil}
	for len(mended) < len(c.blocks) {
		mended = append(mended, fixture.Must(peers.Blocks(ctx, coop.Committee(), uint64(len(mended))))...)
	}
	require.Equal(t, c.blocks, mended)
	_, err := peers.Blocks(ctx, coop.Committee(), 51)
	require.Error(t, err, "only the liars have it")
}

func TestAPeerCannotAskForMoreThanOneReplyOfBlocks(t *testing.T) {
	members, ctx := link(t, coop.Roster, asSent)
	archive(t, members[:1], mendBlocks+10)
	archive(t, members[1:2], 10, make([]byte, protocol.MaxCommandBytes), make([]byte, protocol.MaxCommandBytes), make([]byte, protocol.MaxCommandBytes))
	require.Len(t, fixture.Must(members[0].blocks(ctx, 1, math.MaxUint64)), mendBlocks)
	large := fixture.Must(members[1].blocks(ctx, 1, math.MaxUint64))
	require.Less(t, len(slices.Concat(large[1:]...)), mendBytes)
	require.Less(t, len(large), 10)

	ended, cancel := context.WithCancel(ctx)
	cancel()
	_, err := members[0].blocks(ended, 1, math.MaxUint64)
	require.Error(t, err)
}
