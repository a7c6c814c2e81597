package catchup

import (
	"context"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// leadTrips is how many round trips before the end of one span the next is asked for. One is for the call, and one for
// the peer to read its archive and come up to speed.
const leadTrips = 2

// A relay fetches spans one after another, and leaves the line no time to fall idle in between. A reply begins with
// the certificate of its last block, so it tells where the next span starts long before it has all come.
type relay struct {
	peers *Peers
	news  News
	early *leg // nil unless a span has been asked for ahead of need
}

// A leg is the fetch of one span.
type leg struct {
	from   Point
	cancel context.CancelFunc
	ending chan []byte // has the first part of a full reply that has almost come
	done   chan struct{}
	span   *Span
	err    error
}

// next is Peers.fetchSpan, for a caller who is likely to want the following span too.
func (r *relay) next(ctx context.Context, from Point) (*Span, error) {
	if r.early == nil || r.early.from != from { // Another reply has won than the one that was ending first.
		r.drop()
		r.early = r.begin(ctx, from)
	}
	current, roster := r.early, r.news.Roster
	defer current.cancel()
	r.early = nil
	select {
	case first := <-current.ending:
		if end, _, err := checkSpan(roster, from.Outcome, [][]byte{first}); err == nil {
			r.early = r.begin(ctx, pointOf(roster.Ledger, end.Certificate))
		}
		<-current.done
	case <-current.done:
	}
	return current.span, current.err
}

func (r *relay) drop() {
	if r.early != nil {
		r.early.cancel()
	}
}

func (r *relay) begin(ctx context.Context, from Point) *leg {
	l := &leg{from: from, ending: make(chan []byte, 1), done: make(chan struct{})}
	trip, line := r.peers.honestTrip(r.news.Roster.Committee()), max(r.peers.line.Load(), narrowestLine)
	lead := min(int(leadTrips*trip.Seconds()*float64(line)), spanBytes/2)
	ctx, l.cancel = context.WithCancel(peer.Watching(ctx, func(reply []byte, arrived, left int) {
		if left > lead || left+arrived <= lead || len(reply)+left < spanBytes/2 {
			return
		}
		var first []byte
		codec.Reader(reply).Bytes(&first, peer.MaxRequest)
		select {
		case l.ending <- first:
		default:
		}
	}))
	go func() {
		defer close(l.done)
		l.span, l.err = r.peers.fetchSpan(ctx, r.news, from)
	}()
	return l
}
