// Package lab runs a workload from start to verdict: it starts a committee,
// enrols the population, plays the devices while faults are done to the nodes,
// and has the record checked.
package lab

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/lab/fleet"
	"ferrowmere.coop/tallyline/lab/report"
	"ferrowmere.coop/tallyline/lab/rig"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

// startDelay is the time from the word to start until time 0, for every worker to get ready.
const startDelay = 500 * time.Millisecond

// relayThreads is how many this process has in the timed part, when it does little but carry packets between nodes. More only wake each other.
const relayThreads = 3

// Options say how to run a plan on this machine.
type Options struct {
	Name string
	Plan *workload.Plan
	// Reserve is the reserve's limit.
	Reserve protocol.Amount
	// Levy is the dues. They begin after the set-up, with one month's at once, so that their round of collection is timed too.
	Levy protocol.Levy
	// Self is the path of tallyline-lab, and NodeBinary of tallyline-node.
	Self, NodeBinary string
	// NodeRTT, FarNodes, NodeMbits, Proxy, Levy, Processes, RealReceipts and Keep are off by default. Their flags
	// in cmd/tallyline-lab say what each gains, why it is off and when to turn it on.
	NodeRTT   time.Duration
	FarNodes  []int
	NodeMbits float64
	NodeCores uint // 0 chooses
	Proxy     string
	// Workers is how many processes share the devices; 0 chooses. With
	// Processes, each device that acts after time 0 has a process and files of its own.
	Workers   int
	Processes bool
	// RealReceipts has every receipt signed and checked, even if payees could draw them from the seed.
	RealReceipts bool
	// Profiles, if set, is a folder for profiles of one process of devices.
	Profiles string
	// Dir is where the run's folder is made; "" is the system's temporary
	// folder. It is deleted after a run that went well, unless Keep is set.
	Dir  string
	Keep bool
	Log  *slog.Logger
}

// WorkerBeside returns the path of the program that plays devices, given that of tallyline-lab.
func WorkerBeside(self string) string {
	return filepath.Join(filepath.Dir(self), "tallyline-lab-worker")
}

// DefaultReserve is a tenth of all credit limits.
func DefaultReserve(plan *workload.Plan) protocol.Amount {
	return min(protocol.Amount(plan.TotalLimit()/10), protocol.MaxAmount)
}

// Run runs a plan on a new committee. A broken promise is not an error: it is in the report.
func Run(ctx context.Context, o Options) (*report.Report, error) {
	t, err := newTrial(o)
	if err != nil {
		return nil, err
	}
	r, err := t.run(ctx)
	if err == nil && (o.Keep || len(r.BrokenPromises) > 0) {
		r.Kept = t.dir
		return r, t.keep()
	}
	return r, t.tidy(ctx, err)
}

// A trial is one run under way.
type trial struct {
	Options
	dir       string
	rig       *rig.Rig
	office    *Office
	enrolment *fleet.Enrolment
	crew      *fleet.Crew
	result    *fleet.Result
}

func newTrial(o Options) (*trial, error) {
	dir, err := os.MkdirTemp(o.Dir, "tallyline-lab-")
	return &trial{Options: o, dir: dir}, err
}

// tidy removes the trial's folder, unless it may explain the error that the trial ended with.
func (t *trial) tidy(ctx context.Context, err error) error {
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w (the nodes' logs are in %s)", err, t.dir)
	}
	return errors.Join(err, os.RemoveAll(t.dir))
}

// start brings the committee up. The caller must stop it.
func (t *trial) start(ctx context.Context) (err error) {
	t.Log.Info("starting the committee", "nodes", t.Plan.Nodes, "dir", t.dir)
	t.rig, err = rig.Start(ctx, rig.Spec{
		Dir: t.dir, Plan: t.Plan, NodeBinary: t.NodeBinary, Log: t.Log,
		NodeRTT: t.NodeRTT, FarNodes: t.FarNodes, NodeMbits: t.NodeMbits, NodeCores: t.NodeCores, Proxy: t.Proxy,
		LiarCommand: []string{t.Self, "liar"}, AbuserCommand: []string{t.Self, "abuser"},
	})
	if err == nil {
		t.office = NewOffice(t.rig.Roster, t.rig.Steward)
	}
	return err
}

func (t *trial) stop() {
	t.office.Close()
	t.rig.Close()
}

func (t *trial) run(ctx context.Context) (r *report.Report, err error) {
	began := time.Now()
	if err := t.start(ctx); err != nil {
		return nil, err
	}
	defer t.stop()

	if err := t.hire(ctx); err != nil {
		return nil, t.explain(err)
	}
	defer t.crew.Dismiss()
	if err := errors.Join(t.crew.SetUp(ctx, t.Log), t.rig.Prepare()); err != nil {
		return nil, t.explain(err)
	}
	if t.Levy != (protocol.Levy{}) {
		if t.enrolment.Terms.FreeUpTo, err = t.office.beginDues(ctx, t.Levy); err != nil {
			return nil, t.explain(err)
		}
	}
	zero := time.Now().Add(startDelay)
	evidence, err := t.play(ctx, zero, t.crew.Run)
	if err != nil {
		return nil, t.explain(err)
	}
	played, nodes, carried := time.Now(), t.rig.Usage(), t.rig.Carried()

	if r, err = t.judge(ctx, zero); err != nil {
		return nil, t.explain(err)
	}
	r.SetNodes(nodes, measureFloor())
	r.SetCarried(carried)
	r.Faults = evidence()
	r.Seconds = report.Phases{SetUp: report.Round(zero.Sub(began)), Timed: report.Round(played.Sub(zero)), Check: report.Round(time.Since(played))}
	return r, nil
}

func (t *trial) hire(ctx context.Context) (err error) {
	t.Log.Info("opening accounts", "accounts", t.Plan.Accounts)
	if t.enrolment, err = fleet.Enrol(ctx, t.Name, t.Plan, t.rig.Roster.Charter, t.Reserve, t.office.Order); err != nil {
		return err
	}
	if t.Levy != (protocol.Levy{}) {
		terms := &t.enrolment.Terms
		terms.MonthlyDues, terms.SalesDues, terms.DuesSince = int64(t.Levy.Monthly), int64(t.Levy.Share), protocol.TimeOf(t.enrolment.At)
	}
	t.enrolment.DrawnReceipts = t.enrolment.DrawnReceipts && !t.RealReceipts
	options := fleet.Options{Enrolment: t.enrolment, Shards: 1, Program: WorkerBeside(t.Self), Workers: t.Workers, Profiles: t.Profiles}
	if t.Processes {
		options.Folder = filepath.Join(t.dir, "devices")
	}
	t.Log.Info("making devices")
	t.crew, err = fleet.Hire(ctx, options)
	return err
}

// play is the timed part: the devices' rounds beside the nodes' faults.
func (t *trial) play(ctx context.Context, zero time.Time, devices func(context.Context, time.Time) error) (evidence func() []report.Fault, err error) {
	t.Log.Info("time 0", "last_round_at", t.Plan.End().Round(time.Millisecond))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), relayThreads)))
	group, playing := errgroup.WithContext(ctx)
	group.Go(func() error { return devices(playing, zero) })
	group.Go(func() (err error) {
		evidence, err = t.rig.Inflict(playing, zero, t.office.Order)
		return err
	})
	err = group.Wait()
	return evidence, err
}

func (t *trial) judge(ctx context.Context, zero time.Time) (r *report.Report, err error) {
	t.Log.Info("checking the record")
	if t.result, err = t.crew.Result(ctx); err != nil {
		return nil, err
	}
	t.crew.Dismiss()
	t.result.Record.Terms.FreeUpTo = t.enrolment.Terms.FreeUpTo // the crew was hired before it was known
	late := t.office.AwaitCaughtUp(ctx, t.rig.Honest(), t.result, zero.Add(t.Plan.End()+fleet.Patience))
	if r, err = t.office.Judge(ctx, t.enrolment, t.result, t.rig.Honest()); err != nil {
		return nil, err
	}
	r.BrokenPromises = append(append(r.BrokenPromises, late...), t.rig.Deaths()...)
	if spoilt, f := t.rig.Spoilt(), t.rig.Roster.Committee().F(); spoilt > f {
		r.Notes = append(r.Notes, fmt.Sprintf("%d nodes lied or lost what they had saved, and the promises allow for only %d.", spoilt, f))
	}
	return r, nil
}

// explain adds the likeliest cause of a failure: a node that died.
func (t *trial) explain(err error) error {
	if deaths := t.rig.Deaths(); len(deaths) > 0 {
		return fmt.Errorf("%w; %s", err, deaths[0])
	}
	return err
}

// keep leaves what `tallyline-lab check` needs beside the nodes' folders.
func (t *trial) keep() error {
	return errors.Join(
		home.WriteJSON(filepath.Join(t.dir, "enrolment.json"), t.enrolment),
		SaveResult(filepath.Join(t.dir, "devices.record"), t.result),
	)
}
