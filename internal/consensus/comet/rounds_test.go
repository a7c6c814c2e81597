package comet_test

import (
	"bytes"
	"crypto/ed25519"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus/comet"
	"ferrowmere.coop/tallyline/internal/consensus/signer"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/testkit/committee"
)

func roundState(n *committee.Node) *cstypes.RoundState {
	n.Await("its engine runs", func() bool { return n.Engine.Voter() != nil })
	return n.Engine.Voter().Consensus().GetRoundState()
}

// A ventriloquist is a liar that runs no engine, and says to its listeners what a test has it say.
type ventriloquist struct {
	*committee.Node
	listeners []*committee.Node
	links     []*peer.Link
}

func (v *ventriloquist) say(envelopes ...[]byte) {
	for i, to := range v.listeners {
		if len(v.links) == i {
			v.links = append(v.links, openSession(v.Node, to, func() {}))
		} else if v.links[i].Err() != nil {
			v.links[i] = openSession(v.Node, to, func() {})
		}
		v.links[i].Send(codec.Pack(envelopes))
	}
}

func (v *ventriloquist) vote(kind cmtproto.SignedMsgType, height int64, round int32, block types.BlockID) []byte {
	genesis, _ := v.Chain.Genesis()
	vote := &cmtproto.Vote{
		Type: kind, Height: height, Round: round, BlockID: block.ToProto(),
		Timestamp: v.Chain.Start.UTC(), ValidatorAddress: committee.CometAddress(v.Config.Key),
	}
	vote.ValidatorIndex, _ = genesis.Validators.GetByAddress(vote.ValidatorAddress)
	vote.Signature = ed25519.Sign(v.Config.Key, types.VoteSignBytes(v.Chain.Name(), vote))
	return comet.EncodeEnvelope(cmtconsensus.VoteChannel, &cmtcons.Vote{Vote: vote})
}

// lock wastes a height's first rounds, and then has both listeners lock on a block and wait for a
// third precommit. The vote that makes their quorum is the liar's second in that round.
func (v *ventriloquist) lock() (locked *types.Block) {
	v.Await("both are locked", func() bool {
		a, b := roundState(v.listeners[0]), roundState(v.listeners[1])
		height, round, none := a.Height, min(a.Round, b.Round), types.BlockID{}
		if a.Round == b.Round && a.LockedRound == round && b.LockedRound == round {
			locked = a.LockedBlock
			return true
		}
		if a.Round != b.Round || min(a.Step, b.Step) >= cstypes.RoundStepPrecommit {
			v.say(v.vote(cmtproto.PrevoteType, height, round+1, none), v.vote(cmtproto.PrecommitType, height, round, none))
		}
		v.say(v.vote(cmtproto.PrevoteType, height, round, none))
		if own := b.Votes.Prevotes(round).GetByAddress(committee.CometAddress(v.listeners[1].Config.Key)); own != nil && round >= 2 {
			claim := &cmtcons.VoteSetMaj23{Height: height, Round: round, Type: cmtproto.PrevoteType, BlockID: own.BlockID.ToProto()}
			v.say(comet.EncodeEnvelope(cmtconsensus.StateChannel, claim), v.vote(cmtproto.PrevoteType, height, round, own.BlockID))
		}
		time.Sleep(20 * time.Millisecond)
		return false
	})
	return locked
}

// lockedCommittee has two nodes locked in a late round, one that has missed all of it, and a liar.
func lockedCommittee(t *testing.T) (locked []*committee.Node, away *committee.Node, liar *ventriloquist, block *types.Block) {
	c := committee.New(t, 4)
	locked, away, liar = c.Nodes[:2], c.Nodes[2], &ventriloquist{Node: c.Nodes[3], listeners: c.Nodes[:2]}
	liar.TurnLiar()
	committee.Start(c.Nodes[:3]...)
	last := committee.Sequence(c.Nodes[:3]...).Height
	committee.Stop(away)
	c.Await("they are at one height", func() bool {
		height := roundState(locked[0]).Height
		return height > int64(last) && height == roundState(locked[1]).Height
	})
	locked[0].Engine.Submit([]byte("in flight"))
	return locked, away, liar, liar.lock()
}

func TestLong_NodesThatRestartInALateRoundKeepTheirLockAndGoOn(t *testing.T) {
	locked, away, _, block := lockedCommittee(t)
	committee.Stop(locked...)
	committee.Start(append(slices.Clone(locked), away)...)
	for _, n := range locked {
		if state := roundState(n); state.Height == block.Height && state.LockedRound < 0 {
			t.Errorf("a node came back in round %d with no lock", state.Round)
		}
	}
	committee.Sequence(locked[0], locked[1], away)
	if decided := comet.DecisionAt(away.Engine.Voter().Blocks, block.Height); !bytes.Equal(decided.Block().Hash(), block.Hash()) {
		t.Error("they decided another block than the one that they were locked on")
	}
}

func TestLong_ANodeWhoseDiskLostItsLockSignsNothingMoreAtThatHeight(t *testing.T) {
	loseLock(t, func(path string, _ *types.Block) error { return os.Remove(path) })
}

// The earlier states of the height survive, and must not pass for the last.
func TestLong_ANodeWhoseLockIsDamagedSignsNothingMoreAtThatHeight(t *testing.T) {
	loseLock(t, func(path string, locked *types.Block) error {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		flipped := bytes.Clone(locked.LastCommitHash)
		flipped[0] ^= 1
		return os.WriteFile(path, bytes.ReplaceAll(data, locked.LastCommitHash, flipped), 0o600)
	})
}

func loseLock(t *testing.T, damage func(path string, locked *types.Block) error) {
	locked, away, liar, block := lockedCommittee(t)
	committee.Stop(locked...)
	damaged := locked[0]
	before, _ := signer.Read(disk.OS, damaged.Config.Dir)
	files, _ := filepath.Glob(filepath.Join(damaged.Config.Dir, "*.chain/*.log"))
	for _, path := range files {
		require.NoError(t, damage(path, block))
	}
	committee.Start(locked[0], locked[1], away)
	liar.listeners = append(slices.Clone(locked), away)
	liar.Await("it has been through later rounds", func() bool {
		round := roundState(locked[1]).Round
		for _, kind := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
			liar.say(liar.vote(kind, block.Height, round, types.BlockID{}))
		}
		time.Sleep(20 * time.Millisecond)
		state := roundState(damaged)
		return state.Height > block.Height || state.Round > before.Last.At.Round+1
	})
	if after, _ := signer.Read(disk.OS, damaged.Config.Dir); after.Last != before.Last {
		t.Errorf("it went on from %+v to %+v", before.Last.At, after.Last.At)
	}
}

func TestLong_ALiarsGossipIsNotWrittenToDisk(t *testing.T) {
	locked, _, liar, block := lockedCommittee(t)
	size := func() (total int64) {
		filepath.WalkDir(locked[0].Config.Dir, func(_ string, entry fs.DirEntry, _ error) error {
			if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
			return nil
		})
		return total
	}
	before, round := size(), roundState(locked[0]).Round
	for i := range int32(1000) {
		liar.say(liar.vote(cmtproto.PrevoteType, block.Height+1, i, types.BlockID{}))
	}
	liar.Await("it has heard all that, and voted again", func() bool {
		liar.say(liar.vote(cmtproto.PrecommitType, block.Height, round, types.BlockID{}))
		time.Sleep(20 * time.Millisecond)
		state := roundState(locked[0])
		return state.Round > round && state.Step >= cstypes.RoundStepPrevote
	})
	if grown := size() - before; grown > 20<<10 {
		t.Errorf("its files grew by %d bytes", grown)
	}
}
