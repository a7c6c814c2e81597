package consensus

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus/comet"
	"ferrowmere.coop/tallyline/internal/peer"
)

const (
	ReportTopic peer.Topic = "order/report"

	// Nothing waits for one peer, so askTimeout can suit the slowest path on which a link opens.
	// A call on a new link takes three round trips.
	askTimeout = 3*peer.MaxTrip + 15*time.Second
	// A call that has had no answer for so long may be lost, or only slow. So another is made beside it.
	callAgainAfter = askTimeout / 3
)

func (r *run) answer(from peer.ID, request []byte) ([]byte, error) {
	if len(request) != 8 {
		return nil, errors.New("not a height")
	}
	if r.clueless.Load() { // Or 2f+1 empty nodes would tell each other that nothing has been decided.
		return nil, errors.New("this node does not know where the chain stands")
	}
	return r.witness.Report(from, int64(binary.BigEndian.Uint64(request)), r.released.Load()).Encode(), nil
}

// A callResult is what came of one call for a report.
type callResult struct {
	data []byte
	took time.Duration
	err  error
}

// call returns the result of its first call to a peer, unless a later one is answered sooner.
func (r *run) call(ctx context.Context, id peer.ID, request []byte) callResult {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	results := make(chan callResult, 1)
	finish := func(result callResult) {
		select {
		case results <- result:
		default:
		}
	}
	for i := range askTimeout / callAgainAfter {
		calls.Go(func() {
			began := time.Now()
			if data, err := r.Mesh.Call(ctx, id, ReportTopic, request); err == nil || i == 0 {
				finish(callResult{data, time.Since(began), err})
			}
		})
		select {
		case result := <-results:
			return result
		case <-time.After(callAgainAfter):
		}
	}
	return <-results
}

// ask returns a peer's report about this chain, or nil, and how long its call took. It ends the run if f+1 peers, and so
// an honest one, no longer hold the block that this node needs next.
func (r *run) ask(ctx context.Context, id peer.ID, from int64) (*comet.Report, time.Duration) {
	result := r.call(ctx, id, binary.BigEndian.AppendUint64(nil, uint64(from)))
	reply, ok := comet.DecodeReport(result.data)
	if result.err != nil || !ok || reply.Epoch < r.Chain.Epoch {
		return nil, 0
	}
	gone := reply.Epoch > r.Chain.Epoch || reply.Oldest > r.oldestNeeded()
	if r.movedOn.count(id, gone) > r.Chain.Faults() {
		r.fail(ErrBehind)
	}
	if reply.Epoch > r.Chain.Epoch {
		return nil, 0
	}
	return &reply, result.took
}

// oldestNeeded is the next block to deliver, or the one before if the engine has yet to start from it.
func (r *run) oldestNeeded() int64 {
	delivered := r.delivered.Load()
	if delivered > r.decided() {
		return delivered
	}
	return delivered + 1
}

// A tally counts the peers whose latest answer was yes.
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

// FetchBlocks implements comet.Host.
func (r *run) FetchBlocks(ctx context.Context, id peer.ID, from int64) [][]byte {
	if reply, _ := r.ask(ctx, id, from); reply != nil {
		return reply.Blocks
	}
	return nil
}
