package mirror

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestTheLagIsTheAgeOfTheOldestBlockThatAMirrorLacks(t *testing.T) {
	var l lag
	second := func(n int) time.Time { return time.Unix(int64(n), 0) }
	for n := range 5000 {
		l.nodeHas(uint64(10*n), second(n))
	}
	require.Len(t, l.lacking, maxSightings)
	require.Equal(t, 4999*time.Second, l.at(second(5000)))
	l.mirrorHas(995)
	require.Equal(t, 4900*time.Second, l.at(second(5000)))
	l.mirrorHas(49_989)
	require.Positive(t, l.at(second(5000)))
	l.mirrorHas(49_990)
	l.nodeHas(49_990, second(5000))
	require.Zero(t, l.at(second(9000)), "an idle ledger leaves no mirror behind")
}

// After an accepted loss the node's heights are below what the mirror showed, and the mirror has stopped.
func TestAMirrorThatStopsAnsweringLagsThoughItWasAhead(t *testing.T) {
	coop := fixture.New("mirror", 4)
	node := fixture.Must(peer.Listen(peer.Config{Key: fixture.NodeKey(0, 0), Listen: "127.0.0.1:0"}))
	defer node.Close()
	mirror := fixture.Must(peer.Listen(peer.Config{Key: fixture.Key("mirror"), Listen: "127.0.0.1:0"}))
	defer mirror.Close()
	mirror.SetPeers(map[peer.ID]string{node.Self(): node.Address()})
	mirror.Serve(catchup.TopicLatest, func(context.Context, peer.ID, []byte) ([]byte, error) {
		return catchup.Pack([][]byte{new(coop.Certify(protocol.Outcome{Height: 200}, 3)).Encode()}), nil
	})
	members := membership.New(fixture.Must(home.Init(t.TempDir(), home.Config{})), coop.Roster, nil, slog.Default())
	w := &Watcher{
		Mirrors: map[protocol.PublicKey]string{fixture.Public("mirror"): mirror.Address()}, Peers: catchup.NewPeers(node, nil), Members: members,
		Certified: func() uint64 { return 10 }, Submit: func(context.Context, []byte) ([]byte, error) { return nil, nil },
	}
	w.LetIn(node)
	behind := new(lag)
	go w.watch(t.Context(), mirror.Self(), behind)
	lags := func() bool { return behind.at(time.Now()) > 0 }
	require.Eventually(t, func() bool { return w.Heights()[mirror.Address()] != nil && !lags() }, time.Minute, 10*time.Millisecond)
	mirror.Close()
	require.Eventually(t, lags, time.Minute, 10*time.Millisecond)
}
