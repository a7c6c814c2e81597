package record

import (
	"slices"
	"sync"
	"time"
)

// Device records one device. It is safe for concurrent use.
type Device struct {
	recorder *Recorder

	mu       sync.Mutex
	trace    Trace
	stepped  int            // how many of the recorder's steps the trace has
	run      *Event         // the latest Saved or Refused event, while it can still grow
	asked    uint64         // the highest request number sent
	released map[Event]bool // those that it has sent, with no height or time
}

// Spend calls pay, which tries one spend on the device and returns its
// sequence number, and records whether it was saved. It returns pay's error.
// receipt says that the payee will account for the spend, in a sum or by name.
//
// The call is made here so that nothing else is recorded between the device's
// decision and its record: a refusal must not seem to follow a grant that in
// fact came just after it.
func (d *Device) Spend(payee uint64, amount int64, receipt bool, pay func() (seq uint64, err error)) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	before := d.recorder.now()
	seq, err := pay()
	if err != nil {
		d.extend(Event{Kind: Refused, At: d.recorder.now(), Amount: amount})
		return err
	}
	d.extend(Event{Kind: Saved, At: before, Seq: seq, Count: 1, Amount: amount, Digest: Digest(seq, payee, amount), Receipts: receipt})
	return nil
}

// Syncing is called just before the device starts, or starts over, a sync.
func (d *Device) Syncing() { d.add(Event{Kind: Syncing}) }

// Surrendering is called just before the device starts a surrender.
func (d *Device) Surrendering() { d.add(Event{Kind: Surrendering}) }

// Done is called when a sync or surrender has succeeded, with the last
// sequence number that the device now takes as confirmed.
func (d *Device) Done(confirmed uint64) { d.add(Event{Kind: Done, Seq: confirmed}) }

// Unheard is called when a sync has been cut off before the client took any confirmation.
func (d *Device) Unheard() { d.add(Event{Kind: Unheard}) }

// Crashed is called when the device has been killed and its unsynced writes dropped.
func (d *Device) Crashed() { d.add(Event{Kind: Crashed}) }

// Restored is called just before the device's storage is put back to an older copy.
func (d *Device) Restored() { d.add(Event{Kind: Restored}) }

// Lost is called when the device will never act again.
func (d *Device) Lost() { d.add(Event{Kind: Lost}) }

// Aged is called when the device's clock, which stood still, has caught up.
func (d *Device) Aged(by time.Duration) { d.add(Event{Kind: Aged, Ahead: by}) }

// SetClock calls set, which puts the device's clock so far ahead of the truth.
func (d *Device) SetClock(ahead time.Duration, set func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	set()
	d.addLocked(Event{Kind: ClockSet, Ahead: ahead})
}

// Look records what the device says it can pay, as Looked or HungUp. It asks here for the reason that Spend does.
func (d *Device) Look(kind Kind, canPay func() (int64, error)) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	amount, err := canPay()
	if err == nil {
		d.addLocked(Event{Kind: kind, Amount: amount})
	}
	return err
}

// ShownPaid is called when the device shows a doubtful payment of its own as confirmed.
func (d *Device) ShownPaid(seq uint64) { d.add(Event{Kind: ShownPaid, Seq: seq}) }

func (d *Device) add(e Event) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.addLocked(e)
}

func (d *Device) addLocked(e Event) {
	e.At = d.recorder.now()
	d.noteSteps(e.At)
	d.closeRun()
	d.trace.Append(e)
}

// noteSteps comes before each event, so that none is read by a date that had already jumped.
func (d *Device) noteSteps(at time.Duration) {
	for _, by := range d.recorder.stepsSoFar().each[d.stepped:] {
		d.closeRun()
		d.trace.Append(Event{Kind: Stepped, At: at, Ahead: by})
		d.stepped++
	}
}

// extend folds a spend into the open run, which is what keeps 500 spends to
// some twenty bytes.
func (d *Device) extend(e Event) {
	d.noteSteps(e.At)
	switch run := d.run; {
	case run != nil && run.Kind == Saved && e.Kind == Saved && e.Seq == run.Seq+1 && e.Receipts == run.Receipts:
		run.At, run.Seq = e.At, e.Seq
		run.Count++
		run.Amount += e.Amount
		run.Digest += e.Digest
	case run != nil && run.Kind == Refused && e.Kind == Refused && e.Amount >= run.Amount:
		// If the earlier refusal was right, then so is a later refusal of the same amount or more.
	default:
		d.closeRun()
		d.run = new(Event)
		*d.run = e
	}
}

func (d *Device) closeRun() {
	if d.run != nil {
		d.trace.Append(*d.run)
		d.run = nil
	}
}

func (d *Device) snapshot() Trace {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closeRun()
	t := d.trace
	t.Packed = slices.Clip(t.Packed)
	return t
}
