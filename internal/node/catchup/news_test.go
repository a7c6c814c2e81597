package catchup

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A node on the old build is away while the rules go to version 2, and while a second handover sets a bylaw that only
// version 2 has. It must learn of the first from the same reply.
func TestAnOldNodeHearsOfNewRulesThoughItCannotReadALaterHandover(t *testing.T) {
	var handovers []protocol.Confirmation
	reply := [][]byte{nil}
	for epoch, extension := range []protocol.Extension{"", protocol.Extension("").With(200, []byte("a new bylaw"))} {
		h := protocol.Confirmation{Result: protocol.Result{Committee: fixture.Committee(uint32(epoch)+1, 7), Extension: extension}}
		h.Result.Committee.Rules = protocol.NewestRules + 1
		h.Certificate = coop.Certify(protocol.Outcome{Epoch: uint32(epoch), Height: uint64(epoch) + 1, Results: h.Path.Root(h.Result.Leaf())}, 5, handovers...)
		handovers, reply = append(handovers, h), append(reply, h.Encode())
	}
	_, err := coop.Roster.Follow(handovers...)
	require.Equal(t, protocol.ErrNewer, err, "both handovers are true")

	members, ctx := link(t, coop.Roster, asSent)
	for _, m := range members[1:] {
		m.mesh.Serve(TopicNews, func(context.Context, peer.ID, []byte) ([]byte, error) { return Pack(reply), nil })
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	news := NewPeers(members[0].mesh, func(peer.ID) { t.Error("nobody lied") }).Listen(ctx, coop.Roster, func(news News) bool { return news.Enough })
	require.True(t, news.Roster.Outdated(), "it knows only of epoch %d", news.Roster.Epoch())
}

// A frozen node listens to its mirror for as long as the stewards take, and must go on telling them the mirror's height.
func TestAMachineTellsItsHeightWhileAnotherCallWaitsForItsNews(t *testing.T) {
	members, ctx := link(t, coop.Roster, asSent)
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	asked, waiting := members[1].mesh, make(chan struct{})
	archive := fixture.Must(store.Open(t.TempDir(), store.Options{}))
	t.Cleanup(func() { archive.Close() })
	isWaiting := sync.OnceFunc(func() { close(waiting) })
	Serve(asked, archive, func() *protocol.Roster { return coop.Roster }, func() bool { isWaiting(); return false })
	go call(ctx, members[0].mesh, asked.Self(), TopicNews, []uint64{0, NewsEvery})
	<-waiting
	_, err := NewPeers(members[0].mesh, func(peer.ID) {}).NewsOf(ctx, asked.Self(), coop.Roster)
	require.NoError(t, err)
}
