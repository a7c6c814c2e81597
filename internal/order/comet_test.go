package order

import (
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/stretchr/testify/require"
)

// chatterAtAStoppingEngine gives an engine, which has just been told to stop, more steps of a peer's than its
// queue of statistics holds. The channel is closed if it takes them all.
func chatterAtAStoppingEngine(t *testing.T, give func(*voter, *session, *cmtcons.NewRoundStep)) <-chan struct{} {
	c := newCommittee(t, 4)
	start(c.nodes[:3]...)
	order(c.nodes[:3]...)
	stop(c.nodes[1:3]...)
	v, liar := c.nodes[0].engine.voter.Load(), c.nodes[3]
	liar.openSession(c.nodes[0], func() {})
	c.await("the liar has a session", func() bool { return v.switchboard.session(liar.id()) != nil })
	from, taken := v.switchboard.session(liar.id()), make(chan struct{})
	must(t, v.consensus.Stop())
	v.consensus.Wait()
	go func() {
		for range 5000 {
			give(v, from, &cmtcons.NewRoundStep{Height: 2, Step: 1})
		}
		close(taken)
	}()
	return taken
}

func TestAPeersChatterFillsNoQueueThatAStoppingEngineNeeds(t *testing.T) {
	taken := chatterAtAStoppingEngine(t, func(v *voter, from *session, step *cmtcons.NewRoundStep) {
		if err := v.switchboard.dispatch(t.Context(), from, encodeEnvelope(consensus.StateChannel, step)); err != nil {
			t.Error(err)
		}
	})
	select {
	case <-taken:
	case <-time.After(patience):
		t.Fatal("the chatter is stuck in a full queue")
	}
}

func TestCometBFTStillNeedsNoteStep(t *testing.T) {
	taken := chatterAtAStoppingEngine(t, func(v *voter, from *session, step *cmtcons.NewRoundStep) {
		v.reactor.Receive(p2p.Envelope{Src: from, ChannelID: consensus.StateChannel, Message: step})
	})
	select {
	case <-taken:
		require.Fail(t, "CometBFT no longer blocks on its statistics: delete noteStep, and this test")
	case <-time.After(time.Second):
	}
}
