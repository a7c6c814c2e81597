package comet

import (
	"encoding/binary"
	"io"
	"reflect"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"ferrowmere.coop/tallyline/internal/consensus/blocklog"
	"ferrowmere.coop/tallyline/internal/consensus/signer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A node that restarts in the middle of a height needs its lock, to stay safe, and the votes that it
// had counted, for peers that are in earlier rounds. CometBFT would get both by replaying a log of
// every message that it was sent, which liars can fill, and which does not always replay to the same
// lock. So the state itself is saved before each signature, and that log is turned off.

// A roundState is what a node knew as it was about to sign.
type roundState struct {
	roundHead
	locked []byte   // the block, or nothing
	votes  [][]byte // those that no earlier roundState of this height has
}

type roundHead struct {
	Signing     signer.Position
	LockedRound int32
}

func (s roundState) encode() []byte {
	head, _ := binary.Append(nil, binary.BigEndian, s.roundHead)
	return codec.Pack(append([][]byte{head, s.locked}, s.votes...))
}

func decodeRoundState(data []byte) (s roundState, ok bool) {
	items, err := codec.Unpack(data, len(data))
	if err != nil || len(items) < 2 {
		return s, false
	}
	_, err = binary.Decode(items[0], binary.BigEndian, &s.roundHead)
	s.locked, s.votes = items[1], items[2:]
	return s, err == nil
}

// savedRounds is what earlier runs saved of the height in flight, oldest first.
func savedRounds(log *blocklog.Log) (states []roundState) {
	for _, data := range log.RoundStates() {
		if s, ok := decodeRoundState(data); ok {
			states = append(states, s)
		}
	}
	return states
}

// votesOf decodes the votes in a height's saved states.
func votesOf(states []roundState) (votes []*types.Vote) {
	for _, s := range states {
		for _, data := range s.votes {
			var encoded cmtproto.Vote
			if encoded.Unmarshal(data) != nil {
				continue
			}
			if vote, err := types.VoteFromProto(&encoded); err == nil {
				votes = append(votes, vote)
			}
		}
	}
	return votes
}

// rounds saves and restores CometBFT's state within a height. Once CometBFT has started, only its
// consensus goroutine uses it.
type rounds struct {
	consensus *cmtconsensus.State
	log       *blocklog.Log
	height    int64
	saved     map[string]bool // the signatures of this height's saved votes
}

// save puts the state in the log, ahead of the record of a signature at a position. own is its previous vote at this
// height, if any, which CometBFT may not have counted yet.
func (r *rounds) save(signing signer.Position, own *types.Vote) error {
	if signing.Round == 0 && signing.Step != signer.Precommit {
		return nil // There is no lock yet, and no earlier round.
	}
	if r.height != signing.Height {
		r.height, r.saved = signing.Height, map[string]bool{}
	}
	cs := r.consensus
	state := roundState{roundHead: roundHead{signing, cs.LockedRound}}
	if cs.LockedBlock != nil {
		state.locked = bytesOf(cs.LockedBlockParts)
	}
	var votes []types.Vote
	if own != nil {
		votes = append(votes, *own)
	}
	for round := range signing.Round + 1 {
		votes = append(append(votes, cs.Votes.Prevotes(round).List()...), cs.Votes.Precommits(round).List()...)
	}
	for _, vote := range votes {
		if !r.saved[string(vote.Signature)] {
			r.saved[string(vote.Signature)] = true
			data, _ := vote.ToProto().Marshal() // It was encoded to be signed.
			state.votes = append(state.votes, data)
		}
	}
	return r.log.AddRound(state.encode())
}

// restore puts CometBFT, which must not have started, back where it was at the node's last
// signature. It returns the votes that CometBFT must be given once it has, since those set its
// timers going, and whether the state is at least as new as the node's last lock.
func (r *rounds) restore(epoch uint64, record signer.Record) (current []*types.Vote, lockKnown bool) {
	cs, last, states := r.consensus, record.Last.At, savedRounds(r.log)
	if last.Epoch != epoch || last.Height != cs.Height {
		return nil, false
	}
	round, step := last.Round, cstypes.RoundStepPrecommit
	if last.Step == signer.Prevote {
		step = cstypes.RoundStepPrevote
	} else if last.Step == signer.Propose {
		round-- // It enters the round again, by the votes that took it there.
	}
	if round < 0 {
		return nil, false
	}
	cs.Round, cs.Step = round, step
	cs.Votes.SetRound(round + 1)
	if round > 0 {
		cs.Validators = cs.Validators.CopyIncrementProposerPriority(round)
	}
	for _, s := range states {
		// A later one was saved for a signature that was never made.
		if s.Signing.Height == last.Height && s.Signing.Compare(last) <= 0 {
			lockKnown = r.relock(s) && s.Signing.Compare(record.Lock.At) >= 0
		}
	}
	r.height, r.saved = last.Height, map[string]bool{}
	for _, vote := range votesOf(states) {
		r.saved[string(vote.Signature)] = true
		// A liar's second vote was saved only if it made a quorum. CometBFT counts such a vote only for
		// a block that some peer says has one, and takes one such claim from each name.
		_ = cs.Votes.SetPeerMaj23(vote.Round, vote.Type, p2p.ID(vote.BlockID.Key()), vote.BlockID)
		if vote.Round >= round {
			current = append(current, vote)
		} else {
			_, _ = cs.Votes.AddVote(vote, "", false) // It reports a second vote as an error, and counts it.
		}
	}
	return current, lockKnown
}

func (r *rounds) relock(s roundState) bool {
	cs := r.consensus
	cs.LockedRound, cs.LockedBlock, cs.LockedBlockParts = -1, nil, nil
	block, err := decodeBlock(s.locked)
	if err == nil {
		cs.LockedRound, cs.LockedBlock, cs.LockedBlockParts = s.LockedRound, block, partsOf(s.locked)
	}
	cs.ValidRound, cs.ValidBlock, cs.ValidBlockParts = cs.LockedRound, cs.LockedBlock, cs.LockedBlockParts
	return err == nil || s.LockedRound < 0
}

// replaceWAL gives CometBFT another write-ahead log. It has no option for that.
func replaceWAL(cs *cmtconsensus.State, wal cmtconsensus.WAL) {
	unexported(cs, "wal").Set(reflect.ValueOf(wal))
}

func unexported(cs *cmtconsensus.State, name string) reflect.Value {
	field := reflect.ValueOf(cs).Elem().FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
}

// noWAL keeps nothing. CometBFT writes each peer's message and each timeout to it before taking its lock
// to act on them, which makes this the one place where the engine can be paused with that lock free.
type noWAL struct {
	beforeInput func()
	stepped     func(at turn, step string) // is called with the lock held
}

func (w noWAL) Write(entry cmtconsensus.WALMessage) error {
	if step, ok := entry.(types.EventDataRoundState); ok {
		w.stepped(turn{step.Height, step.Round}, step.Step)
	} else {
		w.beforeInput()
	}
	return nil
}

func (noWAL) WriteSync(cmtconsensus.WALMessage) error { return nil }
func (noWAL) FlushAndSync() error                     { return nil }
func (noWAL) Start() error                            { return nil }
func (noWAL) Stop() error                             { return nil }
func (noWAL) Wait()                                   {}

func (noWAL) SearchForEndHeight(int64, *cmtconsensus.WALSearchOptions) (io.ReadCloser, bool, error) {
	return nil, false, nil
}
