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
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestHistoryFindsThatTheLineIsWiderThanItFirstSeemed(t *testing.T) {
	c := archive(t, nil, 4, slices.Repeat([][]byte{make([]byte, protocol.MaxCommandBytes)}, 1<<20/protocol.MaxCommandBytes)...)
	synctest.Test(t, func(t *testing.T) {
		members := behindAThinLine(t, 200e6)
		members[0].mesh.SetPeers(map[peer.ID]string{members[1].mesh.Self(): "node1:1"})
		var calls, unpaced atomic.Int32
		new(Server).serve(members[1].mesh, TopicHistory, 2, func(ctx context.Context, args []uint64) ([][]byte, error) {
			if calls.Add(1) == 1 {
				time.Sleep(2 * time.Second) // The peer is busy.
			} else if paceReply(ctx, args[1]); args[1] == 0 {
				unpaced.Add(1)
			}
			return append([][]byte{Pack([][]byte{coop.Ledger[:]})}, c.blocks[1:]...), nil
		})
		peers := NewPeers(members[0].mesh, func(peer.ID) { t.Error("nobody lied") })
		for range 12 {
			fixture.Must(peers.History(t.Context(), coop.Roster, 1, pointOf(coop.Ledger, c.certificate(4)), peers.SparePace()))
		}
		require.Greater(t, peers.SparePace(), int64(2*leastPace))
		require.EqualValues(t, 3, unpaced.Load(), "replies that filled the line")
	})
}
