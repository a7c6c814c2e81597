package rejoin

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

func TestOldBlocksWaitForTheExcerptsOnlyIfTheyGoBackFurther(t *testing.T) {
	for _, goBackFurther := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t, time.Millisecond)
			if s.Rush = func() bool { return false }; goBackFurther {
				s.loseIndex()
			}
			last := s.applied[2]
			require.NoError(t, s.Replica.Store.Extend(s.applied[1].Outcome.Hash(s.coop.Ledger), []*protocol.Block{&last.Block}, new(s.coop.Certify(last.Outcome, 5))))
			var asked atomic.Bool
			for _, mesh := range s.meshes[1:] {
				mesh.Serve(catchup.TopicHistory, func(context.Context, peer.ID, []byte) ([]byte, error) {
					asked.Store(true)
					return catchup.Pack(nil), nil
				})
			}
			s.excerpting.Store(true)
			ctx, stop := context.WithTimeout(t.Context(), 10*time.Second)
			defer stop()
			require.ErrorIs(t, s.FetchHistory(ctx, func() bool { return true }), context.DeadlineExceeded)
			require.Equal(t, !goBackFurther, asked.Load())
		})
	}
}
