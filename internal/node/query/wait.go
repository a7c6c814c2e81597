package query

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/client/transport"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/node/admission"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/store/history"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// newsEvery is how often the node looks for accounts that have news.
	newsEvery = 50 * time.Millisecond
	// checksAtOnce keeps one watcher's slow look-up from holding up the news of others.
	checksAtOnce = 8
)

// Wait seats a device until its statement has news, or advises it at once.
func (s *Service) Wait(ctx context.Context, wait transport.Wait, caller api.Waiter) (_ transport.Advice, err error) {
	defer func() { s.Metrics.CountRequest("wait", err) }()
	if _, err := s.linked(); err != nil {
		return transport.Advice{}, err
	}
	q, release, err := s.takeQuery(ctx, wait.Query)
	if err == nil {
		q, err = watchOf(q)
	}
	if release(); err != nil {
		return transport.Advice{}, err
	}
	pass, err := s.admit(q, len(wait.Query))
	if err != nil {
		return transport.Advice{}, err
	} else if pass.Reader.IsSteward() {
		return transport.Advice{}, protocol.Errorf(protocol.NotAllowed, "only a member's key may wait for news")
	}
	watcher, certified := &admission.Watcher{Pass: pass, Query: q, Caller: caller}, s.Replica.Certified()
	if s.hasNews(ctx, watcher) {
		return transport.Advice{Word: transport.ReadNow}, nil
	}
	// The news of any blocks since then may have gone round before it sat down.
	if s.Gate.Watchers.Seat(watcher, wait.For) && s.Replica.Certified() != certified {
		s.Gate.Watchers.Touch(pass.Reader.Account)
	}
	return transport.Advice{Word: transport.NoSeat}, nil // which is not sent if it has one
}

// watchOf keeps only what a wait needs of its query, so that a seat takes little memory whatever its caller sent.
func watchOf(q *protocol.Query) (*protocol.Query, error) {
	if q.Kind != protocol.QueryUpdate || len(q.Spends) > 0 {
		return nil, protocol.Errorf(protocol.Malformed, "a wait takes an update query with no spends")
	}
	return &protocol.Query{Kind: q.Kind, Account: q.Account, Key: q.Key, Time: q.Time, Newest: true, Since: q.Since, Limit: 1}, nil
}

// hasNews goes through the same screen as a read, so being woken tells a device nothing that it could not read.
// If the look-up fails, the device is woken, since it might otherwise miss some.
func (s *Service) hasNews(ctx context.Context, w *admission.Watcher) bool {
	var view *protocol.View
	if height := s.Replica.Certified(); s.reach(ctx, w.Query, height) == nil {
		_ = w.LookUp(ctx, func() int {
			view, _ = s.view(ctx, w.Query, height, new(desk))
			return 0
		})
	}
	return view == nil || view.Statement != nil && len(view.Statement.Entries) > 0
}

// SpreadNews looks again at the watchers whose accounts have new lines, once those are certified, until ctx ends.
func (s *Service) SpreadNews(ctx context.Context) error {
	var (
		from, to history.Mark
		touched  []protocol.AccountID
		places   = make([]int32, 1<<16) // in touched, by an account's low bits. In a rush most accounts are paid many times in a round.
	)
	touch := func(account protocol.AccountID) {
		if at := &places[uint16(account)]; int(*at) >= len(touched) || touched[*at] != account {
			*at, touched = int32(len(touched)), append(touched, account)
		}
	}
	watchers := s.Gate.Watchers
	for range throttle.Every(ctx, newsEvery) {
		if _, err := s.linked(); err != nil {
			watchers.SendAway()
			continue
		}
		index := s.Replica.Store.Index()
		if from, to = to, index.Mark(); s.Replica.Await(ctx, s.Replica.Certified, to.Height()) != nil || watchers.Seated() == 0 {
			continue
		}
		if touched = touched[:0]; !index.Touched(from, to, touch) {
			touched = watchers.Accounts()
		}
		watchers.Touch(touched...)
		var checks errgroup.Group
		checks.SetLimit(checksAtOnce)
		for _, w := range watchers.Stirred() {
			checks.Go(func() error {
				if s.hasNews(ctx, w) {
					watchers.Tell(w, transport.ReadNow)
				}
				return nil
			})
		}
		_ = checks.Wait() // none fails
	}
	return ctx.Err()
}
