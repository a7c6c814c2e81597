package rejoin

import (
	"context"
	"encoding/binary"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/node/replica"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/slownet"
	"ferrowmere.coop/tallyline/protocol"
)

const far = 6

// A scene is node 0 of seven, on virtual time. Its peers only tell their news and serve their archives.
type scene struct {
	*Rejoiner
	t         *testing.T
	certified [7]atomic.Uint64 // the height that each peer shows
	meshes    [7]*peer.Mesh

	coop    *fixture.Coop
	applied []*ledger.Applied // from height 1
}

// newScene has every peer show height 1 of 3. All are near but one, whose messages take oneWay.
func newScene(t *testing.T, oneWay time.Duration) *scene {
	t.Cleanup(func() { time.Sleep(2 * time.Minute) }) // for what is still on its way
	s := &scene{t: t, coop: fixture.New("far", 7)}
	for l := ledger.New(s.coop.Roster.Charter); l.Height() < 3; {
		s.applied = append(s.applied, l.Apply(l.Height()+1, s.coop.Roster.Charter.Founded, nil))
	}
	nodes, addresses := s.coop.Roster.Committee().Nodes, map[peer.ID]string{}
	for _, node := range nodes {
		addresses[peer.ID(node.Key)] = node.Name
	}
	network := &slownet.Network{OneWay: func(from, to string) time.Duration {
		if from == nodes[far].Name || to == nodes[far].Name {
			return oneWay
		}
		return time.Millisecond
	}}
	for i, node := range nodes {
		mesh := fixture.Must(peer.Listen(peer.Config{Key: fixture.NodeKey(0, i), Network: network.Host(node.Name)}))
		t.Cleanup(mesh.Close)
		if s.meshes[i] = mesh; i == 0 {
			s.start(mesh)
		} else {
			s.certified[i].Store(1)
			s.serve(mesh, &s.certified[i])
		}
		mesh.SetPeers(addresses)
	}
	return s
}

func (s *scene) start(mesh *peer.Mesh) {
	folder, log := &home.Home{Dir: s.t.TempDir(), Key: fixture.NodeKey(0, 0)}, slog.New(slog.DiscardHandler)
	require.NoError(s.t, disk.MakeFolder(disk.OS, folder.DataDir()))
	r := replica.New(s.coop.Roster.Charter, fixture.Must(store.Open(folder.StoreDir(), store.Options{Log: log})), 0, log)
	s.t.Cleanup(func() { require.NoError(s.t, r.Close()) })
	members, peers := membership.New(folder, s.coop.Roster, r, log), catchup.NewPeers(mesh, func(peer.ID) { s.t.Error("no message was false") })
	members.Connect(mesh, peers, catchup.Serve(mesh, r.Store, members.Roster, nil))
	s.Rejoiner = &Rejoiner{
		Home: folder, Replica: r, Members: members, Prober: membership.NewProber(members, mesh, nil, true, false), Peers: peers,
		Log: log, Waiting: new(rate.Sometimes), Contradicted: func(protocol.Outcome) bool { return false },
	}
	require.NoError(s.t, r.Load(s.t.Context(), store.Source{Charter: s.coop.Roster.Charter, Verifiers: s.coop.Verifiers}))
}

func (s *scene) serve(mesh *peer.Mesh, certified *atomic.Uint64) {
	certificate := func(height uint64) [][]byte {
		c := s.coop.Certify(s.applied[height-1].Outcome, 5)
		return [][]byte{c.Encode()}
	}
	mesh.Serve(catchup.TopicNews, func(ctx context.Context, _ peer.ID, request []byte) ([]byte, error) {
		if binary.BigEndian.Uint64(request[8:]) > certified.Load() {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return catchup.Pack(certificate(certified.Load())), nil
	})
	mesh.Serve(catchup.TopicSpan, func(_ context.Context, _ peer.ID, request []byte) ([]byte, error) {
		from, to := binary.BigEndian.Uint64(request), certified.Load()
		if from > to {
			return catchup.Pack(nil), nil
		}
		parts := certificate(to)
		for _, applied := range s.applied[from-1 : to] {
			parts = append(parts, applied.Block.Encode())
		}
		return catchup.Pack(parts), nil
	})
}

// catchUp is what a node does before each session. It returns how long that took.
func (s *scene) catchUp() time.Duration {
	began := time.Now()
	floor, err := s.CatchUp(s.t.Context())
	require.NoError(s.t, err)
	require.GreaterOrEqual(s.t, floor, s.Replica.Height())
	return time.Since(began)
}

// With two liars, one honest peer that has moved on ends every session at once. The liars keep their certificates to themselves.
func TestANodeThatIsSentToTheArchivesHearsTheOnePeerThatIsAheadThoughItIsTheSlowest(t *testing.T) {
	for _, oneWay := range []time.Duration{20 * time.Millisecond, 500 * time.Millisecond, 4500 * time.Millisecond} {
		t.Run(oneWay.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t, oneWay)
				s.catchUp()
				s.certified[far].Store(3)
				for sessions := 1; s.Replica.Certified() < 3; sessions++ { // The wait for news doubles, and then the fetch's does.
					require.Less(t, sessions, 20, "every session begins at height %d", s.Replica.Height())
					s.catchUp()
				}
				require.Less(t, s.catchUp(), time.Second, "having got further, it is still as patient")
			})
		})
	}
}

// The peer that was ahead may fail before it is heard, and the committee may then need this node.
func TestANodeDoesNotWaitForEverForBetterNews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t, time.Hour)
		require.Less(t, s.catchUp(), time.Second, "a start waits for no straggler")
		require.Less(t, s.catchUp(), time.Second)
		for range 20 {
			require.Less(t, s.catchUp(), maxPatience+time.Second)
		}
	})
}
