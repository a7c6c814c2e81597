package order

import (
	"cmp"
	"fmt"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// This file works round faults in CometBFT v0.40.1. Each workaround has a test in comet_test.go that
// fails once an upgrade has made it needless.

// noteStep does what the reactor would with a peer's NewRoundStep, except to queue it for statistics.
// Nothing reads that queue once the engine is told to stop, and the engine cannot stop while it is full.
func noteStep(from *session, step *cmtcons.NewRoundStep, firstHeight int64) error {
	decoded, err := consensus.MsgFromProto(step)
	if err != nil {
		return err
	}
	message := decoded.(*consensus.NewRoundStepMessage)
	if err := cmp.Or(message.ValidateBasic(), message.ValidateHeight(firstHeight)); err != nil {
		return err
	}
	from.height.Store(step.Height)
	from.Get(types.PeerStateKey).(*consensus.PeerState).ApplyNewRoundStepMessage(message)
	return nil
}

// reviewLock brings the lock up to date with all the votes that the node has counted. It runs before each signature.
func reviewLock(cs *consensus.State) {
	if cs.LockedBlock == nil {
		return
	}
	if cs.ValidRound < cs.LockedRound {
		cs.ValidRound, cs.ValidBlock, cs.ValidBlockParts = cs.LockedRound, cs.LockedBlock, cs.LockedBlockParts
	}
	for round := cs.LockedRound + 1; round <= cs.Round; round++ {
		if backed, ok := cs.Votes.Prevotes(round).TwoThirdsMajority(); ok && !cs.LockedBlock.HashesTo(backed.Hash) {
			cs.LockedRound, cs.LockedBlock, cs.LockedBlockParts = -1, nil, nil
			return
		}
	}
}

// offerLockedBlock sends this node's locked block to a peer that says it is waiting for a block of that height.
func offerLockedBlock(cs *consensus.State, to *session) {
	theirs := to.Get(types.PeerStateKey).(*consensus.PeerState).GetRoundState()
	if theirs.Step != cstypes.RoundStepCommit {
		return
	}
	if own := cs.GetRoundState(); own.Height == theirs.Height && own.LockedBlock != nil {
		part, _ := own.LockedBlockParts.GetPart(0).ToProto() // A block has one part.
		to.queue(encodeEnvelope(consensus.DataChannel, &cmtcons.BlockPart{Height: own.Height, Round: theirs.Round, Part: *part}))
		to.flush()
	}
}

// replayDecision gives CometBFT a block that was decided, as the votes and the part that a peer would have sent. It is
// for a chain's first block, which CometBFT cannot ingest unless its height is 1. Peers cannot be relied on
// to send it, since their gossip stops while they wait for certificates.
func replayDecision(cs *consensus.State, d *decision) {
	from := p2p.ID(fmt.Sprint("decided in round ", d.commit.Round)) // Each name may bring only two rounds.
	// A liar's second vote counts only for a block that is claimed to have a quorum.
	_ = cs.GetRoundState().Votes.SetPeerMaj23(d.commit.Round, cmtproto.PrecommitType, from, d.commit.BlockID)
	for i, signature := range d.commit.Signatures {
		if signature.BlockIDFlag == types.BlockIDFlagCommit {
			cs.AddVote(d.commit.GetVote(int32(i)), from)
		}
	}
	cs.AddProposalBlockPart(d.block.Height, d.commit.Round, d.parts.GetPart(0), from)
}
