package catchup

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	sharedBlocks, sharedBlockBytes = 64, 64 << 10
	// fullUplink is what is left for replies, in bytes a second, at a peer whose uplink is full.
	fullUplink = 256 << 10
	// fromOnePeer is how long the span takes at that rate.
	fromOnePeer = sharedBlocks * sharedBlockBytes / fullUplink * time.Second
)

// serveSlowly has a member give the whole chain as one span, and any blocks of it, at a full uplink's rate.
// The blocks pass through tamper.
func (c chain) serveSlowly(m *member, tamper func(context.Context, [][]byte) [][]byte) {
	new(Server).serve(m.mesh, TopicSpan, 1, func(ctx context.Context, _ []uint64) ([][]byte, error) {
		peer.PaceReply(ctx, fullUplink)
		return append([][]byte{c.certificate(sharedBlocks).Encode()}, c.blocks[1:]...), nil
	})
	new(Server).serve(m.mesh, TopicBlock, 2, func(ctx context.Context, args []uint64) ([][]byte, error) {
		peer.PaceReply(ctx, fullUplink)
		return tamper(ctx, c.blocks[args[0]:][:min(args[1], 2)]), nil
	})
}

func TestPeersWithFullUplinksEachSendAPartOfASpanWhateverTwoLiarsDo(t *testing.T) {
	c := archive(t, nil, sharedBlocks, make([]byte, sharedBlockBytes))
	honestly := func(_ context.Context, blocks [][]byte) [][]byte { return blocks }
	for name, liars := range map[string]struct {
		tamper func(context.Context, [][]byte) [][]byte
		spoil  int // spans, at most
	}{
		"nobody lies":        {honestly, 0},
		"they have none":     {func(context.Context, [][]byte) [][]byte { return nil }, 0},
		"they are silent":    {func(ctx context.Context, _ [][]byte) [][]byte { <-ctx.Done(); return nil }, 0},
		"they send too many": {func(_ context.Context, blocks [][]byte) [][]byte { return slices.Repeat(blocks[:1], 5) }, 0},
		"they forge": {func(_ context.Context, blocks [][]byte) [][]byte {
			return slices.Repeat([][]byte{(&protocol.Block{Height: 1}).Encode()}, len(blocks))
		}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				members := behindAThinLine(t, 1e9)
				for i, m := range members[1:] {
					if i < 4 {
						c.serveSlowly(m, honestly)
					} else {
						c.serveSlowly(m, liars.tamper)
					}
				}
				var accused atomic.Bool
				peers, slow := NewPeers(members[0].mesh, func(peer.ID) { accused.Store(true) }), 0
				for range 4 {
					began := time.Now()
					span, err := peers.fetchSpan(t.Context(), News{Roster: coop.Roster, Certificate: c.certificate(sharedBlocks)}, Point{0, coop.Ledger})
					require.NoError(t, err)
					require.Len(t, span.Blocks, sharedBlocks)
					require.Less(t, time.Since(began), fromOnePeer+time.Second, "it was slower than one peer alone")
					if time.Since(began) > fromOnePeer/2 {
						slow++
					}
				}
				require.LessOrEqual(t, slow, liars.spoil, "spans that came no faster than from two peers")
				require.False(t, accused.Load())
			})
		})
	}
}
