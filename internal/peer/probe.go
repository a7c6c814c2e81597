package peer

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	probeTopic Topic = "round-trip"

	probeEvery  = 25 * time.Millisecond // at most
	targetQueue = 20 * time.Millisecond
	// A path's shortest round trip is measured afresh this often, in case the route has changed.
	forgetShortest = time.Minute
)

// probes time round trips to the committee's nodes. Every one of them passes through this node's uplink, so a queue
// there shows in all. Up to a third of the peers may answer early or late on purpose, or not at all.
type probes struct {
	mesh *Mesh

	mu    sync.Mutex
	peers map[ID]*probe
}

type probe struct {
	link           *Link
	sent           time.Time // zero unless one is under way
	last, shortest time.Duration
	since          time.Time // over which shortest was taken; zero until the first answer
}

func answerProbes(link *Link) {
	for {
		if _, err := link.Receive(link.ctx); err != nil || !link.Send([]byte{}) {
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
		if r == nil || r.link.Err() != nil && time.Since(r.link.opened) > maxSilence {
			r = &probe{link: p.mesh.Dial(id, probeTopic)}
			p.peers[id] = r
			go p.listen(ctx, r)
		}
		if r.sent.IsZero() {
			r.sent = time.Now()
			r.link.Send([]byte{})
		}
	}
}

func (p *probes) listen(ctx context.Context, r *probe) {
	defer r.link.Close()
	for {
		if _, err := r.link.Receive(ctx); err != nil {
			return
		}
		p.mu.Lock()
		r.last, r.sent = time.Since(r.sent), time.Time{}
		if r.shortest = min(r.shortest, r.last); time.Since(r.since) > forgetShortest {
			r.shortest, r.since = r.last, time.Now()
		}
		p.mu.Unlock()
	}
}

// queue is how much longer than their shortest the round trips now take.
func (p *probes) queue() (_ time.Duration, known bool) {
	return p.vouchedFor(func(r *probe) time.Duration {
		if r.sent.IsZero() {
			return r.last - r.shortest
		}
		return max(r.last, time.Since(r.sent)) - r.shortest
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
