package fleet

import (
	"context"
	"fmt"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

// endOutage runs after the last set-up event that gives receipts. It hands drawn receipts to their payees, and restarts the payers' clocks.
func (f *fleet) endOutage(ctx context.Context) error {
	var given [][]drawnReceipt
	if f.drawn != nil {
		given = f.drawn.deal(f.actors)
	}
	for i, a := range f.actors {
		if given != nil {
			if err := a.takeDrawn(given[i]); err != nil {
				return err
			}
			given[i] = nil
		}
		if a.endOutage(); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

func (a *actor) endOutage() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.stopped.Swap(false) {
		a.record.Aged(time.Since(a.fleet.drawn.at))
	}
	if a.holds {
		a.fresh = false
		a.park()
	}
}

// A drawing stands in for the receipts of a predictable workload. Payers sign none. Each
// payee's process draws the same payments from the seed, and keeps them without their bytes.
type drawing struct {
	fleet *fleet
	// at is where payers' clocks stand until the outage ends, since entries are dated.
	at     time.Time
	payers []payer
	byID   map[protocol.DeviceID]*payer
}

type payer struct {
	workload.Device
	baskets []workload.Basket
}

// A drawnReceipt is a payer's place in drawing.payers, and the number of its entry.
type drawnReceipt struct{ payer, seq uint32 }

// deal goes through every payment of the whole population, and finds those that each actor took.
func (w *drawing) deal(actors []*actor) [][]drawnReceipt {
	plan := w.fleet.plan
	places := make([]int32, plan.Devices()) // in actors, from 1
	for i, a := range actors {
		places[a.Number] = int32(i + 1)
	}
	given := make([][]drawnReceipt, len(actors))
	for d := range plan.Shard(0, 1) {
		baskets, seq := plan.OutageBaskets(d), uint32(0)
		for _, basket := range baskets {
			for i := range basket.Count {
				seq++
				if place := places[basket.Till(i)]; place > 0 {
					given[place-1] = append(given[place-1], drawnReceipt{uint32(len(w.payers)), seq})
				}
			}
		}
		if seq > 0 {
			w.payers = append(w.payers, payer{d, baskets})
		}
	}
	w.byID = make(map[protocol.DeviceID]*payer, len(w.payers))
	for i := range w.payers {
		w.byID[w.fleet.ids.Device(w.payers[i].Device)] = &w.payers[i]
	}
	return given
}

func (w *drawing) bill(p *payer, seq uint64) device.Bill {
	i, baskets := int(seq)-1, p.baskets
	for ; i >= baskets[0].Count; baskets = baskets[1:] {
		i -= baskets[0].Count
	}
	return w.fleet.bill(baskets[0].Payment(i))
}

func (w *drawing) clock(d workload.Device) time.Time {
	return w.at.Add(w.fleet.plan.Traits(d).ClockOffset)
}

func (a *actor) takeDrawn(receipts []drawnReceipt) error {
	if len(receipts) == 0 {
		return nil
	}
	w, ids, payments := a.fleet.drawn, a.fleet.ids, make([]device.Received, len(receipts))
	for i, r := range receipts {
		p := &w.payers[r.payer]
		bill := w.bill(p, uint64(r.seq))
		payments[i] = device.Received{
			SpendID: protocol.SpendID{Device: ids.Device(p.Device), Seq: uint64(r.seq)}, From: ids.Account(p.Account),
			Entry: protocol.Entry{To: bill.To, Amount: bill.Amount, Time: w.clock(p.Device).Unix()},
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.holds = true
	return a.device.KeepUnseen(payments)
}

// recall makes a receipt that is about to be handed in, on a copy of the payer's device that
// pays it all again. If the copy's log differed from the payer's, the ledger would bar them.
func (w *drawing) recall(id protocol.SpendID) (*protocol.Receipt, error) {
	p := w.byID[id.Device]
	twin, err := w.twin(p.Device)
	for seq := uint64(1); seq < id.Seq && err == nil; seq++ {
		_, err = twin.Spend(w.bill(p, seq))
	}
	var paid device.Paid
	if err == nil {
		paid, err = twin.Pay(w.bill(p, id.Seq))
	}
	if err != nil {
		err = fmt.Errorf("making the receipt for entry %d of device %d: %w", id.Seq, id.Device, err)
		w.fleet.fail(err)
		return nil, err
	}
	return device.ParseReceipt(paid.Receipt)
}

// twin makes a payer's device as it was before the outage. Its grant is made up: a hand-in carries none.
func (w *drawing) twin(d workload.Device) (*device.Device, error) {
	id, now := w.fleet.identity(d), w.clock(d)
	twin, err := device.Create(new(device.Memory), device.Config{Roster: w.fleet.roster, Now: func() time.Time { return now }}, id)
	if err != nil {
		return nil, err
	}
	if _, err := twin.Ask(0); err != nil {
		return nil, err
	}
	grant := protocol.Confirmation{Result: protocol.Result{Standing: &protocol.Standing{
		Device: id.Device, Account: id.Account, Key: protocol.PublicKeyOf(id.Key), Request: 1, Granted: 1, Accounts: protocol.AccountID(w.fleet.plan.Accounts + 1),
		Allowance: protocol.MaxAmount, Keep: protocol.MaxAmount, Expires: protocol.TimeOf(w.at.Add(w.fleet.plan.Lifetime())), Lifetime: protocol.PeriodOf(w.fleet.plan.Lifetime()),
	}}}
	grant.Outcome.Height, grant.Outcome.Time = 1, protocol.TimeOf(w.at)
	_, err = twin.Adopt(&grant)
	return twin, err
}
