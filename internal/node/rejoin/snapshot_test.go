package rejoin

import (
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// serveSnapshots has a peer offer those at some heights, of one piece each.
func (s *scene) serveSnapshots(node int, heights func() []uint64) {
	piece := []byte("a state")
	manifest := func(height uint64) *protocol.Manifest {
		return &protocol.Manifest{
			Format: ledger.CheckpointVersion, Outcome: s.applied[height-1].Outcome, Previous: s.applied[height-2].Outcome.Hash(s.coop.Ledger),
			Size: int64(len(piece)), Pieces: []protocol.Hash{protocol.HashOf(piece)},
		}
	}
	s.meshes[node].Serve(catchup.TopicOffer, func(_ context.Context, _ peer.ID, request []byte) ([]byte, error) {
		var offers [][]byte
		for _, height := range heights() {
			if height > binary.BigEndian.Uint64(request)+1 { // One block is too little to save.
				offers = append(offers, manifest(height).Vouch(s.coop.Roster, fixture.NodeKey(0, node)).Encode())
			}
		}
		return catchup.Pack(offers), nil
	})
	s.meshes[node].Serve(catchup.TopicPiece, func(_ context.Context, _ peer.ID, request []byte) ([]byte, error) {
		id := manifest(binary.BigEndian.Uint64(request)).Hash(s.coop.Ledger)
		return catchup.Pack([][]byte{id[:], piece}), nil
	})
}

// The node was killed once it had skipped to the snapshot at height 3, but before that became its checkpoint. Two liars now
// offer only the one before, and for a while so many honest peers are busy that no other has enough votes.
func TestLiarsCannotTurnANodeToASnapshotThatLiesInItsGap(t *testing.T) {
	for _, hasBegunIt := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s, began := newScene(t, time.Millisecond), time.Now()
			s.Pledged = func() bool { return false }
			last := s.applied[2]
			require.NoError(t, s.Replica.Store.Extend(s.applied[1].Outcome.Hash(s.coop.Ledger), []*protocol.Block{&last.Block}, new(s.coop.Certify(last.Outcome, 5))))
			if hasBegunIt {
				require.NoError(t, fixture.Must(s.Replica.Store.Receive(&protocol.Manifest{Outcome: s.applied[1].Outcome})).Close())
			}
			for node := 1; node < len(s.meshes); node++ {
				s.serveSnapshots(node, func() []uint64 {
					if node <= 2 {
						return []uint64{2}
					} else if node <= 4 || time.Since(began) > 20*time.Second {
						return []uint64{2, 3}
					}
					return nil
				})
			}
			require.ErrorIs(t, s.loadOrSkip(t.Context()), recovery.ErrStartOver)
			require.Equal(t, []uint64{3}, fixture.Must(s.Replica.Store.Checkpoints()))
		})
	}
}

func TestANodeMendsTheBlockOfASnapshotBeforeItTakesThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t, time.Millisecond)
		last := s.applied[2]
		require.NoError(t, s.Replica.Store.Extend(s.applied[1].Outcome.Hash(s.coop.Ledger), []*protocol.Block{&last.Block}, new(s.coop.Certify(last.Outcome, 5))))
		volume := filepath.Join(s.Home.StoreDir(), "archive", "000000000003.blocks")
		data := fixture.Must(os.ReadFile(volume))
		data[len(data)-1] ^= 1
		require.NoError(t, os.WriteFile(volume, data, 0o600))

		whole := fixture.Must(store.Open(t.TempDir(), store.Options{Log: s.Log}))
		defer whole.Close()
		require.NoError(t, whole.Extend(s.coop.Ledger, []*protocol.Block{&s.applied[0].Block, &s.applied[1].Block, &last.Block}, new(s.coop.Certify(last.Outcome, 5))))
		for node := 1; node < len(s.meshes); node++ {
			s.serveSnapshots(node, func() []uint64 { return []uint64{3} })
		}
		require.Equal(t, errNoSnapshot, s.takeSnapshot(t.Context(), s.awaitOffer(t.Context(), time.Second)), "no peer has the block yet")
		for node := 1; node < len(s.meshes); node++ {
			catchup.Serve(s.meshes[node], whole, s.Members.Roster, nil)
			s.serveSnapshots(node, func() []uint64 { return []uint64{3} })
		}
		require.ErrorIs(t, s.takeSnapshot(t.Context(), s.awaitOffer(t.Context(), time.Second)), recovery.ErrStartOver)
		require.Equal(t, []uint64{3}, fixture.Must(s.Replica.Store.Checkpoints()))
	})
}
