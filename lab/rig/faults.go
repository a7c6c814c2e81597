package rig

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/lab/fleet"
	"ferrowmere.coop/tallyline/lab/report"
	"ferrowmere.coop/tallyline/lab/workload"
)

// Faults may overlap, so none is simply undone when it ends. The rig keeps the
// list of those in force, and after each change brings every node and wire to
// the state that the list calls for.

func kills(a workload.Action) bool     { return a == workload.Kill || a.HarmsDisk() }
func keepsDown(a workload.Action) bool { return a == workload.Restart || kills(a) }

// Inflict does the plan's faults, with time 0 at zero, and returns once the
// last has ended. Evidence that takes longer, such as how soon a node was back,
// goes on coming in until the rig is closed; the function returned gives what there is so far.
func (r *Rig) Inflict(ctx context.Context, zero time.Time, order fleet.Steward) (evidence func() []report.Fault, err error) {
	witnesses := make([]*witness, len(r.faults))
	var group errgroup.Group
	for i := range r.faults {
		w := &witness{rig: r, fault: &r.faults[i], zero: zero, evidence: map[string]int64{}}
		witnesses[i] = w
		group.Go(func() error {
			if err := r.inflict(ctx, w, order, rand.New(rand.NewPCG(uint64(r.spec.Plan.Seed), uint64(i)))); err != nil {
				return fmt.Errorf("event %d, %s: %w", w.fault.Event, w.fault.Do, err)
			}
			return nil
		})
	}
	return func() []report.Fault {
		faults := []report.Fault{}
		for _, w := range witnesses {
			faults = append(faults, w.testify())
		}
		return faults
	}, group.Wait()
}

func (r *Rig) inflict(ctx context.Context, w *witness, order fleet.Steward, random *rand.Rand) error {
	if err := justBefore(ctx, w.zero.Add(w.fault.From), w.beginning); err != nil {
		return err
	}
	if err := r.begin(w, random); err != nil {
		return err
	}
	if slices.Contains(w.fault.Do, workload.Replace) {
		if err := r.replace(ctx, w, order); err != nil {
			return err
		}
	}
	if slices.Contains(w.fault.Do, workload.Recover) {
		if err := r.recover(ctx, w); err != nil {
			return err
		}
	}
	if err := r.abuse(ctx, w, order); err != nil {
		return err
	}
	if err := justBefore(ctx, w.zero.Add(w.fault.To), w.ending); err != nil {
		return err
	}
	if err := r.end(w.fault); err != nil {
		return err
	}
	w.ended(r.open)
	return nil
}

func (r *Rig) begin(w *witness, random *rand.Rand) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.active = append(r.active, w.fault)
	_ = r.each(w.seats(), func(s *seat) error {
		if slices.ContainsFunc(w.fault.Do, kills) && s.stop((*local.Node).Kill) {
			w.note("killed", 1)
		}
		if slices.Contains(w.fault.Do, workload.Restart) && s.stop((*local.Node).Stop) {
			w.note("stopped", 1)
		}
		return nil
	})
	for _, s := range w.seats() {
		if err := s.damage(w, random); err != nil {
			return err
		}
	}
	return r.applyFaults()
}

func (r *Rig) end(f *workload.Fault) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.active = slices.DeleteFunc(r.active, func(other *workload.Fault) bool { return other == f })
	return r.applyFaults()
}

// applyFaults makes the wires and the nodes what the faults in force call for.
func (r *Rig) applyFaults() error {
	for _, wire := range r.wires {
		wire.SetCut(r.parted(wire.from, wire.to))
	}
	return r.each(r.seats, func(s *seat) error {
		if err := errors.Join(s.setLies(r.lies(s.number)), s.setDiskDelay(r.diskDelay(s.number))); err != nil || r.under(s.number, keepsDown) {
			return err
		}
		if err := s.start(); err != nil {
			return err
		}
		if node, _ := s.holder(); r.under(s.number, is(workload.Pause)) {
			node.Pause()
		} else {
			node.Resume()
		}
		return nil
	})
}

func (r *Rig) under(node int, matches func(workload.Action) bool) bool {
	return slices.ContainsFunc(r.active, func(f *workload.Fault) bool { return hits(f, node, matches) })
}

// parted reports whether two nodes are on different sides of a partition. A liar is on both.
func (r *Rig) parted(a, b int) bool {
	return !r.under(a, workload.Action.IsLie) && !r.under(b, workload.Action.IsLie) &&
		slices.ContainsFunc(r.active, func(f *workload.Fault) bool {
			return hits(f, a, is(workload.Partition)) != hits(f, b, is(workload.Partition))
		})
}

func (r *Rig) lies(node int) (lies []string) {
	for _, f := range r.active {
		for _, a := range f.Do {
			if a.IsLie() && slices.Contains(f.Nodes, node) {
				lies = append(lies, string(a))
			}
		}
	}
	slices.Sort(lies)
	return slices.Compact(lies)
}

func (r *Rig) diskDelay(node int) (longest time.Duration) {
	for _, f := range r.active {
		if hits(f, node, is(workload.SlowDisk)) {
			longest = max(longest, f.By)
		}
	}
	return longest
}

// justBefore waits until t, and spends the last moments on a look at the
// committee, so that gathering evidence never makes a fault late or long.
func justBefore(ctx context.Context, t time.Time, look func(context.Context)) error {
	if err := throttle.SleepUntil(ctx, t.Add(-probeTimeout)); err != nil {
		return err
	}
	looking, stop := context.WithDeadline(ctx, t)
	defer stop()
	look(looking)
	return throttle.SleepUntil(ctx, t)
}
