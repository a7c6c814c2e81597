package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/internal/app/cli"
	"ferrowmere.coop/tallyline/internal/app/steward"
	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/protocol"
)

type recovering struct {
	Epoch   uint32 `json:"epoch"` // the one that the order starts
	Done    bool   `json:"done"`
	Warning string `json:"warning,omitempty"`
	used    bool   // The node had been through it, so nothing was changed.
}

func (r recovering) Text(w io.Writer) {
	switch {
	case r.used:
		fmt.Fprintf(w, "The node has been through this recovery, to epoch %d, so nothing was changed. If its disk has been put back since, stop it now.\n", r.Epoch)
	case r.Done:
		fmt.Fprintf(w, "This order has begun epoch %d already, and the node now joins it. If its data was lost or put back, it may first sit out a few blocks.\n", r.Epoch)
	default:
		fmt.Fprintf(w, "The node has the order; start it if it is not running. Once enough others have it too, `tallyline-node status` shows epoch %d.\n", r.Epoch)
	}
	if r.Warning != "" {
		fmt.Fprintln(w, r.Warning)
	}
	fmt.Fprintf(w, "Data that was lost or put back after epoch %d began needs a new order, never this one. The node cannot always tell.\n", r.Epoch)
}

func recoverCommand() *cobra.Command {
	var dir string
	var restored bool
	cmd := &cobra.Command{
		Use:   "recover --dir DIR [--restored] ORDER",
		Short: "Give a node the stewards' order to recover a stopped committee",
		Long: `Give a node, running or not, the order that the stewards made with "tallyline
committee recover". The node confirms nothing more in its epoch, for good. Once
enough nodes have the order, they agree on a history and start the next epoch.

A node knows if its data was wiped, or made by "restore". It cannot know if its
disk was put back to a snapshot or a copy: say so with --restored, before you
start it. Left unsaid, that can cost confirmed payments.`,
		Args: cobra.ExactArgs(1),
		RunE: cli.Run(func(cmd *cobra.Command, args []string) (cli.Result, error) {
			folder, err := home.Open(dir)
			if err != nil {
				return nil, err
			}
			return giveOrder(cmd.Context(), folder, args[0], restored)
		}),
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the node's folder")
	// --restored keeps an old disk from counting as an intact archive, which could cost confirmed payments. It
	// is off since a recovery needs 2f+1 intact ones. Turn it on if the disk was put back to a snapshot or a
	// copy, which only its operator knows. Its gain was not measured (journal/recovery.md).
	cmd.Flags().BoolVar(&restored, "restored", false, "the disk has been put back to an earlier state since the node last voted")
	cli.Require(cmd, "dir")
	return cmd
}

func giveOrder(ctx context.Context, folder *home.Home, path string, restored bool) (cli.Result, error) {
	roster, err := membership.LoadRoster(folder)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	orders, err := steward.ParseOrders(roster.Ledger, text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	transport := dial.New(dial.Options{})
	defer transport.Close()
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	action, archives := orders[0].Action, steward.SurveyArchives(ctx, transport, roster)
	if used, err := recovery.HasUsed(folder, roster.Ledger, orders[0]); err != nil {
		return nil, err
	} else if used {
		return giveAgain(folder, archives.Roster, orders[0], restored)
	}
	if archives.Roster.Outlived(orders[0]) {
		if restored { // That word counts, whatever the order does.
			err = recovery.Begin(folder, archives.Roster, orders[0], true)
		}
		return nil, errors.Join(steward.StaleOrder(archives.Roster, orders[0]), err)
	}
	if err := recovery.Begin(folder, archives.Roster, orders[0], restored); err != nil {
		return nil, err
	}
	if used, _ := recovery.HasUsed(folder, roster.Ledger, orders[0]); used { // The node has finished meanwhile.
		return giveAgain(folder, archives.Roster, orders[0], restored)
	}
	result := recovering{Epoch: action.Committee.Epoch, Done: archives.Roster.Epoch() >= action.Committee.Epoch, Warning: doubtWarning(folder, orders[0])}
	if err := archives.Check(); err != nil && !result.Done && len(action.Archives) == 0 {
		return nil, protocol.Errorf(protocol.CodeOf(err), "the node has the order, and confirms nothing more in its epoch, but the recovery cannot finish yet: %s",
			strings.TrimSpace(err.Error()+"\n"+result.Warning))
	}
	return result, nil
}

// doubtWarning says what a repeat of --restored has cost the node, if anything, and how to undo that.
func doubtWarning(folder *home.Home, order *protocol.Order) string {
	file, former := recovery.Doubted(folder, order)
	if file == "" {
		return ""
	}
	return fmt.Sprintf("The disk had this order already, so it may be a snapshot from during the recovery. If that ends before the node hears from its peers again, "+
		"the node sits out, and the committee may need a new order. If you only repeated the step, and the disk has not been put back "+
		"since this node first had any order to begin epoch %d, rename %s to %s before you start the node.", order.Action.Committee.Epoch, file, former)
}

// giveAgain answers an order that the node has been through. That is a repeat, and changes nothing, unless the data has
// been lost or put back since. A disk cannot be put back under a running node, but nothing shows it of a stopped one.
func giveAgain(folder *home.Home, roster *protocol.Roster, order *protocol.Order, restored bool) (cli.Result, error) {
	const refusal = "this node has been through this order to recover before, so it recovers nothing now; if the committee confirms nothing, have the stewards draft a new order"
	switch {
	case restored && !store.IsOpen(folder.StoreDir()):
		if err := recovery.Begin(folder, roster, order, true); err != nil {
			return nil, err
		}
		return nil, protocol.Errorf(protocol.Superseded, refusal+". The disk will count as put back again. "+
			"If it has not been since that recovery, and you only repeated the step, remove %s before you start the node", recovery.OrderFile(folder, order))
	case !consensus.HasVoteRecord(folder.EngineDir()):
		return nil, protocol.Errorf(protocol.Superseded, refusal)
	}
	return recovering{Epoch: order.Action.Committee.Epoch, Done: true, used: true}, nil
}
