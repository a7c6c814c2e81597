package catchup

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/store"
)

const (
	// shareBytes is about how much of a span one peer is asked for at a time. A span of under two shares is not shared out.
	shareBytes = 256 << 10
	// sharePatience is how long a span may go without a new share, beyond the round trips that one takes at the least rate.
	sharePatience, shareTrips = 5 * time.Second, shareBytes / (16 << 10)
)

// A sharing fetches a span that is coming slowly from one peer, by asking each peer for different blocks of it. Peers
// whose uplinks are full may each send less than the committee makes, and a second copy of the span would be no quicker.
//
// The slow reply begins with the span's certificate, which says where the span ends. Only the whole can be checked against
// that, so a liar can spoil it. The true span then shows who did, and that peer is given no share again.
type sharing struct {
	peers *Peers
	news  News
	from  Point
	head  atomic.Pointer[spanHead]
	// failed has what was gathered, if that did not make the span.
	failed atomic.Pointer[[]share]
}

// A spanHead is what the beginning of a reply says of it.
type spanHead struct {
	certificate []byte
	bytes       int
}

// A share is some consecutive blocks, on one peer's word.
type share struct {
	first, count uint64
	from         peer.ID
	blocks       [][]byte
}

// watch is a peer.Watcher that keeps the head of the first large reply.
func (s *sharing) watch(reply []byte, _, left int) {
	if s.head.Load() != nil || left < 2*shareBytes {
		return
	}
	var first []byte
	if codec.Reader(reply).Bytes(&first, peer.MaxRequest); len(first) > 0 {
		s.head.CompareAndSwap(nil, &spanHead{slices.Clone(first), len(reply) + left})
	}
}

// fetch returns the span, if the peers give it between them. It tries only once, and not before a reply has begun.
func (s *sharing) fetch(ctx context.Context) (_ *Span, ok bool) {
	head, roster := s.head.Load(), s.news.Roster
	if head == nil || s.failed.Load() != nil {
		return nil, false
	}
	end, _, err := checkSpan(roster, s.from.Outcome, [][]byte{head.certificate})
	if err != nil || end.Certificate.Outcome.Height <= s.from.Height || end.Certificate.Outcome.Height-s.from.Height > store.MaxSpanBlocks {
		return nil, false
	}
	last := end.Certificate.Outcome.Height
	each := min(max((last-s.from.Height)*shareBytes/uint64(head.bytes), 1), mendBlocks)
	var shares []share
	for first := s.from.Height + 1; first <= last; first += each {
		shares = append(shares, share{first: first, count: min(each, last+1-first)})
	}
	if s.gather(ctx, shares) {
		parts := [][]byte{head.certificate}
		for _, share := range shares {
			parts = append(parts, share.blocks...)
		}
		span, bytes, err := checkSpan(roster, s.from.Outcome, parts)
		if err == nil && len(span.Blocks) > 0 && unlessShort(len(span.Blocks), bytes, s.news.isEnd(span.Certificate.Outcome)) == nil {
			return span, true
		}
	}
	s.failed.Store(&shares)
	return nil, false
}

// gather fills in shares, and reports whether it has got them all.
func (s *sharing) gather(ctx context.Context, shares []share) bool {
	ctx, cancel := context.WithCancel(peer.Counting(ctx, &s.peers.spansArrived))
	defer cancel()
	type delivery struct {
		index int
		share
	}
	list, deliveries, idle, asking := new(wishlist), make(chan delivery), make(chan struct{}), 0
	for i := range shares {
		list.wanted = append(list.wanted, i)
	}
	wanted := slices.Clone(shares)
	for _, id := range s.peers.mesh.Peers() {
		if _, spoils := s.peers.spoilers.Load(id); spoils {
			continue
		}
		asking++
		go func() {
			for i, ok := list.next(); ok; i, ok = list.next() {
				got, ok := s.ask(ctx, id, wanted[i])
				if !ok {
					break
				}
				send(ctx, deliveries, delivery{i, got})
			}
			send(ctx, idle, struct{}{})
		}()
	}
	patience := sharePatience + shareTrips*s.peers.honestTrip(s.news.Roster.Committee())
	stalled := time.NewTimer(patience)
	for left, bytes := len(shares), 0; left > 0; {
		select {
		case d := <-deliveries:
			var isNew bool
			if isNew, left = list.strike(d.index); isNew {
				shares[d.index], bytes = d.share, bytes+sizeOf(d.blocks)
				stalled.Reset(patience)
			}
		case <-idle:
			asking--
		case <-stalled.C:
			return false
		case <-ctx.Done():
			return false
		}
		if asking == 0 || bytes > peer.MaxMessage {
			return false
		}
	}
	return true
}

// ask has one peer fill in a share, which takes more than one call if its blocks are large.
func (s *sharing) ask(ctx context.Context, id peer.ID, want share) (_ share, ok bool) {
	for want.from = id; uint64(len(want.blocks)) < want.count; {
		have := uint64(len(want.blocks))
		r := s.peers.ask(ctx, id, TopicBlock, want.first+have, want.count-have)
		if want.blocks = append(want.blocks, r.parts...); len(r.parts) == 0 || uint64(len(want.blocks)) > want.count || sizeOf(want.blocks) > spanBytes {
			return want, false
		}
	}
	return want, true
}

// findSpoilers holds the shares against the true span. A peer whose share differs may be honest, and have blocks that a
// recovery left out, so it is not called a liar.
func (s *sharing) findSpoilers(span *Span) {
	failed := s.failed.Load()
	if failed == nil {
		return
	}
	for _, share := range *failed {
		for i, raw := range share.blocks {
			if at := share.first - s.from.Height - 1 + uint64(i); at < uint64(len(span.Blocks)) && !slices.Equal(raw, span.Blocks[at].Encode()) {
				s.peers.spoilers.Store(share.from, true)
			}
		}
	}
}

func sizeOf(blocks [][]byte) (bytes int) {
	for _, block := range blocks {
		bytes += len(block)
	}
	return bytes
}

func send[T any](ctx context.Context, to chan<- T, value T) {
	select {
	case to <- value:
	case <-ctx.Done():
	}
}
