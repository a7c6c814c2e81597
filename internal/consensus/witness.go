package consensus

import (
	"sync"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"ferrowmere.coop/tallyline/internal/peer"
)

// The witness remembers each node's latest vote, to show to one that may have forgotten it.
type witness struct {
	genesis state.State

	mu     sync.Mutex
	latest map[peer.ID]*cmtproto.Vote
}

func newWitness(genesis state.State) *witness {
	return &witness{genesis: genesis, latest: map[peer.ID]*cmtproto.Vote{}}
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
func (w *witness) note(from peer.ID, vote *cmtproto.Vote) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if last := w.latest[from]; last == nil || positionOf(0, vote).compare(positionOf(0, last)) > 0 {
		w.latest[from] = vote
	}
}

// found notes a vote from the disk.
func (w *witness) found(vote *cmtproto.Vote) {
	if id, ok := signerOf(w.genesis, vote); ok {
		w.note(id, vote)
	}
}

func (w *witness) foundCommit(commit *types.Commit) {
	for i := range commit.Signatures {
		w.found(commit.GetVote(int32(i)).ToProto())
	}
}

func (w *witness) latestVote(id peer.ID) *cmtproto.Vote {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.latest[id]
}
