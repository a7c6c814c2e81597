package fleet

import (
	"cmp"
	"context"
	"io"
	"net/rpc"
	"os"
	"runtime"
	"time"

	"ferrowmere.coop/tallyline/lab/tally"
	"ferrowmere.coop/tallyline/lab/usage"
)

// pipes joins a process's standard input and output into one connection.
type pipes struct {
	io.Reader
	io.WriteCloser
}

// Serve makes this process a worker of the crew that started it. It returns
// when the crew's process has gone.
func Serve(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	server := rpc.NewServer()
	if err := server.RegisterName("Worker", &worker{ctx: ctx}); err != nil {
		return err
	}
	// The server would let a call finish first, which may take as long as the run.
	go server.ServeConn(pipes{watchedReader{os.Stdin, stop}, os.Stdout})
	<-ctx.Done()
	return nil
}

type watchedReader struct {
	io.Reader
	ended func()
}

func (r watchedReader) Read(into []byte) (int, error) {
	n, err := r.Reader.Read(into)
	if err != nil {
		r.ended()
	}
	return n, err
}

// A worker answers its crew's calls, which come one at a time and in this order.
type worker struct {
	ctx       context.Context
	fleet     *fleet
	inMemory  bool
	cpuAtZero time.Duration
}

func (w *worker) Open(job *Job, _ *bool) (err error) {
	w.inMemory = job.Folder == ""
	w.fleet, err = newFleet(job)
	return err
}

func (w *worker) SetUp(event int, _ *bool) error {
	defer runtime.GC() // now, and not in the timed part
	return cmp.Or(w.fleet.setUp(w.ctx, event), w.fleet.failure())
}

func (w *worker) EndOutage(_ bool, _ *bool) error {
	defer runtime.GC()
	return w.fleet.endOutage(w.ctx)
}

func (w *worker) Run(zero time.Time, _ *bool) error {
	w.cpuAtZero = usage.Of(os.Getpid()).CPU
	w.fleet.run(w.ctx, zero)
	return w.ctx.Err()
}

func (w *worker) Finish(_ bool, _ *bool) error {
	err := w.fleet.finish()
	w.fleet.meter.update(func(t *tally.Tally) { t.CPU = usage.Of(os.Getpid()).CPU - w.cpuAtZero })
	return cmp.Or(err, w.ctx.Err())
}

func (w *worker) Result(_ bool, result *Result) error {
	if err := w.fleet.failure(); err != nil {
		return err
	}
	used, t := usage.Of(os.Getpid()), w.fleet.meter.tally
	t.Devices, t.Processes = len(w.fleet.actors), 1
	t.InMemory, t.DrawnReceipts = w.inMemory, w.fleet.drawn != nil
	t.PeakRSS, t.PrivateBytes = used.PeakRSS, used.Private
	*result = Result{w.fleet.roster.Ledger, w.fleet.recorder.Record(), t}
	return nil
}
