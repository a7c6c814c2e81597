package consensus

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// heightsInFlight is how far above the highest decided height that 2f peers prove a former self can
// have signed. To sign at h it had decided h-1, so 2f others had voted at h-1 and decided h-2. At
// least f of any 2f peers are among those, and at most f-1 lie while this node counts as a fault.
const heightsInFlight = 2

const askAgainAfter = 100 * time.Millisecond

// What 2f peers showed a starting node.
type showing struct {
	decided  int64     // the highest height proved decided
	lastVote position  // this node's latest vote that any of them holds
	anchor   *decision // the block asked for, if any
	// call is the time within which f+1 of them, and so an honest one, answered.
	call time.Duration
}

// join learns where the node stands before it signs anything, since its disk may be an old
// copy. It leaves the window holding the block at height after or a later one, and returns the
// record that the signer starts from.
func (r *run) join(ctx context.Context, after int64, remembered *lastVote) (lastVote, error) {
	var wanted int64
	if after > r.decided() {
		wanted = after
	}
	shown, err := r.canvass(ctx, wanted)
	if err != nil {
		return lastVote{}, err
	}
	if shown.anchor != nil { // It takes the place of all the blocks in the window.
		if err := r.BeforePruning(); err != nil {
			return lastVote{}, diskFailed(err)
		}
		if err := r.window.save(shown.anchor); err != nil {
			return lastVote{}, diskFailed(err)
		}
	}
	r.proved, r.firstCall = shown.decided, shown.call
	record := lastVote{Node: r.Mesh.Self()}
	if remembered != nil {
		record = *remembered
	}
	forgot := shown.lastVote.compare(record.Last.At) > 0 && shown.lastVote.Height > record.SitOut
	if remembered == nil || forgot {
		record.SitOut = max(record.SitOut, shown.lastVote.Height, max(shown.decided, r.decided())+heightsInFlight)
		r.Log.Warn("this node's disk is empty or old, so it will not vote on blocks in flight", "through_height", record.SitOut)
	}
	return record, nil
}

// canvass asks all peers until 2f have reported, and one has shown the block wanted (0 for none).
func (r *run) canvass(ctx context.Context, wanted int64) (shown showing, err error) {
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()

	type answer struct {
		from int
		took time.Duration
		*report
	}
	answers := make(chan answer)
	for i, id := range r.peers() {
		asking.Go(func() {
			for ; ctx.Err() == nil; sleep(ctx, askAgainAfter) {
				began := time.Now()
				if reply := r.ask(ctx, id, wanted); reply != nil {
					select {
					case answers <- answer{i, time.Since(began), reply}:
					case <-ctx.Done():
					}
				}
			}
		})
	}
	needed := 2 * r.Chain.faults()
	if r.Parts.reckless() {
		needed = 0 // It would sign whatever they showed.
	}
	heard := map[int]time.Duration{}
	for len(heard) < needed || wanted > 0 && shown.anchor == nil {
		select {
		case a := <-answers:
			heard[a.from] = min(a.took, cmp.Or(heard[a.from], a.took))
			r.weigh(a.report, wanted, &shown)
		case <-ctx.Done():
			return shown, context.Cause(ctx)
		}
	}
	if f := r.Chain.faults(); len(heard) > f {
		shown.call = slices.Sorted(maps.Values(heard))[f]
	}
	return shown, nil
}

// weigh adds to shown what a report proves, and ignores the rest.
func (r *run) weigh(reply *report, wanted int64, shown *showing) {
	if commit, err := decodeCommit(reply.Latest); err == nil && commit.Height > shown.decided && verifyCommit(r.genesis, commit) == nil {
		shown.decided = commit.Height
	}
	var vote cmtproto.Vote
	if vote.Unmarshal(reply.YourVote) == nil {
		at := positionOf(r.Chain.Epoch, &vote)
		if id, ok := signerOf(r.genesis, &vote); ok && id == r.Mesh.Self() && at.compare(shown.lastVote) > 0 {
			shown.lastVote = at
		}
	}
	if wanted > 0 && shown.anchor == nil && len(reply.Blocks) > 0 {
		if d, err := decodeDecision(reply.Blocks[0]); err == nil && d.block.Height == wanted && d.verify(r.genesis) == nil {
			shown.anchor = d
		}
	}
}
