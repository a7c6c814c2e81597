package node

import (
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// A ticket is an admitted command that waits for its confirmation. Callers who
// bring the same command meanwhile share it.
type ticket struct {
	command *protocol.Verified
	arrived time.Time
	end     func(served bool) // stops counting it
	result  int               // its place among its block's results, once it is applied

	done         chan struct{} // closed once confirmation or err is set
	confirmation []byte
	err          error
}

// A desk holds one term's tickets. A ticket stays until its command is through,
// whether or not anyone still waits, so their number is the node's real backlog.
type desk struct {
	metrics *metrics
	load    *throttle.Load
	repeats atomic.Int64 // open tickets that can change nothing, which the load leaves out

	mu      sync.Mutex
	ordered map[protocol.ShortHash]*ticket // with the engine
	applied map[uint64]*batch              // waiting for a certificate, by height
	retried map[protocol.DeviceID]*ticket  // each device's last that changed nothing, answered or not
	open    int
	closed  bool
}

// A batch is the tickets of one block.
type batch struct {
	applied *ledger.Applied
	at      time.Time
	tickets []*ticket
}

func newDesk(metrics *metrics, load *throttle.Load) *desk {
	return &desk{metrics: metrics, load: load, ordered: map[protocol.ShortHash]*ticket{}, applied: map[uint64]*batch{},
		retried: map[protocol.DeviceID]*ticket{}}
}

// backlog is the number of open tickets.
func (d *desk) backlog() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.open
}

// find returns the ticket of a command that is with the engine, or nil. It
// compares the whole hash: a device could find two commands with one Mark.
func (d *desk) find(hash protocol.Hash) *ticket {
	d.mu.Lock()
	defer d.mu.Unlock()
	if k := d.ordered[hash.ShortHash()]; k != nil && k.command.Hash == hash {
		return k
	}
	return nil
}

// verified returns a command that was checked when it was admitted, or nil.
func (d *desk) verified(hash protocol.Hash) *protocol.Verified {
	if k := d.find(hash); k != nil {
		return k.command
	}
	return nil
}

// issue returns a ticket for a command, and whether the command is new here.
func (d *desk) issue(command *protocol.Verified, arrived time.Time, repeat bool) (k *ticket, isNew bool, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closed {
		return nil, false, errCatchingUp
	}
	if k := d.ordered[command.ID()]; k != nil {
		return k, false, nil
	}
	k = &ticket{command: command, arrived: arrived, done: make(chan struct{})}
	d.ordered[command.ID()] = k
	if d.open++; repeat {
		d.repeats.Add(1)
		k.end = func(bool) { d.repeats.Add(-1) }
	} else {
		k.end = d.load.Begin()
	}
	return k, true, nil
}

// maxRetried bounds the tickets that are kept, each of which holds its command.
const maxRetried = 256

// keep keeps the ticket of a retried sync, so that its answer can be given again.
func (d *desk) keep(k *ticket) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.retried) == maxRetried {
		clear(d.retried)
	}
	d.retried[k.command.Device] = k
}

// kept returns the ticket that was kept for a command, or nil.
func (d *desk) kept(command *protocol.Verified) *ticket {
	d.mu.Lock()
	defer d.mu.Unlock()
	if k := d.retried[command.Device]; k != nil && k.command.Hash == command.Hash && k.err == nil {
		return k
	}
	return nil
}

// refuse ends a ticket that the engine would not take, unless the command has
// been ordered through another node meanwhile.
func (d *desk) refuse(k *ticket, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.ordered[k.command.ID()] == k {
		delete(d.ordered, k.command.ID())
		d.fail(k, err)
	}
}

func (d *desk) fail(k *ticket, err error) {
	d.open--
	k.end(false)
	k.err = err
	close(k.done)
}

// match gives tickets their results. A command that is in a block twice gets
// the first, which is the one that took effect.
func (d *desk) match(applied *ledger.Applied, ordered time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	b := &batch{applied: applied, at: time.Now()}
	for i := range applied.Results {
		id := applied.Results[i].Command
		if k := d.ordered[id]; k != nil {
			delete(d.ordered, id)
			k.result = i
			b.tickets = append(b.tickets, k)
			d.metrics.order.observe(ordered.Sub(k.arrived))
		}
	}
	if len(b.tickets) > 0 {
		d.applied[applied.Outcome.Height] = b
	}
}

// answer completes the tickets of a certificate's block.
func (d *desk) answer(certificate *protocol.Certificate) {
	d.mu.Lock()
	b := d.applied[certificate.Outcome.Height]
	if b != nil && b.applied.Outcome != certificate.Outcome {
		b = nil // a recovery has put its handover at that height
	}
	if b != nil {
		delete(d.applied, certificate.Outcome.Height)
		d.open -= len(b.tickets)
	}
	d.mu.Unlock()
	if b == nil {
		return
	}
	now := time.Now()
	d.metrics.confirm.observe(now.Sub(b.at))
	for _, k := range b.tickets {
		k.answer(b.applied, k.result, certificate)
		k.end(true)
		d.metrics.total.observe(now.Sub(k.arrived))
	}
}

// expire gives up on tickets that arrived before a time. A height's own
// certificate may never come, if too many nodes took that block from an archive.
func (d *desk) expire(before time.Time, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for id, k := range d.ordered {
		if k.arrived.Before(before) {
			delete(d.ordered, id)
			d.fail(k, err)
		}
	}
	for height, b := range d.applied {
		if b.at.Before(before) {
			delete(d.applied, height)
			for _, k := range b.tickets {
				d.fail(k, err)
			}
		}
	}
}

// close sends all callers elsewhere. Their commands may or may not be ordered
// yet, and it is safe to submit them again.
func (d *desk) close() {
	d.mu.Lock()
	d.closed = true
	d.mu.Unlock()
	d.expire(time.Now().Add(time.Hour), errCatchingUp)
}
