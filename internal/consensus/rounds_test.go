package consensus

import (
	"bytes"
	"crypto/ed25519"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"ferrowmere.coop/tallyline/internal/peer"
)

func (n *node) roundState() *cstypes.RoundState {
	n.await("its engine runs", func() bool { return n.engine.voter.Load() != nil })
	return n.engine.voter.Load().consensus.GetRoundState()
}

// A ventriloquist is a liar that runs no engine, and says to its listeners what a test has it say.
type ventriloquist struct {
	*node
	listeners []*node
	links     []*peer.Link
}

func (v *ventriloquist) say(envelopes ...[]byte) {
	for i, to := range v.listeners {
		if len(v.links) == i {
			v.links = append(v.links, v.openSession(to, func() {}))
		} else if v.links[i].Err() != nil {
			v.links[i] = v.openSession(to, func() {})
		}
		v.links[i].Send(encodeList(envelopes...))
	}
}

func (v *ventriloquist) vote(kind cmtproto.SignedMsgType, height int64, round int32, block types.BlockID) []byte {
	genesis, _ := v.chain.genesis()
	vote := &cmtproto.Vote{
		Type: kind, Height: height, Round: round, BlockID: block.ToProto(),
		Timestamp: v.chain.Start.UTC(), ValidatorAddress: cometAddress(v.config.Key),
	}
	vote.ValidatorIndex, _ = genesis.Validators.GetByAddress(vote.ValidatorAddress)
	vote.Signature = ed25519.Sign(v.config.Key, types.VoteSignBytes(v.chain.name(), vote))
	return encodeEnvelope(consensus.VoteChannel, &cmtcons.Vote{Vote: vote})
}

// lock wastes a height's first rounds, and then has both listeners lock on a block and wait for a
// third precommit. The vote that makes their quorum is the liar's second in that round.
func (v *ventriloquist) lock() (locked *types.Block) {
	v.await("both are locked", func() bool {
		a, b := v.listeners[0].roundState(), v.listeners[1].roundState()
		height, round, none := a.Height, min(a.Round, b.Round), types.BlockID{}
		if a.Round == b.Round && a.LockedRound == round && b.LockedRound == round {
			locked = a.LockedBlock
			return true
		}
		if a.Round != b.Round || min(a.Step, b.Step) >= cstypes.RoundStepPrecommit {
			v.say(v.vote(cmtproto.PrevoteType, height, round+1, none), v.vote(cmtproto.PrecommitType, height, round, none))
		}
		v.say(v.vote(cmtproto.PrevoteType, height, round, none))
		if own := b.Votes.Prevotes(round).GetByAddress(cometAddress(v.listeners[1].config.Key)); own != nil && round >= 2 {
			claim := &cmtcons.VoteSetMaj23{Height: height, Round: round, Type: cmtproto.PrevoteType, BlockID: own.BlockID.ToProto()}
			v.say(encodeEnvelope(consensus.StateChannel, claim), v.vote(cmtproto.PrevoteType, height, round, own.BlockID))
		}
		time.Sleep(20 * time.Millisecond)
		return false
	})
	return locked
}

// lockedCommittee has two nodes locked in a late round, one that has missed all of it, and a liar.
func lockedCommittee(t *testing.T) (locked []*node, away *node, liar *ventriloquist, block *types.Block) {
	c := newCommittee(t, 4)
	locked, away, liar = c.nodes[:2], c.nodes[2], &ventriloquist{node: c.nodes[3], listeners: c.nodes[:2]}
	liar.lies = true
	start(c.nodes[:3]...)
	last := order(c.nodes[:3]...).Height
	stop(away)
	c.await("they are at one height", func() bool {
		height := locked[0].roundState().Height
		return height > int64(last) && height == locked[1].roundState().Height
	})
	locked[0].engine.Submit([]byte("in flight"))
	return locked, away, liar, liar.lock()
}

func TestNodesThatRestartInALateRoundKeepTheirLockAndGoOn(t *testing.T) {
	locked, away, _, block := lockedCommittee(t)
	stop(locked...)
	start(append(slices.Clone(locked), away)...)
	for _, n := range locked {
		if state := n.roundState(); state.Height == block.Height && state.LockedRound < 0 {
			t.Errorf("a node came back in round %d with no lock", state.Round)
		}
	}
	order(locked[0], locked[1], away)
	if decided := away.engine.voter.Load().window.at(block.Height); !bytes.Equal(decided.block.Hash(), block.Hash()) {
		t.Error("they decided another block than the one that they were locked on")
	}
}

func TestANodeWhoseDiskLostItsLockSignsNothingMoreAtThatHeight(t *testing.T) {
	loseLock(t, func(path string, _ *types.Block) error { return os.Remove(path) })
}

// The earlier states of the height survive, and must not pass for the last.
func TestANodeWhoseLockIsDamagedSignsNothingMoreAtThatHeight(t *testing.T) {
	loseLock(t, func(path string, locked *types.Block) error {
		data, err := os.ReadFile(path)
		must(t, err)
		flipped := bytes.Clone(locked.LastCommitHash)
		flipped[0] ^= 1
		return os.WriteFile(path, bytes.ReplaceAll(data, locked.LastCommitHash, flipped), 0o600)
	})
}

func loseLock(t *testing.T, damage func(path string, locked *types.Block) error) {
	locked, away, liar, block := lockedCommittee(t)
	stop(locked...)
	damaged := locked[0]
	before, _ := readLastVote(damaged.fs, damaged.config.Dir)
	files, _ := filepath.Glob(filepath.Join(damaged.config.Dir, "*.chain/*.log"))
	for _, path := range files {
		must(t, damage(path, block))
	}
	start(locked[0], locked[1], away)
	liar.listeners = append(slices.Clone(locked), away)
	liar.await("it has been through later rounds", func() bool {
		round := locked[1].roundState().Round
		for _, kind := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
			liar.say(liar.vote(kind, block.Height, round, types.BlockID{}))
		}
		time.Sleep(20 * time.Millisecond)
		state := damaged.roundState()
		return state.Height > block.Height || state.Round > before.Last.At.Round+1
	})
	if after, _ := readLastVote(damaged.fs, damaged.config.Dir); after.Last != before.Last {
		t.Errorf("it went on from %+v to %+v", before.Last.At, after.Last.At)
	}
}

func TestALiarsGossipIsNotWrittenToDisk(t *testing.T) {
	locked, _, liar, block := lockedCommittee(t)
	size := func() (total int64) {
		filepath.WalkDir(locked[0].config.Dir, func(_ string, entry fs.DirEntry, _ error) error {
			if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
			return nil
		})
		return total
	}
	before, round := size(), locked[0].roundState().Round
	for i := range int32(1000) {
		liar.say(liar.vote(cmtproto.PrevoteType, block.Height+1, i, types.BlockID{}))
	}
	liar.await("it has heard all that, and voted again", func() bool {
		liar.say(liar.vote(cmtproto.PrecommitType, block.Height, round, types.BlockID{}))
		time.Sleep(20 * time.Millisecond)
		state := locked[0].roundState()
		return state.Round > round && state.Step >= cstypes.RoundStepPrevote
	})
	if grown := size() - before; grown > 20<<10 {
		t.Errorf("its files grew by %d bytes", grown)
	}
}
