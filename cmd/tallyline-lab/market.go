package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/lab"
	"ferrowmere.coop/tallyline/lab/market"
	"ferrowmere.coop/tallyline/lab/soak"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

type marketFlags struct {
	machineFlags
	seed         int64
	accounts     int
	faults       []string
	charter, key string
	length       time.Duration
	liars        []int
}

func marketCommand() *cobra.Command {
	var f marketFlags
	cmd := &cobra.Command{
		Use:   "market",
		Short: "Try receipts, refunds, orders and reads while nodes fail and lie",
		Long: `Have members pay by receipt, hand in, refund, cheat, lose devices, give orders
and read their accounts, under the faults that soak draws from the same seed.
Then check all that they were told. With --charter it uses a committee of yours,
which must have no accounts, and leaves the faults to you.`,
		Args: cobra.NoArgs,
		RunE: cli.Run(f.market),
	}
	f.addTo(cmd)
	flags := cmd.Flags()
	flags.Int64Var(&f.seed, "seed", 1, "seeds what the members do, and the faults")
	flags.IntVar(&f.accounts, "accounts", 100, "how many accounts trade, with three devices each")
	flags.StringArrayVar(&f.faults, "fault", nil, "a node event, as `JSON`, in place of those that are drawn; repeatable")
	flags.StringVar(&f.charter, "charter", "", "the charter `file` of a running committee")
	flags.StringVar(&f.key, "key", "", "with --charter: the `file` of a steward's key that is enough by itself")
	flags.DurationVar(&f.length, "for", time.Minute, "with --charter: how long to trade")
	// --liars keeps known liars' answers from being held against the committee. It is empty since excusing an honest node
	// could hide a bug. Name only nodes that were made to lie.
	flags.IntSliceVar(&f.liars, "liars", nil, "with --charter: the `nodes` that lie")
	cmd.MarkFlagsRequiredTogether("charter", "key")
	return cmd
}

func (f *marketFlags) market(cmd *cobra.Command, _ []string) (cli.Result, error) {
	if f.accounts < 2 || f.accounts > protocol.MaxOpenings || f.nodes < 4 {
		return nil, cli.Usagef("--accounts must be from 2 to %d, and --nodes at least 4", protocol.MaxOpenings)
	}
	hold := f.here
	if f.charter != "" {
		hold = f.elsewhere
	}
	r, err := hold(cmd)
	if err != nil {
		return nil, err
	}
	if len(r.Broken) > 0 {
		err = cli.Errorf("broken_promise", "a promise was broken: %s", r.Broken[0])
	}
	return marketResult{r}, err
}

func (f *marketFlags) here(cmd *cobra.Command) (*lab.MarketReport, error) {
	o, err := f.resolve()
	if err != nil {
		return nil, err
	}
	w := soak.Draw(f.seed, f.nodes)
	if f.faults != nil {
		w.Events = slices.DeleteFunc(w.Events, func(e workload.Event) bool { return e.OnNodes() })
	}
	if err := addFaults(w, f.faults); err != nil {
		return nil, err
	}
	if o.Plan, err = workload.NewPlan(w, f.nodes); err != nil {
		return nil, cli.Usagef("%v", err)
	}
	o.Log = progress(cmd)
	return lab.RunMarket(cmd.Context(), o, f.accounts)
}

func (f *marketFlags) elsewhere(cmd *cobra.Command) (*lab.MarketReport, error) {
	roster, err := cli.ReadCharter(f.charter)
	if err != nil {
		return nil, err
	}
	steward, err := keyfile.Read(f.key, keyfile.Steward)
	if err != nil {
		return nil, err
	}
	transport := dial.New(dial.Options{})
	defer transport.Close()
	ctx := cmd.Context()
	m, err := market.Open(ctx, market.Options{Seed: f.seed, Accounts: f.accounts, Roster: roster, Transport: transport, Steward: steward})
	if err != nil {
		return nil, err
	}
	progress(cmd).Info("time 0", "for", f.length)
	m.Trade(ctx, time.Now().Add(f.length))
	verdict, err := m.Judge(ctx, allBut(f.liars, roster))
	return &lab.MarketReport{Verdict: verdict}, err
}

type marketResult struct{ *lab.MarketReport }

func (r marketResult) Text(w io.Writer) {
	for _, what := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(w, "%8d %s\n", r.Counts[what], what)
	}
	for _, broken := range r.Broken {
		fmt.Fprintln(w, "BROKEN", broken)
	}
	if len(r.Broken) == 0 {
		fmt.Fprintf(w, "Every promise was kept, under %d faults.\n", len(r.Faults))
	}
	if r.Kept != "" {
		fmt.Fprintln(w, "The run is kept in", r.Kept)
	}
}
