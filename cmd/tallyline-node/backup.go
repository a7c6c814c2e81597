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
)

type copied struct {
	Dir    string `json:"dir"`
	Height uint64 `json:"height"`
	noKey  bool
}

func (r copied) Text(w io.Writer) {
	secret := "the node's secret key"
	if r.noKey {
		secret = "no secret key"
	}
	fmt.Fprintf(w, "%s has the archive up to block %d, and %s. Check it with `tallyline-node audit --dir %[1]s`.\n", r.Dir, r.Height, secret)
}

func backupCommand() *cobra.Command {
	var from, to string
	var noKey bool
	cmd := &cobra.Command{
		Use:   "backup --dir DIR --to BACKUP",
		Short: "Copy a node's key, configuration and archive, while it runs",
		Long: `Copy all of a node that cannot be made again: its key, its configuration, the
charter and the archive. The node may be running.

Backing up to the same folder again adds only the new blocks. Every block is
checked on the way, and so are the charter and the handovers. If the node has
less than the backup, or another history, the backup keeps what it has.`,
		Args: cobra.NoArgs,
		RunE: cli.Run(func(cmd *cobra.Command, _ []string) (cli.Result, error) {
			return copyNode(cmd.Context(), from, to, noKey)
		}),
	}
	cmd.Flags().StringVar(&from, "dir", "", "the node's folder")
	cmd.Flags().StringVar(&to, "to", "", "the backup's folder: a new one, or this node's last backup")
	// --no-key lets an outsider audit with no secret. It is off since such a copy cannot be restored. Turn it on for
	// a copy that goes to an auditor. Its gain was not measured; journal/audit.md says why an audit needs no key.
	cmd.Flags().BoolVar(&noKey, "no-key", false, "make a copy for an auditor: it has every payment but no secret key, so it cannot be restored")
	cli.Require(cmd, "dir", "to")
	return cmd
}

func restoreCommand() *cobra.Command {
	var from, to string
	cmd := &cobra.Command{
		Use:   "restore --from BACKUP --dir DIR",
		Short: "Make a node's folder from a backup",
		Long: `Make a node's folder from a backup, however old. When the node starts, it replays
the archive and fetches the rest from its peers before it votes or answers.

Make sure that the old machine is off: two nodes with one key count as a liar.`,
		Args: cobra.NoArgs,
		RunE: cli.Run(func(cmd *cobra.Command, _ []string) (cli.Result, error) {
			return copyFolder(cmd.Context(), from, to, false, true)
		}),
	}
	cmd.Flags().StringVar(&from, "from", "", "the backup's folder")
	cmd.Flags().StringVar(&to, "dir", "", "the node's new folder")
	cli.Require(cmd, "from", "dir")
	return cmd
}

func copyNode(ctx context.Context, from, to string, noKey bool) (cli.Result, error) {
	return copyFolder(ctx, from, to, noKey, false)
}

// copyFolder both backs up and restores, because a backup is itself a node's folder. The record of the node's last vote
// is left out on purpose: with an old one, the node could contradict votes that it has since signed.
func copyFolder(ctx context.Context, from, to string, noKey, restoring bool) (cli.Result, error) {
	source, err := home.Open(from)
	if err != nil {
		return nil, err
	}
	copyTo := source.CopyTo
	if noKey {
		copyTo = source.CopyPublicTo
	}
	target, err := copyTo(to)
	if err != nil {
		return nil, err
	}
	height, err := store.Copy(ctx, disk.OS, source.StoreDir(), target.StoreDir(), func(epoch uint32) error {
		if restoring { // Its peers give a node the handovers that it lacks.
			epoch = 0
		}
		return membership.CopyHandovers(source, target, epoch) // A block cannot be replayed without its epoch's.
	})
	if err != nil {
		return nil, err
	}
	if restoring {
		if err := store.CheckEnd(disk.OS, source.StoreDir()); err != nil {
			return nil, fmt.Errorf("%w, so %s has only the backup's first %d blocks; its node can be started, and fetches the rest if its peers have them; if none has, try another backup", err, to, height)
		}
	}
	return copied{Dir: to, Height: height, noKey: noKey}, nil
}
