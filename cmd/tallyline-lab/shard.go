package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/lab"
	"ferrowmere.coop/tallyline/lab/fleet"
	"ferrowmere.coop/tallyline/lab/usage"
	"ferrowmere.coop/tallyline/protocol"
)

// A run on many machines has these steps: enrol, on one; shard, on each, while one may gather; check, on one.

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

func gatherCommand() *cobra.Command {
	var (
		gathering lab.Gathering
		listen    string
	)
	cmd := &cobra.Command{
		Use:   "gather ENROLMENT",
		Short: "Give shards their enrolment and time 0, and take in their records",
		Long: `Give shards their enrolment and time 0, and take in their records. Time 0 comes
once all are ready. It ends when all have sent their records, or soon after the
committee's time is up. It asks for no key, so use it on a private network.`,
		Example: `  tallyline-lab gather enrolment.json --of 100 --out records`,
		Args:    cobra.ExactArgs(1),
		RunE: cli.Run(func(cmd *cobra.Command, args []string) (_ cli.Result, err error) {
			if gathering.Shards < 1 {
				return nil, cli.Usagef("--of must be 1 or more")
			}
			if gathering.Enrolment, err = fleet.LoadEnrolment(args[0]); err != nil {
				return nil, err
			}
			listener, err := net.Listen("tcp", listen)
			if err != nil {
				return nil, err
			}
			gathering.Log = progress(cmd)
			gathered, err := gathering.Serve(cmd.Context(), listener)
			if err != nil {
				return nil, err
			}
			return gathered, nil
		}),
	}
	cmd.Flags().IntVar(&gathering.Shards, "of", 1, "how many shards there are")
	cmd.Flags().StringVar(&listen, "listen", ":7500", "the `address` to listen at")
	cmd.Flags().StringVar(&gathering.Folder, "out", "records", "the `folder` for the records")
	cmd.Flags().DurationVar(&gathering.Stragglers, "stragglers", 30*time.Second, "once most shards have done their set-up, go on without the rest if no other has for this long")
	return cmd
}

func shardCommand() *cobra.Command {
	var (
		options fleet.Options
		start   int64
		out     string
	)
	cmd := &cobra.Command{
		Use:   "shard ENROLMENT",
		Short: "Play one share of an enrolled workload's devices, and write their record",
		Long: `Play one share of an enrolled workload's devices, and write their record. The
set-up events run at once. ENROLMENT is the http:// address of "gather", which
says when time 0 is and is sent the record. Or it is a file: then time 0 is
--start, which must be the same on every machine, and late enough for all of them.`,
		Example: `  tallyline-lab shard http://192.0.2.1:7500 --index 3 --of 100 --out 3.record`,
		Args:    cobra.ExactArgs(1),
		RunE: cli.Run(func(cmd *cobra.Command, args []string) (_ cli.Result, err error) {
			if options.Shard < 0 || options.Shard >= options.Shards {
				return nil, cli.Usagef("--index must be from 0 to one less than --of")
			}
			self, err := os.Executable()
			if err != nil {
				return nil, err
			}
			options.Program = lab.WorkerBeside(self)
			ctx, gatherer := cmd.Context(), lab.Gatherer{URL: args[0], Shard: options.Shard, Shards: options.Shards}
			gathered, zero := strings.HasPrefix(args[0], "http://"), gatherer.Ready
			if gathered {
				options.Muster = gatherer.Paid
				options.Enrolment, err = gatherer.Enrolment(ctx)
			} else {
				zero = func(context.Context) (time.Time, error) { return time.Unix(start, 0), nil }
				options.Enrolment, err = fleet.LoadEnrolment(args[0])
			}
			if err != nil {
				return nil, err
			}
			result, err := lab.PlayShard(ctx, options, zero, progress(cmd))
			if err != nil {
				return nil, err
			}
			if err = lab.SaveResult(out, result); err == nil && gathered {
				err = gatherer.Send(ctx, out)
			}
			return wrote(out, err)
		}),
	}
	cmd.Flags().IntVar(&options.Shard, "index", 0, "which shard this is, from 0")
	cmd.Flags().IntVar(&options.Shards, "of", 1, "how many shards there are")
	cmd.Flags().Int64Var(&start, "start", 0, "with a file, time 0, in `seconds` since 1970 (default: when this shard is ready)")
	cmd.Flags().StringVar(&out, "out", "", "the `file` for the record")
	cmd.Flags().IntVar(&options.Workers, "workers", 0, "how many processes share the devices (default: by their number)")
	// --processes makes devices real, with files that they fsync. It is off since some 200 of them take
	// 1.1 GiB of a machine (journal/a-process-for-each-device.md). Set it for a run on many machines.
	cmd.Flags().StringVar(&options.Folder, "processes", "", "give each device that acts after time 0 a process of its own, and files under this `folder`")
	cli.Require(cmd, "out")
	return cmd
}

func checkCommand() *cobra.Command {
	var (
		output  reportFlags
		key     string
		liars   []int
		partial bool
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
			// The heap would otherwise grow to twice what is in use, which for a federation is more than a machine of 32 GB has.
			debug.SetMemoryLimit(usage.Memory() * 5 / 6)
			result, err := lab.LoadResults(args[1:])
			if err != nil {
				return nil, err
			}
			plan, roster, err := enrolment.Open()
			if err != nil {
				return nil, err
			}
			if partial {
				result.MarkMissing(plan, enrolment.IDs)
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
	// --partial saves a run that lost a machine. It is off since the missing devices' own conduct then goes unjudged. Turn it
	// on only if a shard's record is gone for good (journal/a-process-for-each-device.md).
	cmd.Flags().BoolVar(&partial, "partial", false, "if some shards' records are missing, judge all that can be judged without them")
	// --liars keeps known liars' answers from being held against the committee. It is empty since excusing an honest node
	// could hide a bug. Name only nodes that were made to lie.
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
