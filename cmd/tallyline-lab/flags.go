package main

import (
	"cmp"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/lab"
	"ferrowmere.coop/tallyline/lab/proxy"
	"ferrowmere.coop/tallyline/lab/report"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

// workloadFlags override what a workload file says, and add what it cannot.
type workloadFlags struct {
	scale, timeScale float64
	seed             int64
	reserve          protocol.Amount
	faults           []string
	realReceipts     bool
}

func (f *workloadFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().Float64Var(&f.scale, "scale", 0, "multiply the number of accounts (default: the workload's)")
	cmd.Flags().Float64Var(&f.timeScale, "time-scale", 0, "multiply times (default: the workload's)")
	cmd.Flags().Int64Var(&f.seed, "seed", 0, "seed every draw (default: the workload's)")
	cmd.Flags().Var((*cli.Amount)(&f.reserve), "reserve", "the reserve's limit (if not given: a tenth of all credit limits)")
	// --real-receipts tests the making and checking of every receipt. It is off since one takes 460 to 485 µs and 1,034 bytes, and
	// a drawn one 1 to 5 µs and 78 (journal/receipts-in-the-lab.md). Turn it on in a small run, after a change to receipts.
	cmd.Flags().BoolVar(&f.realReceipts, "real-receipts", false, "sign and check every receipt, even where payees could draw theirs from the seed")
}

// load reads a workload, and returns its plan and the reserve's limit.
func (f *workloadFlags) load(cmd *cobra.Command, path string, nodes int) (*workload.Plan, protocol.Amount, error) {
	w, err := workload.Load(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, 0, err
	} else if err != nil {
		return nil, 0, cli.Errorf("bad_workload", "%v", err)
	}
	override(cmd, "scale", &w.Scale, f.scale)
	override(cmd, "time-scale", &w.TimeScale, f.timeScale)
	override(cmd, "seed", &w.Seed, f.seed)
	if err := addFaults(w, f.faults); err != nil {
		return nil, 0, err
	}
	plan, err := workload.NewPlan(w, nodes)
	if err != nil {
		return nil, 0, cli.Errorf("bad_workload", "%s: %v", path, err)
	}
	reserve := lab.DefaultReserve(plan)
	override(cmd, "reserve", &reserve, f.reserve)
	return plan, reserve, nil
}

func addFaults(w *workload.Workload, faults []string) error {
	for _, fault := range faults {
		if err := w.AddFault(fault); err != nil {
			return cli.Usagef("--fault %s: %v", fault, err)
		}
	}
	return nil
}

func override[T any](cmd *cobra.Command, flag string, value *T, given T) {
	if cmd.Flags().Changed(flag) {
		*value = given
	}
}

// machineFlags say how a committee is run on this machine.
type machineFlags struct {
	options lab.Options
	nodes   int
}

func (f *machineFlags) addTo(cmd *cobra.Command) {
	flags, o := cmd.Flags(), &f.options
	flags.IntVar(&f.nodes, "nodes", 7, "the size of the committee: 3f+1")
	// --node-rtt, --far-nodes and --node-mbit show what distance and thin lines cost; they gain no speed. They are
	// off so that a run measures the nodes alone. Set them before judging a real network: a cap of 50
	// Mbit/s once showed that one liar could stop all ordering (journal/thin-links.md).
	flags.DurationVar(&o.NodeRTT, "node-rtt", 0, "add this much to each round trip between nodes")
	flags.IntSliceVar(&o.FarNodes, "far-nodes", nil, "add --node-rtt only to the links of these nodes")
	flags.Float64Var(&o.NodeMbits, "node-mbit", 0, "cap what each node sends to the others, in Mbit/s")
	flags.UintVar(&o.NodeCores, "node-cores", 0, "how many cores each node may use at once (default: a seventh of this machine's, and at least 2)")
	// --proxy takes handshakes off the nodes, and tests them behind the configurations in deploy/. It is off since nodes have no proxy by
	// default, and on one machine it saves no CPU in all. Set it after a change to how callers get in (journal/proxies.md).
	flags.StringVar(&o.Proxy, "proxy", "", "put this `program` in front of each node: nginx or haproxy")
	flags.StringVar(&o.NodeBinary, "node-binary", "", "the tallyline-node to test (default: the one beside this program, or on the PATH)")
	flags.StringVar(&o.Dir, "dir", "", "where to make the run's folder (default: the temporary folder)")
	// --keep leaves the nodes' disks and the record to be examined. It is off so that good runs do not fill the disk.
	// Turn it on to audit or restart that committee.
	flags.BoolVar(&o.Keep, "keep", false, "keep the run's folder even if all went well")
}

// resolve finds the programs.
func (f *machineFlags) resolve() (o lab.Options, err error) {
	o = f.options
	if slices.ContainsFunc(o.FarNodes, func(node int) bool { return node < 0 || node >= f.nodes || o.NodeRTT <= 0 }) {
		return o, cli.Usagef("--far-nodes takes numbers from 0 to %d, and needs --node-rtt", f.nodes-1)
	}
	if o.Proxy != "" && !slices.Contains(proxy.Programs, o.Proxy) {
		return o, cli.Usagef("--proxy takes nginx or haproxy")
	}
	if o.Self, err = os.Executable(); err != nil {
		return o, err
	}
	beside, _ := exec.LookPath(filepath.Join(filepath.Dir(o.Self), "tallyline-node"))
	if o.NodeBinary, err = exec.LookPath(cmp.Or(o.NodeBinary, beside, "tallyline-node")); err != nil {
		return o, cli.Errorf("file_not_found", "%v; run `make build`, or give --node-binary", err)
	}
	if o.Dir != "" {
		err = os.MkdirAll(o.Dir, 0o755)
	}
	return o, err
}

// reportFlags say where a report goes, besides the standard output.
type reportFlags struct{ json, page string }

func (f *reportFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.json, "report", "", "write the report to this `file`, as JSON")
	cmd.Flags().StringVar(&f.page, "page", "", "draw the run in this HTML `file`")
}

// deliver writes the files, and fails if a promise was broken.
func (f *reportFlags) deliver(r *report.Report) (cli.Result, error) {
	var errs []error
	if f.json != "" {
		errs = append(errs, home.WriteJSON(f.json, r))
	}
	if f.page != "" {
		errs = append(errs, disk.Replace(disk.OS, f.page, r.WritePage))
	}
	if len(r.BrokenPromises) > 0 {
		errs = append(errs, cli.Errorf("broken_promise", "a promise was broken: %s", r.BrokenPromises[0]))
	}
	return r, errors.Join(errs...)
}
