package catchup

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A member is one node's links and store, with nothing behind them.
type member struct {
	*Server
	mesh   *peer.Mesh
	store  *store.Store
	roster atomic.Pointer[protocol.Roster]
}

// link joins seven members. intercept sees what each sends.
func link(t *testing.T, roster *protocol.Roster, intercept func(from int, topic peer.Topic, message []byte) ([]byte, time.Duration)) (members [7]*member, _ context.Context) {
	t.Parallel()
	addresses := map[peer.ID]string{}
	for i := range members {
		mesh, err := peer.Listen(peer.Config{Key: fixture.NodeKey(0, i), Listen: "127.0.0.1:0",
			Intercept: func(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
				return intercept(i, topic, message)
			}})
		require.NoError(t, err)
		m := &member{mesh: mesh}
		m.store, err = store.Open("/store", store.Options{FS: vfs.NewMem()})
		require.NoError(t, err)
		t.Cleanup(func() {
			mesh.Close()
			m.store.Close()
		})
		m.roster.Store(roster)
		m.Server = Serve(mesh, m.store, m.roster.Load, nil)
		members[i], addresses[mesh.Self()] = m, mesh.Address()
	}
	for _, m := range members {
		m.mesh.SetPeers(addresses)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute) // only ends a test that has hung
	t.Cleanup(cancel)
	return members, ctx
}

func TestTheSlowestPeersHandoverIsHeardWithoutAskingOverAndOver(t *testing.T) {
	committee := ledgertest.New(t)
	committee.HandOver()
	const far = 6
	var calls atomic.Int32
	members, ctx := link(t, committee.Founding, func(from int, _ peer.Topic, message []byte) ([]byte, time.Duration) {
		if from == 0 {
			calls.Add(1)
		} else if from == far {
			return message, 200 * time.Millisecond
		}
		return message, 0
	})
	time.AfterFunc(2*time.Second, func() {
		members[far].roster.Store(committee.Roster())
		members[far].Announce()
	})
	news := NewPeers(members[0].mesh, func(peer.ID) { t.Error("nobody lied") }).Listen(ctx, committee.Founding, func(News) bool { return false })
	require.EqualValues(t, 1, news.Roster.Epoch())
	require.False(t, news.Enough, "it is the new committee's word that counts")
	require.LessOrEqual(t, calls.Load(), int32(6*2+1), "one call to each peer, and another after each reply")
}

// fill gives members 40 MiB of blocks with a certificate only for the last, and returns every outcome.
func fill(t *testing.T, members ...*member) (points []Point) {
	points = []Point{{0, coop.Ledger}}
	var outcome protocol.Outcome
	for height := uint64(1); height <= 20; height++ {
		command := slices.Repeat([]byte{byte(height)}, protocol.MaxCommandBytes)
		block := &protocol.Block{Height: height, Commands: slices.Repeat([][]byte{command}, 8)}
		outcome = block.Outcome(coop.Ledger, points[height-1].Outcome)
		points = append(points, Point{height, outcome.Hash(coop.Ledger)})
		for _, m := range members {
			require.NoError(t, m.store.Append(block, nil))
		}
	}
	for _, m := range members {
		require.NoError(t, m.store.Certify(new(coop.Certify(outcome, 5)), true))
	}
	return points
}

func TestBlocksWithNoCertificateInReachAreFetchedFromOneSlowPeerPastALiar(t *testing.T) {
	const honest, liar = 1, 2
	members, ctx := link(t, coop.Roster, func(from int, topic peer.Topic, message []byte) ([]byte, time.Duration) {
		if from == liar && topic == TopicRun {
			message = slices.Clone(message)
			message[len(message)-1]++
		} else if from == honest && topic == TopicRun {
			return message, patience / 2
		}
		return message, 0
	})
	points := fill(t, members[honest], members[liar])
	peers, at := NewPeers(members[0].mesh, func(peer.ID) {}), points[10]
	var certificate *protocol.Certificate
	for try := 0; certificate == nil; try++ {
		require.Less(t, try, 8, "it is stuck at height %d", at.Height)
		_ = peers.Fetch(ctx, News{Roster: coop.Roster}, at, func(span *Span) { // it ends with nothing more to be had
			for _, block := range span.Blocks {
				at = Point{block.Height, block.OutcomeHash(coop.Ledger, at.Outcome)}
				require.Equal(t, points[at.Height], at)
			}
			certificate = span.Certificate
		})
	}
	require.EqualValues(t, 20, at.Height)
}

func TestWorkingBackFromACertificateShowsThatANodeHasDiverged(t *testing.T) {
	members, ctx := link(t, coop.Roster, func(_ int, _ peer.Topic, message []byte) ([]byte, time.Duration) { return message, 0 })
	fill(t, members[1:4]...)
	err := NewPeers(members[0].mesh, func(peer.ID) {}).Fetch(ctx, News{Roster: coop.Roster}, Point{3, protocol.Hash{1}}, func(*Span) {
		t.Error("blocks were delivered that do not follow")
	})
	require.ErrorIs(t, err, ErrOffChain)
}

// slowDigests holds each for six seconds, which a dial, a handshake and a call take where a message takes one.
func slowDigests(from int, topic peer.Topic, message []byte) ([]byte, time.Duration) {
	if from != 0 && topic == TopicDigest {
		return message, 6 * time.Second
	}
	return message, 0
}

func giveABlock(t *testing.T, members []*member) {
	block := &protocol.Block{Height: 1}
	for _, m := range members {
		require.NoError(t, m.store.Append(block, nil))
		require.NoError(t, m.store.Certify(new(coop.Certify(block.Outcome(coop.Ledger, coop.Ledger), 5)), true))
	}
}

func TestLong_ADamagedBlockIsMendedFromPeersThatTakeSixSecondsToAnswer(t *testing.T) {
	members, ctx := link(t, coop.Roster, slowDigests)
	giveABlock(t, members[1:])
	peers := NewPeers(members[0].mesh, func(peer.ID) { t.Error("nobody lied") })
	mended, err := peers.Blocks(ctx, coop.Committee(), 1)
	for err != nil && ctx.Err() == nil { // as a node does
		mended, err = peers.Blocks(ctx, coop.Committee(), 1)
	}
	require.NoError(t, err)
	require.Equal(t, [][]byte{fixture.Must(members[1].store.Block(1))}, mended)
}

// A node that has missed a handover asks about it every second, on links that stay open.
func TestLong_ABlockIsMendedFromSlowPeersThoughTheyAnswerAboutHandoversAtOnce(t *testing.T) {
	members, ctx := link(t, coop.Roster, slowDigests)
	giveABlock(t, members[1:])
	peers := NewPeers(members[0].mesh, func(peer.ID) { t.Error("nobody lied") })
	mended, err := peers.Blocks(ctx, coop.Committee(), 1)
	for err != nil && ctx.Err() == nil {
		require.Nil(t, peers.Rival(ctx, coop.Roster, 0))
		mended, err = peers.Blocks(ctx, coop.Committee(), 1)
	}
	require.NoError(t, err)
	require.Equal(t, [][]byte{fixture.Must(members[1].store.Block(1))}, mended)
}
