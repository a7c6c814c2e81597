package comet

import (
	"cmp"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"
)

// This file works round faults in CometBFT v0.40.1. Each workaround has a test in workarounds_test.go that
// fails once an upgrade has made it needless.

// noteStep does what the reactor would with a peer's NewRoundStep, except to queue it for statistics.
// Nothing reads that queue once the engine is told to stop, and the engine cannot stop while it is full.
func noteStep(from *session, step *cmtcons.NewRoundStep, firstHeight int64) error {
	decoded, err := cmtconsensus.MsgFromProto(step)
	if err != nil {
		return err
	}
	message := decoded.(*cmtconsensus.NewRoundStepMessage)
	if err := cmp.Or(message.ValidateBasic(), message.ValidateHeight(firstHeight)); err != nil {
		return err
	}
	from.moved()
	from.round.Store(step.Round)
	from.height.Store(step.Height)
	from.Get(types.PeerStateKey).(*cmtconsensus.PeerState).ApplyNewRoundStepMessage(message)
	return nil
}

// reviewLock brings the lock up to date with all the votes that the node has counted. It runs before each signature.
func reviewLock(cs *cmtconsensus.State) {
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
func offerLockedBlock(cs *cmtconsensus.State, to *session) {
	theirs := to.Get(types.PeerStateKey).(*cmtconsensus.PeerState).GetRoundState()
	if theirs.Step != cstypes.RoundStepCommit {
		return
	}
	if own := cs.GetRoundState(); own.Height == theirs.Height && own.LockedBlock != nil {
		part, _ := own.LockedBlockParts.GetPart(0).ToProto() // A block has one part.
		to.queue(encodeEnvelope(cmtconsensus.DataChannel, &cmtcons.BlockPart{Height: own.Height, Round: theirs.Round, Part: *part}))
		to.flush()
	}
}
