package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/internal/app/cli"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/protocol"
)

const auditFailed protocol.Code = "audit_failed"

type audited struct {
	OK bool `json:"ok"`
	store.Findings
	*protocol.Error
}

func (r audited) Text(w io.Writer) {
	fmt.Fprintf(w, "Replayed %d blocks with %d spends; %d certificates prove them up to block %d.\n", r.Height, r.Spends, r.Certificates, r.Certified)
	if r.OK {
		fmt.Fprintf(w, "ok: every signature is good, no account is beyond its limit, and the balances sum to zero.\nLast outcome: %s\n", r.Outcome)
	}
}

func auditCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "audit --dir DIR",
		Short: "Replay a stopped node's archive, or a backup, and check all of it",
		Long: `Replay the archive of a stopped node, or of a backup, from the first block.

It checks every signature, certificate and checksum, that no account ever went
beyond its balance plus limit, and that the checkpoints and the history index are
what the archive gives. It changes nothing.`,
		Args: cobra.NoArgs,
		RunE: cli.Run(func(cmd *cobra.Command, _ []string) (cli.Result, error) { return audit(cmd.Context(), dir) }),
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the node's folder, or the backup's")
	cli.Require(cmd, "dir")
	return cmd
}

// openFolder opens a node's folder, with the handovers that it has.
func openFolder(dir string) (*home.Home, *protocol.Roster, error) {
	folder, err := home.Open(dir)
	if err != nil {
		return nil, nil, err
	}
	roster, err := membership.LoadRoster(folder)
	return folder, roster, err
}

func audit(ctx context.Context, dir string) (cli.Result, error) {
	folder, roster, err := openFolder(dir)
	if err != nil {
		return nil, err
	}
	findings, err := store.Audit(ctx, disk.OS, folder.StoreDir(), roster, roster.Verifiers(roster.Secrets(folder.BoxSecret())))
	if err == nil {
		return audited{OK: true, Findings: findings}, nil
	}
	if ctx.Err() != nil || protocol.CodeOf(err) == store.InUse || protocol.CodeOf(err) == protocol.NewerVersion {
		return nil, err
	}
	failure := &protocol.Error{Code: auditFailed, Message: fmt.Sprintf("%v; a running node mends damage from its peers", err)}
	return audited{Findings: findings, Error: failure}, failure
}
