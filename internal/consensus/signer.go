package consensus

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

var (
	errSittingOut    = errors.New("a former self may have signed at this height")
	errAlreadySigned = errors.New("already signed something else here, or later")
	errLockForgotten = errors.New("the disk has lost the block on which this node is locked")
)

// The signer holds the node's key, and signs nothing that contradicts what the node signed before.
// Each vote is on disk before its signature exists. Only CometBFT's one consensus goroutine uses it.
type signer struct {
	key     ed25519.PrivKey
	epoch   uint64
	parts   Parts
	file    vfs.File
	record  lastVote
	prepare func(position) error         // is called before each new signature
	signed  func(ballot, *cmtproto.Vote) // hears each vote

	// A node that precommitted a block must not vote for a rival at that height without good reason.
	// If CometBFT could not be given that lock again after a restart, nothing new is signed there.
	lockKnown bool
	// Below a height that is proved decided, f+1 honest nodes have the blocks, and no vote is needed. An old disk
	// whose peers have all restarted looks like a plain restart, so signing there could only contradict a former self.
	proved int64
}

func openSigner(fsys disk.FS, config Config, record lastVote) (*signer, error) {
	if err := createLastVote(fsys, config.Dir, record); err != nil {
		return nil, err
	}
	file, err := fsys.OpenReadWrite(fsys.PathJoin(config.Dir, lastVoteName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &signer{
		key: ed25519.PrivKey(config.Key), epoch: config.Chain.Epoch, parts: config.Parts,
		file: file, record: record,
	}, nil
}

func (s *signer) GetPubKey() (crypto.PubKey, error) { return s.key.PubKey(), nil }

func (s *signer) SignProposal(chain string, proposal *cmtproto.Proposal) (err error) {
	if err := s.permit(ballot{At: position{s.epoch, proposal.Height, proposal.Round, propose}}); err != nil {
		return err
	}
	proposal.Signature, err = s.key.Sign(types.ProposalSignBytes(chain, proposal))
	return err
}

func (s *signer) SignVote(chain string, vote *cmtproto.Vote) (err error) {
	if s.parts.VoteTime != nil {
		vote.Timestamp = s.parts.VoteTime(vote.Timestamp).UTC()
	}
	b, last := ballotOf(s.epoch, vote), s.record.Last
	if b.At == last.At && b.Block == last.Block {
		vote.Timestamp = last.vote().Timestamp // The same vote, asked for again after a restart.
	} else if err := s.permit(b); err != nil {
		return err
	}
	if vote.Signature, err = s.key.Sign(types.VoteSignBytes(chain, vote)); err == nil {
		s.signed(b, vote)
	}
	return err
}

// permit makes a ballot the last one, durably, if it may be signed.
func (s *signer) permit(b ballot) error {
	lock := s.record.Lock.At
	switch {
	case s.parts.reckless():
		return nil
	case b.At.compare(s.record.Last.At) <= 0:
		return errAlreadySigned
	case b.At.Height <= s.record.SitOut || b.At.Height < s.proved:
		return errSittingOut
	case !s.lockKnown && lock.Epoch == b.At.Epoch && lock.Height == b.At.Height:
		return errLockForgotten
	}
	if err := s.prepare(b.At); err != nil {
		return err
	}
	record := s.record
	record.Last = b
	if b.At.Step == precommit && b.Block != (choice{}) {
		record.Lock, s.lockKnown = b, true
	}
	if err := overwriteLastVote(s.file, record); err != nil {
		return fmt.Errorf("recording a vote: %w", err)
	}
	s.record = record
	return nil
}

// repeatLast signs the last vote again, if it was at this height. A crash can fall between signing a
// vote and sending it, and the others may be waiting for it.
func (s *signer) repeatLast(chain string, nodes *types.ValidatorSet, height int64) *types.Vote {
	last := s.record.Last
	if last.At.Epoch != s.epoch || last.At.Height != height || last.At.Step == propose {
		return nil
	}
	vote := last.vote()
	vote.ValidatorAddress = s.key.PubKey().Address()
	vote.ValidatorIndex, _ = nodes.GetByAddress(vote.ValidatorAddress)
	vote.Signature, _ = s.key.Sign(types.VoteSignBytes(chain, vote))
	repeated, _ := types.VoteFromProto(vote)
	return repeated
}
