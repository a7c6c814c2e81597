package consensus

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
)

const (
	reportTopic peer.Topic = "order/report"

	askTimeout      = 15 * time.Second // Nothing waits for one peer, so this can suit the slowest network.
	maxReportBlocks = 64
	maxVoteBytes    = 512
)

// A report tells where an engine stands. The question is the first height wanted, or 0 for none.
// The asker believes only what is signed, or what f+1 peers say.
type report struct {
	Epoch    uint64
	Oldest   int64    // it holds no block below this height, and its archive can prove those; 0 says nothing
	Latest   []byte   // the votes that decided the highest
	YourVote []byte   // the latest that it has seen from the asker
	Blocks   [][]byte // decisions, from the height wanted
}

func (r report) encode() []byte {
	head, _ := binary.Append(nil, binary.BigEndian, [2]uint64{r.Epoch, uint64(r.Oldest)})
	return encodeList(append([][]byte{head, r.Latest, r.YourVote}, r.Blocks...)...)
}

// decodeReport allocates next to nothing, whatever a liar sends.
func decodeReport(data []byte) (r report, ok bool) {
	items, ok := decodeList(data, 3+maxReportBlocks)
	if !ok || len(items) < 3 || len(items[0]) != 16 || len(items[2]) > maxVoteBytes {
		return r, false
	}
	r.Epoch, r.Oldest = binary.BigEndian.Uint64(items[0]), int64(binary.BigEndian.Uint64(items[0][8:]))
	r.Latest, r.YourVote, r.Blocks = items[1], items[2], items[3:]
	return r, true
}

func (r *run) answer(from peer.ID, request []byte) ([]byte, error) {
	if len(request) != 8 {
		return nil, errors.New("not a height")
	}
	// Without a certificate to serve, this node must not send a peer to the archives: other windows may have the only copy.
	base, _ := r.window.span()
	reply := report{Epoch: r.Chain.Epoch, Oldest: min(base, r.released.Load())}
	if last := r.window.latest(); last != nil {
		reply.Latest = encodeCommit(last.commit)
	}
	if vote := r.witness.latestVote(from); vote != nil {
		reply.YourVote, _ = vote.Marshal()
	}
	for height := int64(binary.BigEndian.Uint64(request)); len(reply.Blocks) < maxReportBlocks; height++ {
		d := r.window.at(height)
		if d == nil {
			break
		}
		reply.Blocks = append(reply.Blocks, d.encode())
	}
	return reply.encode(), nil
}

// ask returns a report about this chain, or nil. It ends the run if f+1 peers, and so an honest
// one, have moved on beyond what this node needs next.
func (r *run) ask(ctx context.Context, id peer.ID, from int64) *report {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	data, err := r.Mesh.Call(ctx, id, reportTopic, binary.BigEndian.AppendUint64(nil, uint64(from)))
	reply, ok := decodeReport(data)
	if err != nil || !ok || reply.Epoch < r.Chain.Epoch {
		return nil
	}
	gone := reply.Epoch > r.Chain.Epoch || reply.Oldest > r.oldestNeeded()
	if r.movedOn.count(id, gone) > r.Chain.faults() {
		r.fail(ErrBehind)
	}
	if reply.Epoch > r.Chain.Epoch {
		return nil
	}
	return &reply
}

// oldestNeeded is the next block to deliver, or the one before if the engine has yet to start from it.
func (r *run) oldestNeeded() int64 {
	delivered := r.delivered.Load()
	if delivered > r.decided() {
		return delivered
	}
	return delivered + 1
}

// A tally counts the peers whose latest word was yes.
type tally struct {
	mu  sync.Mutex
	yes map[peer.ID]bool
}

func (t *tally) count(id peer.ID, yes bool) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.yes == nil {
		t.yes = map[peer.ID]bool{}
	}
	if delete(t.yes, id); yes {
		t.yes[id] = true
	}
	return len(t.yes)
}
