package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/peer"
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

// A puppetShow is one engine of four, locked on its own proposal. The test casts the votes of the other three.
// Node 1 runs too, but the two hear no gossip from each other.
type puppetShow struct {
	*node
	others *ventriloquist
	height int64
	round  int32 // in which it locked
	block  types.BlockID
}

func lockOneEngine(t *testing.T, stock bool) *puppetShow {
	c := newCommittee(t, 4)
	s := &puppetShow{node: c.nodes[0], others: &ventriloquist{node: c.nodes[3], listeners: c.nodes[:1]}}
	s.stock, s.others.lies = stock, true
	start(c.nodes[:3]...)
	order(c.nodes[:3]...)
	stop(c.nodes[2])
	s.setIntercept(silence)
	c.nodes[1].setIntercept(silence)
	c.await("both are at one height", func() bool {
		s.height = s.roundState().Height
		return s.height == c.nodes[1].roundState().Height
	})
	// After the first lap no proposer is passed over, so the engine waits in each round that it is taken to.
	for s.round < 3 || s.engine.voter.Load().pacer.proposer(s.height, s.round) != s.id() {
		s.endRound(s.round)
		s.round++
	}
	s.await("it has prevoted for its proposal", func() bool { return s.roundState().Step >= cstypes.RoundStepPrevote })
	state := s.roundState()
	s.block = types.BlockID{Hash: state.ProposalBlock.Hash(), PartSetHeader: state.ProposalBlockParts.Header()}
	s.others.say(s.votes(cmtproto.PrevoteType, s.round, s.block, s.block)...)
	s.await("it is locked", func() bool { return s.roundState().LockedRound == s.round })
	return s
}

func silence(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
	if !isGossip(topic) || len(message) == 0 { // An empty one opens a session.
		return message, 0
	}
	return nil, 0
}

// votes has one of the other nodes vote for each choice.
func (s *puppetShow) votes(kind cmtproto.SignedMsgType, round int32, choices ...types.BlockID) (envelopes [][]byte) {
	for i, choice := range choices {
		envelopes = append(envelopes, (&ventriloquist{node: s.nodes[3-i]}).vote(kind, s.height, round, choice))
	}
	return envelopes
}

func (s *puppetShow) endRound(round int32) {
	s.others.say(s.votes(cmtproto.PrecommitType, round, types.BlockID{}, types.BlockID{}, types.BlockID{})...)
	s.await("the round is over", func() bool { return s.roundState().Round > round })
}

// Each case reports whether the engine has done with its lock what the votes call for.
var lockCases = map[string]func(s *puppetShow) bool{
	"released": func(s *puppetShow) bool {
		none, other := types.BlockID{}, types.BlockID{Hash: make([]byte, 32), PartSetHeader: s.block.PartSetHeader}
		s.others.say(slices.Concat(
			s.votes(cmtproto.PrevoteType, s.round+1, other, other, other),
			s.votes(cmtproto.PrevoteType, s.round+2, other, none, none))...)
		s.endRound(s.round + 2)
		return s.roundState().LockedBlock == nil
	},
	"renewed": func(s *puppetShow) bool {
		s.endRound(s.round)
		s.others.say(s.votes(cmtproto.PrevoteType, s.round+1, s.block, s.block)...)
		s.await("it is locked again", func() bool { return s.roundState().LockedRound == s.round+1 })
		return s.roundState().ValidRound == s.round+1
	},
	"offered": func(s *puppetShow) bool {
		lacking := s.nodes[1]
		var own *types.Vote
		s.await("it has counted its precommit", func() bool {
			own = s.roundState().Votes.Precommits(s.round).GetByAddress(cometAddress(s.config.Key))
			return own != nil
		})
		(&ventriloquist{node: s.nodes[3], listeners: s.nodes[1:2]}).say(append(s.votes(cmtproto.PrecommitType, s.round, s.block, s.block),
			encodeEnvelope(consensus.VoteChannel, &cmtcons.Vote{Vote: own.ToProto()}))...)
		s.await("the other engine waits for the block", func() bool { return lacking.roundState().Step == cstypes.RoundStepCommit })
		s.endRound(s.round)
		s.setIntercept(nil)
		lacking.setIntercept(nil)
		s.engine.voter.Load().switchboard.each(func(s *session) { s.link.Close() })
		decided := func() bool { return lacking.roundState().Height > s.height }
		if s.stock {
			time.Sleep(3 * checkEvery)
		} else {
			s.await("it has the block", decided)
		}
		return decided()
	},
}

func TestALockKeepsUpWithTheVotes(t *testing.T) {
	for name, keptUp := range lockCases {
		t.Run(name, func(t *testing.T) { require.True(t, keptUp(lockOneEngine(t, false))) })
	}
}

func TestCometBFTStillNeedsHelpWithLocks(t *testing.T) {
	for name, keptUp := range lockCases {
		t.Run(name, func(t *testing.T) {
			require.False(t, keptUp(lockOneEngine(t, true)), "CometBFT now does this itself: delete that part of comet.go, and this case")
		})
	}
}

// missTheFirstBlock starts a node late in a chain that follows a handover. No gossip reaches it.
func missTheFirstBlock(t *testing.T, stock bool) (late *node) {
	c := newCommittee(t, 4)
	c.chain.First, late = 5, c.nodes[0]
	for _, n := range c.nodes {
		n.setArchive(c.chain.First - 1)
		n.setIntercept(func(to peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
			if to == late.id() {
				return silence(to, topic, message)
			}
			return message, 0
		})
	}
	start(c.nodes[1:]...)
	orderMany(3, c.nodes[1:]...)
	late.stock = stock
	start(late)
	return late
}

func TestANodeFetchesTheFirstBlockOfALaterChain(t *testing.T) {
	late := missTheFirstBlock(t, false)
	require.ErrorIs(t, late.stopped(), ErrBehind)
	start(late) // as its node does
	late.await("it has the blocks", func() bool { return late.height() >= late.chain.First+2 })
}

func TestCometBFTStillNeedsStartFromFirstBlock(t *testing.T) {
	late := missTheFirstBlock(t, true)
	time.Sleep(3 * checkEvery)
	require.Less(t, late.height(), late.chain.First, "CometBFT now ingests that block itself: delete startFromFirstBlock, and this test")
}
