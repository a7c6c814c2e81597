package main

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/protocol"
)

type freezing struct {
	Epoch  uint32 `json:"epoch"`
	Frozen bool   `json:"frozen"`
	says   string
}

func (f freezing) Text(w io.Writer) { fmt.Fprintln(w, f.says) }

func freezeCommand() *cobra.Command {
	var dir string
	var undo bool
	cmd := &cobra.Command{
		Use:   "freeze --dir DIR (EPOCH | --undo)",
		Short: "Ready a node for the recovery of a stopped committee",
		Long: `Take a node, running or not, out of consensus until the stewards have recovered the
committee with "tallyline committee recover". EPOCH is the one that has stopped, as
"status" shows it. The command can be repeated, and does nothing in a later epoch.

If the node's disk was put back to a snapshot or a copy, run "restored" first.`,
		Args: cobra.MaximumNArgs(1),
		RunE: cli.Run(func(cmd *cobra.Command, args []string) (cli.Result, error) {
			if undo == (len(args) == 1) {
				return nil, cli.Usagef("give either the epoch that `tallyline-node status` shows, or --undo")
			}
			folder, err := home.Open(dir)
			if err != nil {
				return nil, err
			}
			roster, err := membership.LoadRoster(folder)
			if err != nil {
				return nil, err
			} else if undo {
				return thaw(folder, roster)
			}
			epoch, err := strconv.ParseUint(args[0], 10, 32)
			if err != nil {
				return nil, cli.Usagef("%q is not an epoch; `tallyline-node status` shows its number", args[0])
			}
			return freeze(cmd.Context(), folder, roster, uint32(epoch))
		}),
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the node's folder")
	cmd.Flags().BoolVar(&undo, "undo", false, "let the node take part again, if no recovery is needed")
	cli.Require(cmd, "dir")
	return cmd
}

func freeze(ctx context.Context, folder *home.Home, roster *protocol.Roster, epoch uint32) (cli.Result, error) {
	if epoch > roster.Epoch() { // The node may have lost its handovers. A wrong number would keep it frozen after the recovery.
		transport := dial.New(dial.Options{})
		defer transport.Close()
		ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
		defer cancel()
		roster = steward.SurveyArchives(ctx, transport, roster).Roster
	}
	if epoch > roster.Epoch() {
		return nil, protocol.Errorf(protocol.UnknownCommittee, "neither this node nor any that answers knows of an epoch after %d. Start the nodes, and give the epoch that `tallyline-node status` shows. "+
			`If epoch %d was published, read "If a handover is lost" in the runbook`, roster.Epoch(), epoch)
	} else if epoch < roster.Epoch() {
		says := fmt.Sprintf("Epoch %d is over, so nothing was changed. The ledger is in epoch %d.", epoch, roster.Epoch())
		frozen, err := recovery.FreezeHolds(folder, roster)
		if err != nil {
			return nil, err
		} else if frozen {
			says += " The node is still frozen, since no recovery has followed its freeze. If none is needed, run `tallyline-node freeze --undo`."
		}
		return freezing{roster.Epoch(), frozen, says}, nil
	}
	if err := recovery.Freeze(folder, epoch); err != nil {
		return nil, err
	}
	return freezing{epoch, true, fmt.Sprintf("The node is frozen until the stewards have ended epoch %d. Start it if it is not running, and leave it running.", epoch)}, nil
}

func thaw(folder *home.Home, roster *protocol.Roster) (cli.Result, error) {
	bound, err := recovery.Thaw(folder, roster)
	if err != nil {
		return nil, err
	} else if bound {
		return nil, protocol.Errorf(protocol.NotAllowed, "the node has taken up the stewards' order, so it stays frozen until epoch %d is over; finish the recovery", roster.Epoch())
	}
	return freezing{Epoch: roster.Epoch(), says: "The freeze is lifted."}, nil
}

type putBack struct {
	Restored bool `json:"restored"`
}

func (putBack) Text(w io.Writer) {
	fmt.Fprintln(w, "The node knows that its disk is old, and you can start it. It will catch up, and sit out a few blocks before it votes.")
}

func restoredCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "restored --dir DIR",
		Short: "Tell a node that its disk was put back to a snapshot or a copy",
		Long: `Tell a node that its disk was put back to a snapshot or a copy, before you start it.
It then counts as one that has forgotten its votes, as an empty node does.

A node knows if its data was wiped, or made by "restore". It cannot tell a snapshot
from its real disk, so leaving this out can cost confirmed payments.`,
		Args: cobra.NoArgs,
		RunE: cli.Run(func(*cobra.Command, []string) (cli.Result, error) {
			folder, err := home.Open(dir)
			if err != nil {
				return nil, err
			} else if store.IsOpen(folder.StoreDir()) {
				return nil, protocol.Errorf(protocol.NotAllowed, "the node in %s is running; if it started from an old disk, stop it now and run this again", dir)
			} else if err := recovery.Restored(folder); err != nil {
				return nil, err
			}
			return putBack{true}, nil
		}),
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the node's folder")
	cli.Require(cmd, "dir")
	return cmd
}
