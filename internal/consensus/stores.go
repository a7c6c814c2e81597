package consensus

import (
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"ferrowmere.coop/tallyline/internal/peer"
)

// A blockStore shows the window to CometBFT.
type blockStore struct {
	state.BlockStore // the rest serves RPC, vote extensions and CometBFT's own pruning, none of which run
	window           *window
}

func (s blockStore) Base() int64 {
	base, _ := s.window.span()
	return base
}

func (s blockStore) Height() int64 {
	_, top := s.window.span()
	return top
}

// SaveBlock has no other way to fail than to panic. CometBFT recovers, stops voting and logs it, which ends the run.
func (s blockStore) SaveBlock(block *types.Block, parts *types.PartSet, commit *types.Commit) {
	if err := s.window.save(&decision{block, parts, commit}); err != nil {
		panic(err)
	}
}

func (s blockStore) LoadBlockMeta(height int64) *types.BlockMeta {
	if d := s.window.at(height); d != nil {
		return &types.BlockMeta{BlockID: d.commit.BlockID, Header: d.block.Header}
	}
	return nil
}

func (s blockStore) LoadBlockPart(height int64, index int) *types.Part {
	if d := s.window.at(height); d != nil && index < int(d.parts.Total()) {
		return d.parts.GetPart(index)
	}
	return nil
}

func (s blockStore) LoadSeenCommit(height int64) *types.Commit {
	if d := s.window.at(height); d != nil {
		return d.commit.Clone()
	}
	return nil
}

// LoadBlockCommit returns the votes that the next block carries, which are the same on every node.
func (s blockStore) LoadBlockCommit(height int64) *types.Commit {
	if d := s.window.at(height + 1); d != nil && d.block.LastCommit.Height == height {
		return d.block.LastCommit.Clone()
	}
	return nil
}

// noStateStore stands where CometBFT would save what stateAfter derives.
type noStateStore struct {
	state.Store // the rest serves RPC and evidence, which do not run
	validators  *types.ValidatorSet
}

func (noStateStore) Save(state.State) error { return nil }

func (noStateStore) SaveFinalizeBlockResponse(int64, *abci.ResponseFinalizeBlock) error { return nil }

func (s noStateStore) LoadValidators(int64) (*types.ValidatorSet, error) { return s.validators, nil }

// conflicts stands in for CometBFT's evidence pool. Nodes stake nothing, so a lie is only reported.
type conflicts struct {
	genesis state.State
	report  func(peer.ID)
}

// ReportConflictingVotes is called once both signatures have been checked.
func (c conflicts) ReportConflictingVotes(vote, _ *types.Vote) {
	if id, ok := nameOn(c.genesis, vote.ToProto()); ok && c.report != nil {
		c.report(id)
	}
}
