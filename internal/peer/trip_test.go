package peer

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/slownet"
)

// A star is one mesh and six peers, each as far from it as a test says.
type star struct {
	*Mesh
	ids    []ID
	oneWay [7]atomic.Int64
}

func newStar(t *testing.T) *star {
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for what is still on its way
	s, addresses := new(star), map[ID]string{}
	network := &slownet.Network{OneWay: func(_, to string) time.Duration { return time.Duration(s.oneWay[to[0]-'0'].Load()) }}
	var meshes []*Mesh
	for i := range s.oneWay {
		m := listen(t, Config{Network: network.Host(fmt.Sprint(i))})
		m.Handle("news", func(ID, []byte) {})
		meshes, s.ids, addresses[m.Self()] = append(meshes, m), append(s.ids, m.Self()), m.Address()
	}
	for _, m := range meshes {
		m.SetPeers(addresses)
	}
	s.Mesh = meshes[0]
	return s
}

// tripAt moves the peers to some round trips, in milliseconds, and talks to them for a while.
func (s *star) tripAt(trips ...time.Duration) time.Duration {
	for i, trip := range trips {
		s.oneWay[i+1].Store(int64(trip * time.Millisecond / 2))
	}
	for range 40 {
		s.Broadcast("news", make([]byte, quantum))
		time.Sleep(250 * time.Millisecond)
	}
	return s.QuorumTrip(s.ids)
}

func TestTheTripToAQuorumFollowsThePathsAndNoTwoPeersCanLengthenIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStar(t)
		require.Zero(t, s.QuorumTrip(s.ids))
		require.Equal(t, 40*time.Millisecond, s.tripAt(10, 20, 30, 40, 900, 900))
		require.Equal(t, 300*time.Millisecond, s.tripAt(10, 20, 30, 300, 900, 900))
		require.Equal(t, 40*time.Millisecond, s.tripAt(10, 20, 30, 40, 900, 900))
	})
}

func TestWindowsStretchForAFarQuorumAndNotForAFarPeerOrAQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStar(t)
		placeAt := func(trips ...time.Duration) int {
			s.tripAt(trips...)
			s.SendAndWait(s.ids[6], "news", make([]byte, MaxRequest))
			return s.uplink.placeSize(s.sender(route{s.ids[6], "news"}).liveness.peer)
		}
		require.Equal(t, quantum, placeAt(30, 30, 30, 30, 300, 300))
		require.Equal(t, quantum, placeAt(300, 300, 300, 300, 300, 300), "while the links are busy, that may be a queue")
		time.Sleep(3 * tripsKeptFor)
		require.Equal(t, 6*quantum, placeAt(300, 300, 300, 300, 300, 300))
	})
}
