package comet

import (
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"ferrowmere.coop/tallyline/internal/consensus/blocklog"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// A blockStore shows the block log to CometBFT.
type blockStore struct {
	log *blocklog.Log
}

func (s blockStore) Base() int64 {
	base, _ := s.log.Span()
	return base
}

func (s blockStore) Height() int64 {
	_, top := s.log.Span()
	return top
}

// SaveBlock has no other way to fail than to panic. CometBFT recovers, stops voting and logs it, which ends the run.
func (s blockStore) SaveBlock(block *types.Block, parts *types.PartSet, commit *types.Commit) {
	if err := s.log.Add(&decision{block, parts, commit}); err != nil {
		panic(err)
	}
}

func (s blockStore) LoadBlockMeta(height int64) *types.BlockMeta {
	if d := decisionAt(s.log, height); d != nil {
		return &types.BlockMeta{BlockID: d.commit.BlockID, Header: d.block.Header}
	}
	return nil
}

func (s blockStore) LoadBlockPart(height int64, index int) *types.Part {
	if d := decisionAt(s.log, height); d != nil && index < int(d.parts.Total()) {
		return d.parts.GetPart(index)
	}
	return nil
}

func (s blockStore) LoadSeenCommit(height int64) *types.Commit {
	if d := decisionAt(s.log, height); d != nil {
		return d.commit.Clone()
	}
	return nil
}

// LoadBlockCommit returns the votes that the next block carries, which are the same on every node.
func (s blockStore) LoadBlockCommit(height int64) *types.Commit {
	if d := decisionAt(s.log, height+1); d != nil && d.block.LastCommit.Height == height {
		return d.block.LastCommit.Clone()
	}
	return nil
}

// noStateStore stands where CometBFT would save what stateAfter derives.
type noStateStore struct {
	validators *types.ValidatorSet
}

func (noStateStore) Save(state.State) error { return nil }

func (noStateStore) SaveFinalizeBlockResponse(int64, *abci.ResponseFinalizeBlock) error { return nil }

func (s noStateStore) LoadValidators(int64) (*types.ValidatorSet, error) { return s.validators, nil }

// conflicts stands in for CometBFT's evidence mempool. Nodes stake nothing, so a lie is only reported.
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

// OpenLog opens a block log whose blocks are CometBFT's.
func OpenLog(fsys disk.FS, dir string, limits blocklog.Limits) (*blocklog.Log, error) {
	return blocklog.Open(fsys, dir, limits, func(data []byte) (blocklog.Block, error) { return decodeDecision(data) })
}

// decisionAt returns nil if the log lacks the height.
func decisionAt(log *blocklog.Log, height int64) *decision {
	d, _ := log.At(height).(*decision)
	return d
}

// latestDecision returns nil if the log is empty.
func latestDecision(log *blocklog.Log) *decision {
	_, top := log.Span()
	return decisionAt(log, top)
}
