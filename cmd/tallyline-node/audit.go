package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/protocol"
)

const auditFailed protocol.Code = "audit_failed"

type audited struct {
	OK     bool          `json:"ok"`
	Ledger protocol.Hash `json:"ledger"`
	store.Findings
	*protocol.Error
	ownCharter bool
}

func (r audited) Text(w io.Writer) {
	spends := strings.TrimSpace(fmt.Sprintf("%s %s", cli.Counted(r.Spends, "spend"), r.Days))
	fmt.Fprintf(w, "Replayed %s with %s, proved up to block %d by %s.\n",
		cli.Counted(max(r.Height, r.Opening)-r.Opening, "block"), spends, r.Certified, cli.Counted(r.Certificates, "certificate"))
	if !r.OK {
		return
	}
	fmt.Fprintf(w, "ok: every signature is good, no account is beyond its limit, and the balances sum to zero.\nLedger: %s\nProved until: %s\nLast outcome: %s\n",
		r.Ledger, r.Time.Std().Format(time.RFC3339), r.Outcome)
	if r.Opening > 0 {
		fmt.Fprintf(w, "It began from the state after block %d, as more than a third of the nodes signed it. No earlier block was checked.\n", r.Opening)
	}
	if r.Time < r.Days.Until {
		fmt.Fprintln(w, "The archive ends before the period does.")
	}
	if r.Height > r.Certified {
		fmt.Fprintf(w, "The blocks after %d keep the rules, but no certificate here shows that the committee agreed on them.\n", r.Certified)
	}
	if r.OpeningDebts > 0 || r.OpeningCredits > 0 {
		fmt.Fprintf(w, "Opening balances, on the stewards' word: %s below zero, and %s above.\n", r.OpeningDebts, r.OpeningCredits)
	}
	if r.Unopened > 0 {
		fmt.Fprintf(w, "Receipts whose tails do not open, on the committee's word: %d.\n", r.Unopened)
	}
	if !r.ownCharter {
		fmt.Fprintln(w, "The charter was the folder's own. If somebody gave you the folder, give --charter.")
	}
}

func auditCommand() *cobra.Command {
	var dir, charter string
	var days protocol.Days
	cmd := &cobra.Command{
		Use:   "audit --dir DIR [--charter FILE] [--from DATE] [--to DATE]",
		Short: "Replay a stopped node's archive, or a backup, and check all of it or a period",
		Long: `Replay the archive of a stopped node, or of a backup, from the first block.

It checks every signature, certificate and checksum, that no account ever went
beyond its balance plus limit, and that the checkpoints and the history index are
what the archive gives. It needs no secret key, and changes nothing.

With --from or --to it checks only those days. It starts from the last state before
them that the nodes have signed, of which a node and its backups keep one a month.`,
		Args: cobra.NoArgs,
		RunE: cli.Run(func(cmd *cobra.Command, _ []string) (cli.Result, error) {
			progress := cli.NewProgress()
			defer progress.End()
			return audit(cmd.Context(), home.At(dir), charter, store.Scope{Days: days, Progress: progress.Show})
		}),
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the node's folder, or the backup's")
	cmd.Flags().StringVar(&charter, "charter", "", "a charter `FILE` that you trust, to use in place of the folder's")
	cli.DaysFlags(cmd, &days)
	cli.Require(cmd, "dir")
	return cmd
}

var errOtherHistory = errors.New("the folder's handovers are not those beside the charter")

// withSaved returns the longer of the auditor's roster and the folder's, which must agree as far as both go.
func withSaved(trusted *protocol.Roster, folder *home.Home) (*protocol.Roster, error) {
	saved, err := membership.FollowSaved(trusted.Until(0), folder)
	if err != nil {
		return nil, err
	}
	if shared := min(trusted.Epoch(), saved.Epoch()); trusted.EpochID(shared) != saved.EpochID(shared) {
		return nil, errOtherHistory
	} else if trusted.Epoch() > shared {
		return trusted, nil
	}
	return saved, nil
}

func audit(ctx context.Context, folder *home.Home, charter string, scope store.Scope) (cli.Result, error) {
	roster, err := cli.ReadCharter(cmp.Or(charter, folder.CharterFile()))
	if err != nil {
		return nil, err
	}
	r := audited{Ledger: roster.Ledger, ownCharter: charter != ""}
	if roster, err = withSaved(roster, folder); err == nil {
		r.Findings, err = store.Audit(ctx, disk.OS, folder.StoreDir(), roster, roster.BlockVerifier, scope)
	}
	if err == nil && r.Time < scope.From {
		return nil, cli.Errorf(protocol.Malformed, "the archive has no certificate from %s or later; use a newer copy", scope.From.Day())
	}
	if err == nil && r.Certified == 0 {
		err = errors.New("the archive has no certificate, so anybody could have made it")
	}
	if r.OK = err == nil; r.OK {
		return r, nil
	}
	if ctx.Err() != nil || protocol.CodeOf(err) == store.InUse || protocol.CodeOf(err) == store.Unwritable || protocol.CodeOf(err) == protocol.NewerVersion {
		return nil, err
	}
	advice := "a running node mends damage from its peers"
	if claimed, _ := folder.Roster(); claimed != nil && claimed.Ledger != r.Ledger {
		advice = "the folder's own charter is another ledger's"
	}
	if errors.Is(err, errOtherHistory) {
		advice = "one of the two was lost in a rollback, or signed with a former committee's keys"
	}
	if errors.Is(err, store.ErrBadOpening) {
		advice = "move that file away, and an audit starts from an earlier one"
	}
	if errors.Is(err, store.ErrUnfinished) {
		advice = "run that command again"
	}
	r.Error = &protocol.Error{Code: auditFailed, Message: fmt.Sprintf("%v; %s", err, advice)}
	return r, r.Error
}
