package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"reflect"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/internal/cli"
	"ferrowmere.coop/tallyline/internal/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

func openCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "open --charter FILE --key FILE --name NAME --limit AMOUNT --recovery FILE",
		Short: "Open an account, and write its recovery key (stewards)",
		Long: `Open an account, and write its recovery key.

The recovery key adds the member's devices, and reports them lost. It is one
line, made to be copied to paper: give it to the member, and keep no copy.

If this is cut off, run it again: the account is opened once.`,
		Args: cobra.NoArgs,
	}
	var opening protocol.Opening
	cmd.Flags().StringVar(&opening.Name, "name", "", "the member's `NAME`")
	cmd.Flags().Var((*cli.Amount)(&opening.Limit), "limit", "how far the balance may go below zero")
	path := cmd.Flags().String("recovery", "", "the new `FILE` to write the recovery key to")
	cli.Require(cmd, "name", "limit", "recovery")
	return online(draftable(cmd), byStewards, func(s *session, _ []string) (cli.Result, error) {
		if opening.Name == "" {
			return nil, cli.Usagef("the account needs a name")
		}
		return s.orderNewKey(*path, func(key protocol.PublicKey) protocol.Action {
			opening.Recovery = key
			return protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{opening}}
		})
	})
}

func replaceRecoveryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace-recovery --charter FILE --key FILE --account NUMBER --new FILE",
		Short: "Give an account a new recovery key, and void the old one",
		Long: `Give an account a new recovery key, and void the old one.

The stewards do this when the key is lost or stolen. A member who still has it
can do it with --recovery. If this is cut off, run it again.`,
		Args: cobra.NoArgs,
	}
	path := cmd.Flags().String("new", "", "the new `FILE` to write the new recovery key to")
	cli.Require(cmd, "new")
	return online(draftable(cmd), byRecovery|byStewards|onAccount, func(s *session, _ []string) (cli.Result, error) {
		return s.orderNewKey(*path, func(key protocol.PublicKey) protocol.Action {
			return protocol.Action{Kind: protocol.ReplaceRecovery, Account: s.account, Key: key}
		})
	})
}

// A keyAction puts a new recovery key to use.
type keyAction func(protocol.PublicKey) protocol.Action

// orderNewKey writes a recovery key to path, and orders its action.
//
// The key is on the disk before the committee hears of it. The order waits
// beside it until it is confirmed, so that a second try submits the same one.
func (s *session) orderNewKey(path string, action keyAction) (cli.Result, error) {
	if s.flags.draft != "" {
		key := protocol.NewRecoveryKey(s.account)
		if err := keyfile.WriteRecovery(path, key); err != nil {
			return nil, err
		}
		summary, err := s.draft(action(key.Public()))
		if err != nil {
			err = errors.Join(err, os.Remove(path)) // nobody has heard of the key
		}
		return summary, err
	}

	pending, err := s.pendingOrder(path, action)
	if err != nil {
		return nil, err
	}
	order := pending.orders[0]
	confirmation, err := s.SubmitOrder(s.ctx, order)
	if protocol.CodeOf(err) == protocol.Unavailable {
		return nil, fmt.Errorf("keep %s and run the same command again, which will not do it twice: %w", path, err)
	} else if err != nil {
		return nil, err
	}
	result := doneWith(order.Action, confirmation.Result)
	if err := keyfile.NumberRecovery(path, result.Account); err != nil {
		return nil, err
	}
	result.text += fmt.Sprintf("\nIts recovery key is in %s.", path)
	return result, os.Remove(pending.path)
}

// pendingOrder returns the order that an earlier try left beside the key at
// path, or else writes both.
func (s *session) pendingOrder(path string, action keyAction) (*orderFile, error) {
	if err := s.checkSigners(); err != nil {
		return nil, err
	}
	pendingPath := path + ".pending"
	pending, err := readOrderFile(pendingPath, s.Roster())
	if err == nil {
		key, err := keyfile.ReadRecovery(path)
		if err != nil || !reflect.DeepEqual(pending.orders[0].Action, action(key.Public())) {
			return nil, cli.Errorf("file_exists", "%s is left from an unfinished order to %s; repeat that command, or choose another path",
				pendingPath, describe(pending.orders[0].Action))
		}
		return pending, nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}

	now, err := s.Recent(s.ctx)
	if err != nil {
		return nil, err
	}
	key := protocol.NewRecoveryKey(s.account)
	order, err := s.signed(action(key.Public()), now.Time)
	if err != nil {
		return nil, err
	}
	if err := keyfile.WriteRecovery(path, key); err != nil {
		return nil, err
	}
	pending = &orderFile{pendingPath, s.Roster(), []*protocol.Order{order}}
	return pending, pending.create()
}
