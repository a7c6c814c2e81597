package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/rpc"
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
)

// Options say which devices a crew plays, and how.
type Options struct {
	Enrolment *Enrolment
	// The crew plays shard Shard, from 0, of Shards.
	Shard, Shards int
	// Command starts a process that calls Serve.
	Command []string
	// Workers is how many processes share the devices; 0 chooses.
	Workers int
	// Folder, if set, gives each device a process of its own and files under it.
	Folder string
}

// A Job is the part of a run that one worker plays.
type Job struct {
	Enrolment *Enrolment
	End       time.Duration
	Devices   []workload.Device
	Parallel  int
	Workers   int // how many share this machine
	Worker    int // which of them this is
	Folder    string
	Post      string // the folder where workers listen for real receipts, if there are any
}

// A Crew is the worker processes that play one shard's devices.
type Crew struct {
	plan     *workload.Plan
	parallel int
	workers  []*hand
	post     string
}

// A hand is the crew's handle on one worker process.
type hand struct {
	process *exec.Cmd
	*rpc.Client
}

// Hire starts the workers and has them make their devices. The caller must Dismiss them.
func Hire(ctx context.Context, o Options) (*Crew, error) {
	plan, _, err := o.Enrolment.Open()
	if err != nil {
		return nil, err
	}
	devices := slices.Collect(plan.Shard(o.Shard, o.Shards))
	workers := o.workers(len(devices))
	c := &Crew{plan: plan, parallel: max(parallelInAll/o.Shards, 1)}
	if plan.Pays() && !o.Enrolment.DrawnReceipts {
		if o.Shards > 1 {
			return nil, errors.New("real receipts cannot cross between shards; play this enrolment as one shard")
		}
		if c.post, err = os.MkdirTemp("", "tallyline-post-"); err != nil {
			return nil, err
		}
	}
	if err := c.start(o.Command, workers); err != nil {
		c.Dismiss()
		return nil, err
	}
	common := Job{Enrolment: o.Enrolment, End: plan.End(), Parallel: max(c.parallel/workers, 1), Workers: workers, Folder: o.Folder, Post: c.post}
	err = c.each(ctx, workers, func(ctx context.Context, i int) error {
		job := common
		job.Worker = i
		for d := i; d < len(devices); d += workers {
			job.Devices = append(job.Devices, devices[d])
		}
		return c.workers[i].call(ctx, "Open", &job, nil)
	})
	if err != nil {
		c.Dismiss()
		return nil, err
	}
	return c, nil
}

func (c *Crew) start(command []string, workers int) error {
	for range workers {
		h, err := startHand(command, workers)
		if err != nil {
			return err
		}
		c.workers = append(c.workers, h)
	}
	return nil
}

func (o Options) workers(devices int) int {
	switch {
	case o.Folder != "":
		return max(devices, 1)
	case o.Workers > 0:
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

func startHand(command []string, workers int) (*hand, error) {
	process := exec.Command(command[0], command[1:]...)
	process.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", threadsEach(runtime.NumCPU(), workers)))
	process.Stderr = os.Stderr
	in, err := process.StdinPipe()
	if err != nil {
		return nil, err
	}
	out, err := process.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := process.Start(); err != nil {
		return nil, fmt.Errorf("starting a process for devices: %w", err)
	}
	return &hand{process, rpc.NewClient(pipes{out, in})}, nil
}

func (h *hand) call(ctx context.Context, method string, args, reply any) error {
	select {
	case call := <-h.Go("Worker."+method, args, reply, nil).Done:
		if errors.Is(call.Error, io.ErrUnexpectedEOF) {
			return errors.New("a process of devices died; if it left no message, the machine may have run out of memory")
		}
		return call.Error
	case <-ctx.Done():
		return ctx.Err()
	}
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

// SetUp runs the events that come before time 0, each to its end before the next.
func (c *Crew) SetUp(ctx context.Context, log *slog.Logger) error {
	for event := range c.plan.Events {
		if !c.plan.Events[event].IsSetUp() {
			continue
		}
		log.Info("set-up", "event", event, "do", c.plan.Events[event].Do)
		err := c.callAll(ctx, c.parallel, "SetUp", event)
		if err == nil && event == c.plan.Outage() {
			log.Info("ending the outage")
			err = c.callAll(ctx, c.parallel, "EndOutage", true)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Run plays the timed part, with time 0 at zero, until the closing syncs are over and the receipts have settled.
func (c *Crew) Run(ctx context.Context, zero time.Time) error {
	if err := c.callAll(ctx, len(c.workers), "Run", zero); err != nil {
		return err
	}
	return c.callAll(ctx, len(c.workers), "Finish", true)
}

func (c *Crew) callAll(ctx context.Context, atOnce int, method string, args any) error {
	return c.each(ctx, atOnce, func(ctx context.Context, i int) error { return c.workers[i].call(ctx, method, args, nil) })
}

// Result gathers what the devices saw.
func (c *Crew) Result(ctx context.Context) (*Result, error) {
	parts := make([]*Result, len(c.workers))
	err := c.each(ctx, runtime.NumCPU(), func(ctx context.Context, i int) error {
		parts[i] = new(Result)
		return c.workers[i].call(ctx, "Result", true, parts[i])
	})
	if err != nil {
		return nil, err
	}
	return Merge(parts...)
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
