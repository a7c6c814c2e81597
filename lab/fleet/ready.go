package fleet

import (
	"math"
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

// A real payee was given its receipts days before it hands any in. So the lab makes those that it
// expects to need before time 0, when nothing is measured. A wrong guess costs only time.

// firstSyncs says, for each device by its number, when it is first due to sync after time 0. That may be never.
func firstSyncs(plan *workload.Plan) []time.Duration {
	due := slices.Repeat([]time.Duration{math.MaxInt64}, plan.Devices())
	for event, e := range plan.Events {
		if e.IsSetUp() || !slices.Contains(e.Do, workload.Sync) {
			continue
		}
		for d := range plan.Shard(0, 1) {
			if plan.Acts(event, d) {
				due[d.Number] = min(due[d.Number], plan.FirstRound(event, d).Due)
			}
		}
	}
	return due
}

// likelyHandIns returns, from the last one back, the places in a payer's log that are likely to be handed in. A taker finds its entry
// missing if it comes before the payer and the takers of all later entries. It hands in its highest numbers first, and others may
// bring the rest meanwhile. One that is second in that race may yet win it. See journal/a-cheaper-lab.md for the odds.
func likelyHandIns(takers []int, due []time.Duration, payer int) (places []int) {
	const ifFirst, ifSecond = 16, 4 // how far back from the last entry
	first, second := due[payer], due[payer]
	for i := len(takers) - 1; i >= max(0, len(takers)-ifFirst); i-- {
		at := due[takers[i]]
		if at < first || at < second && len(takers)-i <= ifSecond {
			places = append(places, i)
		}
		first, second = min(first, at), min(second, max(first, at))
	}
	return places
}

// ready has the receipts that were made for one device beforehand.
type ready struct {
	mu       sync.Mutex
	payments map[protocol.SpendID]*protocol.Payment
}

func (r *ready) put(p *protocol.Payment) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.payments == nil {
		r.payments = map[protocol.SpendID]*protocol.Payment{}
	}
	r.payments[p.ID()] = p
}

// take returns nil if there is none.
func (r *ready) take(id protocol.SpendID) *protocol.Payment {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer delete(r.payments, id)
	return r.payments[id]
}

func (r *ready) drop() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.payments = nil
}

// prepare makes a receipt now, unless it has stretches, or the device's own memory is measured.
func (a *actor) prepare(id protocol.SpendID) error {
	if id.Seq > protocol.StretchEntries || a.fleet.alone {
		return nil
	}
	receipt, err := a.fleet.drawn.recall(id)
	if err == nil {
		a.ready.put(new(receipt.Payment))
	}
	return err
}

func (a *actor) recall(id protocol.SpendID) (*protocol.Receipt, error) {
	if p := a.ready.take(id); p != nil {
		return &protocol.Receipt{Payment: *p}, nil
	}
	return a.fleet.drawn.recall(id)
}
