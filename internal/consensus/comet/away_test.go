package comet_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus/wake"
	"ferrowmere.coop/tallyline/internal/testkit/committee"
)

// While one honest node is down, two liars vote for nothing, so that the other four go from round to round. The node that
// comes back is shown the votes of one round at a time, and its vote is needed. If it waited out each round's
// timeout, nothing would be ordered for about as long again as it was away.
func TestLong_ANodeThatWasAwayForManyRoundsJoinsTheLatestAtOnce(t *testing.T) {
	const outage = 2 * time.Minute
	c := committee.New(t, 7)
	honest, stayed, away := c.Nodes[:5], c.Nodes[:4], c.Nodes[4]
	committee.Start(honest...)
	committee.SequenceMany(2, honest...)
	committee.Stop(away)

	ctx, stop := context.WithCancel(t.Context())
	var lying sync.WaitGroup
	defer lying.Wait()
	defer stop()
	for _, n := range c.Nodes[5:] {
		n.TurnLiar()
		liar := &ventriloquist{Node: n, listeners: stayed}
		lying.Go(func() {
			type place struct {
				height int64
				round  int32
			}
			for said := map[place]time.Time{}; wake.Sleep(ctx, 20*time.Millisecond); {
				state := roundState(stayed[0])
				if at := (place{state.Height, state.Round}); time.Since(said[at]) > time.Second {
					said[at] = time.Now()
					liar.say(liar.vote(cmtproto.PrevoteType, at.height, at.round, types.BlockID{}),
						liar.vote(cmtproto.PrecommitType, at.height, at.round, types.BlockID{}))
				}
			}
		})
	}
	require.NoError(t, stayed[0].Engine.Submit([]byte("waiting")))
	time.Sleep(outage)

	committee.Start(away)
	c.Await("all five are linked", func() bool {
		return !slices.ContainsFunc(honest, func(n *committee.Node) bool {
			return n.Engine.Status().Peers < 4 || n != away && n.Engine.Voter().Transport().Session(away.ID()) == nil
		})
	})
	back := time.Now()
	for logged := back; c.BlockOf("waiting").Height == 0 && time.Since(back) < 4*outage; time.Sleep(50 * time.Millisecond) {
		if time.Since(logged) > 15*time.Second {
			logged = time.Now()
			t.Logf("after %v it is in round %d, and the others in round %d", time.Since(back).Round(time.Second), roundState(away).Round, roundState(stayed[0]).Round)
		}
	}
	// That is time for three of the others' rounds.
	require.Less(t, time.Since(back), committee.Patience, "after an outage of %v, nothing was ordered for this long with five honest nodes linked", outage)
}
