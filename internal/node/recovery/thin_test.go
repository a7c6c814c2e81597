package recovery

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/slownet"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAFullBlockOfATailComesOverAThinLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for what is still on its way
		network := &slownet.Network{OneWay: func(_, _ string) time.Duration { return 20 * time.Millisecond }}
		host := network.Host("near:1")
		host.Thin(400e3) // a sixth of 2.4 Mbit/s, since every peer's tail is fetched at once
		near := fixture.Must(peer.Listen(peer.Config{Key: fixture.NodeKey(0, 0), Listen: "near:1", Network: host}))
		defer near.Close()
		far := fixture.Must(peer.Listen(peer.Config{Key: fixture.NodeKey(0, 1), Listen: "far:1", Network: network.Host("far:1")}))
		defer far.Close()
		near.SetPeers(map[peer.ID]string{far.Self(): "far:1"})
		far.SetPeers(map[peer.ID]string{near.Self(): "near:1"})
		block := make([]byte, protocol.MaxBlockBytes)
		var silent atomic.Bool
		far.Serve(catchup.TopicBlock, func(ctx context.Context, _ peer.ID, _ []byte) ([]byte, error) {
			if silent.Load() {
				<-ctx.Done()
			}
			return catchup.Pack([][]byte{block}), nil
		})

		s := &sitting{Recovery: &Recovery{host: Host{Peers: catchup.NewPeers(near, func(peer.ID) {})}}}
		_, err := s.blockOf(t.Context(), far.Self(), 1)
		require.NoError(t, err)

		silent.Store(true)
		began := time.Now()
		_, err = s.blockOf(t.Context(), far.Self(), 1)
		require.Error(t, err)
		require.Equal(t, callTimeout, time.Since(began), "the wait for a silent peer")
	})
}
