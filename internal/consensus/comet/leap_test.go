package comet_test

import (
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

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
