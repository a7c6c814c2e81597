package fleet

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/lab/record"
	"ferrowmere.coop/tallyline/internal/lab/tally"
	"ferrowmere.coop/tallyline/internal/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

// An actor is one device, and the person who does with it what the workload says.
type actor struct {
	workload.Device
	fleet   *fleet
	record  *record.Device
	queue   queue
	playing atomic.Int32 // rounds under way
	// sent is every command that it has sent, kept only if it will replay them.
	sent *history

	// mu is held through each local action, and never across the network.
	mu        sync.Mutex
	shelf     shelf
	device    *device.Device
	attempt   *attempt // the latest
	owed      int      // spends saved and not yet seen confirmed
	restores  bool     // it will be restored, so it needs backups
	dishonest bool
	lost      bool
}

func (f *fleet) newActor(d workload.Device, root string) (a *actor, err error) {
	id := device.Identity{Key: keyOf(f.roster.Ledger, "device", d.Number), Account: f.ids.Account(d.Account), Device: f.ids.Device(d)}
	a = &actor{
		Device: d, fleet: f, record: f.recorder.Device(uint64(id.Device), uint64(id.Account)),
		shelf: &memoryShelf{current: new(device.Memory)}, restores: f.plan.EverDoes(d, workload.Restore),
	}
	if f.plan.EverDoes(d, workload.Replay) {
		a.sent = new(history)
	}
	if root != "" {
		dir := filepath.Join(root, strconv.Itoa(d.Number))
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return nil, err
		}
		a.shelf = folderShelf(dir)
	}
	a.device, err = device.Create(a.shelf.open(), a.config(), id)
	return a, err
}

func (a *actor) config() device.Config {
	offset := a.fleet.plan.Traits(a.Device).ClockOffset
	return device.Config{Roster: a.fleet.roster, Now: func() time.Time { return time.Now().Add(offset) }}
}

// play runs one round's actions in order.
func (a *actor) play(ctx context.Context, round workload.Round) {
	due := round.Due
	for i, action := range a.fleet.plan.Events[round.Event].Do {
		step := workload.Step{Device: a.Device, Event: round.Event, Round: round.Index, Action: i}
		if action.UsesNetwork() {
			a.network(ctx, action, step, due)
			due = time.Since(a.fleet.zero)
		} else if err := a.local(action, step); err != nil {
			a.fleet.fail(err)
		}
	}
}

func (a *actor) local(action workload.Action, step workload.Step) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.lost {
		return nil
	}
	if action == workload.Spend {
		return a.spend(step)
	}
	a.attempt.interrupt()
	switch action {
	case workload.Lose:
		a.lost = true
		a.record.Lost()
		return nil
	case workload.Restore:
		a.dishonest = true
		a.record.Restored()
		return errors.Join(a.shelf.restore(), a.reopen())
	default:
		a.record.Crashed()
		return a.reopen()
	}
}

func (a *actor) reopen() error {
	reopened, err := device.Open(a.shelf.open(), a.config())
	if err == nil {
		a.device = reopened
	}
	return err
}

func (a *actor) spend(step workload.Step) error {
	if a.restores {
		if err := a.shelf.backUp(); err != nil {
			return err
		}
	}
	try := tally.Try{Step: step, At: time.Now().UnixMicro()}
	for i, p := range a.fleet.plan.Payments(step) {
		bill := device.Bill{To: a.fleet.ids.Account(p.Payee), Amount: protocol.Amount(p.Amount)}
		if seq, err := a.pay(bill); err != nil {
			try.Refused = append(try.Refused, int32(i))
		} else {
			try.Saved, try.FirstSeq, try.LastSeq = try.Saved+1, cmp.Or(try.FirstSeq, seq), seq
		}
	}
	a.owed += try.Saved
	a.fleet.meter.tried(try)
	return nil
}

func (a *actor) pay(bill device.Bill) (seq uint64, err error) {
	spend := func() (uint64, error) {
		paid, err := a.device.Spend(bill)
		seq = paid.Seq
		return seq, err
	}
	if bill.Amount == 0 {
		return spend() // off the record: any grant covers nothing, and yet refusing it breaks no promise
	}
	err = a.record.Spend(uint64(bill.To), int64(bill.Amount), spend)
	return seq, err
}

// owesSpends reports whether the device must make a closing sync.
func (a *actor) owesSpends() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.owed > 0 && !a.lost && !a.dishonest
}

// state reports whether the device is lost, and whether it is still honest.
func (a *actor) state() (lost, honest bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.lost, !a.dishonest
}
