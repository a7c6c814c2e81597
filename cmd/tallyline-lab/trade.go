package main

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/lab/trade"
)

func tradeCommand() *cobra.Command {
	var o trade.Options
	cmd := &cobra.Command{
		Use:   "trade TRACE.csv",
		Short: "Replay a community's payments, and count the affordable ones that are refused",
		Long: `Replay a community's payments through the real devices, client and ledger, on
virtual time, and check the promises. The trace's columns are time,payer,payee,amount.
docs/lab.md lists what is assumed of members' devices, signal and credit limits.`,
		Args: cobra.ExactArgs(1),
		RunE: cli.Run(func(cmd *cobra.Command, args []string) (cli.Result, error) {
			if !(o.CushionDays >= 0 && o.Switch >= 0 && o.Switch <= 1) {
				return nil, cli.Usagef("--cushion-days must not be negative, and --switch is from 0 to 1")
			}
			trace, err := readTrace(args[0])
			if err != nil {
				return nil, err
			}
			r, err := trade.Replay(cmd.Context(), trace, o)
			if err != nil {
				return nil, err
			}
			if len(r.BrokenPromises) > 0 {
				err = cli.Errorf("broken_promise", "a promise was broken: %s", r.BrokenPromises[0])
			}
			return r, err
		}),
	}
	flags := cmd.Flags()
	flags.IntVar(&o.Seed, "seed", 1, "seeds members' devices, signal and habits")
	flags.Float64Var(&o.CushionDays, "cushion-days", 15, "the `days` of its own spending that a member's limit has to spare")
	// --switch lets a member pay from another device: at 0.5, refusals fell from 8.06% to 5.70% (journal/grant-sizing.md,
	// seed 11). It is 0 since the device in hand is the harder case. Set it to model members who carry several.
	flags.Float64Var(&o.Switch, "switch", 0, "the `share` of days on which a member's other devices are at hand")
	// --stay keeps idle members' wallets syncing. It is off since a trace says nothing of a member after the last trade.
	// Turn it on to see how much the result rests on that.
	flags.BoolVar(&o.Stay, "stay", false, "members go on opening their wallets after their last trade")
	// --no-reserve and --unasked gain nothing, and are off since the replay assumes a funded reserve
	// and members who say that they have signal. Turn one on to see what that assumption is worth:
	// refusals rose from 8.06% to 8.33% and to 8.91% (journal/grant-sizing.md, seed 11).
	flags.BoolVar(&o.NoReserve, "no-reserve", false, "the stewards have not funded the reserve")
	flags.BoolVar(&o.Unasked, "unasked", false, "members in town do not tell their wallets that they nearly always have signal")
	return cmd
}

func readTrace(path string) (*trade.Trace, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	trace, err := trade.ReadTrace(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, cli.Errorf("bad_trace", "%v", err))
	}
	return trace, nil
}

func traceCommand() *cobra.Command {
	var members, days int
	var seed uint64
	cmd := &cobra.Command{
		Use:   "trace FILE",
		Short: "Write a made-up trace for the trade command, with the habits of a real community currency",
		Args:  cobra.ExactArgs(1),
		RunE: cli.Run(func(_ *cobra.Command, args []string) (cli.Result, error) {
			if members < 2 || days < 1 {
				return nil, cli.Usagef("a trace needs at least two members and one day")
			}
			text, payments := trade.Generate(members, days, seed)
			return traceWritten{payments}, os.WriteFile(args[0], text, 0o644)
		}),
	}
	cmd.Flags().IntVar(&members, "members", 12500, "how many members there are")
	cmd.Flags().IntVar(&days, "days", 80, "how long they trade")
	cmd.Flags().Uint64Var(&seed, "seed", 1, "seeds the draws")
	return cmd
}

type traceWritten struct {
	Payments int `json:"payments"`
}

func (r traceWritten) Text(w io.Writer) { fmt.Fprintf(w, "Wrote %d payments.\n", r.Payments) }
