package catchup

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// hedgeAfter is how long a peer has before the next is asked as well, beyond the round trips of a call on a new link.
	hedgeAfter, callTrips = 500 * time.Millisecond, 3
	// warmingTrips is about how many round trips it takes a peer's uplink to come up to speed.
	warmingTrips = 16
	// A peer whose reply is arriving at leastRate, in bytes a second, gets more time. A second reply would only share the
	// line.
	leastRate = 2 << 20
	// fetchTimeout is the longest wait in which nothing arrives. The replies of all the peers may share one thin line, so it
	// is renewed while they arrive at slowestRate between them. A liar's reply ends at peer.MaxMessage, like any other.
	fetchTimeout = 2 * time.Minute
	slowestRate  = 8 << 10
	// patience is how long f silent peers are waited for once the others have answered. It doubles each time that it runs
	// out, since the one honest peer that can answer may be slow. It halves whenever a stretch with no certificate has
	// been fetched, or silent liars would double the wait at each such stretch.
	patience = time.Second
)

// ErrNoneHas means that no peer has shown what was asked for.
var ErrNoneHas = errors.New("no peer has what this node needs")

// errShort marks a true reply that brings much less than it could have. It is taken only if no
// other comes, or a liar would win every race by sending one block.
var errShort = errors.New("the reply is short")

// unlessShort judges a reply of true blocks, which may be all that was wanted.
func unlessShort(blocks, bytes int, all bool) error {
	if all || bytes >= spanBytes/4 || blocks >= store.MaxSpanBlocks/4 {
		return nil
	}
	return errShort
}

// A request is for something large that proves itself, so one peer's reply is enough.
type request[T any] struct {
	topic peer.Topic
	args  []uint64
	// sources and goodRate, if set, take the place of the usual peers and of leastRate.
	sources  []peer.ID
	goodRate int64
	// arrived, if set, counts the bytes of this request and of others that share the line with it.
	arrived *atomic.Int64
	// together, if set, gets the thing from all the peers at once. It is tried before another is asked for a copy of a slow reply.
	together func(context.Context) (value T, ok bool)
	// check verifies a reply, and says how many useful bytes it held.
	check func(parts [][]byte) (value T, bytes int, err error)
}

type attempt[T any] struct {
	from  peer.ID
	value T
	bytes int
	err   error
}

// A race is what has come of asking peers for one thing.
type race[T any] struct {
	committee *protocol.Committee
	waiting   []peer.ID
	lacking   int
	offChain  []peer.ID
	best      attempt[T] // the longest of the short replies, or else ErrNoneHas
}

// hedged asks the fastest peer, and the next if that one is slow, lacks it or lies.
func hedged[T any](ctx context.Context, p *Peers, committee *protocol.Committee, r request[T]) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if r.sources == nil {
		r.sources = p.sources()
	}
	trip := p.honestTrip(committee)
	unasked := p.speed.fastestFirst(r.sources, trip)
	attempts, arrived := make(chan attempt[T], len(unasked)), cmp.Or(r.arrived, new(atomic.Int64))
	race := race[T]{committee: committee, best: attempt[T]{err: ErrNoneHas}}
	for len(race.waiting)+len(unasked) > 0 {
		wait, last := fetchTimeout, len(unasked) == 0
		if !last {
			go func(id peer.ID) { attempts <- r.try(ctx, p, id, arrived) }(unasked[0])
			unasked, race.waiting, wait = unasked[1:], append(race.waiting, unasked[0]), hedgeAfter+callTrips*trip
		} else if race.mayGiveUp() {
			wait = min(patience<<min(p.givenUp.Load(), 7), fetchTimeout)
		}
		a, ok := await(attempts, wait, arrived, cmp.Or(r.goodRate, leastRate))
		if !ok && last {
			p.givenUp.Add(1)
			break
		} else if ok && race.isDecidedBy(a) {
			race.best = a
			break
		} else if !ok && r.together != nil && len(unasked) > 0 && race.isDecidedBeside(ctx, r.together, attempts) {
			break
		}
	}
	if race.best.err == nil {
		for _, id := range race.offChain {
			p.lies(id) // Only now is it known that the fault was not this node's.
		}
	}
	return race.best.value, race.best.err
}

// honestTrip is a round trip that is no longer than some honest node's.
func (p *Peers) honestTrip(committee *protocol.Committee) time.Duration {
	var trips []time.Duration
	for _, node := range committee.Nodes {
		trips = append(trips, p.mesh.RoundTrip(peer.ID(node.Key)))
	}
	slices.Sort(trips)
	return trips[len(trips)-1-committee.F()]
}

// await waits for an attempt to end. Bytes that arrive meanwhile extend the wait, by a second for each goodRate,
// or for each slowestRate if it is the longest wait.
func await[T any](attempts <-chan attempt[T], wait time.Duration, arrived *atomic.Int64, goodRate int64) (attempt[T], bool) {
	rate := time.Duration(goodRate)
	if wait == fetchTimeout {
		rate = slowestRate
	}
	for wait > 0 {
		before := arrived.Load()
		select {
		case a := <-attempts:
			return a, true
		case <-time.After(wait):
		}
		wait = min(time.Duration(arrived.Load()-before)*time.Second/rate, fetchTimeout)
	}
	return attempt[T]{}, false
}

func (r *race[T]) seated(id peer.ID) bool { return r.committee.Index(protocol.PublicKey(id)) >= 0 }

func (r *race[T]) isDecidedBy(a attempt[T]) bool {
	r.waiting = slices.DeleteFunc(r.waiting, func(id peer.ID) bool { return id == a.from })
	switch {
	case a.err == nil:
		return true
	case errors.Is(a.err, ErrOffChain) && r.seated(a.from):
		r.offChain = append(r.offChain, a.from)
		return len(r.offChain) > r.committee.F()
	case a.err == errShort && a.bytes > r.best.bytes:
		r.best = attempt[T]{value: a.value, bytes: a.bytes}
	}
	r.lacking++
	return false
}

// isDecidedBeside has the attempts that are under way race against another way to get the thing, until that has ended.
func (r *race[T]) isDecidedBeside(ctx context.Context, other func(context.Context) (T, bool), attempts <-chan attempt[T]) bool {
	got := make(chan T, 1)
	go func() {
		if value, ok := other(ctx); ok {
			got <- value
		}
		close(got)
	}()
	for {
		select {
		case value, ok := <-got:
			if ok {
				r.best = attempt[T]{value: value}
			}
			return ok
		case a := <-attempts:
			if r.isDecidedBy(a) {
				r.best = a
				return true
			}
		}
	}
}

// mayGiveUp reports whether the committee's nodes that have yet to answer may all be liars.
func (r *race[T]) mayGiveUp() bool {
	silent := 0
	for _, id := range r.waiting {
		if r.seated(id) {
			silent++
		}
	}
	return silent <= r.committee.F() && r.lacking > r.committee.F()
}

func (r request[T]) try(ctx context.Context, p *Peers, id peer.ID, arrived *atomic.Int64) attempt[T] {
	start := time.Now()
	p.speed.set(id, 0)
	reply := p.ask(peer.Counting(ctx, arrived), id, r.topic, r.args...)
	if reply.err != nil {
		return attempt[T]{from: id, err: reply.err}
	}
	took := time.Since(start)
	value, bytes, err := r.check(reply.parts)
	if err == nil {
		speed := float64(bytes) / took.Seconds()
		if p.speed.set(id, speed); bytes >= 1<<20 {
			p.line.Store(max(p.line.Load(), int64(min(speed, bytesPerSecond))))
		}
	} else if err != errShort {
		p.blame(id, err)
	}
	return attempt[T]{id, value, bytes, err}
}

// speeds remembers how many bytes a second each peer last served in a reply that was not short.
type speeds struct {
	mu   sync.Mutex
	last map[peer.ID]float64
}

func (s *speeds) set(id peer.ID, speed float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last == nil {
		s.last = map[peer.ID]float64{}
	}
	s.last[id] = speed
}

// fastestFirst sorts peers. One that was never asked counts as fast as a first reply can be, so all get a try unless they are far away.
func (s *speeds) fastestFirst(peers []peer.ID, trip time.Duration) []peer.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	speed := func(id peer.ID) float64 {
		if last, ok := s.last[id]; ok {
			return last
		}
		return spanBytes / (warmingTrips * trip).Seconds()
	}
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	slices.SortStableFunc(peers, func(a, b peer.ID) int { return cmp.Compare(speed(b), speed(a)) })
	return peers
}
