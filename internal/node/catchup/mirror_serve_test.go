package catchup

import (
	"context"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A mirror has no index and no checkpoints. A node that is frozen asks it whatever it would ask a peer, and a liar asks anything.
func TestAMirrorOutlivesEveryRequestOfANode(t *testing.T) {
	node, mirror := nodeAndMirror(t)
	coop, kept := fixture.New("mirror", 4), fixture.Must(store.OpenMirror(t.TempDir(), store.Options{}))
	defer kept.Close()
	defer mirror.Close()
	block := &protocol.Block{Height: 1}
	require.NoError(t, kept.Add([]*protocol.Block{block}, new(coop.Certify(block.Outcome(coop.Ledger, coop.Ledger), 3))))
	Serve(mirror, kept.Store, func() *protocol.Roster { return coop.Roster }, nil)

	var callers sync.WaitGroup
	for _, topic := range []peer.Topic{TopicLatest, TopicHandovers, TopicSpan, TopicRun, TopicBlock, TopicDigest,
		TopicOffer, TopicManifest, TopicPiece, TopicHistory, TopicExcerpt, TopicExcerptDigest} {
		callers.Go(func() {
			numbers := []uint64{0, 1, 2, math.MaxUint64}
			for i := range 16 {
				ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond) // A caller may ask for a slow reply.
				_, _ = call(ctx, node, mirror.Self(), topic, []uint64{numbers[i/4], numbers[i%4], 1 << 30})
				cancel()
			}
		})
	}
	callers.Wait()
	require.Len(t, fixture.Must(call(t.Context(), node, mirror.Self(), TopicSpan, []uint64{1})), 2)
	_, err := call(t.Context(), node, mirror.Self(), TopicExcerptDigest, []uint64{1, 1})
	require.Error(t, err)
}
