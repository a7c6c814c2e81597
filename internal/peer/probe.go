package peer

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"
)

const (
	// probeTopic takes an empty message. The answer is how many microseconds ago that reached the peer's machine, in four bytes.
	probeTopic Topic = "line-trip"
	// oldProbeTopic is for releases 1 to 4, whose answer is empty.
	oldProbeTopic Topic = "round-trip"

	probeEvery  = 25 * time.Millisecond // at most
	targetQueue = 20 * time.Millisecond
	// A path's shortest round trip is measured afresh this often, in case the route has changed.
	forgetShortest = time.Minute
)

// probes time round trips to the committee's nodes. Every one of them passes through this node's uplink, so a queue
// there shows in all. Up to a third of the peers may answer early or late on purpose, or not at all.
//
// Only the time on the line counts. A busy node reads a packet tens of milliseconds after it came, and sending less
// would not shorten that. So each end takes off the time since its kernel had the packet.
type probes struct {
	mesh *Mesh

	mu    sync.Mutex
	peers map[ID]*probe
	// late is about the longest that this node has lately left an answer unread.
	late time.Duration
}

type probe struct {
	link           *Link
	due            chan struct{} // holds a token when the next is to be sent
	sent           time.Time     // zero unless one is under way
	last, shortest time.Duration
	held           time.Duration // about the longest that the two nodes have lately held one
	since          time.Time     // over which shortest was taken; zero until the first answer
}

func answerProbes(link *Link) {
	for {
		if _, err := link.Receive(link.ctx); err != nil {
			return
		}
		answer := []byte{}
		if link.topic == probeTopic {
			answer = binary.BigEndian.AppendUint32(answer, uint32(link.waited().Microseconds()))
		}
		if !link.Send(answer) {
			return
		}
	}
}

// send probes each peer that owes no answer. The links last until ctx ends.
func (p *probes) send(ctx context.Context) {
	ids := p.mesh.seatedPeers()
	p.mu.Lock()
	defer p.mu.Unlock()
	for id, r := range p.peers {
		if !slices.Contains(ids, id) {
			r.link.Close()
			delete(p.peers, id)
		}
	}
	for _, id := range ids {
		r := p.peers[id]
		if topic := r.nextTopic(); topic != "" {
			r = &probe{link: p.mesh.Dial(id, topic), due: make(chan struct{}, 1)}
			p.peers[id] = r
			go p.run(ctx, r)
		}
		if r.sent.IsZero() {
			raise(r.due)
		}
	}
}

// nextTopic says on which topic to dial a peer now, or "" for none. One that hangs up with no answer may be of an earlier release.
func (r *probe) nextTopic() Topic {
	switch {
	case r == nil:
		return probeTopic
	case r.link.Err() == nil:
		return ""
	case r.link.topic == probeTopic && r.since.IsZero():
		return oldProbeTopic
	case time.Since(r.link.opened) > maxSilence:
		return probeTopic
	}
	return ""
}

// run sends one peer's probes. Each peer has a goroutine for that, since Go runs next the goroutine that was woken last:
// the link's writer then follows at once, however many others are waiting.
func (p *probes) run(ctx context.Context, r *probe) {
	defer r.link.Close()
	for {
		select {
		case <-r.due:
		case <-r.link.ctx.Done():
			return
		case <-ctx.Done():
			return
		}
		p.mu.Lock()
		r.sent = time.Now()
		p.mu.Unlock()
		r.link.Send([]byte{})
		answer, err := r.link.Receive(ctx)
		if err != nil {
			return
		}
		trip, here, there := time.Since(r.sent), r.link.waited(), time.Duration(0)
		if len(answer) == 4 {
			there = time.Duration(binary.BigEndian.Uint32(answer)) * time.Microsecond
		}
		p.note(r, trip, here, there)
	}
}

// note takes the time of a round trip, and how much of that each node took.
func (p *probes) note(r *probe, trip, here, there time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if here+there > trip { // A clock has been set, or the peer lies.
		here, there = 0, 0
	}
	r.last, r.sent = trip-here-there, time.Time{}
	r.held, p.late = max(here+there, r.held-r.held/8), max(here, p.late-p.late/32)
	if r.shortest = min(r.shortest, r.last); time.Since(r.since) > forgetShortest {
		r.shortest, r.since = r.last, time.Now()
	}
}

// lateness is about the longest that this node has lately taken to turn to a packet.
func (p *probes) lateness() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.late
}

// queue is how much longer than their shortest the round trips now take.
func (p *probes) queue() (_ time.Duration, known bool) {
	return p.vouchedFor(func(r *probe) time.Duration {
		if r.sent.IsZero() {
			return r.last - r.shortest
		}
		return max(r.last, time.Since(r.sent)-2*r.held) - r.shortest // Either node may be holding it.
	})
}

// roundTrip is how long it takes for a change of rate to show.
func (p *probes) roundTrip() time.Duration {
	trip, _ := p.vouchedFor(func(r *probe) time.Duration { return r.shortest })
	return min(max(trip, probeEvery), time.Second)
}

// vouchedFor is the least value that the measures of more than a third of the peers stay within. One of those peers is
// honest.
func (p *probes) vouchedFor(measure func(*probe) time.Duration) (_ time.Duration, known bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var measures []time.Duration
	for _, r := range p.peers {
		if !r.since.IsZero() && r.link.Err() == nil {
			measures = append(measures, measure(r))
		}
	}
	slices.Sort(measures)
	if liars := len(p.peers) / 3; len(measures) > liars {
		return measures[liars], true
	}
	return 0, false
}
