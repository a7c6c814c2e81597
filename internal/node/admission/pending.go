package admission

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/metrics"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// A Request is an admitted command that waits for its confirmation. Callers who
// bring the same command meanwhile share it.
type Request struct {
	Command *protocol.Verified
	Arrived time.Time
	// ByDevice says that it is a sync which the ledger has not had yet. Others can hand in a device's receipts, and send its old syncs again.
	ByDevice bool
	end      func(served bool) // stops counting it
	result   int               // its place among its block's results, once it is applied

	Done         chan struct{} // closed once Confirmation or Err is set
	Confirmation []byte
	Err          error
}

// Pending holds one session's pending requests. A request stays until its command is
// through, whether or not anyone still waits, so their number is the node's real backlog.
type Pending struct {
	metrics *metrics.Metrics
	load    *throttle.Load
	room    *Room
	repeats atomic.Int64 // open requests that can change nothing, which the load leaves out
	recalls atomic.Int64 // open recalls, which count towards neither, so that they keep no sync out
	orders  tally        // the weight of open orders
	latest  latestResults

	mu          sync.Mutex
	inConsensus map[protocol.ShortHash]*Request
	applied     map[uint64]*batch              // waiting for a certificate, by height
	retried     map[protocol.DeviceID]*Request // each device's last that changed nothing, answered or not
	open        int
	closed      bool
}

// NewPending counts its requests towards the gate's load.
func NewPending(m *metrics.Metrics, g *Gate) *Pending {
	return &Pending{metrics: m, load: &g.Load, room: g.Room, inConsensus: map[protocol.ShortHash]*Request{}, applied: map[uint64]*batch{},
		retried: map[protocol.DeviceID]*Request{}, orders: tally{sums: map[sender]int{}}}
}

// A batch is the requests of one block.
type batch struct {
	applied  *ledger.Applied
	at       time.Time
	requests []*Request
}

// Backlog is the number of open requests.
func (p *Pending) Backlog() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.open
}

// find returns the request of a command that is with the engine, or nil. It
// compares the whole hash: a device could find two commands with one short hash.
func (p *Pending) find(hash protocol.Hash) *Request {
	p.mu.Lock()
	defer p.mu.Unlock()
	if r := p.inConsensus[hash.ShortHash()]; r != nil && r.Command.Name == hash {
		return r
	}
	return nil
}

// Verified returns a command that was checked when it was admitted, or nil.
func (p *Pending) Verified(raw []byte) *protocol.Verified {
	if r := p.find(protocol.CommandName(raw)); r != nil && bytes.Equal(r.Command.Raw, raw) { // Another node may have cut it elsewhere.
		return r.Command
	}
	return nil
}

// Add returns the pending request for a command, and whether the command is new here.
func (p *Pending) Add(command *protocol.Verified, arrived time.Time) (r *Request, isNew bool, err error) {
	return p.add(command, arrived, sender{}, nil)
}

// add takes a hand-in's way to leave the room, and calls that once a new request ends.
func (p *Pending) add(command *protocol.Verified, arrived time.Time, from sender, leave func()) (r *Request, isNew bool, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return nil, false, ErrCatchingUp
	}
	if r := p.inConsensus[command.ID()]; r != nil {
		return r, false, nil
	}
	r = &Request{Command: command, Arrived: arrived, ByDevice: command.Sync != nil && from.effect == ledger.Changes, Done: make(chan struct{})}
	p.inConsensus[command.ID()] = r
	if p.open++; command.Recall != nil {
		p.recalls.Add(1)
		r.end = func(bool) { p.recalls.Add(-1) }
	} else if from.idle() {
		p.repeats.Add(1)
		r.end = func(bool) { p.repeats.Add(-1) }
	} else if leave != nil {
		r.end = func(bool) { leave() }
	} else {
		r.end = p.load.Begin()
	}
	if share := from.share(); command.Order != nil && share != (sender{}) {
		end, weight := r.end, protocol.Weight(command.Raw)
		p.orders.add(share, weight)
		r.end = func(served bool) { p.orders.add(share, -weight); end(served) }
	}
	return r, true, nil
}

// A tally keeps a sum for each share.
type tally struct {
	mu   sync.Mutex
	sums map[sender]int
}

func (t *tally) isFull(by sender) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.sums[by] >= maxKeyWeight
}

func (t *tally) add(by sender, n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.sums[by] += n; t.sums[by] == 0 {
		delete(t.sums, by)
	}
}

// maxRetried bounds the requests that are kept, each of which holds its command.
const maxRetried = 256

// keep keeps the request of a retried sync, so that its answer can be given again.
func (p *Pending) keep(r *Request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.retried) == maxRetried {
		clear(p.retried)
	}
	p.retried[r.Command.Device] = r
}

// kept returns the request that was kept for a command, or nil.
func (p *Pending) kept(command *protocol.Verified) *Request {
	p.mu.Lock()
	defer p.mu.Unlock()
	if r := p.retried[command.Device]; r != nil && r.Command.Name == command.Name && r.Err == nil {
		return r
	}
	return nil
}

// Refuse ends a request that the engine would not take, unless the command has
// been sequenced through another node meanwhile.
func (p *Pending) Refuse(r *Request, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.inConsensus[r.Command.ID()] == r {
		delete(p.inConsensus, r.Command.ID())
		p.fail(r, err)
	}
}

func (p *Pending) fail(r *Request, err error) {
	p.open--
	r.end(false)
	r.Err = err
	close(r.Done)
}

// Match gives requests their results. A command that is in a block twice gets
// the first, which is the one that took effect.
func (p *Pending) Match(applied *ledger.Applied, decided time.Time) {
	p.latest.add(applied)
	p.mu.Lock()
	defer p.mu.Unlock()
	b := &batch{applied: applied, at: time.Now()}
	for i := range applied.Results {
		id := applied.Results[i].Command
		if r := p.inConsensus[id]; r != nil {
			delete(p.inConsensus, id)
			r.result = i
			b.requests = append(b.requests, r)
			p.metrics.Consensus.Observe(decided.Sub(r.Arrived))
		}
	}
	if len(b.requests) > 0 {
		p.applied[applied.Outcome.Height] = b
	}
}

// Answer completes the requests of a certificate's block.
func (p *Pending) Answer(certificate *protocol.Certificate) {
	p.latest.certify(certificate)
	p.mu.Lock()
	b := p.applied[certificate.Outcome.Height]
	if b != nil && b.applied.Outcome != certificate.Outcome {
		b = nil // a recovery has put its handover at that height
	}
	if b != nil {
		delete(p.applied, certificate.Outcome.Height)
		p.open -= len(b.requests)
	}
	p.mu.Unlock()
	if b == nil {
		return
	}
	now := time.Now()
	p.metrics.Confirm.Observe(now.Sub(b.at))
	var took time.Duration
	refills := 0
	for _, r := range b.requests {
		if took += now.Sub(r.Arrived); r.ByDevice {
			refills++
		}
	}
	p.room.steer(took/time.Duration(len(b.requests)), refills)
	for _, r := range b.requests {
		r.Confirmation = b.applied.Confirmation(r.result, *certificate).Encode()
		close(r.Done)
		r.end(true)
		p.metrics.Total.Observe(now.Sub(r.Arrived))
	}
}

// Expire gives up on requests that arrived before a time. A height's own
// certificate may never come, if too many nodes took that block from an archive.
func (p *Pending) Expire(before time.Time, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for id, r := range p.inConsensus {
		if r.Arrived.Before(before) {
			delete(p.inConsensus, id)
			p.fail(r, err)
		}
	}
	for height, b := range p.applied {
		if b.at.Before(before) {
			delete(p.applied, height)
			for _, r := range b.requests {
				p.fail(r, err)
			}
		}
	}
}

// Close sends all callers elsewhere. Their commands may or may not be sequenced
// yet, and it is safe to submit them again.
func (p *Pending) Close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.Expire(time.Now().Add(time.Hour), ErrCatchingUp)
}
