package comet_test

import (
	"slices"
	"testing"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus/comet"
	"ferrowmere.coop/tallyline/internal/testkit/committee"
)

// Only two nodes of four are heard, so no quorum of votes can have ended the first round.
func TestTheProposerAfterAnAbsentOneGoesAtOnceAndItsVotersFollow(t *testing.T) {
	c := committee.New(t, 4)
	genesis, err := c.Chain.Genesis()
	require.NoError(t, err)
	inTurn := make([]*committee.Node, len(c.Nodes))
	for _, n := range c.Nodes {
		place, _ := genesis.Validators.GetByAddress(committee.CometAddress(n.Config.Key))
		inTurn[place] = n
	}
	absent, next, voter, mute := inTurn[1], inTurn[2], inTurn[3], inTurn[0]
	for _, n := range c.Nodes {
		n.Config.Heartbeat = committee.Patience
	}
	committee.Start(next, voter, mute)
	var height uint64
	for height < 5 || height%4 != 1 { // until the absent node's turn comes again
		height = committee.Sequence(next, voter, mute).Height
	}
	time.Sleep(time.Second) // Its votes are now late.
	mute.SetIntercept(silence)
	next.Engine.Hurry()
	c.Await("both have voted for a block in the second round", func() bool {
		vote := roundState(next).Votes.Prevotes(1).GetByAddress(committee.CometAddress(voter.Config.Key))
		return vote != nil && !vote.BlockID.IsZero()
	})
	require.EqualValues(t, height, next.Height())
	committee.Start(absent)
	committee.Sequence(next, voter, absent)
}

func TestAVoteThatComesBeforeItsHeightIsCountedThen(t *testing.T) {
	c := committee.New(t, 4)
	for _, n := range c.Nodes {
		n.Config.Heartbeat = committee.Patience
	}
	listener, early := c.Nodes[0], &ventriloquist{Node: c.Nodes[3], listeners: c.Nodes[:1]}
	committee.Start(c.Nodes[:3]...)
	height := int64(committee.Sequence(c.Nodes[:3]...).Height) + 2
	early.say(early.vote(cmtproto.PrevoteType, height, 0, types.BlockID{}))
	c.Await("it has heard the vote", func() bool { return listener.Engine.Voter().Witness.LatestVote(early.ID()) != nil })
	committee.Sequence(c.Nodes[:3]...)
	c.Await("it has counted the vote", func() bool {
		return roundState(listener).Votes.Prevotes(0).GetByAddress(committee.CometAddress(early.Config.Key)) != nil
	})
}

// Two peers of four are in the third round, and have no votes to show for the first two.
func TestANodeLeavesRoundsThatItsPeersLeftWithoutAQuorum(t *testing.T) {
	c := committee.New(t, 4)
	for _, n := range c.Nodes {
		n.Config.Heartbeat = committee.Patience
	}
	committee.Start(c.Nodes[:3]...)
	committee.Sequence(c.Nodes[:3]...)
	committee.Stop(c.Nodes[1:3]...)
	ahead := []*ventriloquist{{Node: c.Nodes[2], listeners: c.Nodes[:1]}, {Node: c.Nodes[3], listeners: c.Nodes[:1]}}
	c.Await("it has reached their round", func() bool {
		state := roundState(c.Nodes[0])
		for _, v := range ahead {
			v.say(stepAt(state.Height, 2, cstypes.RoundStepPrevote))
		}
		time.Sleep(50 * time.Millisecond)
		return state.Round >= 2
	})
	if state := roundState(c.Nodes[0]); state.Round != 2 { // It has leapt over an absent proposer, to its own turn.
		require.EqualValues(t, 3, state.Round)
		require.EqualValues(t, committee.CometAddress(c.Nodes[0].Config.Key), state.Validators.GetProposer().Address)
	}
}

func stepAt(height int64, round int32, step cstypes.RoundStepType) []byte {
	return comet.EncodeEnvelope(cmtconsensus.StateChannel, &cmtcons.NewRoundStep{Height: height, Round: round, Step: uint32(step)})
}

// One node of seven has leapt. Two liars tell an idle node that they have too, at a step that does not wake it. They
// never vote, and only two honest nodes are then ahead, so the other three can go on only with the idle node's votes.
func TestLiarsCannotDrawANodeOutOfARoundThatNeedsItsVotes(t *testing.T) {
	c := committee.New(t, 7)
	for _, n := range c.Nodes {
		n.Config.Heartbeat = committee.Patience
	}
	committee.Start(c.Nodes[:5]...)
	committee.SequenceMany(2, c.Nodes[:5]...)
	committee.Stop(c.Nodes[4])
	idle, staying, leaper := c.Nodes[0], c.Nodes[1:4], &ventriloquist{Node: c.Nodes[4], listeners: c.Nodes[:4]}
	liars := []*ventriloquist{{Node: c.Nodes[5], listeners: c.Nodes[:1]}, {Node: c.Nodes[6], listeners: c.Nodes[:1]}}
	var height int64
	c.Await("the idle node has left the first round", func() bool {
		state, none := roundState(idle), types.BlockID{}
		height = state.Height
		leaper.say(leaper.vote(cmtproto.PrevoteType, height, 0, none), leaper.vote(cmtproto.PrecommitType, height, 0, none), stepAt(height, 1, cstypes.RoundStepPrevote))
		for _, liar := range liars {
			liar.say(stepAt(height, 1, cstypes.RoundStepNewRound))
		}
		time.Sleep(50 * time.Millisecond)
		return state.Round > 0
	})
	waker := &ventriloquist{Node: c.Nodes[5], listeners: staying} // It spares the wait for their heartbeat.
	c.Await("the others have followed", func() bool {
		waker.say(stepAt(height, 0, cstypes.RoundStepPropose))
		time.Sleep(50 * time.Millisecond)
		return !slices.ContainsFunc(staying, func(n *committee.Node) bool { return roundState(n).Round == 0 })
	})
}
