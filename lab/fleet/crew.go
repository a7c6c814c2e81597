package fleet

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/lab/workload"
)

const (
	// A process may open about 20,000 files, and a crowd of devices that all
	// sync at once may need one each for every node.
	devicesPerWorker = 2500
	maxWorkers       = 16
	// parallelInAll is how many untimed actions are under way at once, over all shards.
	parallelInAll = 4096
	// writersAtOnce is how many devices with files pay at once in the set-up: enough for the disk to join their fsyncs.
	writersAtOnce = 32
)

// Options say which devices a crew plays, and how.
type Options struct {
	Enrolment *Enrolment
	// The crew plays shard Shard, from 0, of Shards.
	Shard, Shards int
	// Program is the path of tallyline-lab-worker.
	Program string
	// Workers is how many processes share the devices that have none of their own; 0 chooses.
	Workers int
	// Folder, if set, gives each device that acts after time 0 a process of its own, and files under it.
	// It is off by default for the memory that takes: see --processes in cmd/tallyline-lab, and journal/a-process-for-each-device.md.
	Folder string
	// Muster, if set, is called once in the set-up, before any receipt is drawn. It
	// returns the shards that are left out of the run, and so have given none.
	Muster func(context.Context) (leftOut []int, err error)
	// Profiles, if set, is the folder in which the first worker keeps profiles of itself.
	Profiles string
}

// A Job is the part of a run that one worker plays.
type Job struct {
	Enrolment *Enrolment
	End       time.Duration
	Devices   []workload.Device
	Parallel  int
	Workers   int    // how many of its kind share this machine
	Worker    int    // which of them this is
	Folder    string // set if it has one device, with files
	Post      string // the folder where workers listen for real receipts, if there are any
	Profiles  string
}

// A Crew is the worker processes that play one shard's devices.
type Crew struct {
	options  Options
	plan     *workload.Plan
	parallel int
	workers  []*hand
	post     string
}

// A hand is the crew's handle on one worker process.
type hand struct {
	job          Job
	process      *exec.Cmd
	instructions *gob.Encoder
	replies      *gob.Decoder
}

// Hire starts the workers and has them make their devices. The caller must Dismiss them.
func Hire(ctx context.Context, o Options) (*Crew, error) {
	plan, _, err := o.Enrolment.Open()
	if err != nil {
		return nil, err
	}
	c := &Crew{options: o, plan: plan, parallel: max(parallelInAll/o.Shards, 1)}
	if plan.Pays() && !o.Enrolment.DrawnReceipts {
		if o.Shards > 1 {
			return nil, errors.New("real receipts cannot cross between shards; play this enrolment as one shard")
		}
		if c.post, err = os.MkdirTemp("", "tallyline-post-"); err != nil {
			return nil, err
		}
	}
	for _, job := range c.jobs(o) {
		h, err := startHand(o.Program, job)
		if err != nil {
			c.Dismiss()
			return nil, fmt.Errorf("starting a process for devices: %w", err)
		}
		c.workers = append(c.workers, h)
	}
	err = c.each(ctx, len(c.workers), func(ctx context.Context, i int) error {
		_, err := c.workers[i].tell(ctx, instruction{Stage: opening, Job: &c.workers[i].job})
		return err
	})
	if err != nil {
		c.Dismiss()
		return nil, err
	}
	return c, nil
}

// jobs shares out the shard's devices.
func (c *Crew) jobs(o Options) (jobs []Job) {
	var shared, alone []workload.Device
	for d := range c.plan.Shard(o.Shard, o.Shards) {
		// The post finds a worker by its device's number, so it needs all of them to be of one kind.
		if o.Folder != "" && (c.post != "" || c.plan.IsTimed(d)) {
			alone = append(alone, d)
		} else {
			shared = append(shared, d)
		}
	}
	end := c.plan.End()
	share := func(devices []workload.Device, workers int, folder string) {
		for i := range workers {
			job := Job{Enrolment: o.Enrolment, End: end, Parallel: max(c.parallel/workers, 1), Workers: workers, Worker: i, Folder: folder, Post: c.post}
			for d := i; d < len(devices); d += workers {
				job.Devices = append(job.Devices, devices[d])
			}
			jobs = append(jobs, job)
		}
	}
	if len(shared) > 0 || len(alone) == 0 {
		share(shared, o.workers(len(shared)), "")
	}
	share(alone, len(alone), o.Folder)
	jobs[0].Profiles = o.Profiles
	return jobs
}

func (o Options) workers(devices int) int {
	if o.Workers > 0 {
		return o.Workers
	}
	return min(devices/devicesPerWorker+1, maxWorkers)
}

// threadsEach is a worker's share of the cores. With more, its threads spin and wait
// for each other. But it gets two if workers are few, so that one can collect garbage.
func threadsEach(cores, workers int) int {
	if workers > 2*cores {
		return 1
	}
	return max(cores/workers, 2)
}

func startHand(program string, job Job) (*hand, error) {
	process := exec.Command(program)
	process.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", threadsEach(runtime.NumCPU(), job.Workers)))
	if job.Folder != "" {
		// Go lets a heap grow to 4 MiB before it collects garbage; this makes that 1 MiB.
		process.Env = append(process.Env, "GOMAXPROCS=1", "GOGC=25")
	}
	process.Stderr = os.Stderr
	in, err := process.StdinPipe()
	if err != nil {
		return nil, err
	}
	out, err := process.StdoutPipe()
	if err != nil {
		return nil, err
	}
	return &hand{job, process, gob.NewEncoder(in), gob.NewDecoder(out)}, process.Start()
}

// tell returns once the worker has followed an instruction. If ctx ends first, it kills the worker.
func (h *hand) tell(ctx context.Context, i instruction) (*Result, error) {
	defer context.AfterFunc(ctx, func() { _ = h.process.Process.Kill() })()
	r, err := exchange(h.instructions, h.replies, i)
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case err != nil:
		return nil, fmt.Errorf("a process of devices died; if it left no message, the machine may have run out of memory (%w)", err)
	}
	return r.Result, r.err()
}

// each does something for every worker, so many at a time.
func (c *Crew) each(ctx context.Context, atOnce int, do func(ctx context.Context, worker int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i := range c.workers {
		group.Go(func() error { return do(ctx, i) })
	}
	return group.Wait()
}

// SetUp runs the events that come before time 0.
func (c *Crew) SetUp(ctx context.Context, log *slog.Logger) (err error) {
	given, done := make([][]dealt, len(c.workers)), make(chan struct{})
	go func(workers []*hand) { // meanwhile, for it takes seconds
		defer close(done)
		if c.options.Enrolment.DrawnReceipts {
			deal(c.plan, workers, given)
		}
	}(c.workers)
	outage := c.plan.Outage()
	if err := c.play(ctx, log, 0, outage+1); err != nil {
		return err
	}
	<-done
	end := instruction{Stage: endingOutage, Shards: c.options.Shards}
	if c.options.Muster != nil {
		log.Info("waiting for the other shards")
		if end.LeftOut, err = c.options.Muster(ctx); err != nil {
			return err
		}
	}
	if outage >= 0 {
		log.Info("ending the outage")
		err = c.each(ctx, writersAtOnce, func(ctx context.Context, w int) error {
			i := end
			i.Drawn, given[w] = given[w], nil
			_, err := c.workers[w].tell(ctx, i)
			return err
		})
	}
	if err == nil {
		err = c.play(ctx, log, outage+1, len(c.plan.Events))
	}
	if err == nil {
		_, err = c.tellAll(ctx, runtime.NumCPU(), instruction{Stage: tidying})
	}
	return err
}

// play runs the set-up events in a range. Workers wait for each other only before one
// that could show what others have done: one that needs signal, or any if receipts are real.
func (c *Crew) play(ctx context.Context, log *slog.Logger, from, to int) error {
	var stretches [][]int
	for event := from; event < to; event++ {
		if !c.plan.Events[event].IsSetUp() {
			continue
		}
		if len(stretches) == 0 || c.post != "" || c.usesNetwork(event) {
			stretches = append(stretches, nil)
		}
		stretches[len(stretches)-1] = append(stretches[len(stretches)-1], event)
	}
	// A worker with many devices keeps to its own limit. Those with one take turns.
	turns := map[bool]chan struct{}{true: make(chan struct{}, c.parallel), false: make(chan struct{}, writersAtOnce)}
	for _, events := range stretches {
		log.Info("set-up", "events", events)
		err := c.each(ctx, len(c.workers), func(ctx context.Context, w int) error {
			for _, event := range events {
				if err := c.workers[w].tellInTurn(ctx, instruction{Stage: settingUp, Event: event}, turns[c.usesNetwork(event)]); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Crew) usesNetwork(event int) bool {
	return slices.ContainsFunc(c.plan.Events[event].Do, workload.Action.UsesNetwork)
}

func (h *hand) tellInTurn(ctx context.Context, i instruction, turns chan struct{}) error {
	if h.job.Folder != "" {
		turns <- struct{}{}
		defer func() { <-turns }()
	}
	_, err := h.tell(ctx, i)
	return err
}

// Run plays the timed part, with time 0 at zero, until the closing syncs are over and the receipts have settled.
func (c *Crew) Run(ctx context.Context, zero time.Time) error {
	if _, err := c.tellAll(ctx, len(c.workers), instruction{Stage: running, Zero: zero}); err != nil {
		return err
	}
	_, err := c.tellAll(ctx, len(c.workers), instruction{Stage: finishing})
	return err
}

// Result gathers what the devices saw.
func (c *Crew) Result(ctx context.Context) (*Result, error) {
	parts, err := c.tellAll(ctx, runtime.NumCPU(), instruction{Stage: reporting})
	if err != nil {
		return nil, err
	}
	return Merge(parts...)
}

func (c *Crew) tellAll(ctx context.Context, atOnce int, i instruction) ([]*Result, error) {
	results := make([]*Result, len(c.workers))
	return results, c.each(ctx, atOnce, func(ctx context.Context, w int) (err error) {
		results[w], err = c.workers[w].tell(ctx, i)
		return err
	})
}

// Dismiss ends the workers.
func (c *Crew) Dismiss() {
	for _, h := range c.workers {
		_ = h.process.Process.Kill()
	}
	for _, h := range c.workers {
		_ = h.process.Wait() // it says only that the worker was killed
	}
	c.workers = nil
	_ = os.RemoveAll(c.post)
}
