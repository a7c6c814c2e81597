package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/health"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/protocol"
)

// States that a node does not report of itself.
const (
	unreachable api.State = "unreachable"
	untrue      api.State = "bad_answer"
	earlier     api.State = "old_epoch" // it takes part in an epoch which a handover has ended
	// A node gets these states when more than f others report them, so at least one honest node does.
	lying  api.State = "lying"
	silent api.State = "not_voting"
)

type committeeStatus struct {
	Ledger protocol.Hash `json:"ledger"`
	Epoch  uint32        `json:"epoch"`
	Rules  int           `json:"rules"` // the version in force
	Quorum int           `json:"quorum"`
	// Voting counts the nodes that are ready or, if they are fewer than a quorum, all that vote.
	// Spare is how many may yet stop, whichever they are. It is negative if there is no quorum.
	Voting int `json:"voting"`
	Spare  int `json:"spare"`
	// WholeArchives counts the nodes that say they have every block, and that have the latest handover's.
	WholeArchives int `json:"whole_archives"`
	// Serving counts the ready nodes that do a device's whole sync, and AllHistory those that answer any read.
	Serving    int `json:"serving"`
	AllHistory int `json:"all_history"`
	// WebAnswering counts the nodes that answered at their addresses for browsers.
	WebAnswering int          `json:"web_answering"`
	Nodes        []nodeStatus `json:"nodes"`
	// Warnings are what an operator should look into, even with nodes to spare.
	Warnings []string `json:"warnings"`
}

type nodeStatus struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// Health is the node's own word, but for Certified and Time, which its certificate proves.
	api.Health
	Time    protocol.Time `json:"time"`
	Millis  int64         `json:"answer_ms"`
	Problem string        `json:"problem,omitempty"`
	// Web is its address for browsers, if it has one, and WebProblem says why that did not answer.
	Web        string `json:"web,omitempty"`
	WebProblem string `json:"web_problem,omitempty"`

	roster *protocol.Roster
}

func statusCommand() *cobra.Command {
	var dir, charter string
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "status (--dir DIR | --charter FILE)",
		Short: "Show the whole committee at a glance",
		Long: `Ask every node how it is, and say how many more could stop before syncs do.

Heights are proved by certificates; the rest is each node's own word, unless more than
f others contradict it. A node is ready only if it votes and its trial commands are
confirmed. The exit status is 1 if fewer than a quorum are ready, unless the rest of a
quorum vote and lack only links that syncs can do without.

It also calls each node's web address, as a wallet does, and warns of any that does not
answer or whose certificate this machine does not accept.`,
		Args: cobra.NoArgs,
		RunE: cli.Run(func(cmd *cobra.Command, _ []string) (cli.Result, error) {
			roster, err := knownRoster(dir, charter)
			if err != nil {
				return nil, err
			}
			status := survey(cmd.Context(), roster, timeout)
			if status.Spare < 0 {
				err = cli.Errorf(protocol.Unavailable, "too few nodes are ready: %d are voting, and it takes %d that reach each other and agree; see each one's state and log", status.Voting, status.Quorum)
			}
			return status, err
		}),
	}
	cmd.Flags().StringVar(&dir, "dir", "", "a node's folder")
	cmd.Flags().StringVar(&charter, "charter", "", "the charter, on a machine with no node")
	cmd.Flags().DurationVar(&timeout, "timeout", 3*time.Second, "how long to wait for each node")
	cmd.MarkFlagsOneRequired("dir", "charter")
	cmd.MarkFlagsMutuallyExclusive("dir", "charter")
	return cmd
}

func knownRoster(dir, charter string) (*protocol.Roster, error) {
	if dir != "" {
		folder, err := home.Open(dir)
		if err != nil {
			return nil, err
		}
		return membership.LoadRoster(folder)
	}
	return cli.ReadCharter(charter)
}

// survey asks the newest committee that the roster, or any node's handovers, lead to.
func survey(ctx context.Context, roster *protocol.Roster, timeout time.Duration) committeeStatus {
	transport, committee := dial.New(dial.Options{}), roster.Committee()
	defer transport.Close()
	status := committeeStatus{Ledger: roster.Ledger, Epoch: roster.Epoch(), Rules: committee.Rules, Quorum: committee.Quorum(), Nodes: make([]nodeStatus, len(committee.Nodes))}
	var asking sync.WaitGroup
	for i, member := range committee.Nodes {
		asking.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			web := make(chan error, 1)
			go func() { web <- health.CallWeb(ctx, member, roster.Epoch()) }()
			status.Nodes[i] = askNode(ctx, transport, roster, member)
			if err := <-web; err != nil {
				status.Nodes[i].WebProblem = err.Error()
			}
		})
	}
	asking.Wait()
	for _, n := range status.Nodes {
		if n.roster != nil && n.roster.Epoch() > roster.Epoch() {
			return survey(ctx, n.roster, timeout)
		}
	}
	status.judge(committee.F(), time.Now())
	return status
}

func askNode(ctx context.Context, transport client.Transport, roster *protocol.Roster, member protocol.Node) nodeStatus {
	start := time.Now()
	reply, err := transport.Status(ctx, member, roster.Epoch())
	status := nodeStatus{Name: member.Name, Address: member.API, Web: member.Web, Millis: time.Since(start).Milliseconds()}
	if reply.Health == "" && err != nil {
		status.State, status.Problem = unreachable, err.Error()
	} else if err := status.read(reply, roster); err != nil {
		status.Health, status.Problem = api.Health{State: untrue}, err.Error()
	}
	return status
}

func (s *nodeStatus) read(reply client.Status, roster *protocol.Roster) (err error) {
	if s.roster, err = catchup.Follow(roster, reply.Handovers); err != nil {
		return err
	}
	if err := json.Unmarshal([]byte(reply.Health), &s.Health); err != nil {
		return err
	}
	if !slices.Contains([]api.State{api.Ready, api.CatchingUp, api.NoQuorum, api.Retired, api.Recovering, api.RolledBack}, s.State) {
		return fmt.Errorf("unknown state %q", s.State)
	}
	if s.Certified = 0; len(reply.Certificate) == 0 {
		return nil
	}
	certificate, err := protocol.DecodeCertificate(reply.Certificate)
	if err != nil {
		return err
	}
	s.Certified, s.Time = certificate.Outcome.Height, certificate.Outcome.Time
	return s.roster.Until(min(s.Epoch, s.roster.Epoch())).VerifyCertificate(certificate) // Nodes that have lost a handover go on past it.
}

func (s committeeStatus) Text(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tADDRESS\tSTATE\tVOTING\tAPPLIED\tCERTIFIED\tPEERS\tWAITING\tBUILD\tRULES\tANSWER")
	for _, n := range s.Nodes {
		if n.Problem != "" {
			fmt.Fprintf(table, "%s\t%s\t%s\t\t\t\t\t\t\t\t%q\n", n.Name, n.Address, n.State, n.Problem)
			continue
		}
		var certified, peers any = n.Certified, n.Peers
		if n.Frozen != nil { // It shows no certificate, and counts only its peers in consensus.
			certified, peers = "-", "-"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%t\t%d\t%v\t%v\t%d\t%.60q\t%d\t%d ms\n",
			n.Name, n.Address, n.State, n.Voting, n.Applied, certified, peers, n.Waiting, n.Build, n.Rules, n.Millis)
	}
	table.Flush()
	for _, warning := range s.Warnings {
		fmt.Fprintln(w, "Warning:", warning)
	}
	fmt.Fprintf(w, "\nLedger %s, epoch %d, version %d of the rules: %d of %d nodes are voting, and it takes %d.", s.Ledger, s.Epoch, s.Rules, s.Voting, len(s.Nodes), s.Quorum)
	if s.Spare >= 0 {
		fmt.Fprintf(w, " %d to spare.", s.Spare)
	}
	fmt.Fprintf(w, "\n%d of %d archives are whole.\n", s.WholeArchives, len(s.Nodes))
	if slices.ContainsFunc(s.Nodes, func(n nodeStatus) bool { return n.Indexing }) {
		fmt.Fprintf(w, "%d of %d nodes serve whole syncs, and %d have all history.\n", s.Serving, len(s.Nodes), s.AllHistory)
	}
	if s.hasWeb() {
		fmt.Fprintf(w, "%d of %d nodes answer at their web addresses.\n", s.WebAnswering, len(s.Nodes))
	}
}
