package catchup

import (
	"math"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// post gives members one block, whose only posting is of some amount, and returns the point after it.
func post(t *testing.T, block *protocol.Block, amount protocol.Amount, members ...*member) Point {
	outcome := block.Outcome(coop.Ledger, coop.Ledger)
	for _, m := range members {
		require.NoError(t, m.store.Append(block, []protocol.Posting{{Height: 1, Kind: protocol.MovedByAdvance, To: 1, Amount: amount}}))
		require.NoError(t, m.store.Certify(new(coop.Certify(outcome, 5)), true))
		require.NoError(t, m.store.History.Await(t.Context(), 1))
	}
	return Point{1, outcome.Hash(coop.Ledger)}
}

func TestTwoLiarsWhoAgreeAndAnswerFirstCannotPassOffAnExcerpt(t *testing.T) {
	members, ctx := link(t, coop.Roster, func(from int, topic peer.Topic, message []byte) ([]byte, time.Duration) {
		if from > 2 && topic == TopicExcerptDigest {
			return message, 50 * time.Millisecond
		}
		return message, 0
	})
	liars, honest := members[1:3], members[3:6] // The last has nothing, like a node that is being rebuilt.
	post(t, &protocol.Block{Height: 1}, 666, liars...)
	at := post(t, &protocol.Block{Height: 1}, 5, honest...)
	var caught sync.Map
	peers := NewPeers(members[0].mesh, func(id peer.ID) { caught.Store(id, true) })
	for _, liar := range liars {
		peers.speed.set(liar.mesh.Self(), math.Inf(1))
	}
	want := fixture.Must(honest[0].store.Excerpt(ctx, coop.Ledger, 1, math.MaxUint64, excerptBytes))
	require.Equal(t, want.Postings, fixture.Must(peers.Excerpt(ctx, coop.Committee(), at, math.MaxUint64, 0)))
	require.Eventually(t, func() bool {
		_, lied := caught.Load(liars[0].mesh.Self())
		_, too := caught.Load(liars[1].mesh.Self())
		return lied || too
	}, time.Minute, time.Millisecond)
	for _, m := range members[3:] {
		_, blamed := caught.Load(m.mesh.Self())
		require.False(t, blamed)
	}
}

// After an accepted loss, an honest node may still have the history that was given up.
func TestLiarsAndANodeOfAnotherHistoryDoNotVouchForAnExcerpt(t *testing.T) {
	members, ctx := link(t, coop.Roster, func(_ int, _ peer.Topic, message []byte) ([]byte, time.Duration) { return message, 0 })
	at := post(t, &protocol.Block{Height: 1}, 666, members[1:3]...)
	post(t, &protocol.Block{Height: 1, Time: 1}, 666, members[3])
	_, err := NewPeers(members[0].mesh, func(peer.ID) {}).Excerpt(ctx, coop.Committee(), at, math.MaxUint64, 0)
	require.ErrorIs(t, err, ErrNoneHas)
}
