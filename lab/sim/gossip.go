package sim

import (
	"crypto/ed25519"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// This file reads and writes the engine's messages. It shares no code with internal/consensus, as a liar need not.

// isGossip reports whether a topic is one chain's, which is named for the ledger and the epoch.
func isGossip(topic peer.Topic) bool { return len(path.Base(string(topic))) > 32 }

func epochOf(gossip peer.Topic) uint32 {
	return uint32(must(strconv.Atoi(string(gossip[strings.LastIndex(string(gossip), "-")+1:]))))
}

// join puts each item after its length.
func join(items ...[]byte) []byte {
	if len(items) == 0 {
		return nil // which a link takes for nothing to send
	}
	return codec.Pack(items)
}

// envelopesIn splits a message that a node's own code has written.
func envelopesIn(gossip []byte) [][]byte { return must(codec.Unpack(gossip, len(gossip))) }

func seal(channel byte, message p2p.Wrapper) []byte {
	return append([]byte{channel}, must(proto.Marshal(message.Wrap()))...)
}

func sealVote(vote *cmtproto.Vote) []byte {
	return seal(consensus.VoteChannel, &cmtcons.Vote{Vote: vote})
}

// unseal returns an empty message for an envelope that is not CometBFT's.
func unseal(envelope []byte) *cmtcons.Message {
	message := new(cmtcons.Message)
	if envelope[0] >= consensus.StateChannel {
		check(message.Unmarshal(envelope[1:]))
	}
	return message
}

// heightOf is the height of a vote, a proposal or a block, and 0 for any other message.
func heightOf(m *cmtcons.Message) int64 {
	if p := m.GetProposal(); p != nil {
		return p.Proposal.Height
	}
	return max(m.GetVote().GetVote().GetHeight(), m.GetBlockPart().GetHeight())
}

func addressOf(m *machine) []byte { return cmted25519.PubKey(m.card.Key[:]).Address() }

// A chain is one epoch's run of the consensus.
type chain struct {
	topic     peer.Topic
	committee *protocol.Committee
	voters    *types.ValidatorSet // in the order of their turns to propose
	first     int64
}

func newChain(topic peer.Topic, roster *protocol.Roster) *chain {
	epoch := epochOf(topic)
	c := &chain{topic: topic, committee: roster.CommitteeOf(epoch), first: 1}
	if epoch > 0 {
		c.first += int64(roster.HandoversSince(epoch - 1)[0].Outcome.Height)
	}
	var voters []*types.Validator
	for _, node := range c.committee.Nodes {
		voters = append(voters, types.NewValidator(cmted25519.PubKey(node.Key[:]), 1))
	}
	c.voters = types.NewValidatorSet(voters)
	return c
}

func (c *chain) seats(m *machine) bool { return c.committee.Index(m.card.Key) >= 0 }

func (c *chain) proposer(height int64, round int32) protocol.PublicKey {
	turn := (height - c.first + int64(round)) % int64(c.voters.Size())
	return protocol.PublicKey(c.voters.Validators[turn].PubKey.Bytes())
}

// signVote fills in who voted, and signs.
func (c *chain) signVote(by *machine, vote cmtproto.Vote) *cmtproto.Vote {
	vote.ValidatorAddress = addressOf(by)
	vote.ValidatorIndex, _ = c.voters.GetByAddress(vote.ValidatorAddress)
	vote.Signature = ed25519.Sign(by.home.Key, types.VoteSignBytes(path.Base(string(c.topic)), &vote))
	return &vote
}

// A proposal is a block, and its proposer's signature for one round.
type proposal struct {
	signed cmtproto.Proposal
	part   *cmtproto.Part // the whole block, or nil until it has been seen
}

// signProposal claims that the block had a quorum in the round backedIn, unless that is -1.
func (c *chain) signProposal(by *machine, block *types.Block, round, backedIn int32) *proposal {
	hash := block.Hash()
	parts := must(block.MakePartSet(types.BlockPartSizeBytes))
	id := types.BlockID{Hash: hash, PartSetHeader: parts.Header()}
	p := &proposal{part: must(parts.GetPart(0).ToProto()), signed: cmtproto.Proposal{
		Type: cmtproto.ProposalType, Height: block.Height, Round: round, PolRound: backedIn, BlockID: id.ToProto(), Timestamp: time.Now().UTC(),
	}}
	p.signed.Signature = ed25519.Sign(by.home.Key, types.ProposalSignBytes(path.Base(string(c.topic)), &p.signed))
	return p
}

func (p *proposal) envelopes() [][]byte {
	if p == nil || p.part == nil {
		return nil
	}
	return [][]byte{
		seal(consensus.DataChannel, &cmtcons.Proposal{Proposal: p.signed}),
		seal(consensus.DataChannel, &cmtcons.BlockPart{Height: p.signed.Height, Round: p.signed.Round, Part: *p.part}),
	}
}

// refill returns a copy of a block that names other bundles.
func refill(part *cmtproto.Part, change func(digests types.Txs) types.Txs) *types.Block {
	var encoded cmtproto.Block
	check(encoded.Unmarshal(part.Bytes))
	block := must(types.BlockFromProto(&encoded))
	block.Data, block.DataHash = types.Data{Txs: change(block.Txs)}, nil
	return block
}
