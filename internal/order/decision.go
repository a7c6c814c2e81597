package order

import (
	"bytes"
	"errors"
	"fmt"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

// A decision is one of the engine's blocks, with the 2f+1 votes that decided it.
type decision struct {
	block  *types.Block
	parts  *types.PartSet
	commit *types.Commit
}

// digests names the block's bundles. 2f+1 nodes have checked that its transactions are digests.
func (d *decision) digests() []digest {
	names, _ := decodeDigests(d.block.Txs)
	return names
}

// encode keeps the proposer's own bytes, since the votes sign those and not what they decode to.
func (d *decision) encode() []byte {
	var block []byte
	for i := range int(d.parts.Total()) {
		block = append(block, d.parts.GetPart(i).Bytes...)
	}
	return encodeList(block, encodeCommit(d.commit))
}

func decodeDecision(data []byte) (*decision, error) {
	fields, ok := decodeList(data, 2)
	if !ok || len(fields) != 2 {
		return nil, errors.New("not a block and its votes")
	}
	block, err := decodeBlock(fields[0])
	if err != nil {
		return nil, err
	}
	commit, err := decodeCommit(fields[1])
	if err != nil {
		return nil, err
	}
	return &decision{block, types.NewPartSetFromData(fields[0], types.BlockPartSizeBytes), commit}, nil
}

// decodeBlock refuses any encoding but CometBFT's own, and evidence, which this chain never has.
func decodeBlock(data []byte) (*types.Block, error) {
	var encoded cmtproto.Block
	if err := encoded.Unmarshal(data); err != nil {
		return nil, err
	}
	if len(encoded.Evidence.Evidence) > 0 {
		return nil, errors.New("a block carries evidence")
	}
	block, err := types.BlockFromProto(&encoded)
	if err != nil {
		return nil, err
	}
	again, err := block.ToProto()
	if err != nil {
		return nil, err
	}
	if canonical, err := again.Marshal(); err != nil || !bytes.Equal(canonical, data) {
		return nil, errors.New("a block is not in its one encoding")
	}
	return block, nil
}

// verify checks that the chain decided this very block.
func (d *decision) verify(genesis state.State) error {
	id := types.BlockID{Hash: d.block.Hash(), PartSetHeader: d.parts.Header()}
	if !id.Equals(d.commit.BlockID) || d.commit.Height != d.block.Height {
		return fmt.Errorf("the votes are not for block %d", d.block.Height)
	}
	return verifyCommit(genesis, d.commit)
}

func verifyCommit(genesis state.State, commit *types.Commit) error {
	if err := genesis.Validators.VerifyCommit(genesis.ChainID, commit.BlockID, commit.Height, commit); err != nil {
		return err
	}
	// CometBFT rebuilds the votes from a commit, and panics if one is under the wrong name.
	for i, signature := range commit.Signatures {
		node := genesis.Validators.Validators[i].Address
		if signature.BlockIDFlag != types.BlockIDFlagAbsent && string(signature.ValidatorAddress) != string(node) {
			return errors.New("a vote is under the wrong name")
		}
	}
	return nil
}

func encodeCommit(commit *types.Commit) []byte {
	data, _ := commit.ToProto().Marshal() // It fails only on times that no decoded vote has.
	return data
}

func decodeCommit(data []byte) (*types.Commit, error) {
	var encoded cmtproto.Commit
	if err := encoded.Unmarshal(data); err != nil {
		return nil, err
	}
	return types.CommitFromProto(&encoded)
}
