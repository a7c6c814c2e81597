package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/lab"
	"ferrowmere.coop/tallyline/lab/report"
	"ferrowmere.coop/tallyline/lab/soak"
	"ferrowmere.coop/tallyline/lab/workload"
)

type soakFlags struct {
	machineFlags
	first          int64
	runs, parallel int
}

func soakCommand() *cobra.Command {
	var f soakFlags
	cmd := &cobra.Command{
		Use:   "soak",
		Short: "Run workloads and faults that are drawn at random from seeds",
		Long: `For each seed, draw a small workload and overlapping faults, run them for twenty
seconds, heal, and demand that everything is confirmed. A seed that fails is
named and its folder kept; --seed draws the same workload and faults again.`,
		Args: cobra.NoArgs,
		RunE: cli.Run(f.soak),
	}
	f.addTo(cmd)
	cmd.Flags().Int64Var(&f.first, "seed", 1, "the first seed")
	cmd.Flags().IntVar(&f.runs, "runs", 1, "how many consecutive seeds to run")
	cmd.Flags().IntVar(&f.parallel, "parallel", 1, "how many to run at once")
	return cmd
}

func (f *soakFlags) soak(cmd *cobra.Command, _ []string) (cli.Result, error) {
	if f.runs < 1 || f.parallel < 1 || f.nodes < 4 {
		return nil, cli.Usagef("--runs and --parallel must be at least 1, and --nodes at least 4")
	}
	options, err := f.resolve()
	if err != nil {
		return nil, err
	}
	result, log := soakResult{Runs: make([]soakRun, f.runs)}, progress(cmd)
	var group errgroup.Group
	group.SetLimit(f.parallel)
	for i := range result.Runs {
		run := &result.Runs[i]
		run.Seed = f.first + int64(i)
		group.Go(func() error {
			if run.try(cmd.Context(), options, f.nodes); cmd.Context().Err() == nil {
				log.Info("soaked", "seed", run.Seed, "failure", run.Failure)
			}
			return cmd.Context().Err()
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(result.Runs, func(r soakRun) bool { return r.Failure != "" }); i >= 0 {
		return result, cli.Errorf("broken_promise", "seed %d failed; run it again with `tallyline-lab soak --seed %[1]d`", result.Runs[i].Seed)
	}
	return result, nil
}

type soakRun struct {
	Seed    int64          `json:"seed"`
	Failure string         `json:"failure,omitempty"`
	Report  *report.Report `json:"report,omitempty"`
}

func (r *soakRun) try(ctx context.Context, o lab.Options, nodes int) {
	var err error
	if o.Plan, err = workload.NewPlan(soak.Draw(r.Seed, nodes), nodes); err == nil {
		o.Name, o.Reserve, o.Log = "soak", lab.DefaultReserve(o.Plan), slog.New(slog.DiscardHandler)
		r.Report, err = lab.Run(ctx, o)
	}
	if err == nil && r.Report.Kept != "" {
		err = home.WriteJSON(filepath.Join(r.Report.Kept, "report.json"), r.Report)
	}
	if err != nil {
		r.Failure = err.Error()
	} else if len(r.Report.BrokenPromises) > 0 {
		r.Failure = fmt.Sprintf("%s (kept in %s)", r.Report.BrokenPromises[0], r.Report.Kept)
	}
}

type soakResult struct {
	Runs []soakRun `json:"runs"`
}

func (s soakResult) Text(w io.Writer) {
	if len(s.Runs) == 1 && s.Runs[0].Report != nil {
		s.Runs[0].Report.Text(w)
	}
	var passed, spends, syncs, faults int
	for _, run := range s.Runs {
		if run.Failure != "" {
			fmt.Fprintf(w, "Seed %d FAILED: %s\n", run.Seed, run.Failure)
			continue
		}
		passed++
		spends += run.Report.Spends.Confirmed
		syncs += run.Report.Syncs.Done
		faults += len(run.Report.Faults)
	}
	fmt.Fprintf(w, "%d of %d seeds kept every promise, over %d spends, %d syncs and %d faults.\n", passed, len(s.Runs), spends, syncs, faults)
}
