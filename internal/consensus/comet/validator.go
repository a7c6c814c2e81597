package comet

import (
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"ferrowmere.coop/tallyline/internal/consensus/signer"
)

// A validator is what CometBFT asks for signatures. It dates each vote by the clock, and leaves it to
// the signer whether the vote may be signed. Only CometBFT's consensus goroutine uses it.
type validator struct {
	signer    *signer.Signer
	public    crypto.PubKey
	epoch     uint64
	consensus *cmtconsensus.State
	clock     *clock
	voteTime  func(time.Time) time.Time           // may be nil; see Parts
	signed    func(signer.Ballot, *cmtproto.Vote) // is told of each vote
}

func (v *validator) GetPubKey() (crypto.PubKey, error) { return v.public, nil }

func (v *validator) SignProposal(chain string, proposal *cmtproto.Proposal) error {
	b := signer.Ballot{At: signer.Position{Epoch: v.epoch, Height: proposal.Height, Round: proposal.Round, Step: signer.Propose}}
	signature, err := v.signer.Sign(b, func(signer.Ballot) []byte { return types.ProposalSignBytes(chain, proposal) })
	if err == nil {
		proposal.Signature = signature
	}
	return err
}

func (v *validator) SignVote(chain string, vote *cmtproto.Vote) error {
	// A node locks a block before it precommits it, and has by then checked the block's time.
	if locked := v.consensus.LockedBlock; vote.Type == cmtproto.PrecommitType && locked != nil {
		vote.Timestamp = v.clock.after(locked.Time).UTC()
	} else {
		vote.Timestamp = v.clock.wall().Round(0).UTC()
	}
	if v.voteTime != nil {
		vote.Timestamp = v.voteTime(vote.Timestamp).UTC()
	}
	b := ballotOf(v.epoch, vote)
	if err := v.sign(chain, b, vote); err != nil {
		return err
	}
	v.signed(b, vote)
	return nil
}

// sign gives a vote its signature, and its first time if it was signed before.
func (v *validator) sign(chain string, b signer.Ballot, vote *cmtproto.Vote) (err error) {
	vote.Signature, err = v.signer.Sign(b, func(b signer.Ballot) []byte {
		vote.Timestamp = voteOf(b).Timestamp
		return types.VoteSignBytes(chain, vote)
	})
	return err
}

// repeatLast signs the last vote again, if it was at this height. A crash can fall between signing a
// vote and sending it, and the others may be waiting for it.
func (v *validator) repeatLast(chain string, nodes *types.ValidatorSet, height int64) *types.Vote {
	last := v.signer.Record().Last
	if last.At.Epoch != v.epoch || last.At.Height != height || last.At.Step == signer.Propose {
		return nil
	}
	vote := voteOf(last)
	vote.ValidatorAddress = v.public.Address()
	vote.ValidatorIndex, _ = nodes.GetByAddress(vote.ValidatorAddress)
	_ = v.sign(chain, last, vote) // The last vote may always be signed again.
	repeated, _ := types.VoteFromProto(vote)
	return repeated
}

func positionOf(epoch uint64, vote *cmtproto.Vote) signer.Position {
	at := signer.Position{Epoch: epoch, Height: vote.Height, Round: vote.Round, Step: signer.Prevote}
	if vote.Type == cmtproto.PrecommitType {
		at.Step = signer.Precommit
	}
	return at
}

func ballotOf(epoch uint64, vote *cmtproto.Vote) signer.Ballot {
	b := signer.Ballot{At: positionOf(epoch, vote), Seconds: vote.Timestamp.Unix(), Nanoseconds: int32(vote.Timestamp.Nanosecond())}
	copy(b.Block.Hash[:], vote.BlockID.Hash)
	copy(b.Block.PartsHash[:], vote.BlockID.PartSetHeader.Hash)
	b.Block.Parts = vote.BlockID.PartSetHeader.Total
	return b
}

// voteOf is a ballot as a vote that is not yet named or signed.
func voteOf(b signer.Ballot) *cmtproto.Vote {
	vote := &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: b.At.Height, Round: b.At.Round}
	vote.Timestamp = time.Unix(b.Seconds, int64(b.Nanoseconds)).UTC()
	if b.At.Step == signer.Precommit {
		vote.Type = cmtproto.PrecommitType
	}
	if b.Block != (signer.Choice{}) {
		vote.BlockID.Hash = b.Block.Hash[:]
		vote.BlockID.PartSetHeader = cmtproto.PartSetHeader{Total: b.Block.Parts, Hash: b.Block.PartsHash[:]}
	}
	return vote
}
