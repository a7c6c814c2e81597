package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/internal/app/cli"
	"ferrowmere.coop/tallyline/internal/app/steward"
	"ferrowmere.coop/tallyline/protocol"
)

func recoverCommitteeCommand() *cobra.Command {
	cmd := draftable(&cobra.Command{
		Use:   "recover --charter FILE --key FILE --draft FILE [--accept-loss [--without NAME]...] [--clocks-were-fast-by DURATION]",
		Short: "Draft the order that brings back a committee that has stopped for good",
		Long: `Draft the order that brings back a committee whose nodes have lost too much to go
on. Once enough stewards have signed it, each operator gives it to their node with
"tallyline-node recover". It reverses no confirmation.

That takes 2f+1 intact archives: five of seven. With fewer it is refused, and the
only way on is --accept-loss, which keeps whatever any archive still holds. Payments
that were confirmed and that no archive holds are then lost; read the runbook first.`,
		Example: `  tallyline committee recover --charter charter.json --key ada.key --draft recover.json`,
		Args:    cobra.NoArgs,
	})
	// --accept-loss recovers with fewer than 2f+1 intact archives, and --without leaves a node's archive out. They
	// are off since confirmed payments may be lost. Turn them on only when no more archives can be had. Their gain,
	// a committee that runs again, was not measured as a figure; journal/recovery.md has the trials.
	acceptLoss := cmd.Flags().Bool("accept-loss", false, "go on although confirmations may be lost")
	without := cmd.Flags().StringArray("without", nil, "with --accept-loss: the `NAME` of a node that will not take part")
	// --clocks-were-fast-by keeps blocks that fast clocks dated. It is off since a liar could move the ledger's time that far. Set it
	// only if the recovery stalls on such blocks, and to no more than the error. Its gain was not measured (journal/recovery.md).
	lead := new(time.Duration)
	cmd.Flags().Var((*cli.Duration)(lead), "clocks-were-fast-by", "keep blocks that are dated up to `DURATION` ahead, such as 2h")
	cli.Require(cmd, "draft")
	return online(cmd, byStewards, func(s *session, _ []string) (cli.Result, error) {
		if len(*without) > 0 && !*acceptLoss {
			return nil, cli.Usagef("--without goes with --accept-loss; otherwise any 2f+1 intact nodes will do")
		}
		archives := surveyArchives(s)
		action, err := archives.Recover()
		if *acceptLoss {
			action, err = archives.AcceptLoss(*without...)
		}
		if err != nil {
			return nil, err
		}
		action.Lead = protocol.PeriodOf(lead.Abs())
		// It never expires, so it needs no date from a committee that cannot answer.
		file := &orderFile{s.flags.draft, s.Roster(), steward.Draft(action, time.Now())}
		file.orders.Sign(s.Roster().Ledger, s.keys...)
		summary := file.summary()
		var warnings []string
		committee := archives.Roster.Committee()
		if archives.MayLackHandover() {
			warnings = append(warnings, fmt.Sprintf("%s do not know of the handover that began epoch %d. This order carries it to them, and cannot finish unless some archive has its block: "+
				`read "If a handover is lost" in the runbook first`, strings.Join(archives.Behind, ", "), committee.Epoch))
		}
		if len(archives.Intact) < committee.Quorum() {
			warnings = append(warnings, fmt.Sprintf("too few intact nodes answered to show that the ledger is still in epoch %d. "+
				"If a later one has been published, this order is stale and recovers nothing: start the nodes, and draft it again", committee.Epoch))
		}
		summary.Warning = strings.Join(warnings, ". Also, ")
		return summary, file.create()
	})
}

func surveyArchives(s *session) steward.Archives {
	transport := dial.New(dial.Options{})
	defer transport.Close()
	ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second)
	defer cancel()
	return steward.SurveyArchives(ctx, transport, s.Roster())
}
