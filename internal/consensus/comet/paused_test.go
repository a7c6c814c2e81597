package comet_test

import (
	"context"
	"slices"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/consensus/comet"
	"ferrowmere.coop/tallyline/internal/testkit/committee"
)

// While an engine waits for certificates, a liar fills its queue. If each session of an honest peer then waited for room
// after its link had ended, it would keep one of the 48 places that the mesh has for that peer. Once they were gone, the peer
// would be refused on every topic, the votes on outcomes among them.
func TestLong_APausedEngineDoesNotShutOutAPeerThatKeepsRestarting(t *testing.T) {
	c := committee.New(t, 4)
	held, restarted, liar := c.Nodes[0], c.Nodes[1], c.Nodes[3]
	held.HoldAfter(2)
	committee.Start(c.Nodes[1:]...)
	committee.SequenceMany(3+consensus.MaxUndelivered, c.Nodes[1:]...)
	c.Await("the engine waits", func() bool { return held.Engine.Status().Height > 2+consensus.MaxUndelivered })
	liar.Stop()
	liar.TurnLiar()
	speaker := &ventriloquist{Node: liar, listeners: c.Nodes[:1]}
	vote := speaker.vote(cmtproto.PrevoteType, 1, 0, types.BlockID{})
	queue := comet.Unexported(held.Engine.Voter().Consensus(), "peerMsgQueue")
	for began := time.Now(); queue.Len() < queue.Cap() && time.Since(began) < 5*time.Second; time.Sleep(10 * time.Millisecond) {
		speaker.say(slices.Repeat([][]byte{vote}, 16)...)
	}

	for restarts := range 60 {
		restarted.Stop()
		committee.Start(restarted)
		for began := time.Now(); restarted.Engine.Status().Peers < 2; time.Sleep(5 * time.Millisecond) {
			if time.Since(began) > 20*time.Second {
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				_, err := restarted.Config.Mesh.CallAt(ctx, held.ID(), held.Config.Mesh.Address(), consensus.ReportTopic, make([]byte, 8))
				cancel()
				require.Failf(t, "an honest node is shut out", "after %d restarts it cannot join; a new link to the paused node gives: %v", restarts, err)
			}
		}
		time.Sleep(200 * time.Millisecond) // It sends the paused node a vote.
	}
}
