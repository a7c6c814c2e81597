package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"reflect"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/internal/app/cli"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

func openCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "open --charter FILE --key FILE --name NAME --limit AMOUNT --recovery FILE",
		Short: "Open an account, and write its recovery key (stewards)",
		Long: `Open an account, and write its recovery key.

The recovery key adds the member's devices, and reports them lost. It is
sixteen words, to be copied to paper: give it to the member, and keep no copy.

If this is cut off, run it again: the account is opened once.`,
		Args: cobra.NoArgs,
	}
	var opening protocol.Opening
	cmd.Flags().StringVar(&opening.Name, "name", "", "the member's `NAME`")
	cmd.Flags().Var((*cli.Amount)(&opening.Limit), "limit", "how far the balance may go below zero")
	path := cmd.Flags().String("recovery", "", "the new `FILE` to write the recovery key to")
	cli.Require(cmd, "name", "limit", "recovery")
	return online(draftable(cmd), byStewards|byClerk, func(s *session, _ []string) (cli.Result, error) {
		if opening.Name == "" {
			return nil, cli.Usagef("the account needs a name")
		}
		result, err := s.orderNewKey(*path, func(key protocol.PublicKey) protocol.Action {
			opening.Recovery = key
			return protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{opening}}
		})
		if s.clerk != nil && protocol.CodeOf(err) == protocol.NotAllowed {
			err = cmp.Or(s.clerk.Allow([]protocol.Opening{opening}), err)
		}
		return result, err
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
		draft, err := s.writeKeyAndOrder(path, s.flags.draft, action)
		if err != nil {
			return nil, err
		}
		return draft.summary(), nil
	}
	if err := s.checkSigners(protocol.Action{}); err != nil {
		return nil, err
	}
	pending, err := s.unfinishedOrder(path, action)
	fresh := errors.Is(err, fs.ErrNotExist)
	if fresh {
		pending, err = s.writeKeyAndOrder(path, path+pendingSuffix, action)
	}
	if err != nil {
		return nil, err
	} else if s.flags.propose {
		return s.proposeNewKey(path, pending)
	}

	order := pending.orders[0]
	confirmation, err := s.SubmitOrder(s.ctx, order)
	switch {
	case protocol.CodeOf(err) == protocol.Unavailable:
		return nil, fmt.Errorf("keep %s and run the same command again, which will not do it twice: %w", path, err)
	case err != nil && fresh: // refused on its only try, so the key is of no use
		return nil, errors.Join(err, os.Remove(pending.path), os.Remove(path))
	case err != nil:
		return nil, fmt.Errorf("keep %s, since an earlier try may have taken effect: %w", path, err)
	}
	result := s.doneWith(order.Action, confirmation.Result)
	if err := keyfile.NumberRecovery(path, result.Account); err != nil {
		return nil, err
	}
	result.text += fmt.Sprintf("\nIts recovery key is in %s.", path)
	return result, os.Remove(pending.path)
}

func (s *session) proposeNewKey(path string, pending *orderFile) (cli.Result, error) {
	result, err := s.propose(pending.orders)
	if err != nil {
		return nil, fmt.Errorf("keep %s, in case the order is in the inbox; running the same command again will not propose it twice: %w", path, err)
	}
	return result, os.Remove(pending.path)
}

const pendingSuffix = ".pending"

// unfinishedOrder returns the order that an earlier try left beside the key at path.
func (s *session) unfinishedOrder(path string, action keyAction) (*orderFile, error) {
	pending, err := readOrderFile(path+pendingSuffix, s.Roster())
	if err != nil {
		return nil, err
	}
	key, err := keyfile.ReadRecovery(path)
	if left := pending.orders[0].Action; err != nil || !reflect.DeepEqual(left, action(key.Public())) {
		return nil, cli.Errorf("file_exists", "%s is left from an unfinished order to %s; repeat that command, or choose another path",
			pending.path, left.Describe())
	}
	return pending, nil
}

func (s *session) writeKeyAndOrder(keyPath, orderPath string, action keyAction) (*orderFile, error) {
	key := protocol.NewRecoveryKey(s.account)
	file, err := s.draft(orderPath, action(key.Public()))
	if err != nil {
		return nil, err
	}
	if err := keyfile.WriteRecovery(keyPath, key); err != nil {
		return nil, err
	}
	if err := file.create(); err != nil {
		return nil, errors.Join(err, os.Remove(keyPath)) // nobody has heard of the key
	}
	return file, nil
}
