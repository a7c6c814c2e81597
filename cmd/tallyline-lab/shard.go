package main

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/internal/app/cli"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/lab"
	"ferrowmere.coop/tallyline/lab/fleet"
	"ferrowmere.coop/tallyline/protocol"
)

// A run on many machines has three steps: enrol, on one; shard, on each; check, on one.

// written names the file that a command wrote.
type written struct {
	File string `json:"file"`
}

func (r written) Text(w io.Writer) { fmt.Fprintln(w, "Wrote", r.File) }

func enrolCommand() *cobra.Command {
	var (
		work         workloadFlags
		charter, out string
		keys         []string
	)
	cmd := &cobra.Command{
		Use:   "enrol WORKLOAD",
		Short: "Open a workload's accounts on a running committee, for shards to play",
		Long: `Open a workload's accounts on a running committee, and write the file that each
shard needs. The ledger must have no accounts yet, and must never hold real
money: the devices' keys are not secret. Node events are left to you.`,
		Args: cobra.ExactArgs(1),
		RunE: cli.Run(func(cmd *cobra.Command, args []string) (cli.Result, error) {
			roster, err := cli.ReadCharter(charter)
			if err != nil {
				return nil, err
			}
			plan, reserve, err := work.load(cmd, args[0], len(roster.Charter.Nodes))
			if err != nil {
				return nil, err
			}
			office, err := openOffice(roster, keys)
			if err != nil {
				return nil, err
			}
			defer office.Close()
			enrolment, err := fleet.Enrol(cmd.Context(), filepath.Base(args[0]), plan, roster.Charter, reserve, office.Order)
			if err != nil {
				return nil, err
			}
			enrolment.DrawnReceipts = enrolment.DrawnReceipts && !work.realReceipts
			return wrote(out, home.WriteJSON(out, enrolment))
		}),
	}
	work.addTo(cmd)
	cmd.Flags().StringVar(&charter, "charter", "", "the committee's charter `file`")
	cmd.Flags().StringArrayVar(&keys, "key", nil, "a steward's key `file`; give as many as the charter asks for")
	cmd.Flags().StringVar(&out, "out", "enrolment.json", "the `file` to write")
	cli.Require(cmd, "charter", "key")
	return cmd
}

func wrote(file string, err error) (cli.Result, error) {
	if err != nil {
		return nil, err
	}
	return written{file}, nil
}

func openOffice(roster *protocol.Roster, keyFiles []string) (*lab.Office, error) {
	var keys []ed25519.PrivateKey
	for _, file := range keyFiles {
		key, err := keyfile.Read(file, keyfile.Steward)
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return lab.NewOffice(roster, keys...), nil
}

func shardCommand() *cobra.Command {
	var (
		options fleet.Options
		start   string
		out     string
	)
	cmd := &cobra.Command{
		Use:   "shard ENROLMENT",
		Short: "Play one share of an enrolled workload's devices, and write their record",
		Long: `Play one share of an enrolled workload's devices, and write their record. The
set-up events run at once. Time 0 is --start, which must be the same on every
machine, and late enough for all of them to finish their set-up.`,
		Example: `  tallyline-lab shard enrolment.json --index 3 --of 100 --start 1800000000 --out 3.record`,
		Args:    cobra.ExactArgs(1),
		RunE: cli.Run(func(cmd *cobra.Command, args []string) (_ cli.Result, err error) {
			if options.Shard < 0 || options.Shard >= options.Shards {
				return nil, cli.Usagef("--index must be from 0 to one less than --of")
			}
			if options.Enrolment, err = fleet.LoadEnrolment(args[0]); err != nil {
				return nil, err
			}
			self, err := os.Executable()
			if err != nil {
				return nil, err
			}
			options.Program = lab.WorkerBeside(self)
			result, err := lab.PlayShard(cmd.Context(), options, func() (time.Time, error) { return timeZero(cmd, start) }, progress(cmd))
			if err != nil {
				return nil, err
			}
			return wrote(out, lab.SaveResult(out, result))
		}),
	}
	cmd.Flags().IntVar(&options.Shard, "index", 0, "which shard this is, from 0")
	cmd.Flags().IntVar(&options.Shards, "of", 1, "how many shards there are")
	cmd.Flags().StringVar(&start, "start", "0", "time 0, in `seconds` since 1970; 0 for when this shard is ready; - to read it from the standard input then")
	cmd.Flags().StringVar(&out, "out", "", "the `file` for the record")
	cmd.Flags().IntVar(&options.Workers, "workers", 0, "how many processes share the devices (default: by their number)")
	cmd.Flags().StringVar(&options.Folder, "processes", "", "give each device that acts after time 0 a process of its own, and files under this `folder`")
	cli.Require(cmd, "out")
	return cmd
}

// timeZero returns the time that --start names.
func timeZero(cmd *cobra.Command, start string) (time.Time, error) {
	var from io.Reader = strings.NewReader(start)
	if start == "-" {
		progress(cmd).Info("waiting for time 0")
		from = cmd.InOrStdin()
	}
	var seconds int64
	if _, err := fmt.Fscan(from, &seconds); err != nil {
		return time.Time{}, cli.Usagef("time 0 must be a number of seconds since 1970")
	}
	return time.Unix(seconds, 0), nil
}

func checkCommand() *cobra.Command {
	var (
		output reportFlags
		key    string
		liars  []int
	)
	cmd := &cobra.Command{
		Use:   "check ENROLMENT RECORD...",
		Short: "Merge the shards' records, and check them against the running committee",
		Args:  cobra.MinimumNArgs(2),
		RunE: cli.Run(func(cmd *cobra.Command, args []string) (cli.Result, error) {
			enrolment, err := fleet.LoadEnrolment(args[0])
			if err != nil {
				return nil, err
			}
			result, err := lab.LoadResults(args[1:])
			if err != nil {
				return nil, err
			}
			_, roster, err := enrolment.Open()
			if err != nil {
				return nil, err
			}
			office, err := openOffice(roster, []string{key})
			if err != nil {
				return nil, err
			}
			defer office.Close()
			present, err := office.Roster(cmd.Context())
			if err != nil {
				return nil, err
			}
			r, err := office.Judge(cmd.Context(), enrolment, result, allBut(liars, present))
			if err != nil {
				return nil, err
			}
			return output.deliver(r)
		}),
	}
	output.addTo(cmd)
	cmd.Flags().StringVar(&key, "key", "", "a steward's key `file`")
	cmd.Flags().IntSliceVar(&liars, "liars", nil, "the `nodes` that lied, by their places in the present committee")
	cli.Require(cmd, "key")
	return cmd
}

func allBut(liars []int, roster *protocol.Roster) (honest []protocol.Node) {
	for i, node := range roster.Committee().Nodes {
		if !slices.Contains(liars, i) {
			honest = append(honest, node)
		}
	}
	return honest
}
