package comet

import (
	"encoding/binary"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"ferrowmere.coop/tallyline/internal/consensus/blocklog"
	"ferrowmere.coop/tallyline/internal/consensus/signer"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
)

const (
	maxReportBlocks = 64
	maxVoteBytes    = 512
)

// A Report tells a peer where this node stands. The peer's request is the first height that it wants, or 0 for none. It
// believes only what is signed, or what f+1 reports say.
type Report struct {
	Epoch    uint64
	Oldest   int64    // it holds no block below this height, and its archive can prove those; 0 says nothing
	Latest   []byte   // the votes that decided the highest
	YourVote []byte   // the latest that it has seen from the asker
	Blocks   [][]byte // decisions, from the height wanted
}

func (r Report) Encode() []byte {
	head, _ := binary.Append(nil, binary.BigEndian, [2]uint64{r.Epoch, uint64(r.Oldest)})
	return codec.Pack(append([][]byte{head, r.Latest, r.YourVote}, r.Blocks...))
}

// DecodeReport allocates next to nothing, whatever a liar sends.
func DecodeReport(data []byte) (r Report, ok bool) {
	items, err := codec.Unpack(data, 3+maxReportBlocks)
	if err != nil || len(items) < 3 || len(items[0]) != 16 || len(items[2]) > maxVoteBytes {
		return r, false
	}
	r.Epoch, r.Oldest = binary.BigEndian.Uint64(items[0]), int64(binary.BigEndian.Uint64(items[0][8:]))
	r.Latest, r.YourVote, r.Blocks = items[1], items[2], items[3:]
	return r, true
}

// Report is this node's answer to a peer that wants the blocks from a height on. The archive has certificates up to released.
func (w *Witness) Report(to peer.ID, height, released int64) Report {
	// Without a certificate to serve, this node must not send a peer to the archives: other block logs may have the only copy.
	base, _ := w.log.Span()
	reply := Report{Epoch: w.epoch, Oldest: min(base, released)}
	if last := latestDecision(w.log); last != nil {
		reply.Latest = encodeCommit(last.commit)
	}
	if vote := w.LatestVote(to); vote != nil {
		reply.YourVote, _ = vote.Marshal()
	}
	for ; len(reply.Blocks) < maxReportBlocks; height++ {
		d := w.log.At(height)
		if d == nil {
			break
		}
		reply.Blocks = append(reply.Blocks, d.Encode())
	}
	return reply
}

// Findings are what peers' reports have proved to a starting node.
type Findings struct {
	Decided  int64           // the highest height proved decided
	LastVote signer.Position // this node's latest vote that any of them holds
	Start    blocklog.Block  // the block asked for, if any
}

// Check adds to shown what a report proves, and ignores the rest of it. wanted is the height of the block to start
// from, or 0.
func (w *Witness) Check(reply *Report, wanted int64, shown *Findings) {
	if commit, err := decodeCommit(reply.Latest); err == nil {
		if commit.Height > shown.Decided && verifyCommit(w.genesis, commit) == nil {
			shown.Decided = commit.Height
		}
		for i := range commit.Signatures { // The peer may have had this node's vote only at second hand.
			w.checkOwn(commit.GetVote(int32(i)).ToProto(), shown)
		}
	}
	var vote cmtproto.Vote
	if vote.Unmarshal(reply.YourVote) == nil {
		w.checkOwn(&vote, shown)
	}
	if wanted > 0 && shown.Start == nil && len(reply.Blocks) > 0 {
		if d, err := decodeDecision(reply.Blocks[0]); err == nil && d.block.Height == wanted && d.verify(w.genesis) == nil {
			shown.Start = d
		}
	}
}

// checkOwn notes a vote if this node signed it, and no later one has been shown.
func (w *Witness) checkOwn(vote *cmtproto.Vote, shown *Findings) {
	at := positionOf(w.epoch, vote)
	if id, _ := nameOn(w.genesis, vote); id == w.self && at.Compare(shown.LastVote) > 0 {
		if _, signed := signerOf(w.genesis, vote); signed {
			shown.LastVote = at
		}
	}
}
