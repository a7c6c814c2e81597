package comet_test

import (
	"slices"
	"testing"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/consensus/comet"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/committee"
)

// chatterAtAStoppingEngine gives an engine, which has just been told to stop, more steps of a peer's than its
// queue of statistics holds. The channel is closed if it takes them all.
func chatterAtAStoppingEngine(t *testing.T, give func(*comet.Voter, *comet.Session, *cmtcons.NewRoundStep)) <-chan struct{} {
	c := committee.New(t, 4)
	committee.Start(c.Nodes[:3]...)
	committee.Sequence(c.Nodes[:3]...)
	committee.Stop(c.Nodes[1:3]...)
	v, liar := c.Nodes[0].Engine.Voter(), c.Nodes[3]
	openSession(liar, c.Nodes[0], func() {})
	c.Await("the liar has a session", func() bool { return v.Transport().Session(liar.ID()) != nil })
	from, taken := v.Transport().Session(liar.ID()), make(chan struct{})
	require.NoError(t, v.Consensus().Stop())
	v.Consensus().Wait()
	go func() {
		for range 5000 {
			give(v, from, &cmtcons.NewRoundStep{Height: 2, Step: 1})
		}
		close(taken)
	}()
	return taken
}

func TestAPeersChatterFillsNoQueueThatAStoppingEngineNeeds(t *testing.T) {
	taken := chatterAtAStoppingEngine(t, func(v *comet.Voter, from *comet.Session, step *cmtcons.NewRoundStep) {
		if err := v.Transport().Dispatch(t.Context(), from, comet.EncodeEnvelope(cmtconsensus.StateChannel, step)); err != nil {
			t.Error(err)
		}
	})
	select {
	case <-taken:
	case <-time.After(committee.Patience):
		t.Fatal("the chatter is stuck in a full queue")
	}
}

func TestCometBFTStillNeedsNoteStep(t *testing.T) {
	taken := chatterAtAStoppingEngine(t, func(v *comet.Voter, from *comet.Session, step *cmtcons.NewRoundStep) {
		v.Reactor().Receive(p2p.Envelope{Src: from, ChannelID: cmtconsensus.StateChannel, Message: step})
	})
	select {
	case <-taken:
		require.Fail(t, "CometBFT no longer blocks on its statistics: delete noteStep, and this test")
	case <-time.After(time.Second):
	}
}

// A puppetShow is one engine of four, locked on its own proposal. The test casts the votes of the other three.
// Node 1 runs too, but the two hear no gossip from each other.
type puppetShow struct {
	*committee.Node
	others *ventriloquist
	height int64
	round  int32 // in which it locked
	block  types.BlockID
}

func lockOneEngine(t *testing.T, stock bool) *puppetShow {
	c := committee.New(t, 4)
	s := &puppetShow{Node: c.Nodes[0], others: &ventriloquist{Node: c.Nodes[3], listeners: c.Nodes[:1]}}
	s.Config.Parts.Stock, s.others.Lies = stock, true
	committee.Start(c.Nodes[:3]...)
	committee.Sequence(c.Nodes[:3]...)
	committee.Stop(c.Nodes[2])
	s.SetIntercept(silence)
	c.Nodes[1].SetIntercept(silence)
	c.Await("both are at one height", func() bool {
		s.height = roundState(s.Node).Height
		return s.height == roundState(c.Nodes[1]).Height
	})
	// After the first lap no proposer is skipped, so the engine waits in each round that it is taken to.
	for s.round < 3 || s.Engine.Voter().Proposer(s.height, s.round) != s.ID() {
		s.endRound(s.round)
		s.round++
	}
	s.Await("it has prevoted for its proposal", func() bool { return roundState(s.Node).Step >= cstypes.RoundStepPrevote })
	state := roundState(s.Node)
	s.block = types.BlockID{Hash: state.ProposalBlock.Hash(), PartSetHeader: state.ProposalBlockParts.Header()}
	s.others.say(s.votes(cmtproto.PrevoteType, s.round, s.block, s.block)...)
	s.Await("it is locked", func() bool { return roundState(s.Node).LockedRound == s.round })
	return s
}

func silence(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
	if !committee.IsGossip(topic) || len(message) == 0 { // An empty one opens a session.
		return message, 0
	}
	return nil, 0
}

// votes has one of the other nodes vote for each choice.
func (s *puppetShow) votes(kind cmtproto.SignedMsgType, round int32, choices ...types.BlockID) (envelopes [][]byte) {
	for i, choice := range choices {
		envelopes = append(envelopes, (&ventriloquist{Node: s.Nodes[3-i]}).vote(kind, s.height, round, choice))
	}
	return envelopes
}

func (s *puppetShow) endRound(round int32) {
	s.others.say(s.votes(cmtproto.PrecommitType, round, types.BlockID{}, types.BlockID{}, types.BlockID{})...)
	s.Await("the round is over", func() bool { return roundState(s.Node).Round > round })
}

// Each case reports whether the engine has done with its lock what the votes call for.
var lockCases = map[string]func(s *puppetShow) bool{
	"released": func(s *puppetShow) bool {
		none, other := types.BlockID{}, types.BlockID{Hash: make([]byte, 32), PartSetHeader: s.block.PartSetHeader}
		s.others.say(slices.Concat(
			s.votes(cmtproto.PrevoteType, s.round+1, other, other, other),
			s.votes(cmtproto.PrevoteType, s.round+2, other, none, none))...)
		s.endRound(s.round + 2)
		return roundState(s.Node).LockedBlock == nil
	},
	"renewed": func(s *puppetShow) bool {
		s.endRound(s.round)
		s.others.say(s.votes(cmtproto.PrevoteType, s.round+1, s.block, s.block)...)
		s.Await("it is locked again", func() bool { return roundState(s.Node).LockedRound == s.round+1 })
		return roundState(s.Node).ValidRound == s.round+1
	},
	"offered": func(s *puppetShow) bool {
		lacking := s.Nodes[1]
		var own *types.Vote
		s.Await("it has counted its precommit", func() bool {
			own = roundState(s.Node).Votes.Precommits(s.round).GetByAddress(committee.CometAddress(s.Config.Key))
			return own != nil
		})
		(&ventriloquist{Node: s.Nodes[3], listeners: s.Nodes[1:2]}).say(append(s.votes(cmtproto.PrecommitType, s.round, s.block, s.block),
			comet.EncodeEnvelope(cmtconsensus.VoteChannel, &cmtcons.Vote{Vote: own.ToProto()}))...)
		s.Await("the other engine waits for the block", func() bool { return roundState(lacking).Step == cstypes.RoundStepCommit })
		s.endRound(s.round)
		s.SetIntercept(nil)
		lacking.SetIntercept(nil)
		s.Engine.Voter().Transport().Each(func(s *comet.Session) { s.Link().Close() })
		decided := func() bool { return roundState(lacking).Height > s.height }
		if s.Config.Parts.Stock {
			time.Sleep(3 * comet.CheckEvery)
		} else {
			s.Await("it has the block", decided)
		}
		return decided()
	},
}

func TestALockKeepsUpWithTheVotes(t *testing.T) {
	for name, keptUp := range lockCases {
		t.Run(name, func(t *testing.T) { require.True(t, keptUp(lockOneEngine(t, false))) })
	}
}

func TestLong_CometBFTStillNeedsHelpWithLocks(t *testing.T) {
	for name, keptUp := range lockCases {
		t.Run(name, func(t *testing.T) {
			require.False(t, keptUp(lockOneEngine(t, true)), "CometBFT now does this itself: delete that part of workarounds.go, and this case")
		})
	}
}

// missTheFirstBlock starts a node late in a chain that follows a handover. No gossip reaches it.
func missTheFirstBlock(t *testing.T, stock bool) (late *committee.Node) {
	c := committee.New(t, 4)
	c.Chain.First, late = 5, c.Nodes[0]
	for _, n := range c.Nodes {
		n.SetArchive(c.Chain.First - 1)
		n.SetIntercept(func(to peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
			if to == late.ID() {
				return silence(to, topic, message)
			}
			return message, 0
		})
	}
	committee.Start(c.Nodes[1:]...)
	committee.AwaitHeight(c.Chain.First, c.Nodes[1:]...)
	committee.SequenceMany(3, c.Nodes[1:]...)
	late.Config.Parts.Stock = stock
	committee.Start(late)
	return late
}

func TestANodeFetchesTheFirstBlockOfALaterChain(t *testing.T) {
	late := missTheFirstBlock(t, false)
	require.ErrorIs(t, late.Stopped(), consensus.ErrBehind)
	committee.Start(late) // as its node does
	late.Await("it has the blocks", func() bool { return late.Height() >= late.Chain.First+2 })
}

func TestLong_CometBFTStillNeedsRestartFrom(t *testing.T) {
	late := missTheFirstBlock(t, true)
	time.Sleep(3 * comet.CheckEvery)
	require.Less(t, late.Height(), late.Chain.First, "CometBFT now ingests that block itself: delete RestartFrom, and this test")
}
