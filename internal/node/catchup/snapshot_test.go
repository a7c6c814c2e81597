package catchup

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A state is a checkpoint of random bytes.
type state struct {
	protocol.Manifest
	pieces [][]byte
}

func stateAt(height uint64, pieces int) *state {
	s := &state{Manifest: protocol.Manifest{Format: ledger.CheckpointVersion, Outcome: protocol.Outcome{Height: height}, Size: int64(pieces) * protocol.PieceSize}}
	for range pieces {
		piece := make([]byte, protocol.PieceSize)
		rand.Read(piece)
		s.pieces, s.Pieces = append(s.pieces, piece), append(s.Pieces, protocol.HashOf(piece))
	}
	return s
}

func (s *state) vote(node int) []byte { return s.Vouch(coop.Roster, fixture.NodeKey(0, node)).Encode() }

func replyAfter(wait time.Duration, parts ...[]byte) func(context.Context, []uint64) ([][]byte, error) {
	return func(context.Context, []uint64) ([][]byte, error) {
		time.Sleep(wait)
		return parts, nil
	}
}

func TestTwoLiarsCanNeitherForgeAnOfferNorHideOne(t *testing.T) {
	older, newer, forged, foreign := stateAt(100, 1), stateAt(200, 1), stateAt(300, 1), stateAt(400, 1)
	foreign.Format++
	for name, lie := range map[string]func(node int) [][]byte{
		"a state of their own":    func(node int) [][]byte { return [][]byte{forged.vote(node)} },
		"each vote twice":         func(node int) [][]byte { return [][]byte{forged.vote(node), forged.vote(node)} },
		"each other's votes too":  func(int) [][]byte { return [][]byte{forged.vote(5), forged.vote(6), forged.vote(5)} },
		"only the older one":      func(node int) [][]byte { return [][]byte{older.vote(node)} },
		"another build's format":  func(node int) [][]byte { return [][]byte{foreign.vote(node)} },
		"that they have none":     func(int) [][]byte { return nil },
		"bytes that mean nothing": func(int) [][]byte { return [][]byte{{1, 2, 3}} },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				members := behindAThinLine(t, 50e6)
				for i := 1; i < 7; i++ {
					answer := replyAfter(time.Duration(i)*time.Second, older.vote(i), newer.vote(i))
					if i == 1 {
						answer = replyAfter(0, older.vote(i), foreign.vote(i))
					} else if i >= 5 {
						answer = replyAfter(0, lie(i)...)
					}
					new(Server).serve(members[i].mesh, TopicOffer, 1, answer)
				}
				peers := NewPeers(members[0].mesh, func(from peer.ID) {
					require.GreaterOrEqual(t, coop.Roster.Committee().Index(protocol.PublicKey(from)), 5)
				})
				require.Equal(t, newer.Manifest, peers.Offer(t.Context(), coop.Roster, 0, 0).Manifest)
				require.Equal(t, older.Manifest, peers.Offer(t.Context(), coop.Roster, 0, 100).Manifest, "one that was begun")
			})
		})
	}
}

func TestAnOfferWaitsAWhileForAPeerThatIsStarting(t *testing.T) {
	s := stateAt(100, 1)
	for startsIn, offered := range map[time.Duration]bool{2 * time.Second: true, 30 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			members := behindAThinLine(t, 50e6)
			start := func(i int) { new(Server).serve(members[i].mesh, TopicOffer, 1, replyAfter(0, s.vote(i))) }
			start(1)
			start(2)
			time.AfterFunc(startsIn, func() { start(3) })
			began := time.Now()
			offer := NewPeers(members[0].mesh, func(peer.ID) { t.Error("nobody lied") }).Offer(t.Context(), coop.Roster, 0, 0)
			require.Equal(t, offered, offer != nil)
			require.Less(t, time.Since(began), callTimeout+time.Second)
		})
	}
}

func TestTwoLiarsCanNeitherPoisonThePiecesNorSlowThem(t *testing.T) {
	const pieces, line = 24, 50e6
	s := stateAt(100, pieces)
	id, all := s.Hash(coop.Ledger), make([]int, pieces)
	for i := range all {
		all[i] = i
	}
	truth := func(_ context.Context, args []uint64) ([][]byte, error) {
		return [][]byte{id[:], s.pieces[args[1]]}, nil
	}
	for name, lie := range map[string]func(context.Context, []uint64) ([][]byte, error){
		"silence":       keepSilent,
		"another piece": replyAfter(0, id[:], make([]byte, protocol.PieceSize)),
		"a drip": func(ctx context.Context, args []uint64) ([][]byte, error) {
			peer.PaceReply(ctx, 10_000)
			return truth(ctx, args)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				members := behindAThinLine(t, line)
				for i, m := range members[1:] {
					if i < 4 {
						new(Server).serve(m.mesh, TopicPiece, 2, truth)
					} else {
						new(Server).serve(m.mesh, TopicPiece, 2, lie)
					}
				}
				got, began := make([][]byte, pieces), time.Now()
				require.NoError(t, NewPeers(members[0].mesh, func(peer.ID) {}).Pieces(t.Context(), coop.Ledger, &s.Manifest, all, func(i int, piece []byte) error {
					require.Nil(t, got[i])
					got[i] = piece
					return nil
				}))
				require.True(t, slices.EqualFunc(s.pieces, got, bytes.Equal))
				require.Less(t, time.Since(began).Seconds(), 1.3*float64(s.Size)*8/line)
			})
		})
	}
}

func TestASnapshotThatNobodyServesIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := NewPeers(behindAThinLine(t, 50e6)[0].mesh, func(peer.ID) { t.Error("nobody lied") })
		require.ErrorIs(t, peers.Pieces(t.Context(), coop.Ledger, &stateAt(1, 1).Manifest, []int{0}, nil), ErrNoneHas)
	})
}

func TestHistoryMustLeadToItsAnchorAndKeepsOnlyTrueCertificates(t *testing.T) {
	truth := history(5)
	end := pointOf(coop.Ledger, fixture.Must(protocol.DecodeCertificate(truth[0])))
	reply := func(certificate []byte, blocks ...[]byte) [][]byte {
		return append([][]byte{Pack([][]byte{coop.Ledger[:], certificate})}, blocks...)
	}
	h, _, err := checkHistory(coop.Roster, 2, end, reply(truth[0], truth[1:]...))
	require.NoError(t, err)
	require.EqualValues(t, 1, h.After.Height)
	require.Len(t, h.Blocks, 2)
	require.Len(t, h.Certificates, 1)

	other := coop.Certify(protocol.Outcome{Height: 2}, 5)
	h, _, err = checkHistory(coop.Roster, 1, end, reply(other.Encode(), truth[1:]...))
	require.NoError(t, err)
	require.Empty(t, h.Certificates, "that is of another history")
	for name, lie := range map[string][][]byte{
		"four votes":        reply(history(4)[0], truth[1:]...),
		"a block left out":  reply(truth[0], truth[1], truth[3]),
		"an early end":      reply(truth[0], truth[1:3]...),
		"a command changed": reply(truth[0], (&protocol.Block{Height: 1, Commands: [][]byte{{9}}}).Encode(), truth[2], truth[3]),
	} {
		_, _, err := checkHistory(coop.Roster, 1, end, lie)
		require.ErrorIs(t, err, errMalformed, name)
	}
}

func TestHistoryTakesAThirdOfTheLine(t *testing.T) {
	c := archive(t, nil, 4, slices.Repeat([][]byte{make([]byte, protocol.MaxCommandBytes)}, 1<<20/protocol.MaxCommandBytes)...)
	for _, line := range []float64{50e6, 100e6} {
		synctest.Test(t, func(t *testing.T) {
			members := behindAThinLine(t, line)
			members[0].mesh.SetPeers(map[peer.ID]string{members[1].mesh.Self(): "node1:1"})
			stored := fixture.Must(store.OpenMirror(t.TempDir(), store.Options{}))
			defer stored.Close()
			for _, raw := range c.blocks[1:] {
				require.NoError(t, stored.Add([]*protocol.Block{fixture.Must(protocol.DecodeBlock(raw))}, nil))
			}
			Serve(members[1].mesh, stored.Store, func() *protocol.Roster { return coop.Roster }, nil)
			peers := NewPeers(members[0].mesh, func(peer.ID) { t.Error("nobody lied") })
			share := func(pace int64) float64 {
				began := time.Now()
				fixture.Must(peers.History(t.Context(), coop.Roster, 1, pointOf(coop.Ledger, c.certificate(4)), pace))
				return 4 << 20 * 8 / time.Since(began).Seconds() / line
			}
			require.Zero(t, peers.SparePace())
			for range 3 { // The sender begins slowly.
				share(0)
			}
			require.InDelta(t, 0.3, share(peers.SparePace()), 0.05)
		})
	}
}
