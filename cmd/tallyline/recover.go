package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/protocol"
)

func recoverCommitteeCommand() *cobra.Command {
	cmd := draftable(&cobra.Command{
		Use:   "recover --charter FILE --key FILE --draft FILE [--without NAME]... [--accept-loss]",
		Short: "Draft the order that brings back a committee that has stopped for good",
		Long: `Draft the order that brings back a committee whose nodes have lost too much to go
on. First each operator runs "tallyline-node freeze". This waits until all the nodes
can go on from the same block, and names that block in the order. Once enough
stewards have signed it, "tallyline order submit" starts the committee afresh.

That reverses no confirmation, and takes 2f+1 intact archives: five of seven. With
fewer it is refused, and the only way on is --accept-loss. Payments that were
confirmed and that no archive holds are then lost; read the runbook first.`,
		Example: `  tallyline committee recover --charter charter.json --key ada.key --draft recover.json`,
		Args:    cobra.NoArgs,
	})
	// --accept-loss recovers with fewer than 2f+1 intact archives, and --without leaves a node and its archive out. They
	// are off since confirmed payments may be lost. Turn them on only when no more archives can be had.
	// They gain a committee that runs again; journal/restart.md has the trials.
	var terms steward.Terms
	cmd.Flags().BoolVar(&terms.AcceptLoss, "accept-loss", false, "go on although confirmations may be lost")
	cmd.Flags().StringArrayVar(&terms.Without, "without", nil, "the `NAME` of a node that will not take part")
	// --without-mirrors lets a recovery go on with no mirror. It is off since a mirror may alone hold confirmed
	// blocks. Turn it on if there never was one, or it is known to be lost (journal/mirrors.md).
	cmd.Flags().BoolVar(&terms.WithoutMirrors, "without-mirrors", false, "go on though there is no mirror, or it is ahead or out of reach")
	cli.Require(cmd, "draft")
	return online(cmd, byStewards, func(s *session, _ []string) (cli.Result, error) {
		transport := dial.New(dial.Options{})
		defer transport.Close()
		action, roster, err := steward.PlanRecovery(s.ctx, transport, s.Roster(), terms)
		if s.keep(roster); err != nil {
			return nil, err
		}
		// Only config.json knows of a mirror, and a node may have been restored with an older one.
		if terms.AcceptLoss && !terms.WithoutMirrors && !steward.SurveyArchives(s.ctx, transport, roster, terms.Without...).HasMirror() {
			return nil, cli.Errorf(steward.TooFewArchives, "no node names a mirror, so this order would give up any blocks that only a mirror has; "+
				"put the mirror in each node's config.json and restart the nodes, or add --without-mirrors if you have none")
		}
		// It never expires, so it needs no date from a committee that cannot answer.
		file := &orderFile{s.flags.draft, roster, steward.Draft(action, time.Now())}
		file.orders.Sign(roster.Ledger, s.keys...)
		return file.summary(), file.create()
	})
}

type recovered struct {
	Epoch uint32 `json:"epoch"`
	// Again says that the order only finished a handover, so that the committee may need another.
	Again bool `json:"again"`
}

func (r recovered) Text(w io.Writer) {
	fmt.Fprintf(w, "Epoch %d has begun.\n", r.Epoch)
	if r.Again {
		fmt.Fprintln(w, "This order only finished a handover that was under way. If any disk was put back, or `status` does not soon show the nodes ready, freeze them in the new epoch, and sign again. If this order accepted a loss, give --accept-loss again.")
	}
}

func submitRecovery(s *session, order *protocol.Order) (cli.Result, error) {
	if next := order.Action.Committee; !next.Authorize(order) { // It keeps the present stewards, whom this machine may not know.
		return nil, cli.Errorf(protocol.NotAllowed, "the order lacks %s; pass it on for `tallyline order sign`", counted(next.Threshold-next.StewardsAmong(order.Signatures), "signature"))
	}
	transport := dial.New(dial.Options{})
	defer transport.Close()
	roster, err := steward.SubmitRecovery(s.ctx, transport, s.Roster(), order)
	if s.keep(roster); err != nil {
		return nil, err
	}
	return recovered{roster.Epoch(), order.Action.Plan.Base.Ends}, nil
}

// keep notes beside the charter the handovers that were learnt without the session's client.
func (s *session) keep(roster *protocol.Roster) {
	if roster.Epoch() > s.Roster().Epoch() {
		keepHandovers(s.flags.charter, roster)
	}
}
