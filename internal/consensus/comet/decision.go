package comet

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	maxBlockBytes = int(types.BlockPartSizeBytes) // It holds only digests and votes.

	// Field numbers in CometBFT's Block and Commit.
	lastCommitField = 4
	signaturesField = 4
)

// A decision is one of the engine's blocks, with the 2f+1 votes that decided it.
type decision struct {
	block  *types.Block
	parts  *types.PartSet
	commit *types.Commit
}

func (d *decision) Height() int64   { return d.block.Height }
func (d *decision) Time() time.Time { return d.block.Time }

// Digests names the block's bundles. 2f+1 nodes have checked that its transactions are digests.
func (d *decision) Digests() []bundle.Digest {
	names, _ := bundle.DecodeDigests(d.block.Txs)
	return names
}

// Encode keeps the proposer's own bytes, since the votes sign those and not what they decode to.
func (d *decision) Encode() []byte {
	return codec.Pack([][]byte{bytesOf(d.parts), encodeCommit(d.commit)})
}

func bytesOf(parts *types.PartSet) (block []byte) {
	for i := range int(parts.Total()) {
		block = append(block, parts.GetPart(i).Bytes...)
	}
	return block
}

// partsOf copies the block, which would otherwise keep all of a peer's report in memory.
func partsOf(block []byte) *types.PartSet {
	return types.NewPartSetFromData(bytes.Clone(block), types.BlockPartSizeBytes)
}

func decodeDecision(data []byte) (*decision, error) {
	fields, err := codec.Unpack(data, 2)
	if err != nil || len(fields) != 2 {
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
	return &decision{block, partsOf(fields[0]), commit}, nil
}

// decodeBlock refuses any encoding but CometBFT's own, and evidence, which this chain never has.
func decodeBlock(data []byte) (*types.Block, error) {
	if len(data) > maxBlockBytes || countVotes(fieldsOf(data, lastCommitField)) > protocol.MaxNodes {
		return nil, errors.New("a block is too large")
	}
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
	if len(data) > maxBlockBytes || countVotes(slices.Values([][]byte{data})) > protocol.MaxNodes {
		return nil, errors.New("there are more votes than nodes")
	}
	var encoded cmtproto.Commit
	if err := decodeUnpadded(&encoded, data); err != nil {
		return nil, err
	}
	return types.CommitFromProto(&encoded)
}

type protobuf interface {
	Unmarshal([]byte) error
	Size() int
}

// decodeUnpadded refuses a message that is longer than it need be. Protobuf lets a field come twice, and decodes the
// second value into the buffer of the first, so a good vote could otherwise hold on to any amount of memory.
func decodeUnpadded(message protobuf, data []byte) error {
	if err := message.Unmarshal(data); err != nil {
		return err
	}
	if len(data) > message.Size() {
		return errors.New("a message is padded")
	}
	return nil
}

// countVotes looks at a commit before it is decoded, which makes a hundred bytes of each empty vote's
// two. Protobuf lets a message come in pieces, and joins them.
func countVotes(pieces iter.Seq[[]byte]) (count int) {
	for piece := range pieces {
		for range fieldsOf(piece, signaturesField) {
			count++
		}
	}
	return count
}

// fieldsOf yields the values of one field of a protobuf message, as far as the message is well formed.
func fieldsOf(message []byte, wanted protowire.Number) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for {
			number, kind, size := protowire.ConsumeField(message)
			if size < 0 {
				return
			}
			_, _, tag := protowire.ConsumeTag(message)
			if value, _ := protowire.ConsumeBytes(message[tag:]); number == wanted && kind == protowire.BytesType && !yield(value) {
				return
			}
			message = message[size:]
		}
	}
}
