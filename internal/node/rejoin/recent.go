package rejoin

import (
	"context"
	"time"

	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
)

// excerptPause is the longest wait before peers that have given no excerpt are asked again. Those of an earlier release never will.
const excerptPause = 10 * time.Second

// HasRecentHistory reports whether the node's index goes back a grant's lifetime, and so serves the whole sync of any
// device whose grant has not expired.
func (r *Rejoiner) HasRecentHistory() bool {
	after := r.Replica.Store.Index().After()
	return after == 0 || after < r.Replica.Tip().Time.Add(-r.Members.Roster().Committee().GrantLifetime)
}

// FetchRecentHistory takes the index that stands in for the whole one back that far, newest first. It is for a node
// that has loaded its ledger, and returns nil once the whole index has been built.
func (r *Rejoiner) FetchRecentHistory(ctx context.Context, hasVoted func() bool) error {
	s := r.Replica.Store
	defer r.excerpting.Store(false)
	r.hurried.CompareAndSwap(nil, new(time.Now()))
	for pause, worked := time.Duration(0), time.Duration(0); s.Reindexing(); {
		if err := throttle.Sleep(ctx, pause); err != nil {
			return err
		} else if r.HasRecentHistory() { // The stewards may yet make grants last longer.
			pause = excerptPause
			continue
		}
		r.excerpting.Store(pause == 0)
		pace, err := r.awaitSpareLine(ctx, hasVoted, worked)
		if err != nil {
			return err
		}
		step := time.Now()
		postings, err := r.fetchExcerpt(ctx, pace)
		if worked = time.Since(step); err != nil {
			if r.excerpting.Swap(false) && ctx.Err() == nil {
				r.Log.Warn("cannot fetch more recent history yet", "reason", err)
			}
			pause = min(max(2*pause, retryEvery), excerptPause)
		} else if err := s.Prepend(postings); err != nil {
			return err
		} else if pause = 0; r.HasRecentHistory() {
			r.excerpting.Store(false)
			r.Log.Info("the node has the history that syncs need")
		}
	}
	return nil
}

func (r *Rejoiner) fetchExcerpt(ctx context.Context, pace int64) ([]byte, error) {
	s, roster := r.Replica.Store, r.Members.Roster()
	height, upTo := s.Index().Wanted()
	outcome, err := s.HashAt(ctx, roster.Ledger, height)
	if err != nil {
		return nil, err
	}
	return r.Peers.Excerpt(ctx, roster.Committee(), catchup.Point{Height: height, Outcome: outcome}, upTo, pace)
}
