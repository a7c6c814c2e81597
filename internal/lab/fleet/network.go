package fleet

import (
	"context"
	"errors"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/lab/link"
	"ferrowmere.coop/tallyline/internal/lab/tally"
	"ferrowmere.coop/tallyline/internal/lab/workload"
	"ferrowmere.coop/tallyline/internal/sleep"
)

const (
	// retryAfter is how long a member waits to try again when a sync ends in an error.
	retryAfter = time.Second
	// untimedPatience keeps untimed syncs from hedging. They saturate the
	// committee on purpose, so they are slow, and copies would only add to it.
	untimedPatience = 10 * time.Second
)

var (
	errNoSignal    = errors.New("the device lost signal")
	errInterrupted = errors.New("the device was killed")
)

// network runs a network action that fell due at due, and measures it.
func (a *actor) network(ctx context.Context, action workload.Action, step workload.Step, due time.Duration) {
	if lost, _ := a.state(); lost {
		return
	}
	f, mine := a.fleet, &errand{action: action, step: step}
	timed, spends := f.timed(step.Event), 0
	if timed {
		mine.reach = f.plan.Reach(step.Event)
		mine.signalFor, mine.limited = f.plan.SignalFor(step)
	}
	e := a.queue.join(mine)
	if e == mine {
		<-e.turn
		a.queue.finish(a.run(ctx, e))
		spends = e.spends
	}
	<-e.done

	_, honest := a.state()
	f.meter.ended(step, timed, e.outcome, honest)
	if timed && action != workload.Replay && e.outcome != tally.Cut {
		wait := tally.Wait{Event: int32(step.Event), DueMS: int32(due.Milliseconds()), Ticks: tally.Forever, Spends: int32(spends)}
		if e.outcome == tally.Done {
			wait.Ticks = int32((time.Since(f.zero) - due) / tally.Tick)
		}
		f.meter.waited(wait)
	}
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
		sleep.For(ctx, retryAfter)
	}
}

// An attempt is one go at an errand, by one life of the device.
type attempt struct {
	cancel context.CancelCauseFunc
	over   chan struct{}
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
	this := &attempt{cancel, make(chan struct{})}
	a.mu.Lock()
	d, owed, lost, dishonest := a.device, a.owed, a.lost, a.dishonest
	a.attempt = this
	a.mu.Unlock()
	if lost {
		cancel(errInterrupted)
	}
	if dishonest { // it need not succeed, so the end of the run does not wait for it
		defer context.AfterFunc(a.fleet.limits, func() { cancel(nil) })()
	}

	err := ctx.Err()
	if err == nil {
		err = a.talk(ctx, e, d)
	}
	close(this.over)

	a.mu.Lock()
	defer a.mu.Unlock()
	a.attempt = nil
	if err == nil && e.action != workload.Replay {
		e.spends, a.owed = owed, a.owed-owed
	}
	if err != nil && context.Cause(ctx) == errInterrupted {
		return errInterrupted
	}
	return err
}

// talk is the action itself, done by the real client.
func (a *actor) talk(ctx context.Context, e *errand, d *device.Device) (err error) {
	transport, options, hangUp := a.connect(ctx, e)
	defer hangUp()
	c := client.New(d.Roster(), a.sent.keeping(a.record.Tap(d.Roster(), transport)), options)
	var synced client.Synced
	switch e.action {
	case workload.Replay:
		return a.replay(ctx, c, d, e.step)
	case workload.Surrender:
		a.record.Surrendering()
		synced, err = c.Surrender(ctx, d)
	default:
		a.record.Syncing()
		synced, err = c.Sync(ctx, d, 0)
	}
	if err == nil {
		a.record.Done(synced.Confirmed)
	}
	return err
}

// connect gives a timed action its own signal, with no connection open yet. The
// others share a pool of connections, and have no limits.
func (a *actor) connect(ctx context.Context, e *errand) (_ client.Transport, _ client.Options, hangUp func()) {
	f := a.fleet
	if !f.timed(e.step.Event) {
		return f.pool, client.Options{Patience: untimedPatience}, func() {}
	}
	traits := f.plan.Traits(a.Device)
	limits := link.Limits{Shape: link.Shape{RTT: traits.RTT, Kbits: traits.Kbits}, Lifted: f.limits.Done()}
	for i, node := range f.roster.Charter.Nodes {
		if !slices.Contains(e.reach, i) {
			limits.OutOfReach = append(limits.OutOfReach, node.API)
		}
	}
	ctx, endSignal := context.WithCancel(ctx)
	signal := link.NewSignal(ctx, a.Number, limits)
	transport := dial.New(dial.Options{Dial: f.noting(signal.DialContext)})
	return transport, client.Options{Lied: f.meter.liedTo}, func() {
		up, down := signal.Bytes()
		f.meter.carried(e.step.Event, up, down)
		endSignal()
		transport.Close()
	}
}
