package rejoin

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/confirm"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
)

const (
	// A ledger that has not loaded within quickLoad is large. Its node fetches up to earlySpans meanwhile, which fill
	// the narrowest line for twelve seconds.
	quickLoad  = 250 * time.Millisecond
	earlySpans = 5
)

// A stream is certified blocks on their way from the peers. They touch neither the ledger nor the disk until they are replayed.
type stream struct {
	news  catchup.News
	from  catchup.Point
	spans chan *catchup.Span
	err   error // set before spans is closed
	stop  context.CancelFunc
}

// openStream fetches what follows a point, and keeps up to so many spans waiting.
func (r *Rejoiner) openStream(ctx context.Context, news catchup.News, from catchup.Point, waiting int) *stream {
	s := &stream{news: news, from: from, spans: make(chan *catchup.Span, waiting-1)}
	ctx, s.stop = context.WithCancel(ctx)
	go func() {
		defer close(s.spans)
		s.err = r.Peers.Fetch(ctx, news, from, func(span *catchup.Span) {
			if ctx.Err() != nil { // The one before may have been dropped.
				return
			}
			select {
			case s.spans <- span:
			case <-ctx.Done():
			}
		})
	}()
	return s
}

// fetchEarly opens a stream from the archive's end while the ledger loads, since the committee goes on meanwhile.
// Call the result once the ledger has loaded.
func (r *Rejoiner) fetchEarly(ctx context.Context) (loaded func()) {
	loading, stop := context.WithCancel(ctx)
	var opening sync.WaitGroup
	opening.Go(func() {
		s := r.Replica.Store
		heights, _ := s.Checkpoints() // With none, the node needs its line for a snapshot.
		if len(heights) == 0 || !r.Members.Seated() || throttle.Sleep(loading, quickLoad) != nil {
			return
		}
		// It follows no handover yet, since that is for a node that can first reconsider it.
		news, end := r.Peers.Listen(loading, r.Members.Roster(), func(news catchup.News) bool { return news.Enough }), s.Height()
		if hash, err := s.HashAt(loading, news.Roster.Ledger, end); err == nil && news.Enough && news.Height() > end {
			r.early = r.openStream(ctx, news, catchup.Point{Height: end, Outcome: hash}, earlySpans)
		}
	})
	return func() { stop(); opening.Wait() }
}

// replayUpTo replays as much as the peers will serve of what the news promises. It
// fetches one span while it replays the last.
func (r *Rejoiner) replayUpTo(ctx context.Context, news catchup.News) (err error) {
	early, start := r.early, time.Now()
	if r.early = nil; early != nil {
		defer early.stop()
	}
	if err := r.Members.Certify(news.Certificate); err != nil || r.tip().Height >= news.Height() {
		return err
	}
	r.Log.Info("catching up", "height", r.tip().Height, "committee", news.Height())
	if early != nil && early.from == r.tip() && early.news.Roster.Epoch() == news.Roster.Epoch() { // A recovery may have left its blocks out.
		err = r.replayStream(ctx, early)
	}
	if err == nil && r.tip().Height < news.Height() {
		err = r.replayStream(ctx, r.openStream(ctx, news, r.tip(), 1))
	}
	_, syncErr := r.Replica.Store.Sync()
	if height := r.tip().Height; err == nil && height >= news.Height() {
		r.Log.Info("caught up", "height", height, "took", time.Since(start))
	} else {
		r.Log.Info("stopped fetching blocks", "height", height, "committee", news.Height(), "reason", cmp.Or(err, catchup.ErrNoneHas))
	}
	if err != nil && ctx.Err() == nil {
		return err
	}
	return cmp.Or(syncErr, r.archiveHandovers(), err)
}

func (r *Rejoiner) tip() catchup.Point {
	tip := r.Replica.Tip()
	return catchup.Point{Height: tip.Height, Outcome: tip.Outcome}
}

// replayStream replays all that a stream brings. It is no error if the peers stop serving.
func (r *Rejoiner) replayStream(ctx context.Context, s *stream) error {
	defer s.stop()
	defer context.AfterFunc(ctx, s.stop)()
	for span := range s.spans {
		r.noteHurry()
		if err := r.Replay(ctx, span); err != nil {
			return err
		}
	}
	if errors.Is(s.err, catchup.ErrOffChain) {
		return &confirm.DivergedError{Height: s.from.Height}
	}
	return ctx.Err()
}
