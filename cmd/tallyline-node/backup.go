package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/node/mirror"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/protocol"
)

type copied struct {
	Dir    string `json:"dir"`
	Height uint64 `json:"height"`
	// Checkpoint is the height from which a node would replay it.
	Checkpoint uint64 `json:"checkpoint"`
	noKey      bool
}

func (r copied) Text(w io.Writer) {
	secret := "the node's secret key"
	if r.noKey {
		secret = "no secret key"
	}
	fmt.Fprintf(w, "%s has the archive up to block %d, and %s. Check it with `tallyline-node audit --dir %[1]s`.\n", r.Dir, r.Height, secret)
}

func backupCommand() *cobra.Command {
	var from, to, charter, listen string
	var noKey, follow bool
	cmd := &cobra.Command{
		Use:   "backup (--dir DIR | --follow --charter FILE) --to BACKUP",
		Short: "Copy a node's key, configuration and archive, or keep a mirror of the archive",
		Long: `Copy all of a node that cannot be made again: its key, its configuration, the
charter and the archive, with its newest checkpoint. The node may be running.

Backing up to the same folder again adds the new blocks, reads all the old ones,
and mends any that are damaged. It fails if it cannot. If the node has
less than the backup, or another history, the backup keeps what it has.

With --follow it is a mirror: it runs until SIGTERM, on any machine, and fetches each
block once it is certified. It has no node's key. At its start it logs a key of its own,
which each operator must put under "mirrors" in the node's config.json.`,
		Args: cobra.NoArgs,
		RunE: cli.Run(func(cmd *cobra.Command, _ []string) (cli.Result, error) {
			switch {
			case follow && (charter == "" || from != ""):
				return nil, cli.Usagef("a mirror fetches from the whole committee, so give --charter, and no --dir")
			case follow:
				return nil, runMirror(cmd.Context(), charter, to, listen, newLogger(cmd, slog.LevelInfo))
			case from == "" || charter != "" || cmd.Flags().Changed("listen"):
				return nil, cli.Usagef("give --dir for a backup; --charter and --listen go with --follow")
			}
			return copyNode(cmd.Context(), from, to, noKey)
		}),
	}
	cmd.Flags().StringVar(&from, "dir", "", "the node's folder")
	cmd.Flags().StringVar(&to, "to", "", "the backup's folder: a new one, or this node's last backup")
	// --no-key lets an outsider audit with no secret. It is off since such a copy does not guard the key. Turn it on for
	// a copy that goes to an auditor. journal/audit.md says why an audit needs no key.
	cmd.Flags().BoolVar(&noKey, "no-key", false, "make a copy for an auditor: it has every payment but no secret key")
	// --follow brings what a loss of all disks costs from a day down to about a second (journal/mirrors.md). It is off since a
	// mirror does not guard a node's key. Run one, on a machine of its own, beside the operators' backups.
	cmd.Flags().BoolVar(&follow, "follow", false, "keep a mirror: fetch each new block from the committee, until stopped")
	cmd.Flags().StringVar(&charter, "charter", "", "with --follow: the charter's `FILE`")
	cmd.Flags().StringVar(&listen, "listen", ":7404", "with --follow: the `HOST:PORT` at which the nodes call the mirror")
	cli.Require(cmd, "to")
	return cmd
}

func runMirror(ctx context.Context, charter, dir, listen string, log *slog.Logger) error {
	roster, err := cli.ReadCharter(charter)
	if err != nil {
		return err
	}
	folder, err := home.OpenMirror(dir, roster)
	if err != nil {
		return err
	}
	if roster, err = withSaved(roster, folder); err != nil {
		return err
	}
	return mirror.Run(ctx, folder, roster, listen, log)
}

func restoreCommand() *cobra.Command {
	var from, to string
	cmd := &cobra.Command{
		Use:   "restore --from BACKUP --dir DIR",
		Short: "Make a node's folder from a backup",
		Long: `Make a node's folder from a backup, however old. When the node starts, it loads
the backup's checkpoint and fetches the rest from its peers before it votes or answers.
If this command is stopped, run it again: it goes on where it was.

A mirror has no node's key. To restore from one, DIR must already have the node's
node.key and config.json, and no data that a node has run on.

Make sure that the old machine is off: two nodes with one key count as a liar.`,
		Args: cobra.NoArgs,
		RunE: cli.Run(func(cmd *cobra.Command, _ []string) (cli.Result, error) {
			return copyFolder(cmd.Context(), from, to, false, true)
		}),
	}
	cmd.Flags().StringVar(&from, "from", "", "the folder of a backup, or of a mirror")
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
	source, target, err := copyHome(from, to, noKey, restoring)
	if err != nil {
		return nil, err
	}
	progress := cli.NewProgress()
	defer progress.End()
	height, err := store.Copy(ctx, disk.OS, source.StoreDir(), target.StoreDir(), &store.CopyWatcher{Progress: progress.Show, Ready: func(epoch uint32) error {
		if restoring { // Its peers give a node the handovers that it lacks.
			epoch = 0
		}
		err := membership.CopyHandovers(source, target, epoch) // A block cannot be replayed without its epoch's.
		if err != nil || source.Key == nil {
			return err
		}
		return source.CopySettingsTo(target)
	}})
	if restoring && height > 0 && (errors.Is(err, disk.ErrDamaged) || errors.Is(err, store.ErrUnfinished)) {
		_, checkpointErr := copyCheckpoint(source, target)
		return nil, errors.Join(fmt.Errorf("%w, so %s has only the backup's first %d blocks; its node can be started, and fetches the rest if its peers have them; if none has, try another backup", err, to, height), checkpointErr)
	} else if err != nil {
		return nil, err
	}
	checkpoint, err := copyCheckpoint(source, target)
	if err != nil {
		return nil, err
	}
	return copied{Dir: to, Height: height, Checkpoint: checkpoint, noKey: noKey}, nil
}

// copyCheckpoint trusts a folder that has the node's key as it would the node's own disk. Any other may be a stranger's,
// and its checkpoint needs the nodes' signatures.
func copyCheckpoint(source, target *home.Home) (height uint64, err error) {
	var roster *protocol.Roster
	if !source.HasKey() {
		if roster, err = membership.LoadRoster(target); err != nil {
			return 0, err
		}
	}
	return store.CopyCheckpoint(disk.OS, source.StoreDir(), target.StoreDir(), roster)
}

// copyHome copies what lies outside the data. A source with no node's key can give only its charter.
func copyHome(from, to string, noKey, restoring bool) (source, target *home.Home, err error) {
	switch source = home.At(from); {
	case noKey:
		target, err = source.CopyPublicTo(to)
	case restoring && !source.HasKey():
		target, err = source.RestoreTo(to)
	default:
		if source, err = home.Open(from); err == nil {
			target, err = source.CopyTo(to)
		}
	}
	return source, target, err
}
