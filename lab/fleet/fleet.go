// Package fleet plays a workload's devices against a committee, with the real
// device and client code, and keeps a record and a tally of what they saw.
//
// The load is open-loop. Every round starts when it falls due, whatever is
// still under way, and a wait counts from then, so a slow committee cannot
// slow the load down and hide its own queue.
package fleet

import (
	"container/heap"
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/lab/record"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// Patience is how long the committee has, after the last round falls due,
	// to confirm everything. It also bounds each round of the set-up.
	Patience = 120 * time.Second
	// grace is how long the last rounds keep their link limits. Without it a
	// crowd that falls due all at once would be measured over perfect links.
	grace = 5 * time.Second
)

// A fleet is the devices of one process.
type fleet struct {
	roster   *protocol.Roster
	shared   *dial.Transport // for untimed actions
	plan     *workload.Plan
	ids      IDs
	enrolled protocol.Time
	end      time.Duration
	room     room
	parallel int
	actors   []*actor
	recorder *record.Recorder
	meter    *meter

	alone bool         // it has one device, with files
	peak  atomic.Int64 // the most private memory that it had when it came to rest

	drawn      *drawing // nil if receipts are real
	post       *post
	forking    sync.Map // the devices that have given receipts here, and will be restored
	comingBack sync.WaitGroup
	listed     int // receipts that were unsettled in the end

	zero time.Time // time 0
	// running ends when the committee's time is up.
	running context.Context
	stop    func()
	// limits ends when link limits do.
	limits context.Context
	lift   func()
	// broken holds the first error that no workload explains, such as a device that cannot be opened again.
	broken atomic.Pointer[error]
}

func newFleet(job *Job) (*fleet, error) {
	plan, roster, err := job.Enrolment.Open()
	if err != nil {
		return nil, err
	}
	f := &fleet{
		roster: roster.Remembering(), plan: plan, ids: job.Enrolment.IDs, end: job.End, parallel: job.Parallel,
		enrolled: protocol.TimeOf(job.Enrolment.At), recorder: record.New(job.Enrolment.Terms), meter: newMeter(plan), alone: job.Folder != "",
	}
	f.shared = dial.New(dial.Options{Dial: f.noting(new(net.Dialer).DialContext)})
	if f.room = make(room, 1); !f.alone {
		f.room = newRoom(job.Workers, roster.Charter.Nodes)
	}
	f.post = &post{f, job.Post, job.Worker, job.Workers}
	if job.Enrolment.DrawnReceipts {
		f.drawn = &drawing{fleet: f, at: job.Enrolment.At}
	}
	f.limits, f.lift = context.WithCancel(context.Background())
	for _, d := range job.Devices {
		if d.Slot == 0 {
			f.recorder.Account(uint64(f.ids.Account(d.Account)), plan.Account(d.Account).Limit)
		}
		a, err := f.newActor(d, job.Folder)
		if err != nil {
			return nil, err
		}
		f.actors = append(f.actors, a)
	}
	if job.Post != "" {
		err = f.post.listen()
	}
	return f, err
}

// setUp runs an event that has no time, as fast as the committee takes it.
func (f *fleet) setUp(ctx context.Context, event int) error {
	parallel := f.parallel
	if !slices.ContainsFunc(f.plan.Events[event].Do, workload.Action.UsesNetwork) {
		parallel = 4 * runtime.GOMAXPROCS(0) // more would only hold more real receipts in memory
	}
	return f.inParallel(ctx, parallel, func(ctx context.Context, a *actor) error {
		if !f.plan.Acts(event, a.Device) {
			return nil
		}
		ctx, giveUp := context.WithCancel(ctx)
		defer giveUp()
		patience := time.AfterFunc(Patience, giveUp)
		defer patience.Stop()
		for round := range f.plan.Events[event].Times {
			patience.Reset(Patience)
			if a.play(ctx, workload.Round{Device: a.Device, Event: event, Index: round}); ctx.Err() != nil {
				return fmt.Errorf("set-up event %d: the committee did not serve device %d in %v (%s)", event, a.Number, Patience, f.meter.worstTrouble())
			}
		}
		return nil
	})
}

// inParallel does something for every device, only so many at a time.
func (f *fleet) inParallel(ctx context.Context, parallel int, do func(context.Context, *actor) error) error {
	group, ctx := errgroup.WithContext(ctx)
	next := make(chan *actor)
	for range min(parallel, len(f.actors)) {
		group.Go(func() error {
			for a := range next {
				if err := do(ctx, a); err != nil {
					return err
				}
			}
			return nil
		})
	}
	for _, a := range f.actors {
		select {
		case next <- a:
		case <-ctx.Done():
		}
	}
	close(next)
	return group.Wait()
}

// run plays the timed events from zero on, and then the closing syncs.
// Devices may still be coming back when it returns.
func (f *fleet) run(ctx context.Context, zero time.Time) {
	f.shared.Close()
	// From here on only the monotonic clock counts, so the machine's date may be changed.
	f.zero = time.Now().Add(time.Until(zero))
	end := f.zero.Add(f.end)
	f.running, f.stop = context.WithDeadline(ctx, end.Add(Patience))
	ctx = f.running
	time.AfterFunc(time.Until(end.Add(grace)), f.lift)

	// Once the last round has fallen due, each device makes its closing sync as soon as its own rounds have ended.
	var over atomic.Bool
	places := make(chan struct{}, f.parallel)
	closeIfIdle := func(a *actor) bool {
		if !over.Load() || a.playing.Load() > 0 || !a.owesSpends() || a.closing.Swap(true) {
			return false
		}
		places <- struct{}{}
		defer func() { <-places }()
		f.closingSync(a)
		return true
	}

	var rounds sync.WaitGroup
	for due := f.firstRounds(); due.Len() > 0; {
		next := due.take(f.plan)
		// Linux lets an idle process oversleep by a thousandth, up to 100 ms. So a long sleep ends with a short one.
		throttle.SleepUntil(ctx, f.zero.Add(next.Due-200*time.Millisecond))
		if throttle.SleepUntil(ctx, f.zero.Add(next.Due)) != nil {
			break
		}
		// A process that is behind finishes the syncs under way first, and this round's wait counts meanwhile.
		// Otherwise devices would take the lab's own queue for a slow node, and call others.
		runtime.Gosched()
		next.actor.playing.Add(1)
		rounds.Go(func() {
			f.meter.began(time.Since(f.zero) - next.Due)
			next.actor.play(ctx, next.Round)
			next.actor.playing.Add(-1)
			closeIfIdle(next.actor)
		})
	}
	throttle.SleepUntil(ctx, end)
	over.Store(true)
	_ = f.inParallel(context.Background(), f.parallel, func(_ context.Context, a *actor) error {
		a.closedEarly = closeIfIdle(a)
		return nil
	})
	rounds.Wait()
	f.closingSyncs(func(a *actor) bool { return a.closedEarly && a.owesSpends() })
}

// finish waits for every receipt to settle. No more may be on their way from other workers.
func (f *fleet) finish() error {
	defer f.stop()
	f.closingSyncs((*actor).needsHandIn)
	f.comingBack.Wait()
	for _, a := range f.actors {
		if err := a.listWaiting(); err != nil {
			return err
		}
	}
	return nil
}

func (f *fleet) closingSyncs(needs func(*actor) bool) {
	_ = f.inParallel(context.Background(), f.parallel, func(_ context.Context, a *actor) error {
		if a.playing.Load() == 0 && needs(a) {
			f.closingSync(a)
		}
		return nil
	})
}

func (f *fleet) closingSync(a *actor) {
	a.network(f.running, &errand{action: workload.Sync, step: workload.Step{Device: a.Device, Event: len(f.plan.Events)}})
}

// timed reports whether an event is one of the timed part. The closing syncs are not.
func (f *fleet) timed(event int) bool {
	return event < len(f.plan.Events) && !f.plan.Events[event].IsSetUp()
}

func (f *fleet) fail(err error) { f.broken.CompareAndSwap(nil, &err) }

func (f *fleet) failure() error {
	if err := f.broken.Load(); err != nil {
		return *err
	}
	return nil
}

type dialer = func(ctx context.Context, network, address string) (net.Conn, error)

// noting reports the lab's own shortages, which the client would take for nodes that are down.
func (f *fleet) noting(dial dialer) dialer {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.EADDRNOTAVAIL) {
			f.meter.trouble(fmt.Errorf("the lab ran short, and needs more --workers or machines: %w", err))
		}
		return conn, err
	}
}

// An agenda is a heap of each device's next round of each event.
type agenda []appointment

type appointment struct {
	workload.Round
	actor *actor
}

func (f *fleet) firstRounds() *agenda {
	due := new(agenda)
	for event := range f.plan.Events {
		for _, a := range f.actors {
			if f.timed(event) && f.plan.Acts(event, a.Device) {
				*due = append(*due, appointment{f.plan.FirstRound(event, a.Device), a})
			}
		}
	}
	heap.Init(due)
	return due
}

// take removes the earliest round, and puts its successor in.
func (g *agenda) take(plan *workload.Plan) appointment {
	first := (*g)[0]
	if next, ok := plan.NextRound(first.Round); ok {
		(*g)[0].Round = next
		heap.Fix(g, 0)
	} else {
		heap.Pop(g)
	}
	return first
}

func (g agenda) Len() int      { return len(g) }
func (g agenda) Swap(i, j int) { g[i], g[j] = g[j], g[i] }
func (g *agenda) Push(x any)   { *g = append(*g, x.(appointment)) }

func (g agenda) Less(i, j int) bool {
	return g[i].Due < g[j].Due || g[i].Due == g[j].Due && g[i].Event < g[j].Event
}

func (g *agenda) Pop() any {
	last := (*g)[len(*g)-1]
	*g = slices.Delete(*g, len(*g)-1, len(*g))
	return last
}
