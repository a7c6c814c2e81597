// Package record keeps what devices sent and got back during a run, in a form
// that is cheap to write, small to keep and mergeable across machines.
//
// A Recorder is fed while the run goes on, and yields a Record. The record
// judges nothing: package check does that afterwards.
package record

import (
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// Terms are the rules that the committee under test was set up with.
type Terms struct {
	GrantLifetime time.Duration
	ReserveLimit  int64
	// ClockSkew is how far apart the machines' clocks were set, if at all.
	ClockSkew time.Duration
	// MonthlyDues were charged once, no earlier than DuesSince, and again as each later month began.
	// SalesDues is the cooperative's share of sales, in ten-thousandths.
	MonthlyDues, SalesDues int64
	DuesSince              protocol.Time
	// FreeUpTo is a height at which there were no dues yet.
	FreeUpTo uint64
}

// Account is an account as the stewards opened it.
type Account struct {
	ID      uint64
	Limit   int64
	Balance int64 // that it moved in with
}

// Trace is all that one device did, in order.
type Trace struct {
	Device  uint64
	Account uint64
	Began   int64  // when its events' times count from, in Unix milliseconds
	Packed  []byte // see Events
}

// Sighting says that some device was shown a certified outcome.
type Sighting struct {
	Height  uint64
	Outcome uint64 // the first eight bytes of the outcome's hash
}

// Record is what the devices of a run, or of one shard of it, saw.
type Record struct {
	Terms     Terms
	Accounts  []Account
	Traces    []Trace
	Sightings []Sighting
}

// Recorder builds a Record. It is safe for concurrent use.
type Recorder struct {
	terms Terms
	start time.Time
	// drift is how far the machine's date has moved against its monotonic clock since start.
	drift func() time.Duration
	steps atomic.Pointer[steps]

	mu        sync.Mutex
	accounts  []Account
	devices   []*Device
	sightings map[Sighting]struct{}
	highest   uint64           // of the sightings
	roster    *protocol.Roster // the newest that any tap has seen
}

// New starts a record. Its times are taken from this process's monotonic
// clock, whatever the simulated devices' own clocks say. If the machine's date jumps, each trace says so.
func New(terms Terms) *Recorder {
	r := &Recorder{terms: terms, start: time.Now(), sightings: map[Sighting]struct{}{}}
	r.drift = func() time.Duration { now := time.Now(); return now.Round(0).Sub(r.start) - now.Sub(r.start) }
	r.steps.Store(new(steps))
	return r
}

// Account notes an account. Every account of the ledger but the reserve must
// be noted by at least one shard.
func (r *Recorder) Account(id uint64, limit int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.accounts = append(r.accounts, Account{ID: id, Limit: limit})
}

// Device starts a device's trace. Each device belongs to exactly one shard.
func (r *Recorder) Device(id, account uint64) *Device {
	d := &Device{recorder: r, trace: Trace{Device: id, Account: account, Began: r.start.UnixMilli()}}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.devices = append(r.devices, d)
	return d
}

// Record returns all that has been recorded so far.
func (r *Recorder) Record() *Record {
	r.mu.Lock()
	rec := &Record{Terms: r.terms, Accounts: r.accounts[:len(r.accounts):len(r.accounts)]}
	for s := range r.sightings {
		rec.Sightings = append(rec.Sightings, s)
	}
	devices := r.devices
	r.mu.Unlock()

	rec.Traces = make([]Trace, len(devices))
	for i, d := range devices {
		rec.Traces[i] = d.snapshot()
	}
	rec.sort()
	return rec
}

func (r *Recorder) now() time.Duration { return time.Since(r.start) }
