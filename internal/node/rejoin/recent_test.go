package rejoin

import (
	"context"
	"encoding/binary"
	"io"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/replica"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/store/history"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// loseIndex gives the node a replica at height 1 that has lost its index.
func (s *scene) loseIndex() {
	folder, l := s.t.TempDir(), ledger.New(s.coop.Charter)
	first, stored := l.Apply(1, s.coop.Charter.Founded.Add(100*fixture.Lifetime), nil), fixture.Must(store.Open(folder, store.Options{Log: s.Log}))
	require.NoError(s.t, stored.Append(&first.Block, nil))
	require.NoError(s.t, stored.Certify(new(s.coop.Certify(first.Outcome, 5)), true))
	require.NoError(s.t, stored.SaveCheckpoint(1, func(w io.Writer) error { _, err := l.WriteTo(w); return err }))
	require.NoError(s.t, stored.Close())
	require.NoError(s.t, history.Discard(disk.OS, filepath.Join(folder, "history")))
	s.Replica = replica.New(s.coop.Charter, fixture.Must(store.Open(folder, store.Options{Log: s.Log})), 0, s.Log)
	s.t.Cleanup(func() { require.NoError(s.t, s.Replica.Close()) })
	require.NoError(s.t, s.Replica.Load(s.t.Context(), store.Source{Charter: s.coop.Charter, Verifiers: s.coop.Verifiers}))
}

// stepsPerLifetime is how many of the excerpts that serveExcerpts makes up go back a grant's lifetime.
const stepsPerLifetime = 10

// excerptTakes is how long the peers take over each.
const excerptTakes = 2 * time.Second

// serveExcerpts has the peers give one posting at a time, of a great many. It returns a count of those that were fetched.
func (s *scene) serveExcerpts() *atomic.Int32 {
	const last = 500
	tip, fetched := s.Replica.Tip(), new(atomic.Int32)
	excerpt := func(request []byte) []byte {
		number := min(binary.BigEndian.Uint64(request[8:]), last)
		age := protocol.Period(last+1-number) * s.coop.Charter.GrantLifetime / stepsPerLifetime
		p := protocol.Posting{Height: 1, Time: tip.Time.Add(-age - 1), Kind: protocol.MovedByAdvance, To: 1, Amount: 1}
		return append(p.Append(binary.AppendUvarint(nil, number)), 0) // The last byte is its empty More.
	}
	for _, mesh := range s.meshes[1:] {
		mesh.Serve(catchup.TopicExcerptDigest, func(_ context.Context, _ peer.ID, request []byte) ([]byte, error) {
			time.Sleep(excerptTakes)
			return catchup.Pack([][]byte{tip.Outcome[:], new(protocol.HashOf(excerpt(request)))[:]}), nil
		})
		mesh.Serve(catchup.TopicExcerpt, func(_ context.Context, _ peer.ID, request []byte) ([]byte, error) {
			fetched.Add(1)
			return catchup.Pack([][]byte{tip.Outcome[:], excerpt(request)}), nil
		})
	}
	return fetched
}

func TestRecentHistoryWaitsForPeersSlowsInARushAndStopsAtAGrantsLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t, time.Millisecond)
		s.loseIndex()
		var rush atomic.Bool
		s.Rush = rush.Load
		ctx, stop := context.WithCancel(t.Context())
		var fetching sync.WaitGroup
		defer fetching.Wait()
		defer stop()
		fetching.Go(func() { _ = s.FetchRecentHistory(ctx, func() bool { return true }) })

		time.Sleep(time.Minute) // The peers know nothing of excerpts, like those of an earlier release.
		require.False(t, s.HasRecentHistory())
		require.False(t, s.excerpting.Load(), "old blocks are kept waiting")

		rush.Store(true)
		fetched := s.serveExcerpts()
		for began := time.Now(); fetched.Load() == 0; time.Sleep(time.Millisecond) {
			require.Less(t, time.Since(began), excerptPause+2*excerptTakes)
		}
		time.Sleep(5 * excerptTakes)
		require.EqualValues(t, 3, fetched.Load(), "a rush leaves history half of the time")
		require.False(t, s.HasRecentHistory())

		rush.Store(false)
		time.Sleep((stepsPerLifetime - 3) * excerptTakes * 11 / 10)
		require.True(t, s.HasRecentHistory())
		require.EqualValues(t, stepsPerLifetime, fetched.Load())
		require.False(t, s.excerpting.Load(), "old blocks are kept waiting")
	})
}
