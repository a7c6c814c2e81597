package comet

import (
	"bytes"
	"errors"
	"sync/atomic"

	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"

	"ferrowmere.coop/tallyline/internal/peer"
)

// lastYear leaves room for a vote to be dated just after a block. From the year 10000 none can be encoded.
const lastYear = 9998

var errParts = errors.New("a block has more than one part")

// A filter keeps from CometBFT the messages on which it would panic, and so stop this node.
//
// CometBFT takes two blocks with one header for the same block. But the header covers neither the
// block's encoding nor the round of the votes that it carries, so a proposer can make two that
// differ, and a node that holds one panics when the others vote for the other. The filter passes
// only the one form that a header can honestly have.
type filter struct {
	genesis state.State
	misled  func(peer.ID)          // may be nil
	passed  atomic.Pointer[[]byte] // the last block, which several peers may send
}

// checkFrom also reports the sender of what fails, since every honest node filters what it passes on.
func (s *filter) checkFrom(from peer.ID, message proto.Message) error {
	err := s.check(message)
	if err != nil && s.misled != nil {
		s.misled(from)
	}
	return err
}

func (s *filter) check(message proto.Message) error {
	switch m := message.(type) {
	case *cmtcons.Proposal:
		if m.Proposal.BlockID.PartSetHeader.Total > 1 {
			return errParts
		}
	case *cmtcons.BlockPart:
		if m.Part.Proof.Total > 1 {
			return errParts
		}
		return s.checkBlock(m.Part.Bytes)
	case *cmtcons.Vote:
		if m.Vote.GetHeight() < s.genesis.InitialHeight {
			return errors.New("a vote is from before the chain")
		}
		if len(m.Vote.GetExtension())+len(m.Vote.GetExtensionSignature()) > 0 {
			return errors.New("a vote has an extension, which this chain never has")
		}
	}
	return nil
}

func (s *filter) checkBlock(data []byte) error {
	if passed := s.passed.Load(); passed != nil && bytes.Equal(*passed, data) {
		return nil
	}
	block, err := decodeBlock(data)
	if err != nil {
		return err
	}
	if block.Time.Year() > lastYear {
		return errors.New("a block is dated at the end of time")
	}
	if err := s.checkLastVotes(block); err != nil {
		return err
	}
	s.passed.Store(&data)
	return nil
}

func (s *filter) checkLastVotes(block *types.Block) error {
	last := block.LastCommit
	if block.Height > s.genesis.InitialHeight {
		return s.genesis.Validators.VerifyCommitLight(s.genesis.ChainID, block.LastBlockID, block.Height-1, last)
	}
	if !bytes.Equal(encodeCommit(last), encodeCommit(&types.Commit{})) {
		return errors.New("a chain's first block carries votes")
	}
	return nil
}
