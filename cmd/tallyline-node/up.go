package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web"
)

// setUpTimeout bounds the orders that `up` itself submits.
const setUpTimeout = time.Minute

type upOptions struct {
	spec    local.Spec
	reserve protocol.Amount
	noDemo  bool
}

func upCommand() *cobra.Command {
	var o upOptions
	cmd := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Start a whole committee on this machine",
		Long: `Start a whole committee on this machine, one process a node, and print a line
that starts with "ready". SIGTERM or Ctrl-C stops them all.

A new folder gets charter.json, steward.key, a folder for each node under nodes/,
and demo accounts under demo/. An existing one is resumed as it was founded.
A node that you kill stays down until you start it with "run".`,
		Args: cobra.NoArgs,
		RunE: cli.Run(func(cmd *cobra.Command, _ []string) (cli.Result, error) { return nil, up(cmd, o) }),
	}
	flags := cmd.Flags()
	flags.StringVar(&o.spec.Dir, "dir", "", "the committee's folder, to create or resume")
	flags.IntVar(&o.spec.Port, "port", 7400, "the wallet's port; the nodes use the next 99 (0 picks free ones)")
	flags.IntVar(&o.spec.Nodes, "nodes", 7, "how many nodes: 3f+1, to tolerate f")
	o.spec.GrantLifetime = protocol.DefaultGrantLifetime
	flags.Var((*cli.Duration)(&o.spec.GrantLifetime), "grant-lifetime", "how long a device may stay offline and still pay")
	// A reserve frees credit that lost devices tie up: refusals were 8.06% with one and 8.33% without (journal/grant-sizing.md, seed
	// 11). It is 0 since an advance may never be repaid (journal/lost-devices.md). Set it to what the cooperative can bear to lose.
	flags.Var((*cli.Amount)(&o.reserve), "reserve", "the most that the reserve may lend against lost devices; at 0, what they carried stays tied up")
	// --no-demo founds an empty ledger, with no credit given away. It is off so that a first try has accounts to pay with.
	// Turn it on for scripts, or to open your own (journal/bugs.md, "`up` could give credit away").
	flags.BoolVar(&o.noDemo, "no-demo", false, "open no demo accounts")
	cli.Require(cmd, "dir")
	return cmd
}

func up(cmd *cobra.Command, o upOptions) error {
	ctx := cmd.Context()
	committee, founded, err := openOrCreate(cmd, o)
	if err != nil {
		return err
	}
	defer committee.Close()
	// Taking the wallet's port first keeps a second `up` from disturbing the first.
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", committee.Port))
	if err != nil {
		return cli.Errorf(home.CannotListen, "%v; this committee may be running already, or else stop what holds the port", err)
	}
	defer listener.Close()
	defer committee.Stop()
	report, err := start(ctx, committee, o, cmd.Flags().Changed("reserve"))
	if ctx.Err() != nil {
		return nil // stopped on request, before it was ready
	} else if err != nil {
		return err
	}
	if report.Wallet, err = serveSite(listener, committee.Roster, report.Demo); protocol.CodeOf(err) == web.NotBuilt {
		listener.Close()
		fmt.Fprintln(cmd.ErrOrStderr(), err)
	} else if err != nil {
		return err
	}
	report.askReserve = founded && o.reserve == 0
	if err := cli.Print(cmd, report); err != nil {
		return err
	}
	for i, node := range committee.Nodes {
		go func() {
			if <-node.Exited(); ctx.Err() == nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "node %d has stopped; see %s\n", i, node.LogFile())
			}
		}()
	}
	<-ctx.Done()
	return nil
}

func openOrCreate(cmd *cobra.Command, o upOptions) (committee *local.Committee, founded bool, err error) {
	spec := o.spec
	switch {
	case spec.Port < 0 || spec.Port > 65535-99:
		return nil, false, cli.Usagef("--port needs room for 100 ports below 65536")
	case spec.Nodes%3 != 1:
		return nil, false, cli.Usagef("--nodes is 3f+1 (4, 7, 10, ...), not %d", spec.Nodes)
	case spec.GrantLifetime < time.Second:
		return nil, false, cli.Usagef("--grant-lifetime is at least 1s")
	}
	if spec.Binary, err = os.Executable(); err != nil {
		return nil, false, err
	}
	committee, err = local.Open(spec.Dir, spec.Binary)
	if errors.Is(err, local.ErrNoCommittee) {
		committee, err = create(spec, !o.noDemo)
		return committee, true, err
	} else if err != nil {
		return nil, false, err
	}
	charter := committee.Roster.Charter
	for flag, differs := range map[string]bool{
		"port":           spec.Port != 0 && spec.Port != committee.Port,
		"nodes":          spec.Nodes != len(charter.Nodes),
		"grant-lifetime": protocol.PeriodOf(spec.GrantLifetime) != charter.GrantLifetime,
	} {
		if differs && cmd.Flags().Changed(flag) {
			return nil, false, cli.Errorf("charter_differs", "the charter in %s fixes another --%s; leave the flag out, or use a new folder", spec.Dir, flag)
		}
	}
	return committee, false, nil
}

// create founds a committee. Only one that has a demo folder from its founding
// ever gets demo accounts, so a forgotten --no-demo gives no credit away.
func create(spec local.Spec, withDemo bool) (*local.Committee, error) {
	committee, err := local.Create(spec)
	if err != nil || !withDemo {
		return committee, err
	}
	return committee, os.MkdirAll(demoDir(committee), 0o700)
}

// seatsIn returns what tells whether a node is in the newest committee that any of the folders knows of.
func seatsIn(committee *local.Committee) func(*local.Node) bool {
	var newest atomic.Pointer[protocol.Roster]
	newest.Store(committee.Roster)
	looking := &rate.Sometimes{Interval: time.Second} // The nodes may yet finish a handover.
	return func(node *local.Node) bool {
		looking.Do(func() {
			for _, other := range committee.Nodes {
				if roster, err := membership.LoadRoster(other.Home); err == nil && roster.Epoch() > newest.Load().Epoch() {
					newest.Store(roster)
				}
			}
		})
		return newest.Load().Committee().Index(node.PublicKey()) >= 0
	}
}

// start starts the nodes, and has the steward do what the options ask for.
func start(ctx context.Context, committee *local.Committee, o upOptions, setReserve bool) (*ready, error) {
	if err := committee.StartSeated(ctx, seatsIn(committee)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, setUpTimeout)
	defer cancel()
	transport := dial.New(dial.Options{})
	defer transport.Close()
	c := client.New(committee.Roster, transport, client.Options{})
	if setReserve {
		fund := protocol.Action{Kind: protocol.SetLimit, Account: protocol.Reserve, Amount: o.reserve}
		if _, err := c.Order(ctx, fund, committee.Steward); err != nil {
			return nil, fmt.Errorf("funding the reserve: %w", err)
		}
	}
	report := newReady(committee)
	_, err := os.Stat(demoDir(committee))
	if o.noDemo || errors.Is(err, fs.ErrNotExist) {
		return report, nil
	}
	report.Demo, err = demo(ctx, committee, c)
	return report, err
}

// ready is what `up` prints.
type ready struct {
	Ready   bool          `json:"ready"`
	Charter string        `json:"charter"`
	Steward string        `json:"steward"`
	Port    int           `json:"port"`
	PIDs    []int         `json:"pids"`
	Demo    []demoAccount `json:"demo,omitempty"`
	Wallet  string        `json:"wallet,omitempty"`

	askReserve bool
}

func newReady(committee *local.Committee) *ready {
	r := &ready{Ready: true, Charter: committee.CharterFile(), Steward: committee.StewardFile(), Port: committee.Port}
	for _, node := range committee.Nodes {
		r.PIDs = append(r.PIDs, node.PID())
	}
	return r
}

func (r *ready) Text(w io.Writer) {
	fmt.Fprintf(w, "ready: %d nodes, charter %s, steward's key %s\n", len(r.PIDs), r.Charter, r.Steward)
	for _, account := range r.Demo {
		fmt.Fprintf(w, "  %-6s account %s, device %s, recovery key %s\n", account.Name, account.Account, account.Device, account.Recovery)
	}
	if r.askReserve {
		fmt.Fprintf(w, "%s\nAnswer with --reserve AMOUNT, or in the console.\n", cli.ReserveQuestion)
	}
	if r.Wallet != "" {
		fmt.Fprintf(w, "The stewards' console: http://127.0.0.1:%d/console/\n", r.Port)
		fmt.Fprintf(w, "Open the wallet: %s\n", r.Wallet)
	}
}
