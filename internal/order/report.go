package order

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
)

const (
	reportTopic peer.Topic = "order/report"

	askTimeout      = 3 * time.Second
	maxReportBlocks = 64
	maxReportBytes  = 1 << 20 // of blocks, beyond the first
)

// A question asks a peer where its engine stands.
type question struct {
	From int64 // the first block wanted
}

// A report answers a question. The asker believes only what is signed, or what f+1 peers say.
type report struct {
	Epoch    uint64
	Oldest   int64    // the lowest height that it holds; 0 for none
	Latest   []byte   // the votes that decided the highest
	YourVote []byte   // the latest that it has seen from the asker
	Blocks   [][]byte // decisions, from the height wanted
}

// answer runs from the moment that the disk is read: after a restart of all nodes, each waits for the others' reports.
func (r *run) answer(_ context.Context, from peer.ID, request []byte) ([]byte, error) {
	var q question
	if err := json.Unmarshal(request, &q); err != nil {
		return nil, err
	}
	r.window.answering.RLock()
	defer r.window.answering.RUnlock()
	if r.window.closed {
		return nil, errors.New("the engine has stopped")
	}
	reply := report{Epoch: r.Chain.Epoch, Oldest: r.window.Base()}
	if commit := r.window.LoadSeenCommit(r.window.Height()); commit != nil {
		reply.Latest = encodeCommit(commit)
	}
	if vote := r.witness.latestVote(from); vote != nil {
		reply.YourVote, _ = vote.Marshal()
	}
	for size := 0; size < maxReportBytes && len(reply.Blocks) < maxReportBlocks; {
		block := r.window.encoded(q.From + int64(len(reply.Blocks)))
		if block == nil {
			break
		}
		reply.Blocks, size = append(reply.Blocks, block), size+len(block)
	}
	return json.Marshal(reply)
}

// ask returns a report about this chain, or nil. It ends the run if f+1 peers, and so an honest
// one, have moved on beyond the height wanted.
func (r *run) ask(ctx context.Context, id peer.ID, from int64) *report {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	request, _ := json.Marshal(question{From: from})
	var reply report
	data, err := r.Mesh.Call(ctx, id, reportTopic, request)
	if err != nil || json.Unmarshal(data, &reply) != nil || reply.Epoch < r.Chain.Epoch {
		return nil
	}
	gone := reply.Epoch > r.Chain.Epoch || reply.Oldest > from && from > 0
	if r.movedOn.count(id, gone) > r.Chain.faults() {
		r.fail(ErrBehind)
	}
	if reply.Epoch > r.Chain.Epoch {
		return nil
	}
	return &reply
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
