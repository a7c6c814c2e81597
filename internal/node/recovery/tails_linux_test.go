// This test measures memory, which the race detector multiplies. So CI runs it without that.

//go:build !race

package recovery

import (
	"context"
	"log/slog"
	"runtime"
	"runtime/debug"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A recovery has waited for 70 minutes, as it does until the stewards have signed. Two liars then each offer
// nearly 1 GiB of orders. A node has 4 GB in all. It needs 3 GiB of disk, and must run alone.
func TestLong_TwoLiarsTailsDoNotFillANodesMemory(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(10)) // so that it measures what is kept, and not garbage
	own, offered := &history{Ledger: ledger.New(coop.Charter)}, &history{Ledger: ledger.New(coop.Charter)}
	archive := fixture.Must(store.Open(t.TempDir(), store.Options{Log: slog.New(slog.DiscardHandler)}))
	defer archive.Close()
	for size := 0; size < 1000<<20; offered.blocks = nil {
		offered.pad(7)
		require.NotEmpty(t, offered.blocks[0].Commands)
		require.NoError(t, archive.Append(offered.blocks[0], nil))
		size += len(offered.blocks[0].Encode())
	}
	fixture.Must(archive.Sync())

	var meshes [3]*peer.Mesh
	addresses := map[peer.ID]string{}
	for i := range meshes {
		meshes[i] = fixture.Must(peer.Listen(peer.Config{Key: fixture.NodeKey(0, i), Listen: "127.0.0.1:0"}))
		defer meshes[i].Close()
		addresses[meshes[i].Self()] = meshes[i].Address()
	}
	own.waited = 70 * time.Minute
	s := sittingOf(t, own, meshes[0])
	peak := func() int64 {
		var usage syscall.Rusage
		require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Maxrss >> 10
	}
	runtime.GC()
	before := peak()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var reviews sync.WaitGroup
	meshes[0].SetPeers(addresses)
	for i, liar := range meshes[1:] {
		liar.SetPeers(addresses)
		catchup.Serve(liar, archive, func() *protocol.Roster { return coop.Roster }, nil)
		if i > 0 {
			require.NoError(t, archive.Append(offered.add(), nil))
			fixture.Must(archive.Sync())
		}
		tip := s.baseOf(offered.Ledger).Encode()
		liar.Serve(topicTip, func(context.Context, peer.ID, []byte) ([]byte, error) { return tip, nil })
		reviews.Go(func() { s.review(ctx, liar.Self()) })
	}
	saved := func() int { bases, _ := s.bases(); return len(bases) - 1 }
	for saved() < 2 {
		time.Sleep(100 * time.Millisecond)
	}
	cancel()
	reviews.Wait()
	require.Less(t, peak()-before, int64(1024), "MiB that the node grew by; it saved %d histories", saved())
}
