package query

import (
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// Six full logs come each second, at random. That is 3,000 spends, and the ledger's threshold is 2,500.
func TestARushNearTheThresholdDoesNotWakeTheLobbyUntilItIsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var watch rushWatch
		random, pace, lulls := rand.New(rand.NewPCG(1, 2)), 1.0, 0
		for height := range uint64(3600) {
			gap := random.ExpFloat64() / 6
			time.Sleep(time.Duration(gap * float64(time.Second)))
			require.True(t, height < 50 || watch.lasts(height), "at sync %d", height)
			if pace = pace*math.Exp(-gap/1.55) + 0.125; pace < 1 {
				lulls++
			}
			watch.see(height, pace)
		}
		require.Greater(t, lulls, 300)
		time.Sleep(longestLull)
		watch.see(3600, 0.2)
		watch.see(3601, 0.9)
		require.False(t, watch.lasts(3601), "nor does such a pace begin one")
	})
}

func TestASeatKeepsLittleOfWhatItsCallerSent(t *testing.T) {
	large := protocol.Query{Kind: protocol.QueryUpdate, Account: 1, Limit: 2000, Named: true, HandIns: [][]byte{make([]byte, 1<<17)}, Cursor: []byte{1}}
	require.Equal(t, protocol.Query{Kind: protocol.QueryUpdate, Account: 1, Newest: true, Limit: 1}, *fixture.Must(watchOf(&large, client.UntilNews)))
	large.Spends = make([]protocol.SpendID, client.MaxWatched+1)
	_, err := watchOf(&large, client.UntilCalm)
	fixture.WantCode(t, err, protocol.Malformed)
}

func TestALiarsNoticeSpoilsNoneThatAnHonestNodeShows(t *testing.T) {
	coop := fixture.New("notices", 7)
	roster, truth := coop.Roster, protocol.Notice{Time: 100_000, Stopped: 50, Busy: true}
	sign := func(node int, n protocol.Notice) protocol.Notice {
		return n.Sign(roster.Ledger, fixture.NodeKey(0, node))
	}
	forged := sign(1, truth)
	forged.Time++
	for name, lie := range map[string]protocol.Notice{
		"old":                 sign(1, protocol.Notice{Time: 98_000, Stopped: 50, Busy: true}),
		"not busy, and ahead": sign(1, protocol.Notice{Time: 900_000, Stopped: 50}),
		"begun just now":      sign(1, protocol.Notice{Time: 100_000, Began: 100_000, Stopped: 50, Busy: true}),
		"a false stop":        sign(1, protocol.Notice{Time: 100_000, Stopped: 99_000, Busy: true}),
		"another node's":      sign(2, truth),
		"forged":              forged,
	} {
		board := &noticeBoard{service: &Service{Ledger: roster.Ledger}, heard: map[peer.ID]*heardNotice{}}
		tell := func(node int, n protocol.Notice) {
			board.hear(peer.ID(roster.Committee().Nodes[node].Key), protocol.Notices{n}.Encode())
		}
		earlier := protocol.Notice{Time: 99_900, Stopped: 50, Busy: true}
		tell(2, sign(2, earlier))
		require.Nil(t, board.pick(roster.Committee(), sign(0, truth)), name)
		tell(1, lie)
		tell(3, sign(3, earlier))
		require.Equal(t, earlier, fixture.Must(roster.VerifyNotices(board.pick(roster.Committee(), sign(0, truth)))), name)
	}
}

func TestOnlyTheNoticesOfEnoughNodesProveAnything(t *testing.T) {
	coop := fixture.New("notices", 7)
	by := func(node int) protocol.Notice {
		return protocol.Notice{Time: 1}.Sign(coop.Ledger, fixture.NodeKey(0, node))
	}
	altered := by(2)
	altered.Busy = true
	for name, all := range map[string]protocol.Notices{
		"none":           nil,
		"too few":        {by(0), by(1)},
		"one twice":      {by(0), by(1), by(0)},
		"a stranger":     {by(0), by(1), protocol.Notice{Time: 1}.Sign(coop.Ledger, fixture.Key("stranger"))},
		"another ledger": {by(0), by(1), protocol.Notice{Time: 1}.Sign(protocol.Hash{1}, fixture.NodeKey(0, 2))},
		"altered":        {by(0), by(1), altered},
	} {
		_, err := coop.Roster.VerifyNotices(all.Encode())
		require.Error(t, err, name)
	}
}
