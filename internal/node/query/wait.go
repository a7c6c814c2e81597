package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/admission"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/store/history"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// lobbyEvery is how often the lobby hears how the node stands, and which accounts have news.
	lobbyEvery = 50 * time.Millisecond
	// checksAtOnce keeps one guest's slow look-up from holding up the news of others.
	checksAtOnce = 8
	// A rush has only paused if its pace has risen to lullPace within longestLull. A great rush takes longer than that to fade.
	lullPace, longestLull = 0.6, 3 * time.Second
)

// Wait seats a device in the lobby, or advises it at once.
func (s *Service) Wait(ctx context.Context, wait client.Wait, caller api.Waiter) (_ client.Advice, err error) {
	defer func() { s.Metrics.CountRequest("wait", err) }()
	if _, err := s.Serving(); err != nil {
		return client.Advice{}, err
	}
	var q *protocol.Query
	gone := s.Gate.Check(ctx, throttle.Ordinary, func() {
		if q, err = s.verifyQuery(wait.Query); err == nil {
			q, err = watchOf(q, wait.Until)
		}
	})
	if gone != nil || err != nil {
		return client.Advice{}, cmp.Or(gone, err)
	}
	pass, err := s.admit(q, len(wait.Query))
	if err != nil {
		return client.Advice{}, err
	} else if pass.Reader.IsSteward() {
		return client.Advice{}, protocol.Errorf(protocol.NotAllowed, "only a member's key may wait to read")
	}
	wait.Query = nil
	guest := &admission.Guest{Pass: pass, Query: q, Wait: wait, Caller: caller}
	certified := s.Replica.Certified()
	advice := s.Gate.Lobby.Enter(guest, s.isRipe(ctx, guest, true))
	if s.Replica.Certified() != certified { // The news of those blocks may have gone round before it sat down.
		s.Gate.Lobby.Touch(pass.Reader.Account)
	}
	return advice, nil
}

// watchOf keeps only what a wait needs of its query, so that a seat takes little memory whatever its caller sent.
func watchOf(q *protocol.Query, until client.Until) (*protocol.Query, error) {
	if q.Kind != protocol.QueryUpdate || len(q.Spends) > client.MaxWatched {
		return nil, protocol.Errorf(protocol.Malformed, "a wait takes an update query with at most %d spends", client.MaxWatched)
	}
	watch := &protocol.Query{Kind: q.Kind, Account: q.Account, Key: q.Key, Time: q.Time}
	switch until {
	case client.UntilCalm:
		watch.Device, watch.Spends = q.Device, q.Spends
	case client.UntilNews:
		watch.Newest, watch.Since, watch.Limit = true, q.Since, 1
	}
	return watch, nil
}

// isRipe looks up what a guest watches. It goes through the same screen as a read, so being woken tells a device nothing that it could not read.
// If the look-up fails, a guest that waits for news is woken, since it might otherwise miss some. The rest can wait for their next call.
func (s *Service) isRipe(ctx context.Context, g *admission.Guest, beginning bool) bool {
	q := g.Query
	if q.Limit == 0 && (!beginning || q.Device == 0) && !s.allConfirmed(q.Spends) {
		return false
	}
	var view *protocol.View
	if height := s.Replica.Certified(); s.reach(ctx, q, height) == nil {
		_ = g.LookUp(ctx, func() int {
			view, _ = s.view(ctx, q, height, new(desk))
			return 0
		})
	}
	if view == nil {
		return g.Wait.Until == client.UntilNews
	}
	return g.Wait.Ripe(q, view, beginning)
}

// allConfirmed reports whether there are some spends, and the ledger has them all. It costs far less than a look-up.
func (s *Service) allConfirmed(spends []protocol.SpendID) (all bool) {
	if len(spends) > 0 {
		s.Replica.Look(func(l *ledger.Ledger) { all = !slices.ContainsFunc(spends, l.Awaits) })
	}
	return all
}

// KeepLobby tells the lobby how the node stands, and of news for its guests, until ctx ends. A rush ends only
// in a block, and devices that wait make none. So when the rush is due to end, KeepLobby calls makeBlock.
func (s *Service) KeepLobby(ctx context.Context, makeBlock func()) error {
	var (
		height  uint64
		reached time.Time
		overdue bool
		rush    rushWatch
		notice  protocol.Notice
		news    errgroup.Group
	)
	news.Go(func() error { return s.spreadNews(ctx) })
	board, plainBoard, lobby := s.openNoticeBoard(TopicNotice, 3), s.openNoticeBoard(TopicPlainNotice, 2), s.Gate.Lobby
	for range throttle.Every(ctx, lobbyEvery) {
		s.Replica.Look(func(l *ledger.Ledger) {
			if l.Height() != height {
				height, reached = l.Height(), time.Now()
				rush.see(height, l.Pace())
			}
			quiet := protocol.PeriodOf(time.Since(reached))
			overdue, notice.Time, notice.Stopped = l.Rush() && !l.RushLasts(quiet), l.Time().Add(quiet), l.LastStop()
		})
		outlook := admission.Outlook{Crowded: s.Gate.Crowded(), Laden: s.Gate.Laden(), Idle: s.Gate.Idle(), Rush: rush.lasts(s.Replica.Certified())}
		notice.Full, notice.Laden = outlook.Rush && lobby.Full(), outlook.Laden
		// Being laden is not enough to give notice. A liar could then keep payees waiting long after a rush.
		if notice.Busy = outlook.Crowded || lobby.Busy(); notice.Busy || outlook.Rush {
			outlook.Notices, outlook.PlainNotices = board.post(notice), plainBoard.post(notice.Plain())
		}
		if lobby.Note(outlook); overdue && lobby.Seated() > 0 {
			makeBlock()
		}
	}
	return news.Wait()
}

// A rushWatch decides when a rush is over for those who wait. Near its threshold the ledger's
// flag comes and goes, and each lull would have the whole lobby hand in its receipts.
type rushWatch struct {
	pace     float64
	calmFrom uint64    // the first height that it saw after the last rush
	rose     time.Time // when the pace last rose, in a rush or in a lull
}

func (w *rushWatch) see(height uint64, pace float64) {
	if w.pace >= 1 {
		w.calmFrom = height
	}
	if pace > w.pace && (pace >= 1 || pace >= lullPace && time.Since(w.rose) < longestLull) {
		w.rose = time.Now()
	}
	w.pace = pace
}

// lasts reports whether the rush goes on. A device that is woken reads as of a certified height, so the end must be certified.
func (w *rushWatch) lasts(certified uint64) bool {
	return w.pace >= 1 || certified < w.calmFrom || time.Since(w.rose) < longestLull
}

// spreadNews looks again at the guests whose accounts have new lines, once those are certified.
func (s *Service) spreadNews(ctx context.Context) error {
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
	lobby := s.Gate.Lobby
	for range throttle.Every(ctx, lobbyEvery) {
		if _, err := s.Serving(); err != nil {
			lobby.EndNews()
			continue
		}
		index := s.Replica.Store.Index()
		if from, to = to, index.Mark(); s.Replica.Await(ctx, s.Replica.Certified, to.Height()) != nil || !lobby.Watches() {
			continue
		}
		if touched = touched[:0]; !index.Touched(from, to, touch) {
			touched = lobby.Accounts()
		}
		lobby.Touch(touched...)
		var checks errgroup.Group
		checks.SetLimit(checksAtOnce)
		for _, guest := range lobby.Stirred() {
			checks.Go(func() error {
				if s.isRipe(ctx, guest, false) {
					lobby.Ripen(guest)
				}
				return nil
			})
		}
		_ = checks.Wait() // none fails
	}
	return ctx.Err()
}
