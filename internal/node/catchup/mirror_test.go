package catchup

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// nodeAndMirror returns the meshes of a node, and of a mirror that it has let in.
func nodeAndMirror(t *testing.T) (node, mirror *peer.Mesh) {
	node = fixture.Must(peer.Listen(peer.Config{Key: fixture.NodeKey(0, 0), Listen: "127.0.0.1:0"}))
	mirror = fixture.Must(peer.Listen(peer.Config{Key: fixture.Key("mirror"), Listen: "127.0.0.1:0"}))
	t.Cleanup(node.Close)
	t.Cleanup(mirror.Close)
	node.SetMirrors(map[peer.ID]string{mirror.Self(): mirror.Address()}, MirrorTopics...)
	mirror.SetPeers(map[peer.ID]string{node.Self(): node.Address()})
	return node, mirror
}

func TestAMirrorIsNoPeerAndMayOnlyFetch(t *testing.T) {
	node, mirror := nodeAndMirror(t)
	for topic, allowed := range map[peer.Topic]bool{TopicSpan: true, "vote": false} {
		node.Serve(topic, func(context.Context, peer.ID, []byte) ([]byte, error) { return nil, nil })
		_, err := mirror.Call(t.Context(), node.Self(), topic, []byte{1})
		require.Equal(t, allowed, err == nil, topic)
	}
	require.Empty(t, NewPeers(node, nil).sources())
}

func TestAMirrorGetsOneAllowanceForAllItsCalls(t *testing.T) {
	node, mirror := nodeAndMirror(t)
	const reply = 256 << 10
	var served atomic.Int64
	var callers sync.WaitGroup
	server, began := new(Server), time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	for _, topic := range []peer.Topic{TopicSpan, TopicRun, TopicBlock} {
		server.serve(node, topic, 1, func(context.Context, []uint64) ([][]byte, error) {
			served.Add(reply)
			return [][]byte{make([]byte, reply)}, nil
		})
		callers.Go(func() {
			for ctx.Err() == nil {
				call(ctx, mirror, node.Self(), topic, []uint64{1})
			}
		})
	}
	callers.Wait()
	require.Positive(t, served.Load())
	require.LessOrEqual(t, float64(served.Load()), reply+time.Since(began).Seconds()*(2<<20))
}
