package comet

import (
	"errors"
	"fmt"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"ferrowmere.coop/tallyline/internal/consensus/blocklog"
	"ferrowmere.coop/tallyline/internal/peer"
)

// votingPower is every node's. A block's time is the weighted median of the previous block's votes,
// and CometBFT still accepts an older rounding of it in which, at a power of 1, f liars choose it.
const votingPower = 10

// A Chain is the blocks of one committee. All of its nodes must describe it alike.
type Chain struct {
	ID    [32]byte // no other chain has it, not even one of a history that was lost
	Epoch uint64
	First uint64    // the height of its first block: 1, or one more than the handover's
	Start time.Time // the charter's time, or that of the handover's block
	Nodes []peer.ID
}

// Faults is how many nodes may lie.
func (c Chain) Faults() int { return (len(c.Nodes) - 1) / 3 }

// Validate refuses a chain that is not fully described.
func (c Chain) Validate() error {
	if c.First == 0 || c.Start.IsZero() || len(c.Nodes) == 0 {
		return errors.New("a chain needs a first height, a start time and nodes")
	}
	return nil
}

// PeersOf lists all the nodes but one.
func (c Chain) PeersOf(self peer.ID) []peer.ID {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(id peer.ID) bool { return id == self })
}

// Decided is the height of the last block that a node with this log knows to be decided.
func (c Chain) Decided(log *blocklog.Log) int64 {
	_, top := log.Span()
	return max(top, int64(c.First)-1)
}

// name is in everything that the engine signs. CometBFT allows it 50 characters.
func (c Chain) name() string { return fmt.Sprintf("%x-%d", c.ID[:16], c.Epoch) }

// genesis is CometBFT's state before the chain's first block.
func (c Chain) genesis() (state.State, error) {
	doc := &types.GenesisDoc{
		ChainID:       c.name(),
		InitialHeight: int64(c.First),
		GenesisTime:   c.Start.UTC(),
		// The defaults leave vote extensions off. They would let a vote carry data, which nothing here needs.
		// Turn them on only with a bound: liars once filled a log with them (journal/saving-the-lock.md).
		ConsensusParams: types.DefaultConsensusParams(),
	}
	// CometBFT sets aside 3.3 KB for each node's vote, in case it is post-quantum, and panics if the digests then lack
	// room. Real votes are far smaller, and the filter holds a block to maxBlockBytes.
	// Every block names these parameters, so they stay as they were for the committees that had room.
	if doc.ConsensusParams.Block.MaxBytes = int64(maxBlockBytes); len(c.Nodes) > 13 {
		doc.ConsensusParams.Block.MaxBytes += types.MaxCommitBytes(len(c.Nodes))
	}
	// Evidence in blocks would put a double vote on the chain's record. Turn it on, with a real pool in voter.go,
	// only if nodes come to stake something.
	doc.ConsensusParams.Evidence.MaxBytes = 0 // Nodes stake nothing, so there is nothing to take from a liar.
	for _, id := range c.Nodes {
		doc.Validators = append(doc.Validators, types.GenesisValidator{PubKey: ed25519.PubKey(id[:]), Power: votingPower})
	}
	return state.MakeGenesisState(doc)
}

// stateAfter is CometBFT's state once a block is decided. Within a chain the nodes, the rules and
// the application's hash never change, so it follows from that block alone: nothing else is stored,
// and a node can start at any height.
func stateAfter(genesis state.State, last *decision) state.State {
	s, height := genesis.Copy(), last.block.Height
	s.LastBlockHeight = height
	s.LastBlockID = last.commit.BlockID
	s.LastBlockTime = last.block.Time
	s.LastResultsHash = types.NewResults(noResults(len(last.block.Txs))).Hash()
	s.LastValidators = validatorsAt(genesis, height)
	s.Validators = validatorsAt(genesis, height+1)
	s.NextValidators = validatorsAt(genesis, height+2)
	return s
}

// validatorsAt knows whose turn it is to propose: with equal powers, turns go round in a ring.
func validatorsAt(genesis state.State, height int64) *types.ValidatorSet {
	set := genesis.Validators.Copy()
	for range (height - genesis.InitialHeight) % int64(set.Size()) {
		set.IncrementProposerPriority(1)
	}
	return set
}

// proposerRing lists the nodes in the order of their turns, from the chain's first height.
func proposerRing(genesis state.State) (ring []peer.ID) {
	for i := range int64(genesis.Validators.Size()) {
		ring = append(ring, peer.ID(validatorsAt(genesis, genesis.InitialHeight+i).GetProposer().PubKey.Bytes()))
	}
	return ring
}

// noResults is what the engine is told of a block's transactions. The ledger applies them later.
func noResults(count int) []*abci.ExecTxResult {
	results := make([]*abci.ExecTxResult, count)
	for i := range results {
		results[i] = &abci.ExecTxResult{}
	}
	return results
}
