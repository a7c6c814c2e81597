package fleet

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/lab/link"
	"ferrowmere.coop/tallyline/lab/record"
	"ferrowmere.coop/tallyline/lab/tally"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// retryAfter is how long a member waits to try again when a sync ends in an error.
	retryAfter = time.Second
	// untimedPatience keeps untimed syncs from hedging. They saturate the
	// committee on purpose, so they are slow, and copies would only add to it.
	untimedPatience = 10 * time.Second
	// walletLines is how much of its statement a wallet keeps.
	walletLines = 200
)

var (
	errNoSignal    = errors.New("the device lost signal")
	errInterrupted = errors.New("the device was killed")
)

// network runs a network action and measures it. If another in the queue will do the same job, it waits for that one.
func (a *actor) network(ctx context.Context, mine *errand) {
	if lost, _ := a.state(); lost {
		return
	}
	f, event := a.fleet, mine.step.Event
	if f.timed(event) {
		mine.reach = f.plan.Reach(event)
		mine.signalFor, mine.limited = f.plan.SignalFor(mine.step)
	}
	e := a.queue.join(mine)
	if e == mine {
		<-e.turn
		outcome := a.run(ctx, e)
		if !e.informed.IsZero() {
			a.inform(e.informed)
		}
		// The device does not come back if its signal was limited, or during the set-up.
		if !e.limited && e.action == workload.Sync && !f.zero.IsZero() {
			a.comeBack(ctx, e.step, e.comeBack)
		}
		a.queue.finish(outcome)
		defer f.rest()
	}
	<-e.done
	if !mine.unplanned {
		a.measure(mine, e)
	} else if e == mine {
		f.meter.add(event, tally.Traffic{ComeBacks: 1})
	}
}

// measure tallies an action of the workload, by the errand that served it.
func (a *actor) measure(mine, e *errand) {
	f, outcome := a.fleet, e.outcome
	if !e.refilled.IsZero() {
		outcome = tally.Done
	}
	_, honest := a.state()
	timed := f.timed(mine.step.Event)
	f.meter.ended(mine.step, timed, outcome, honest && e.outcome == tally.Unfinished)
	if !timed || mine.action == workload.Replay || outcome == tally.Cut {
		return
	}
	wait := tally.Wait{Event: int32(mine.step.Event), DueMS: int32(mine.due.Milliseconds()), Ticks: f.ticks(mine.due, e.refilled), Spends: int32(mine.spends)}
	if mine.action == workload.Sync && e.outcome == tally.Done && e.informed.IsZero() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.uninformed = append(a.uninformed, wait)
		return
	}
	if mine.action == workload.Sync && (e.outcome == tally.Unfinished || !e.informed.IsZero()) {
		wait.Informed = f.ticks(mine.due, e.informed)
	}
	f.meter.waited(wait)
}

// inform tallies the syncs that left their reads to a later sync. The time is when that one was informed, or zero if it never was.
func (a *actor) inform(at time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, wait := range a.uninformed {
		wait.Informed = a.fleet.ticks(time.Duration(wait.DueMS)*time.Millisecond, at)
		a.fleet.meter.waited(wait)
	}
	a.uninformed = nil
}

func (f *fleet) ticks(due time.Duration, until time.Time) int32 {
	if until.IsZero() {
		return tally.Forever
	}
	return int32((until.Sub(f.zero) - due) / tally.Tick)
}

// run keeps at an errand until it is done, loses signal or is hopeless.
func (a *actor) run(ctx context.Context, e *errand) tally.Outcome {
	if a.fleet.timed(e.step.Event) {
		defer a.fleet.enter(ctx)()
	}
	if e.limited {
		var loseSignal context.CancelCauseFunc
		ctx, loseSignal = context.WithCancelCause(ctx)
		defer loseSignal(nil)
		defer time.AfterFunc(e.signalFor, func() {
			if a.fleet.limits.Err() == nil {
				loseSignal(errNoSignal)
			}
		}).Stop()
	}
	for {
		err := a.try(ctx, e)
		lost, honest := a.state()
		switch {
		case err == nil:
			return tally.Done
		case lost || context.Cause(ctx) == errNoSignal:
			return tally.Cut
		case err == errInterrupted:
			continue
		case !honest:
			return tally.Unfinished
		}
		if a.fleet.meter.trouble(err); ctx.Err() != nil {
			return tally.Unfinished
		}
		throttle.Sleep(ctx, retryAfter)
	}
}

// An attempt is one go at an errand, by one life of the device.
type attempt struct {
	cancel context.CancelCauseFunc
	over   chan struct{}

	receipts  bool // the device had some to settle
	confirmed bool // so is all that it had saved beforehand
}

// interrupt ends the attempt, if it is still going, and waits until it has let
// go of the device: a killed device must not write or send anything more.
func (t *attempt) interrupt() {
	if t != nil {
		t.cancel(errInterrupted)
		<-t.over
	}
}

func (a *actor) try(ctx context.Context, e *errand) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	this := &attempt{cancel: cancel, over: make(chan struct{})}
	a.mu.Lock()
	d, err := a.open()
	owed, lost, dishonest := a.owed, a.lost, a.dishonest
	a.attempt, this.receipts = this, a.holds
	a.mu.Unlock()
	if lost {
		cancel(errInterrupted)
	}
	if dishonest { // it need not succeed, so the end of the run does not wait for it
		defer context.AfterFunc(a.fleet.limits, func() { cancel(nil) })()
	}
	if err = cmp.Or(err, ctx.Err()); err == nil {
		err = a.talk(ctx, e, this, d)
		err = cmp.Or(a.look(record.HungUp, d), err)
	}
	close(this.over)

	a.mu.Lock()
	defer a.mu.Unlock()
	if a.attempt = nil; this.confirmed {
		e.spends, a.owed = e.spends+owed, a.owed-owed
	}
	a.putAway()
	if err != nil && context.Cause(ctx) == errInterrupted {
		return errInterrupted
	}
	return err
}

// talk is the action itself, done by the real client.
func (a *actor) talk(ctx context.Context, e *errand, t *attempt, d *device.Device) (err error) {
	transport, options, hangUp := a.connect(ctx, e)
	defer hangUp()
	options.Confirmed = func(command []byte, f *protocol.Confirmation) {
		if balance := f.Balance(command); balance != nil {
			a.record.ToldBalance(f.Outcome.Height, *balance)
		}
	}
	c := client.New(d.Roster(), a.sent.keeping(a.record.Tap(d.Roster(), transport)), options)
	refilled := func(synced client.Synced) {
		e.refilled, t.confirmed = cmp.Or(e.refilled, time.Now()), true
		a.record.Done(synced.Confirmed)
	}
	var synced client.Synced
	switch {
	case e.action == workload.Replay:
		return a.replay(ctx, c, d, e.step)
	case e.action == workload.Surrender:
		a.record.Surrendering()
		synced, err = c.Surrender(ctx, d)
	case a.fleet.timed(e.step.Event) || t.receipts:
		a.record.Syncing()
		return a.reconnect(ctx, c, d, e, refilled)
	default: // nothing is measured, so the reads would only slow the set-up
		a.record.Syncing()
		synced, err = c.Sync(ctx, d, 0)
	}
	if err == nil {
		refilled(synced)
	}
	return err
}

// reconnect does what a wallet does with signal. At the close, its member asks for the receipts to be handed in.
func (a *actor) reconnect(ctx context.Context, c *client.Client, d *device.Device, e *errand, refilled func(client.Synced)) error {
	before, err := d.Status()
	if err != nil {
		return err
	}
	closing := e.step.Event == len(a.fleet.plan.Events)
	r, err := c.Reconnect(ctx, d, client.ReconnectOptions{
		HandIn: closing, Returning: e.unplanned, MaxNews: walletLines, Since: a.newest,
		Refilled: refilled, Informed: func() { e.informed = cmp.Or(e.informed, time.Now()) },
	})
	a.settled(e.step.Event, r.Settled)
	if r.Account != nil {
		a.record.Read(r.Account, r.News, a.newest, r.MaxNews)
	}
	if len(r.News) > 0 {
		a.newest = r.News[0].Height
	}
	if had := before.Waiting - len(r.Settled.Paid) - len(r.Settled.Refused); err == nil && had > 0 && !e.informed.IsZero() {
		a.sampleWaiting(d, had)
	}
	if e.comeBack = r.ComeBack; closing {
		e.comeBack = min(e.comeBack, retryAfter)
	}
	return err
}

// connect gives a timed action its own signal, with no connection open yet. The
// others share a pool of connections, and have no limits.
func (a *actor) connect(ctx context.Context, e *errand) (_ client.Transport, _ client.Options, hangUp func()) {
	f := a.fleet
	if !f.timed(e.step.Event) {
		return f.shared, client.Options{Patience: untimedPatience}, func() {}
	}
	traits := f.plan.Traits(a.Device)
	limits := link.Limits{Shape: link.Shape{RTT: traits.RTT, Kbits: traits.Kbits, Loss: traits.Loss}, Lifted: f.limits.Done()}
	for i, node := range f.roster.Charter.Nodes {
		if !slices.Contains(e.reach, i) {
			limits.OutOfReach = append(limits.OutOfReach, node.API)
		}
	}
	if e.unplanned && limits.OutOfReach == nil {
		limits.Lifted = nil // or the last receipts would settle over perfect links
	}
	ctx, endSignal := context.WithCancel(ctx)
	signal := link.NewSignal(ctx, a.Number, limits)
	transport := dial.New(dial.Options{Dial: f.noting(signal.DialContext)})
	return transport, client.Options{Lied: f.meter.liedTo}, func() {
		transport.Close()
		up, down := signal.Bytes()
		f.meter.add(e.step.Event, tally.Traffic{BytesUp: up, BytesDown: down, Connections: signal.Connections()})
		endSignal()
	}
}
