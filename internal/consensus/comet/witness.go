package comet

import (
	"errors"
	"sync"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"ferrowmere.coop/tallyline/internal/consensus/blocklog"
	"ferrowmere.coop/tallyline/internal/peer"
)

// A Witness remembers each node's latest vote, so as to show it to a node that has forgotten it. It also makes and
// checks reports.
type Witness struct {
	genesis state.State
	epoch   uint64
	self    peer.ID
	log     *blocklog.Log

	mu     sync.Mutex
	latest map[peer.ID]*cmtproto.Vote
	cameAt map[peer.ID]time.Time // when each of those was noted
}

// ErrOtherChain means that a block log holds the blocks of another chain.
var ErrOtherChain = errors.New("the block log is another chain's")

// NewWitness starts from the votes in a block log, which must be as OpenLog returned it.
func NewWitness(c Chain, self peer.ID, log *blocklog.Log) (*Witness, error) {
	genesis, err := c.genesis()
	if err != nil {
		return nil, err
	}
	w := &Witness{genesis: genesis, epoch: c.Epoch, self: self, log: log, latest: map[peer.ID]*cmtproto.Vote{}, cameAt: map[peer.ID]time.Time{}}
	if last := latestDecision(log); last != nil && last.block.ChainID != genesis.ChainID {
		return nil, ErrOtherChain
	} else if last != nil {
		w.foundCommit(last.commit)
	}
	for _, vote := range votesOf(savedRounds(log)) {
		w.found(vote.ToProto())
	}
	return w, nil
}

// nameOn is the node whose name a vote bears.
func nameOn(genesis state.State, vote *cmtproto.Vote) (peer.ID, bool) {
	nodes := genesis.Validators.Validators
	if vote == nil || vote.ValidatorIndex < 0 || int(vote.ValidatorIndex) >= len(nodes) {
		return peer.ID{}, false
	}
	return peer.ID(nodes[vote.ValidatorIndex].PubKey.Bytes()), true
}

// signerOf is the node that really signed a vote.
func signerOf(genesis state.State, encoded *cmtproto.Vote) (peer.ID, bool) {
	id, ok := nameOn(genesis, encoded)
	if !ok {
		return id, false
	}
	vote, err := types.VoteFromProto(encoded)
	return id, err == nil && vote.ValidateBasic() == nil &&
		vote.Verify(genesis.ChainID, genesis.Validators.Validators[vote.ValidatorIndex].PubKey) == nil
}

// note takes a vote that is verified, or came from the voter itself, who gains nothing by forging it.
func (w *Witness) note(from peer.ID, vote *cmtproto.Vote) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if last := w.latest[from]; last == nil || positionOf(0, vote).Compare(positionOf(0, last)) > 0 {
		w.latest[from], w.cameAt[from] = vote, time.Now()
	}
}

// found notes a vote from the disk.
func (w *Witness) found(vote *cmtproto.Vote) {
	if id, ok := signerOf(w.genesis, vote); ok {
		w.note(id, vote)
	}
}

func (w *Witness) foundCommit(commit *types.Commit) {
	for i := range commit.Signatures {
		w.found(commit.GetVote(int32(i)).ToProto())
	}
}

// against counts the peers that have voted for no block in a turn, or have gone on to a later round. Once they are more than f, it cannot succeed.
func (w *Witness) against(at turn) (peers int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for id, vote := range w.latest {
		if id != w.self && vote.Height == at.height && (vote.Round > at.round || vote.Round == at.round && len(vote.BlockID.Hash) == 0) {
			peers++
		}
	}
	return peers
}

// sinceLatestVote is how long ago the node's latest vote came.
func (w *Witness) sinceLatestVote(id peer.ID) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Since(w.cameAt[id])
}

// LatestVote returns nil if no vote of the node has been seen.
func (w *Witness) LatestVote(id peer.ID) *cmtproto.Vote {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.latest[id]
}
