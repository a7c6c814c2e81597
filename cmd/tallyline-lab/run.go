package main

import (
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/lab"
	"ferrowmere.coop/tallyline/protocol"
)

func runCommand() *cobra.Command {
	var (
		work    workloadFlags
		machine machineFlags
		output  reportFlags
		dues    string
	)
	cmd := &cobra.Command{
		Use:   "run WORKLOAD",
		Short: "Start a committee, run a workload on it, and check the record",
		Long: `Start a committee on this machine, run a workload on it, and check the record
against every promise. The exit status is 1 if one was broken, and the run's
folder is then kept. docs/lab.md describes workloads and the report.`,
		Example: `  tallyline-lab run workloads/burst.json --scale 0.1 --time-scale 0.1 --page burst.html
  tallyline-lab run workloads/hot-vendor.json --fault '{"do": ["old-disk"], "at": 60, "nodes": [2], "for": 5}'`,
		Args: cobra.ExactArgs(1),
		RunE: cli.Run(func(cmd *cobra.Command, args []string) (cli.Result, error) {
			plan, reserve, err := work.load(cmd, args[0], machine.nodes)
			if err != nil {
				return nil, err
			}
			o, err := machine.resolve()
			if err != nil {
				return nil, err
			}
			o.Name, o.Plan, o.Reserve, o.Log = filepath.Base(args[0]), plan, reserve, progress(cmd)
			o.RealReceipts = work.realReceipts
			monthly, percent, _ := strings.Cut(dues, ",")
			if o.Levy, err = protocol.ParseLevy(monthly, percent); err != nil {
				return nil, err
			}
			r, err := lab.Run(cmd.Context(), o)
			if err != nil {
				return nil, err
			}
			return output.deliver(r)
		}),
	}
	work.addTo(cmd)
	machine.addTo(cmd)
	output.addTo(cmd)
	// --fault tests the promises under a fault that the workload lacks. There is none by default, so that a run is just its file.
	// Add some after a change to a node. journal/bugs/606-the-burst-under-faults.md has such a run.
	cmd.Flags().StringArrayVar(&work.faults, "fault", nil,
		"add a node event, as `JSON`; it may also do what a workload cannot, such as old-disk, replace or forged-syncs (see docs/lab.md)")
	// --dues puts the collection of dues under load. It is off since a new ledger has none. Set it after a change to
	// dues. With 5,1.5, devices with small logs were informed 92 ms later (journal/cost-of-restructuring.md).
	cmd.Flags().StringVar(&dues, "dues", "", "charge one month's dues at the start, and a share of all sales: `AMOUNT,PERCENT`")
	cmd.Flags().IntVar(&machine.options.Workers, "workers", 0, "how many processes share the devices (default: by their number)")
	// --profiles shows where the lab's own time and memory go. It is off since it writes two files every five seconds.
	// Turn it on when the lab runs late (journal/an-honest-lab.md).
	cmd.Flags().StringVar(&machine.options.Profiles, "profiles", "", "keep CPU and heap profiles of one process of devices in `DIR`")
	// --processes makes devices real, with files that they fsync. It is off since each then takes 3.0 MiB, and 4.2 at its
	// peak, at the median (journal/a-process-for-each-device.md). Turn it on when the devices' own disks and memory matter.
	cmd.Flags().BoolVar(&machine.options.Processes, "processes", false, "give each device that acts after time 0 a process and files of its own")
	return cmd
}
