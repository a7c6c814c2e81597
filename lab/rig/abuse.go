package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/lab/abuse"
	"ferrowmere.coop/tallyline/lab/fleet"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

// Each node under attack gets an abuser process of its own, since it takes
// thousands of files to fill one node's port. The abuser reads its job from
// the standard input, attacks until that is closed, and prints its counts.

// ServeAbuser makes this process an abuser for the rig that started it.
func ServeAbuser(ctx context.Context) error {
	var job abuse.Job
	if err := json.NewDecoder(os.Stdin).Decode(&job); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		defer stop()
		_, _ = io.Copy(io.Discard, os.Stdin) // an error also means that the rig has gone
	}()
	return json.NewEncoder(os.Stdout).Encode(abuse.Run(ctx, job))
}

// abuse attacks a fault's nodes until it ends, if it is that kind of fault.
func (r *Rig) abuse(ctx context.Context, w *witness, order fleet.Steward) error {
	if !slices.ContainsFunc(w.fault.Do, workload.Action.IsAbuse) {
		return nil
	}
	opened, err := order(ctx, protocol.Action{Kind: protocol.OpenAccounts, Openings: abuse.Openings()})
	if err != nil {
		return err
	}
	return r.each(w.seats(), func(s *seat) error {
		_, card := s.holder()
		return r.runAbuser(ctx, w, abuse.Job{Do: w.fault.Do, Ledger: r.Roster.Ledger, Node: card, First: opened.Device})
	})
}

func (r *Rig) runAbuser(ctx context.Context, w *witness, job abuse.Job) error {
	var printed bytes.Buffer
	cmd := exec.CommandContext(ctx, r.spec.AbuserCommand[0], r.spec.AbuserCommand[1:]...)
	cmd.Stdout, cmd.Stderr = &printed, os.Stderr
	orders, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	var counts map[string]int64
	err = errors.Join(
		json.NewEncoder(orders).Encode(job), throttle.SleepUntil(ctx, w.zero.Add(w.fault.To)), orders.Close(), cmd.Wait(),
		json.NewDecoder(&printed).Decode(&counts))
	for key, n := range counts {
		w.note(key, n)
	}
	return err
}
