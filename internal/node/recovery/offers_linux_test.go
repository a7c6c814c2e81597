// This test measures memory, which the race detector multiplies. So CI runs it without that.

//go:build !race

package recovery

import (
	"context"
	"log/slog"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A recovery has waited for 70 minutes, as it does until five operators have given the order. Two liars then each offer
// nearly 1 GiB of orders. A node has 4 GB in all. It needs 3 GiB of disk, and must run alone.
func TestLong_TwoLiarsOffersDoNotFillANodesMemory(t *testing.T) {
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
	folder := &home.Home{Dir: t.TempDir(), Key: fixture.NodeKey(0, 0)}
	require.NoError(t, saveProof(folder, new(protocol.Certificate))) // which makes the folder
	r := &run{began: time.Now().Add(-70 * time.Minute), mesh: meshes[0], nominations: newNominations(coop.Roster), attempt: attempt{
		Home: folder, Roster: coop.Roster, Ledger: own.Ledger, Verifier: coop.Verifier, Order: &Order{Order: new(protocol.Order)},
		Intact: func() bool { return true }, Peers: catchup.NewPeers(meshes[0], func(peer.ID) {}), Log: slog.New(slog.DiscardHandler),
	}}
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
	for _, liar := range meshes[1:] {
		liar.SetPeers(addresses)
		catchup.Serve(liar, archive, func() *protocol.Roster { return coop.Roster }, nil)
		last := (&history{Ledger: offered.Clone()}).add(recoverOrder()).Encode()
		liar.Serve(topicOffer, func(context.Context, peer.ID, []byte) ([]byte, error) { return last, nil })
		reviews.Go(func() { _ = r.review(ctx, liar.Self()) })
	}
	saved := func() int { return len(fixture.Must(filepath.Glob(filepath.Join(folder.RecoveryDir(), "*.blocks")))) }
	for saved() < 2 {
		time.Sleep(100 * time.Millisecond)
	}
	cancel()
	reviews.Wait()
	require.Less(t, peak()-before, int64(1024), "MiB that the node grew by; it saved %d histories", saved())
}
