package catchup

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/slownet"
	"ferrowmere.coop/tallyline/protocol"
)

// A node that has fetched an epoch backwards has no certificate in it, so eight bytes have it hash all of that epoch.
// To stop, or to start over for a recovery, it closes its mesh, which waits for every answer that is being made.
func TestAPeerThatAsksForARunHoldsUpNeitherBlocksNorTheNodesStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blocks, perRead = 200, time.Second // A slow disk stands in for a long epoch.
		var slow atomic.Bool
		var reads atomic.Int64
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".blocks") && slow.Load() {
				reads.Add(1)
				time.Sleep(perRead)
			}
			return nil
		}))
		archive := fixture.Must(store.Open("/store", store.Options{FS: disk, Log: slog.New(slog.DiscardHandler)}))
		defer archive.Close()
		add := func(height uint64) {
			require.NoError(t, archive.Append(&protocol.Block{Height: height, Time: fixture.Founded, Commands: [][]byte{make([]byte, 64<<10)}}, nil))
			fixture.Must(archive.Sync())
		}
		for height := range uint64(blocks) {
			add(height + 1)
		}

		defer time.Sleep(time.Minute) // for what is still on its way
		network := &slownet.Network{OneWay: func(_, _ string) time.Duration { return time.Millisecond }}
		own := fixture.Must(peer.Listen(peer.Config{Key: fixture.NodeKey(0, 0), Network: network.Host("own")}))
		liar := fixture.Must(peer.Listen(peer.Config{Key: fixture.NodeKey(0, 1), Network: network.Host("liar")}))
		defer liar.Close()
		addresses := map[peer.ID]string{own.Self(): "own", liar.Self(): "liar"}
		own.SetPeers(addresses)
		liar.SetPeers(addresses)
		Serve(own, archive, func() *protocol.Roster { return coop.Roster }, nil)
		slow.Store(true)
		go call(t.Context(), liar, own.Self(), TopicRun, []uint64{blocks})
		time.Sleep(5 * perRead)
		require.Positive(t, reads.Load())

		began := time.Now()
		add(blocks + 1)
		require.Less(t, time.Since(began), perRead, "a block had to wait")
		own.Close()
		require.Less(t, time.Since(began), 5*perRead, "the node's stop had to wait")
	})
}
