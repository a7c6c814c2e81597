package fleet

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/lab/tally"
	"ferrowmere.coop/tallyline/lab/usage"
	"ferrowmere.coop/tallyline/lab/workload"
)

// A stage is one part of a run. A worker is told of them one at a time, and in this order.
type stage uint8

const (
	opening stage = iota
	settingUp
	endingOutage
	tidying
	running
	finishing
	reporting
)

// An instruction is a stage, with what it needs.
type instruction struct {
	Stage stage
	Job   *Job      // for opening
	Event int       // for settingUp
	Zero  time.Time // for running

	// For endingOutage: each device's receipts, if they are drawn, and which of how many shards gave none after all.
	Drawn   []dealt
	LeftOut []int
	Shards  int
}

// A reply says that an instruction, or a delivery of letters, has been carried out.
type reply struct {
	Error  string
	Result *Result // to reporting
}

func replyOf(err error) reply {
	if err != nil {
		return reply{Error: err.Error()}
	}
	return reply{}
}

func (r reply) err() error {
	if r.Error != "" {
		return errors.New(r.Error)
	}
	return nil
}

// exchange sends a message and waits for its reply. Package net/rpc would do, but it costs each process memory.
func exchange(to *gob.Encoder, from *gob.Decoder, message any) (r reply, err error) {
	if err = to.Encode(message); err == nil {
		err = from.Decode(&r)
	}
	return r, err
}

// Serve makes this process a worker of the crew that started it. It returns when
// the crew's process has gone, even in the middle of a stage, and the process should then end.
func Serve(in io.Reader, out io.Writer) {
	todo := make(chan *instruction, 1)
	defer close(todo)
	go func() {
		w, replies := new(worker), gob.NewEncoder(out)
		for i := range todo {
			_ = replies.Encode(w.follow(i)) // it fails only if the crew has gone
		}
	}()
	for instructions := gob.NewDecoder(in); ; {
		i := new(instruction)
		if instructions.Decode(i) != nil {
			return
		}
		todo <- i
	}
}

type worker struct {
	*fleet
	cpuAtZero, starvedAtZero time.Duration
	stopProfiles             func() error // nil if it keeps none
}

func (w *worker) follow(i *instruction) reply {
	var err error
	switch ctx := context.Background(); i.Stage {
	case opening:
		if w.fleet, err = newFleet(i.Job); err != nil {
			return replyOf(err)
		}
		if i.Job.Profiles != "" {
			w.stopProfiles = startProfiles(i.Job.Profiles)
		}
	case settingUp:
		err = w.setUp(ctx, i.Event)
	case endingOutage:
		err = w.endOutage(i.Drawn, func(payer workload.Device) bool { return slices.Contains(i.LeftOut, payer.Shard(i.Shards)) })
	case tidying:
		for _, a := range w.actors {
			a.dropIfIdle()
		}
	case running:
		w.cpuAtZero, w.starvedAtZero = usage.Of(os.Getpid()).CPU, usage.Starved(os.Getpid())
		w.run(ctx, i.Zero)
	case finishing:
		err = w.finish()
		w.meter.update(func(t *tally.Tally) {
			t.CPU, t.Starved = usage.Of(os.Getpid()).CPU-w.cpuAtZero, max(usage.Starved(os.Getpid())-w.starvedAtZero, 0)
		})
	case reporting:
		if w.stopProfiles != nil {
			err = w.stopProfiles()
		}
		if err = cmp.Or(err, w.failure()); err == nil {
			return reply{Result: w.result()}
		}
	}
	if i.Stage < running && !w.rest() {
		runtime.GC() // now, and not in the timed part
	}
	return replyOf(cmp.Or(err, w.failure()))
}

func (w *worker) result() *Result {
	used, t := usage.Of(os.Getpid()), w.meter.tally
	t.Devices, t.Processes, t.DrawnReceipts = len(w.actors), 1, w.drawn != nil
	if t.PeakRSS = used.PeakRSS; w.alone {
		t.Footprints = []tally.Footprint{{End: used.Private, Peak: max(w.peak.Load(), used.Private)}}
	}
	return &Result{w.roster.Ledger, w.recorder.Record(), t}
}

// rest has a process with one device hand back the memory that it has just
// used, which Go would keep for minutes. It reports whether this is such a process.
func (f *fleet) rest() bool {
	if f.alone {
		f.peak.Store(max(f.peak.Load(), usage.Of(os.Getpid()).Private))
		debug.FreeOSMemory()
	}
	return f.alone
}
